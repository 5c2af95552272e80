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
	named      lease.Generation // in its latest report
	reported   bool             // it has named one
	probation  bool             // no sender report may be sent until the viewer has backed this edge
	backed     bool             // it has, in this generation
	regular    bool             // and it reports without being prompted
}

func (tx *Sender) noteTestimony(now mono.Time, block *rtcp.ReceptionReport) {
	w := &tx.witness
	t := lease.Testimony{LastReport: block.LastSenderReport, Highest: uint16(block.LastSequenceNumber)}
	if w.named, w.reported = t.Generation(); t.Backs(w.generation, uint16(tx.main().video.Numbers().Next)) {
		w.at, w.backed, w.probation, w.regular = now, true, false, w.regular || ntp.Duration(block.Delay) >= unprompted
	}
}

// Backed reports whether the viewer has backed this edge since its takeover, or its latest appeal.
func (tx *Sender) Backed() bool { return tx.witness.backed }

// Contested reports whether the viewer has had another edge's appeal, and whether it has reported at all.
func (tx *Sender) Contested() (contested, known bool) {
	w := &tx.witness
	return w.reported && w.named != w.generation, w.reported
}

// TestifiedAt returns when the viewer last backed this edge.
func (tx *Sender) TestifiedAt() mono.Time { return tx.witness.at }

// HasWitness reports whether the viewer could decide an appeal, and follow the jump after it. It must have one stream for good, so that both edges go by the same SSRC.
// That must carry video, since only packets on it can end a probation.
func (tx *Sender) HasWitness() bool {
	s := tx.main()
	return tx.witness.regular && len(tx.streams) == 1 && !tx.news.wanted && !s.videoRests && !s.soundOnly() && (s.sound == nil || !s.sound.rests) && tx.Jumps()+lease.AppealJumps <= lease.MaxJumps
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

// RoundTrip returns that to the viewer without a queue, or zero if it is not known.
func (tx *Sender) RoundTrip() time.Duration { return tx.link.RoundTrip() }

// SenderHeardAt returns when the origin had the main stream's latest frame, or zero.
func (tx *Sender) SenderHeardAt() mono.Time {
	if p := tx.main().frames.Publication(); p != nil {
		return p.LiveAt()
	}
	return 0
}

// StopBeforeKeyframe says whether the main stream is to take no keyframe, and reports whether it has sent all before one.
func (tx *Sender) StopBeforeKeyframe(stop bool) bool {
	s := tx.main()
	return s.frames.StopBeforeKey(stop) && s.video.Idle()
}
