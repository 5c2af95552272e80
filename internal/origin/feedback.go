package origin

import (
	"encoding/binary"
	"time"

	"github.com/pion/interceptor/pkg/twcc"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/offer"
)

const (
	// ownSSRC names the origin in its feedback. It sends no media, so any number will do.
	ownSSRC = 1
	// reportEvery is short, because a sender takes reports as the sign that its origin is alive.
	reportEvery = 100 * time.Millisecond
	// rareReportEvery is for senders that take no keyframe requests. ffmpeg is one: it ignores reports, and reads
	// only one datagram for each frame that it sends, so frequent ones would queue in front of our NACKs.
	rareReportEvery = 5 * time.Second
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

// connection is that, and the connectivity checks that share it.
type connection interface {
	rtcpWriter
	Check()
	ForgetCheck()
	Checking() bool
}

// feedback writes the origin's RTCP.
type feedback struct {
	stagger time.Duration // as in signal.StaggerPacket
	main    *offer.Input  // the video, or else the audio

	arrivals   *twcc.Recorder
	arrivalsAt mono.Time
	reportAt   mono.Time
	missing    []uint16 // scratch
}

func newFeedback(main *offer.Input) feedback {
	return feedback{main: main, arrivals: twcc.NewRecorder(ownSSRC)}
}

func (f *feedback) takesRequests() bool { return f.main.Feedback.Has(offer.PLI | offer.FIR) }

// arrived records a packet for transport-cc, without which a browser stays near its starting bitrate.
func (f *feedback) arrived(now mono.Time, header *rtp.Header, number []byte) {
	if len(number) >= 2 {
		f.arrivals.Record(header.SSRC, binary.BigEndian.Uint16(number), now.Sub(mono.Start).Microseconds())
	}
}

// send writes all that is due, but keyframe requests.
func (f *feedback) send(now mono.Time, conn rtcpWriter, tracks []*upTrack) {
	for _, t := range tracks {
		if f.missing, _ = t.assembler.Poll(now, f.missing[:0]); len(f.missing) > 0 {
			t.echo.nacked(f.missing...)
			pairs := rtcp.NackPairsFromSequenceNumbers(f.missing)
			f.write(conn, &rtcp.TransportLayerNack{SenderSSRC: ownSSRC, MediaSSRC: t.ssrc, Nacks: pairs})
			conn.Flush()
		}
	}
	if now >= f.reportAt {
		f.report(now, conn, tracks)
	}
	if now >= f.arrivalsAt && f.arrivals.PacketsHeld() > 0 {
		f.arrivalsAt = now.Add(arrivalsEvery)
		// Each may end in padding, which only the last packet of a compound may have.
		for _, packet := range f.arrivals.BuildFeedbackPacket() {
			f.write(conn, packet)
		}
	}
}

func (f *feedback) report(now mono.Time, conn rtcpWriter, tracks []*upTrack) {
	report := &rtcp.ReceiverReport{SSRC: ownSSRC}
	for _, t := range tracks {
		if block, ok := t.assembler.Report(now, t.ssrc); ok {
			report.Reports = append(report.Reports, block)
		}
	}
	compound := []rtcp.Packet{report}
	if f.reportAt = now.Add(reportEvery); !f.takesRequests() && !f.main.Heartbeat && f.main.Codec != media.Opus {
		f.reportAt = now.Add(rareReportEvery)
	} else if f.stagger > 0 {
		compound = append(compound, &rtcp.ApplicationDefined{SSRC: ownSSRC, Name: signal.StaggerPacket, Data: binary.BigEndian.AppendUint32(nil, uint32(f.stagger.Milliseconds()))})
	}
	writeCompound(conn, compound...)
}

// keyframeRequest returns a PLI, or a FIR for a sender that offered only that.
func (f *feedback) keyframeRequest(ssrc uint32, number uint8) rtcp.Packet {
	if offered := f.main.Feedback; offered.Has(offer.FIR) && !offered.Has(offer.PLI) {
		return &rtcp.FullIntraRequest{SenderSSRC: ownSSRC, FIR: []rtcp.FIREntry{{SSRC: ssrc, SequenceNumber: number}}}
	}
	return &rtcp.PictureLossIndication{SenderSSRC: ownSSRC, MediaSSRC: ssrc}
}

// write sends feedback bare wherever that is allowed, because ffmpeg ignores a NACK that follows a report.
func (f *feedback) write(conn rtcpWriter, packets ...rtcp.Packet) {
	if !f.main.ReducedSize {
		packets = append([]rtcp.Packet{&rtcp.ReceiverReport{SSRC: ownSSRC}}, packets...)
	}
	writeCompound(conn, packets...)
}

// writeCompound drops what does not fit a datagram, which only absurd sequence numbers can cause.
func writeCompound(conn rtcpWriter, packets ...rtcp.Packet) {
	if compound, err := rtcp.Marshal(packets); err == nil && len(compound) <= maxCompound {
		conn.WriteRTCP(compound)
	}
}
