package sender

import (
	"time"

	"github.com/pion/rtcp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/ntp"
	"spillway.example/spillway/internal/edge/lease"
)

// A viewer's receiver reports can decide between two edges that cannot reach each other. Package lease explains how.

// unprompted is the least age of the sender report in a receiver report that was not made in answer to it.
// A client that only answers would not report to an edge on probation.
const unprompted = 100 * time.Millisecond

// witness is what the viewer's reports on its main video have shown.
type witness struct {
	at         mono.Time // when it last backed this edge
	generation lease.Generation
	probation  bool // no sender report may be sent until the viewer has backed this edge
	backed     bool // it has, in this generation
	regular    bool // and it reports without being prompted
}

func (tx *Sender) noteTestimony(now mono.Time, block *rtcp.ReceptionReport) {
	w := &tx.witness
	if (lease.Testimony{LastReport: block.LastSenderReport, Highest: uint16(block.LastSequenceNumber)}).Backs(w.generation, uint16(tx.main().video.Numbers().Next)) {
		w.at, w.backed, w.probation, w.regular = now, true, false, w.regular || ntp.Duration(block.Delay) >= unprompted
	}
}

// Backed reports whether the viewer has backed this edge since its takeover, or its latest appeal.
func (tx *Sender) Backed() bool { return tx.witness.backed }

// TestifiedAt returns when it last did.
func (tx *Sender) TestifiedAt() mono.Time { return tx.witness.at }

// HasWitness reports whether the viewer could decide an appeal, and follow the jump after it. It must have one stream for good, so that both edges go by the same SSRC.
func (tx *Sender) HasWitness() bool {
	s := tx.main()
	return tx.witness.regular && len(tx.streams) == 1 && !tx.news.wanted && !s.videoRests && (s.sound == nil || !s.sound.rests) && tx.Jumps()+lease.AppealJumps <= lease.MaxJumps
}

// BeginAppeal has sender reports carry the next generation, and reports false if there is none.
func (tx *Sender) BeginAppeal() bool {
	if tx.witness.generation == lease.LastGeneration {
		return false
	}
	tx.witness.generation, tx.witness.backed = tx.witness.generation+1, false
	return true
}

// Appeal sends one sender report.
func (tx *Sender) Appeal(now mono.Time, conn interface{ WriteRTCP(compound []byte) }) {
	s := tx.main()
	tx.shard.reports = s.video.AppendReport(tx.shard.reports[:0], tx.witness.generation.Mark(ntp.At(now)), uint32(s.frames.StampAt(now)), s.id.Stream)
	conn.WriteRTCP(tx.shard.reports)
}
