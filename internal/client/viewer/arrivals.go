package viewer

import (
	"encoding/binary"
	"time"

	"github.com/pion/rtcp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media/repair"
)

const (
	// arrivalUnit is the resolution of transport-cc, and referenceUnits of them are that of its reference time.
	arrivalUnit    = 250 * time.Microsecond
	referenceUnits = 256
	// maxReported keeps a report within one datagram even if every delta takes two bytes.
	maxReported = 400
	// arrivalRing is the power of two above maxReported.
	arrivalRing = 512
	// maxDelta is the most units that a report can put between two packets.
	maxDelta = 1<<15 - 1
)

// arrivals records when packets came, and writes transport-cc reports
// (draft-holmer-rmcat-transport-wide-cc-extensions-01) without allocating.
type arrivals struct {
	start, end repair.Seq // the next report covers these numbers, end excluded
	origin     mono.Time  // of the recorded times; zero before the first packet
	ssrc       uint32     // of the latest packet
	reports    uint8
	times      [arrivalRing]uint32 // in units since origin; 0 if the packet has not come
}

func (a *arrivals) pending() bool { return a.start < a.end }

// full reports whether what is pending must be reported before the packet is added.
func (a *arrivals) full(number uint16) bool {
	return a.pending() && a.end.Nearest(number) >= a.start+maxReported
}

func (a *arrivals) add(now mono.Time, ssrc uint32, number uint16) {
	if a.origin == 0 {
		a.origin, a.start, a.end = now.Add(-arrivalUnit), repair.Seq(number), repair.Seq(number)
	}
	seq := a.end.Nearest(number)
	if seq < a.end && (seq < a.end-maxReported || *a.at(seq) != 0) {
		return
	}
	for a.end = max(a.end, seq-arrivalRing); a.end <= seq; a.end++ {
		*a.at(a.end) = 0
	}
	// A packet that comes after it was reported missing takes the next report back to it, as in libwebrtc.
	a.start = max(min(a.start, seq), a.end-maxReported)
	*a.at(seq), a.ssrc = uint32(now.Sub(a.origin)/arrivalUnit), ssrc
}

func (a *arrivals) at(seq repair.Seq) *uint32 { return &a.times[seq&(arrivalRing-1)] }

// appendReport appends an RTCP packet that covers all that is pending.
func (a *arrivals) appendReport(packet []byte) []byte {
	const header, perChunk, twoBitVector = 20, 7, 0xC000
	first := a.start
	for *a.at(first) == 0 && first < a.end {
		first++
	}
	count, reference := int(a.end-a.start), *a.at(first)/referenceUnits
	packet = append(packet, 0x80|rtcp.FormatTCC, byte(rtcp.TypeTransportSpecificFeedback), 0, 0)
	packet = binary.BigEndian.AppendUint32(packet, ownSSRC)
	packet = binary.BigEndian.AppendUint32(packet, a.ssrc)
	packet = binary.BigEndian.AppendUint16(packet, uint16(a.start))
	packet = binary.BigEndian.AppendUint16(packet, uint16(count))
	packet = binary.BigEndian.AppendUint32(packet, reference<<8|uint32(a.reports))
	chunks := (count + perChunk - 1) / perChunk
	packet = append(packet, make([]byte, 2*chunks)...)
	previous, seq := reference*referenceUnits, a.start
	for i := range chunks {
		chunk := uint16(twoBitVector)
		for shift := 2 * (perChunk - 1); shift >= 0 && seq < a.end; shift, seq = shift-2, seq+1 {
			at := *a.at(seq)
			if at == 0 {
				continue
			}
			if delta := at - previous; delta <= 255 {
				packet, chunk = append(packet, byte(delta)), chunk|rtcp.TypeTCCPacketReceivedSmallDelta<<shift
			} else {
				packet = binary.BigEndian.AppendUint16(packet, uint16(min(max(int32(delta), -maxDelta), maxDelta)))
				chunk |= rtcp.TypeTCCPacketReceivedLargeDelta << shift
			}
			previous = at
		}
		binary.BigEndian.PutUint16(packet[header+2*i:], chunk)
	}
	a.start = a.end
	a.reports++
	return padRTCP(packet)
}

// padRTCP completes a packet to whole words, and writes its length.
func padRTCP(packet []byte) []byte {
	const paddingFlag = 0x20
	if padding := -len(packet) & 3; padding > 0 {
		packet = append(append(packet, make([]byte, padding-1)...), byte(padding))
		packet[0] |= paddingFlag
	}
	binary.BigEndian.PutUint16(packet[2:], uint16(len(packet)/4-1))
	return packet
}
