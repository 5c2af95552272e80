// Package framing is a compact format for the datagrams between nodes, which a later release can extend.
//
//	message = tag stamp group item*
//	stamp   = version, and the sender's oldest and newest
//	item    = tag group
//	group   = length field*
//
// A tag is a byte, and everything else is made of varints. A reader skips items whose tag it does not
// know, and fields at the end of a group. docs/contributing/compatibility.md has the rules for a change.
package framing

import (
	"slices"

	"spillway.example/spillway/internal/control/protocol"
)

func (c *Coder) stamp(s *protocol.Stamp) {
	Number(c, &s.Version)
	Number(c, &s.Sender.Oldest)
	Number(c, &s.Sender.Newest)
	c.version = s.Version
}

// Writer writes messages. It spreads items over as many datagrams as they need. All have the same
// header, so each can be understood though the others are lost. Its zero value is ready, and it reuses one buffer.
type Writer struct {
	coder         Coder
	header, limit int
	send          func([]byte)
}

// Begin starts a message, whose datagrams have at most limit bytes. Those are valid only during the call of send.
func (w *Writer) Begin(tag byte, stamp protocol.Stamp, header func(*Coder), limit int, send func([]byte)) {
	w.coder = Appending(append(w.coder.buf[:0], tag))
	w.coder.stamp(&stamp)
	w.coder.Group(header)
	w.header, w.limit, w.send = len(w.coder.buf), limit, send
}

// WriteItems adds a list to the message.
func WriteItems[T any](w *Writer, tag byte, list []T, code func(*T, *Coder)) {
	c := &w.coder
	for i := range list {
		start := len(c.buf)
		c.buf = append(c.buf, tag)
		c.Group(func(c *Coder) { code(&list[i], c) })
		if len(c.buf) > w.limit {
			w.send(c.buf[:start])
			c.buf = append(c.buf[:w.header], c.buf[start:]...)
		}
	}
}

// End sends the message's last datagram.
func (w *Writer) End() { w.send(w.coder.buf) }

// Tag reads the tag of a message or of an item. Call it only while there is More.
func (c *Coder) Tag() byte {
	tag := c.buf[0]
	c.buf = c.buf[1:]
	return tag
}

// ReadStamp reads what follows a message's tag. Have protocol.Agreement accept the stamp, and only then read the header with Group.
func (c *Coder) ReadStamp() (stamp protocol.Stamp) {
	c.stamp(&stamp)
	c.Require(c.More())
	return stamp
}

// In a message of over longMessage bytes, a list gets its room at once, for items of smallItem bytes at least.
const longMessage, smallItem = 1000, 16

// ReadItem adds the item whose tag has just been read to a list.
func ReadItem[T any](c *Coder, list *[]T, code func(*T, *Coder)) {
	var zero T
	first, before := len(*list) == 0, len(c.buf)
	*list = append(*list, zero)
	c.Group(func(c *Coder) { code(&(*list)[len(*list)-1], c) })
	if first && before > longMessage { // most are then of one kind and size
		*list = slices.Grow(*list, len(c.buf)/max(before-len(c.buf), smallItem))
	}
}

// SkipItem passes over the item whose tag has just been read.
func (c *Coder) SkipItem() { c.Group(func(*Coder) {}) }
