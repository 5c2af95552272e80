// Package wire is the format of the messages between a parent and its child.
//
// A child says Hello, then sends a Report ten times a second and a Request for
// chunks that it lacks. A parent sends Beats and Chunks. Either may say Goodbye.
// Any message may be lost, repeated or late, so Beats and Reports carry whole
// state, never changes, and nothing is acknowledged.
//
// A message is a tag byte and varint fields. The nodes' clocks are unrelated:
// times travel as ages, or go back to the node that read them.
package wire

import (
	"bytes"
	"errors"
	"time"
)

const (
	// Version changes with any change of format or meaning. Hello and Goodbye keep their
	// tags and first fields for ever, so that any two versions can refuse each other by name.
	Version = 4
	// MaxMessage makes 1,232 bytes with SRTP's header and tag, which any IPv6 path carries.
	MaxMessage = 1204
	// MaxName bounds the names of nodes, zones, broadcasts and streams, in bytes.
	MaxName = 255
	// Forever is the highest age.
	Forever = 365 * 24 * time.Hour
)

const (
	tagHello byte = iota + 1
	tagGoodbye
	tagBeat
	tagReport
	tagRequest
	tagChunk
	tagOffer
	tagLoad
	tagKeyframeRequest
	tagHeard
	tagRange
	tagOnAir
	tagClaim
	tagServed
	tagReached
)

// ErrMalformed is returned for bytes that are no message of this version.
var ErrMalformed = errors.New("malformed link message")

// Message is a *Hello, *Goodbye, *Beat, *Report, *Request or *Chunk.
type Message interface {
	tag() byte
	code(*coder)
}

// listing is a message whose fields are followed by lists of tagged items.
type listing interface {
	write(*packer)
	read(c *coder, tag byte)
}

// Parse reads one message. The result shares no memory with data.
func Parse(data []byte) (Message, error) {
	if len(data) == 0 || len(data) > MaxMessage {
		return nil, ErrMalformed
	}
	var message Message
	switch data[0] {
	case tagHello:
		message = new(Hello)
	case tagGoodbye:
		message = new(Goodbye)
	case tagBeat:
		message = new(Beat)
	case tagReport:
		message = new(Report)
	case tagRequest:
		message = new(Request)
	case tagChunk:
		data = bytes.Clone(data)
		message = &Chunk{encoded: data}
	default:
		return nil, ErrMalformed
	}
	c := coder{buf: data[1:], reading: true}
	message.code(&c)
	if lists, ok := message.(listing); ok {
		for c.more() {
			lists.read(&c, c.tag())
		}
	}
	if c.failed {
		return nil, ErrMalformed
	}
	return message, nil
}

// Encoder writes messages. Its zero value is ready, and it reuses one buffer.
type Encoder struct{ packer packer }

// Encode calls send once, or several times if the message's lists are too long
// for one datagram. The bytes are valid only during the call.
func (e *Encoder) Encode(message Message, send func([]byte)) {
	p := &e.packer
	p.buf, p.send = append(p.buf[:0], message.tag()), send
	message.code(&p.coder)
	p.header = len(p.buf)
	if lists, ok := message.(listing); ok {
		lists.write(p)
	}
	send(p.buf)
}
