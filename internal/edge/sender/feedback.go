package sender

import (
	"encoding/binary"
	"time"

	"github.com/pion/rtcp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/prefetch"
	"spillway.example/spillway/internal/edge/overload"
	"spillway.example/spillway/internal/rtc/transport"
)

// The layout of RTCP (RFC 3550, RFC 4585). It is read in place: a browser sends
// some twenty packets a second, and unmarshalling one takes twelve times as long and up to sixty allocations.
const (
	rtcpHeaderSize  = 4
	mediaSourceAt   = 8  // in a feedback packet
	feedbackAt      = 12 // its contents
	reportBlocksAt  = 8  // in a receiver report
	reportBlockSize = 24
	nackSize        = 4
	firSize         = 8
)

// A link with room to spare has little to tell, so after each report those of the next reportsSkipped or ticksSkipped go unread.
// That is two of a browser's three, or four of five on a busy edge. If the link narrows, it loses packets in rows, and their NACK ends that.
const reportsSkipped, ticksSkipped = 150 * time.Millisecond, 4

// PrefetchFeedback starts loading what RTCP will touch of the Sender itself.
func (tx *Sender) PrefetchFeedback() {
	prefetch.Until(tx, &tx.playout)
	prefetch.Value(&tx.acks)
	prefetch.Value(&tx.receiver)
}

// RTCP takes a viewer's feedback. None of it goes upstream but a keyframe request. It reports whether the viewer has acknowledged media.
func (tx *Sender) RTCP(now mono.Time, conn *transport.Conn, compound []byte) (acknowledged bool) {
	tx.link.Prefetch()
	before := tx.acks.Count
	for len(compound) >= rtcpHeaderSize {
		var header rtcp.Header
		if header.Unmarshal(compound) != nil {
			break
		}
		size := rtcpHeaderSize + 4*int(header.Length)
		if size > len(compound) {
			break
		}
		if size >= feedbackAt {
			tx.feedback(now, conn, header, compound[:size])
		}
		compound = compound[size:]
	}
	return tx.acks.Count > before
}

// repairOutlet is the part of a transport.Conn that answering feedback needs.
type repairOutlet interface {
	outlet
	MayRepair(now mono.Time) bool
	SkipReports(until mono.Time)
}

func (tx *Sender) feedback(now mono.Time, conn repairOutlet, header rtcp.Header, packet []byte) {
	type kind struct {
		rtcp.PacketType
		format uint8
	}
	switch (kind{header.Type, header.Count}) {
	case kind{rtcp.TypeTransportSpecificFeedback, rtcp.FormatTCC}:
		tx.acks.Note(now, tx.link.Roomy(now))
		tx.link.TransportFeedback(now, packet)
		if tx.reviewStarts() && tx.link.Roomy(now) {
			conn.SkipReports(now.Add(max(reportsSkipped, ticksSkipped*tx.shared.Decided().Tick)))
		}
	case kind{rtcp.TypeTransportSpecificFeedback, rtcp.FormatTLN}:
		if !namesOnePacket(packet[feedbackAt:]) {
			conn.SkipReports(0)
		}
		if s := tx.stream(packet[mediaSourceAt:]); s != nil && conn.MayRepair(now) {
			tx.repair(now, s, packet[feedbackAt:])
			tx.send(now, conn)
		} else if s != nil {
			tx.repairUpTo(now, s, packet[feedbackAt:], 0)
		} else if audio := tx.sound(packet[mediaSourceAt:]); audio != nil && conn.MayRepair(now) {
			tx.repairAudio(now, audio, packet[feedbackAt:])
			tx.send(now, conn)
		}
	case kind{rtcp.TypePayloadSpecificFeedback, rtcp.FormatPLI}:
		tx.pictureLost(now, tx.stream(packet[mediaSourceAt:]))
	case kind{rtcp.TypePayloadSpecificFeedback, rtcp.FormatFIR}:
		for entries := packet[feedbackAt:]; len(entries) >= firSize; entries = entries[firSize:] {
			tx.pictureLost(now, tx.stream(entries))
		}
	}
	if header.Type == rtcp.TypeReceiverReport {
		tx.receiverReport(now, packet[reportBlocksAt:])
	}
}

func namesOnePacket(nacks []byte) bool {
	return len(nacks) == nackSize && binary.BigEndian.Uint16(nacks[2:]) == 0
}

// stream returns the stream whose video has the SSRC at the start of b, or nil.
func (tx *Sender) stream(b []byte) *stream {
	ssrc := binary.BigEndian.Uint32(b)
	for i := range tx.streams {
		if s := &tx.streams[i]; s.video.SSRC == ssrc {
			return s
		}
	}
	return nil
}

func (tx *Sender) receiverReport(now mono.Time, blocks []byte) {
	for main := tx.main(); len(blocks) >= reportBlockSize; blocks = blocks[reportBlockSize:] {
		var block rtcp.ReceptionReport
		if block.Unmarshal(blocks) != nil {
			continue
		}
		if block.SSRC == main.video.SSRC {
			tx.noteTestimony(now, &block)
		}
		switch {
		case main.soundOnly() && tx.sound(blocks) != nil:
			tx.link.ReportedLoss(now, block.FractionLost)
		case block.SSRC == main.video.SSRC && main.jumpUnreported: // the first report on this edge's packets counts the jump as loss
			main.jumpUnreported = main.video.FrameOf(uint16(block.LastSequenceNumber)) == nil
		case block.SSRC == main.video.SSRC:
			tx.link.ReceiverReport(now, block.FractionLost, roundTrip(now, block))
			if overload.Lossy(float64(block.FractionLost) / 256) {
				tx.receiver.troubled(now)
			}
		}
	}
}
