package origin

import (
	"encoding/binary"
	"time"

	"github.com/pion/interceptor/pkg/twcc"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"spillway.example/spillway/internal/mono"
	"spillway.example/spillway/internal/offer"
)

const (
	// ownSSRC names the origin in its feedback. It sends no media, so any number will do.
	ownSSRC = 1
	// reportEvery is short, because a sender takes reports as the sign that its origin is alive.
	reportEvery = 100 * time.Millisecond
	// arrivalsEvery is the shortest interval that browsers use for transport-cc, for the quickest ramp.
	arrivalsEvery = 50 * time.Millisecond
	// maxCompound keeps feedback within one datagram.
	maxCompound = 1200
)

// rtcpWriter is the way back to the sender.
type rtcpWriter interface {
	WriteRTCP(compound []byte)
	Flush()
}

// feedback sends all RTCP but keyframe requests.
type feedback struct {
	arrivals   *twcc.Recorder
	arrivalsAt mono.Time
	reportAt   mono.Time
	missing    []uint16 // scratch
}

func newFeedback() feedback { return feedback{arrivals: twcc.NewRecorder(ownSSRC)} }

// arrived records a packet for transport-cc, without which a browser stays near its starting bitrate.
func (f *feedback) arrived(now mono.Time, header *rtp.Header, number []byte) {
	if len(number) >= 2 {
		f.arrivals.Record(header.SSRC, binary.BigEndian.Uint16(number), now.Sub(mono.Start).Microseconds())
	}
}

// send writes what is due. Tracks may have nil entries.
func (f *feedback) send(now mono.Time, conn rtcpWriter, tracks []*track) {
	var blocks []rtcp.ReceptionReport
	reporting := now >= f.reportAt
	for _, t := range tracks {
		if t == nil {
			continue
		}
		f.repair(now, conn, t)
		if !reporting {
			continue
		}
		if block, ok := t.assembler.Report(now, t.ssrc); ok {
			blocks = append(blocks, block)
		}
	}
	if reporting {
		f.reportAt = now.Add(reportEvery)
		writeCompound(conn, blocks)
	}
	if now >= f.arrivalsAt && f.arrivals.PacketsHeld() > 0 {
		f.arrivalsAt = now.Add(arrivalsEvery)
		// Each may end in padding, which only the last packet of a compound may have.
		for _, packet := range f.arrivals.BuildFeedbackPacket() {
			writeCompound(conn, nil, packet)
		}
	}
}

func (f *feedback) repair(now mono.Time, conn rtcpWriter, t *track) {
	f.missing, _ = t.assembler.Poll(now, f.missing[:0])
	if len(f.missing) == 0 || !t.nack {
		return
	}
	pairs := rtcp.NackPairsFromSequenceNumbers(f.missing)
	writeCompound(conn, nil, &rtcp.TransportLayerNack{SenderSSRC: ownSSRC, MediaSSRC: t.ssrc, Nacks: pairs})
	conn.Flush()
}

// keyframeRequest returns a PLI, or a FIR for a sender that offered only that.
func keyframeRequest(offered offer.Feedback, ssrc uint32, number uint8) rtcp.Packet {
	if offered.Has(offer.FIR) && !offered.Has(offer.PLI) {
		return &rtcp.FullIntraRequest{SenderSSRC: ownSSRC, FIR: []rtcp.FIREntry{{SSRC: ssrc, SequenceNumber: number}}}
	}
	return &rtcp.PictureLossIndication{SenderSSRC: ownSSRC, MediaSSRC: ssrc}
}

// writeCompound puts a receiver report first, as senders without reduced-size RTCP require.
// Only absurd sequence numbers can make feedback fail to fit, and then it is not worth sending.
func writeCompound(conn rtcpWriter, blocks []rtcp.ReceptionReport, packets ...rtcp.Packet) {
	report := &rtcp.ReceiverReport{SSRC: ownSSRC, Reports: blocks}
	if compound, err := rtcp.Marshal(append([]rtcp.Packet{report}, packets...)); err == nil && len(compound) <= maxCompound {
		conn.WriteRTCP(compound)
	}
}
