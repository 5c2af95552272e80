package mpegts

import (
	"bytes"
	"encoding/binary"
)

// The bits of a transport packet that are read before the library sees it (H.222.0, tables 2-2 and 2-6).
const (
	errorFlag, unitStartFlag              = 0x80, 0x40       // in byte 1
	fieldFlag, payloadFlag, counterMask   = 0x20, 0x10, 0x0f // in byte 3
	discontinuityFlag, clockReferenceFlag = 0x80, 0x10       // in byte 5, if the adaptation field reaches it
)

func pidOf(packet []byte) uint16 { return binary.BigEndian.Uint16(packet[1:]) & 0x1fff }

// continuity hides the two breaks in one PID's counter that H.222.0 allows (2.4.3.3): a packet that is sent twice,
// and a flagged discontinuity. Any break that is left is a loss.
type continuity struct {
	latest  [packetBytes]byte // the latest packet with a payload, as it came
	shift   byte              // what is added to each counter
	flagged bool              // a discontinuity has been announced, and no payload has come since
}

// admit renumbers a packet, or reports false if it is a duplicate.
func (c *continuity) admit(packet []byte) bool {
	const flagsEnd, clockReferenceEnd = 6, 12
	if packet[1]&errorFlag != 0 {
		return true
	}
	var flags byte
	if packet[3]&fieldFlag != 0 && packet[4] > 0 {
		flags = packet[5]
	}
	c.flagged = c.flagged || flags&discontinuityFlag != 0
	if packet[3]&payloadFlag == 0 {
		return true
	}
	rest := flagsEnd
	if flags&clockReferenceFlag != 0 { // a duplicate has a PCR of its own
		rest = clockReferenceEnd
	}
	duplicate := bytes.Equal(packet[:flagsEnd], c.latest[:flagsEnd]) && bytes.Equal(packet[rest:], c.latest[rest:])
	// The counter may begin again only with a new unit. Within one, a break means that some of it is missing.
	if c.flagged && !duplicate && packet[1]&unitStartFlag != 0 {
		c.shift += c.latest[3] + 1 - packet[3]
	}
	c.latest, c.flagged = [packetBytes]byte(packet), false
	packet[3] = packet[3]&^counterMask | (packet[3]+c.shift)&counterMask
	return !duplicate
}
