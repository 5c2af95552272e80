package publish

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/pion/rtcp"

	"spillway.example/spillway/internal/client/dial"
)

const (
	// historySize is the packets kept for repair: three seconds of 6 Mbit/s, or the largest frame.
	historySize = 2048

	videoClock, audioClock = 90_000, 48_000

	version      = 0x80
	extensionBit = 0x10
	markerBit    = 0x80
)

// sendTrack is one SSRC's numbering, and its recent packets. It does no I/O.
type sendTrack struct {
	layer     Layer
	source    dial.Source
	format    dial.Format
	clockRate int64
	// label and repairLabel are the header extensions that tell a server which layer an SSRC is.
	// As in browsers, the label is dropped once a receiver report shows that the server knows.
	label, repairLabel []byte

	chained                  bool // every frame since a keyframe has been sent
	sequence, repairSequence uint16
	firstTimestamp           uint32
	epoch                    time.Time // when the first frame was captured; zero until then
	lastSamples              int64     // the length of the latest audio packet; zero for video
	lastTicks                int64
	packets, octets          uint32

	// The newest packet and sender report that the server has owned to.
	ackedSequence, ackedReport uint32

	history []sent // by sequence number; empty if the track is not repaired
}

type sent struct {
	packet  []byte // before encryption
	payload int    // where the payload begins
}

func newTrack(layer Layer, source dial.Source, format dial.Format, clockRate int64) *sendTrack {
	// Numbers start in the lower half, so that a receiver that misses the first few cannot
	// mistake SRTP's rollover count.
	t := &sendTrack{
		layer: layer, source: source, format: format, clockRate: clockRate, lastTicks: -1,
		sequence: rand.N[uint16](1 << 15), repairSequence: rand.N[uint16](1 << 15), firstTimestamp: rand.Uint32(),
	}
	if layer.FirstSequence != nil {
		t.sequence = *layer.FirstSequence
	}
	if layer.FirstTimestamp != nil {
		t.firstTimestamp = *layer.FirstTimestamp
	}
	if !layer.NoRepair {
		t.history = make([]sent, historySize)
	}
	return t
}

func (t *sendTrack) started() bool { return !t.epoch.IsZero() }

// stamp returns the RTP timestamp of the next frame. Timestamps rise even if capture times do not.
func (t *sendTrack) stamp(captured time.Time) uint32 {
	if !t.started() {
		t.epoch = captured
	}
	ticks := t.ticks(captured)
	// Chromium discards audio that overlaps, so a capture time that is only a little off gives way to the count of samples.
	if counted := t.lastTicks + t.lastSamples; 2*max(ticks-counted, counted-ticks) < t.lastSamples {
		ticks = counted
	}
	t.lastTicks = max(ticks, t.lastTicks+1)
	return t.firstTimestamp + uint32(t.lastTicks)
}

func (t *sendTrack) ticks(at time.Time) int64 {
	return (at.Sub(t.epoch).Microseconds()*t.clockRate + 500_000) / 1_000_000
}

// appendPacket appends the track's next packet to an empty buffer.
func (t *sendTrack) appendPacket(b []byte, timestamp uint32, marker bool, payload []byte) []byte {
	kind := t.format.PayloadType
	if marker || t.layer.Marks != nil && t.layer.Marks(payload) {
		kind |= markerBit
	}
	b = append(appendHeader(b, kind, t.sequence, timestamp, t.source.SSRC, t.label), payload...)
	if t.history != nil {
		kept := &t.history[t.sequence%historySize]
		kept.packet, kept.payload = append(kept.packet[:0], b...), len(b)-len(payload)
	}
	t.sequence++
	t.packets++
	t.octets += uint32(len(payload))
	return b
}

// appendRepair appends a retransmission (RFC 4588) to an empty buffer, or nothing if the
// packet is not kept. Without RTX it is the same bytes again, as SRTP demands of a repeated number.
func (t *sendTrack) appendRepair(b []byte, sequence uint16) []byte {
	if t.history == nil {
		return b
	}
	kept := t.history[sequence%historySize]
	if kept.packet == nil || binary.BigEndian.Uint16(kept.packet[2:]) != sequence {
		return b
	}
	if t.layer.NoisyRepair {
		for i := kept.payload; i < len(kept.packet); i++ {
			kept.packet[i] = byte(rand.Uint32())
		}
	}
	if t.format.RTX == 0 {
		return append(b, kept.packet...)
	}
	kind, timestamp := kept.packet[1]&markerBit|t.format.RTX, binary.BigEndian.Uint32(kept.packet[4:])
	b = appendHeader(b, kind, t.repairSequence, timestamp, t.source.RTX, t.repairLabel)
	t.repairSequence++
	return append(binary.BigEndian.AppendUint16(b, sequence), kept.packet[kept.payload:]...)
}

// report ties the track's timestamps to the clock that all the session's tracks share.
func (t *sendTrack) report(now time.Time, ntp uint64) *rtcp.SenderReport {
	return &rtcp.SenderReport{
		SSRC: t.source.SSRC, NTPTime: ntp, RTPTime: t.firstTimestamp + uint32(t.ticks(now.Add(-t.layer.ReportError))),
		PacketCount: t.packets, OctetCount: t.octets,
	}
}

// reportedOn takes a receiver report that names the track, and returns whether it shows anything new.
func (t *sendTrack) reportedOn(blocks []rtcp.ReceptionReport) (news bool) {
	t.label = nil
	for _, block := range blocks {
		if block.SSRC == t.source.SSRC {
			news = block.LastSequenceNumber != t.ackedSequence || block.LastSenderReport != t.ackedReport
			t.ackedSequence, t.ackedReport = block.LastSequenceNumber, block.LastSenderReport
		}
	}
	return news
}

func appendHeader(b []byte, markerAndType byte, sequence uint16, timestamp, ssrc uint32, extensions []byte) []byte {
	first := byte(version)
	if extensions != nil {
		first |= extensionBit
	}
	b = binary.BigEndian.AppendUint16(append(b, first, markerAndType), sequence)
	b = binary.BigEndian.AppendUint32(b, timestamp)
	return append(binary.BigEndian.AppendUint32(b, ssrc), extensions...)
}

// newLabel returns an extension block (RFC 8285, one-byte form) with the video line's mid and a rid.
func newLabel(midID, ridID uint8, rid string) []byte {
	b := []byte{0xbe, 0xde, 0, 0}
	if midID != 0 {
		b = append(b, midID<<4, '0')
	}
	b = append(append(b, ridID<<4|byte(len(rid)-1)), rid...)
	b = append(b, make([]byte, -len(b)&3)...)
	b[3] = byte(len(b)/4 - 1)
	return b
}
