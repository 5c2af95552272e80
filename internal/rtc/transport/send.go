package transport

import (
	"encoding/binary"
	"math"

	"spillway.example/spillway/internal/rtc/gcm"
	"spillway.example/spillway/internal/rtc/udp"
)

// The cipher writes straight into the socket's buffer, and needs room beyond a train's end.
const _ = uint(udp.TrainSlack - gcm.Slack)

// WriteRTP encrypts packets and queues them. Each row of equal size leaves as one train, with the shard's next flush.
// Two packets with one SSRC and sequence number must be equal byte for byte, or they give the key away.
func (c *Conn) WriteRTP(packets []gcm.Packet) {
	if !c.spend(len(packets)) {
		return
	}
	s, overhead := c.shard(), c.keys.Overhead()
	for packets = c.writeToRing(packets); len(packets) > 0; {
		count, segment, size := nextTrain(packets, overhead)
		var room []byte
		if c.path.stream == nil {
			room = s.socket.QueueTrain(c.path.Path, segment, size)
		} else { // TCP puts each packet's length before it
			count, size = 1, segment
			room = s.tcp.queue(c.path.stream, size)
		}
		s.throttle.countSent(count, size)
		if err := c.keys.sealTrain(room, packets[:count]); err != nil {
			c.abort(room)
			return
		}
		packets = packets[count:]
	}
}

// nextTrain returns how many packets can leave in one send, and their sizes once sealed: of each but the last, and of all.
func nextTrain(packets []gcm.Packet, overhead int) (count, segment, size int) {
	segment = packets[0].Size() + overhead
	most := min(udp.TrainLength(segment), len(packets))
	for next := segment; next == segment && count < most; count, size = count+1, size+next {
		if next = packets[count].Size() + overhead; next > segment {
			break
		}
	}
	return count, segment, size
}

// WriteRTCP encrypts and queues a compound packet.
func (c *Conn) WriteRTCP(compound []byte) {
	if c.counts.Reports++; !c.spend(1) {
		return
	}
	if c.keys.inherited { // no SSRC's index at an earlier edge was above the count
		c.keys.out.SetIndex(binary.BigEndian.Uint32(compound[rtcpSSRCOffset:]), min(c.counts.Reports, math.MaxInt32))
	}
	packet := c.shard().queue(c.path, len(compound)+c.keys.RTCPOverhead())[:len(compound)]
	copy(packet, compound)
	if _, err := c.keys.SealRTCP(packet); err != nil {
		c.abort(packet)
	}
}

// abort blanks queued packets that could not be sealed, and ends the session.
func (c *Conn) abort(packets []byte) {
	clear(packets)
	c.session.Close()
}
