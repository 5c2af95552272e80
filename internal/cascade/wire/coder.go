package wire

import (
	"encoding/binary"
	"math"
	"time"
)

// coder either appends fields to buf or reads them off its front. Each message
// lists its fields once, for both directions, so the two cannot disagree.
type coder struct {
	buf     []byte
	reading bool
	failed  bool
}

type integer interface {
	~int | ~int64 | ~uint8 | ~uint16
}

// maxMagnitude leaves room to add any few decoded numbers without overflow.
const maxMagnitude = math.MaxInt64 >> 4

// number codes a signed varint, and refuses one that T cannot hold.
func number[T integer](c *coder, field *T) {
	if !c.reading {
		c.buf = binary.AppendVarint(c.buf, int64(*field))
		return
	}
	value, size := binary.Varint(c.buf)
	if size <= 0 || int64(T(value)) != value || value > maxMagnitude || value < -maxMagnitude {
		c.failed = true
		return
	}
	*field, c.buf = T(value), c.buf[size:]
}

// near codes a number that is zero or close to base, by its distance from that, which takes fewer bytes.
func (c *coder) near(field *int64, base int64) {
	distance := base - *field
	if *field == 0 {
		distance = 0
	} else if distance >= 0 {
		distance++
	}
	if number(c, &distance); !c.reading {
		return
	}
	if *field = base - distance; distance == 0 {
		*field = 0
	} else if distance > 0 {
		*field++
	}
}

// age codes a duration that is never negative, in tenths of a millisecond and up to Forever.
func (c *coder) age(field *time.Duration) {
	const unit = 100 * time.Microsecond
	units := min(max(*field, 0), Forever) / unit
	number(c, &units)
	if c.reading {
		*field = min(max(units, 0), Forever/unit) * unit
	}
}

// flags codes up to six booleans in one byte.
func (c *coder) flags(fields ...*bool) {
	var bits uint8
	for i, field := range fields {
		if *field {
			bits |= 1 << i
		}
	}
	number(c, &bits)
	for i := 0; c.reading && i < len(fields); i++ {
		*fields[i] = bits&(1<<i) != 0
	}
}

// bytes codes a length and at most limit bytes. What it reads points into the message.
func (c *coder) bytes(field *[]byte, limit int) {
	size := len(*field)
	number(c, &size)
	switch {
	case !c.reading:
		c.buf = append(c.buf, *field...)
	case size < 0 || size > min(limit, len(c.buf)):
		c.failed = true
	default:
		*field, c.buf = c.buf[:size:size], c.buf[size:]
	}
}

func (c *coder) text(field *string) {
	raw := []byte(*field)
	c.bytes(&raw, MaxName)
	if c.reading {
		*field = string(raw)
	}
}

// more reports whether a message that is being read has anything left.
func (c *coder) more() bool { return !c.failed && len(c.buf) > 0 }

// item is an element of one of a message's lists.
type item[T any] interface {
	*T
	code(*coder)
}

// readItem adds the next item of the message to list.
func readItem[T any, P item[T]](c *coder, list *[]T) {
	var zero T
	*list = append(*list, zero)
	P(&(*list)[len(*list)-1]).code(c)
}

// packer spreads lists over as many messages as they need. Every message starts
// with the same header, so each can be understood though the others are lost.
type packer struct {
	coder
	header int
	send   func([]byte)
}

func writeItems[T any, P item[T]](p *packer, tag byte, list []T) {
	for i := range list {
		start := len(p.buf)
		p.buf = append(p.buf, tag)
		P(&list[i]).code(&p.coder)
		if len(p.buf) > MaxMessage {
			p.send(p.buf[:start])
			p.buf = append(p.buf[:p.header], p.buf[start:]...)
		}
	}
}

// tag reads the byte that says what follows.
func (c *coder) tag() byte {
	tag := c.buf[0]
	c.buf = c.buf[1:]
	return tag
}
