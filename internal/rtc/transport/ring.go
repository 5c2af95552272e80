package transport

import (
	"spillway.example/spillway/internal/rtc/gcm"
	"spillway.example/spillway/internal/rtc/xdp"
)

const _ = uint(xdp.Slack - gcm.Slack)

// writeToRing seals packets straight into the memory that the card reads, and returns those that are left for the socket.
func (c *Conn) writeToRing(packets []gcm.Packet) (left []gcm.Packet) {
	if c.path.stream != nil {
		return packets
	}
	s, overhead := c.shard(), c.keys.Overhead()
	ring := s.socket.RingTo(c.path.Path)
	if ring == nil {
		return packets
	}
	count, bytes := 0, 0
	for ; count < len(packets); count++ {
		room := ring.Room(packets[count].Size() + overhead)
		if room == nil {
			break
		}
		if err := c.keys.sealTrain(room, packets[count:count+1]); err != nil {
			c.abort(room)
			return nil
		}
		ring.Send()
		bytes += len(room)
	}
	s.throttle.countSent(count, bytes)
	return packets[count:]
}

// HasRings reports whether RTP leaves by rings, where packets of one size are no cheaper than others.
func (e *Endpoint) HasRings() bool { return e.hasRings }
