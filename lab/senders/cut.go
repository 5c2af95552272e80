package senders

import "encoding/binary"

// RTP payload structures for H.264 (RFC 6184 section 5.2).
const (
	aggregate, fragment        = 24, 28
	fragmentStart, fragmentEnd = 0x80, 0x40
	importanceMask, typeMask   = 0x60, 0x1f
)

// cutter cuts NAL units into RTP payloads as real encoders do. It is the lab's own,
// so that a mistake in the server's cutting cannot hide behind the same one here.
type cutter struct {
	limit int
	even  bool // Chromium's way; ffmpeg fills each fragment and leaves a short tail

	buffer   []byte
	payloads [][]byte
}

// cut returns a frame's payloads, which are good until the next call.
func (c *cutter) cut(units [][]byte) [][]byte {
	c.buffer, c.payloads = c.buffer[:0], c.payloads[:0]
	for len(units) > 0 {
		count := c.fitting(units)
		switch {
		case count > 1:
			c.aggregate(units[:count])
		case len(units[0]) <= c.limit:
			c.payloads = append(c.payloads, units[0])
		default:
			c.fragment(units[0])
		}
		units = units[max(count, 1):]
	}
	return c.payloads
}

// fitting returns how many of the first units one aggregate can hold.
func (c *cutter) fitting(units [][]byte) int {
	size := 1
	for i, unit := range units {
		if size += 2 + len(unit); size > c.limit {
			return i
		}
	}
	return len(units)
}

func (c *cutter) aggregate(units [][]byte) {
	start := len(c.buffer)
	c.buffer = append(c.buffer, aggregate)
	for _, unit := range units {
		c.buffer[start] = max(c.buffer[start], unit[0]&importanceMask|aggregate)
		c.buffer = append(binary.BigEndian.AppendUint16(c.buffer, uint16(len(unit))), unit...)
	}
	c.payloads = append(c.payloads, c.buffer[start:])
}

func (c *cutter) fragment(unit []byte) {
	body, room := unit[1:], c.limit-2
	header := unit[0]&typeMask | fragmentStart
	for left := (len(body) + room - 1) / room; left > 0; left-- {
		size := min(room, len(body))
		if c.even {
			size = len(body) / left // rounding down puts the larger ones last
		}
		if left == 1 {
			header |= fragmentEnd
		}
		start := len(c.buffer)
		c.buffer = append(append(c.buffer, unit[0]&importanceMask|fragment, header), body[:size]...)
		c.payloads = append(c.payloads, c.buffer[start:])
		body, header = body[size:], header&^fragmentStart
	}
}

// endsUnit reports whether a payload holds the end of a NAL unit.
func endsUnit(payload []byte) bool {
	return payload[0]&typeMask != fragment || payload[1]&fragmentEnd != 0
}

// cutAV1 is cut for the OBUs of a frame, of which all but the last are small. Each has its length, which the server's cutting leaves out.
func (c *cutter) cutAV1(obus [][]byte) [][]byte {
	const continues, unfinished, newSequence, lengthBytes = 0x80, 0x40, 0x08, 2
	c.buffer, c.payloads = append(c.buffer[:0], 0), c.payloads[:0]
	for _, obu := range obus[:len(obus)-1] {
		c.buffer = append(binary.AppendUvarint(c.buffer, uint64(len(obu))), obu...)
		c.buffer[0] = newSequence
	}
	for start, body := 0, obus[len(obus)-1]; len(body) > 0; {
		size := min(c.limit-(len(c.buffer)-start)-lengthBytes, len(body))
		if left := (len(body) + size - 1) / size; c.even {
			size = len(body) / left
		}
		c.buffer = append(binary.AppendUvarint(c.buffer, uint64(size)), body[:size]...)
		if body = body[size:]; len(body) > 0 {
			c.buffer[start] |= unfinished
		}
		c.payloads = append(c.payloads, c.buffer[start:])
		start, c.buffer = len(c.buffer), append(c.buffer, continues)
	}
	return c.payloads
}
