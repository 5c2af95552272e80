package mpegts

import (
	"encoding/binary"

	"github.com/asticode/go-astits"
)

// trialUnits is how many PES packets must have ended at their only stuffed packet before the muxer is taken to stuff nowhere else.
const trialUnits = 25

// stuffing infers where one PID's PES packets end. One that states no length would otherwise wait for the next to begin, a frame later.
// A muxer must fill up a PES packet's last transport packet, and few stuff any other.
type stuffing struct {
	latest bool // the latest packet was stuffed
	ended  bool // and the PES packet was passed on there
	within bool // a PES packet has gone on after a stuffed packet
	ends   int  // PES packets that have ended at one
}

// follow takes the PID's next packet. It reports whether the PES packet was passed on too soon.
func (s *stuffing) follow(packet *astits.Packet) (cutShort bool) {
	switch starts := packet.Header.PayloadUnitStartIndicator; {
	case starts && s.latest:
		s.ends++
	case s.latest:
		s.within, cutShort = true, s.ended
	}
	s.latest, s.ended = isStuffed(packet.AdaptationField), false
	return cutShort
}

// showsEnd reports whether the PES packet is taken to end with the latest packet.
func (s *stuffing) showsEnd() bool { return s.latest && !s.within && s.ends >= trialUnits }

// isStuffed reports whether an adaptation field is longer than its contents need. One of flags alone does not count, even if none is set:
// GStreamer writes that when 183 bytes are left, and puts the last of them in another packet.
func isStuffed(f *astits.PacketAdaptationField) bool {
	return f != nil && (f.StuffingLength > 0 || f.Length == 0)
}

// statesNoLength reports whether a PES packet's first transport packet shows that it has no length.
func statesNoLength(first *astits.Packet) bool {
	const lengthAt, lengthEnd = 4, 6
	return len(first.Payload) >= lengthEnd && binary.BigEndian.Uint16(first.Payload[lengthAt:]) == 0
}

// closingPacket returns a packet that makes the library hand over a PID's unit. Its counter is out of step, so the library then drops it.
func closingPacket(last astits.PacketHeader) []byte {
	counter := (last.ContinuityCounter + counterModulus/2) % counterModulus
	return []byte{syncByte, unitStartFlag | byte(last.PID>>8), byte(last.PID), fieldFlag | payloadFlag | counter, 1, discontinuityFlag, packetBytes - 1: 0}
}
