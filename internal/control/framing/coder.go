package framing

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"spillway.example/spillway/internal/control/protocol"
)

const (
	// MaxText bounds a text, in bytes.
	MaxText = 255
	// MaxAge is the highest age.
	MaxAge = 365 * 24 * time.Hour
	// MaxUnknown bounds, in bytes, the fields that a later release may add to a group that is passed on. An item with them must still fit a datagram.
	MaxUnknown = 100
	// maxMagnitude leaves room to add any few decoded numbers without overflow.
	maxMagnitude = math.MaxInt64 >> 4
)

// Coder either writes fields or reads them. A type lists its fields once, for both directions, so the two cannot disagree.
// Reading past the end of a group gives zero values, since an older writer did not have those fields.
type Coder struct {
	buf     []byte
	mayEnd  int // where the group being written may end, or zero
	version protocol.Version
	reading bool
	failed  bool
}

// Appending returns a coder that appends bare fields to buf.
func Appending(buf []byte) Coder { return Coder{buf: buf} }

// Consuming returns a coder that reads bare fields from data.
func Consuming(data []byte) Coder { return Coder{buf: data, reading: true} }

// Written returns the buffer of a coder that writes.
func (c *Coder) Written() []byte { return c.buf }

// Reading reports whether the coder reads.
func (c *Coder) Reading() bool { return c.reading }

// Version returns the version of the message. A field whose meaning has changed is converted by it.
func (c *Coder) Version() protocol.Version { return c.version }

// Require makes the message malformed unless the condition holds.
func (c *Coder) Require(condition bool) { c.failed = c.failed || !condition }

// Failed reports whether the message is malformed.
func (c *Coder) Failed() bool { return c.failed }

// More reports whether there is anything left to read.
func (c *Coder) More() bool { return !c.failed && len(c.buf) > 0 }

type integer interface {
	~int | ~int64 | ~uint8 | ~uint16 | ~uint32
}

// Number codes a signed varint of at most 59 bits, and refuses one that T cannot hold.
func Number[T integer](c *Coder, field *T) {
	if !c.reading {
		c.buf = binary.AppendVarint(c.buf, int64(*field))
		return
	}
	value, size := binary.Varint(c.buf)
	if size <= 0 && len(c.buf) > 0 || int64(T(value)) != value || value > maxMagnitude || value < -maxMagnitude {
		c.failed = true
		return
	}
	*field, c.buf = T(value), c.buf[size:]
}

// Near codes a number that is zero or close to base, by its distance from that, which takes fewer bytes.
func (c *Coder) Near(field *int64, base int64) {
	distance := base - *field
	if *field == 0 {
		distance = 0
	} else if distance >= 0 {
		distance++
	}
	if Number(c, &distance); !c.reading {
		return
	}
	if *field = base - distance; distance == 0 {
		*field = 0
	} else if distance > 0 {
		*field++
	}
}

// Age codes a duration that is never negative, in tenths of a millisecond and up to MaxAge.
func (c *Coder) Age(field *time.Duration) {
	const unit = 100 * time.Microsecond
	units := min(max(*field, 0), MaxAge) / unit
	Number(c, &units)
	if c.reading {
		*field = min(max(units, 0), MaxAge/unit) * unit
	}
}

// Flags codes booleans as one number, which takes one byte for up to six. More may be added at the end.
func (c *Coder) Flags(fields ...*bool) {
	var bits int64
	for i, field := range fields {
		if *field {
			bits |= 1 << i
		}
	}
	Number(c, &bits)
	for i := 0; c.reading && i < len(fields); i++ {
		*fields[i] = bits&(1<<i) != 0
	}
}

// Bytes codes a length and at most limit bytes. What it reads points into the message.
func (c *Coder) Bytes(field *[]byte, limit int) {
	size := len(*field)
	Number(c, &size)
	switch {
	case !c.reading:
		c.buf = append(c.buf, *field...)
	case size < 0 || size > min(limit, len(c.buf)):
		c.failed = true
	default:
		*field, c.buf = c.buf[:size:size], c.buf[size:]
	}
}

// Text codes a string of at most MaxText bytes.
func (c *Coder) Text(field *string) {
	raw := []byte(*field)
	c.Bytes(&raw, MaxText)
	if c.reading {
		*field = string(raw)
	}
}

// Group codes a length and then some fields, so that more can be added at their end. A reader skips those that it does not know.
func (c *Coder) Group(fields func(*Coder)) {
	if !c.reading {
		start, outer := len(c.buf), c.mayEnd
		c.buf, c.mayEnd = append(c.buf, 0), 0
		fields(c)
		if c.mayEnd > 0 && !slices.ContainsFunc(c.buf[c.mayEnd:], func(b byte) bool { return b != 0 }) {
			c.buf = c.buf[:c.mayEnd]
		}
		c.mayEnd = outer
		var length [binary.MaxVarintLen32]byte
		c.buf = slices.Replace(c.buf, start, start+1, binary.AppendUvarint(length[:0], uint64(len(c.buf)-start-1))...)
		return
	}
	length, size := binary.Uvarint(c.buf)
	if size <= 0 && len(c.buf) > 0 || length > uint64(len(c.buf)-size) {
		c.failed = true
		return
	}
	rest := c.buf[size:]
	c.buf = rest[:length]
	fields(c)
	c.buf = rest[length:]
}

// MayEnd leaves the rest of a group unwritten if all of it is zero, which is how it then reads.
func (c *Coder) MayEnd() { c.mayEnd = len(c.buf) }

// Unknown ends a group that nodes pass on for each other. It keeps the fields that this release does not know, and writes them again.
func (c *Coder) Unknown(fields *string) {
	if !c.reading {
		c.buf = append(c.buf, *fields...)
		return
	}
	c.Require(len(c.buf) <= MaxUnknown)
	*fields, c.buf = string(c.buf), nil
}
