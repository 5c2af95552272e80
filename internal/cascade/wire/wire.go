// Package wire is the format of the messages between a parent and its child.
//
// A child says Hello, then sends a Report ten times a second and a Request for
// chunks that it lacks. A parent sends Beats and Chunks, the latter in Symbols on a long link. Either may say Goodbye.
// Any message may be lost, repeated or late, so Beats and Reports carry whole
// state. Only the directory, which may be large, goes as changes that are acknowledged.
//
// Package framing has the format. The nodes' clocks are unrelated: times travel
// as ages, or go back to the node that read them.
package wire

import (
	"bytes"
	"errors"

	"spillway.example/spillway/internal/control/framing"
	"spillway.example/spillway/internal/control/protocol"
)

const (
	// MaxMessage makes 1,232 bytes with SRTP's header and tag, which any IPv6 path carries.
	MaxMessage = 1204
	// MaxName bounds the names of nodes, zones, broadcasts and streams, in bytes.
	MaxName = framing.MaxText
	// Forever is the highest age.
	Forever = framing.MaxAge
)

// The tags of messages and items. A new one goes at the end, and none is ever used again.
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
	tagWant
	tagChange
	tagAudience
	tagSymbol
	tagLate
	tagResume
	tagPattern
	tagHighKeyframeRequest
	tagTotal
	tagSaveFor
)

var (
	// ErrMalformed is returned for bytes that no release would write.
	ErrMalformed = errors.New("malformed link message")
	// ErrUnknown is returned for a kind of message that a later release has added.
	ErrUnknown = errors.New("unknown kind of link message")
)

// Message is a *Hello, *Goodbye, *Beat, *Report, *Request, *Chunk or *Symbol.
type Message interface {
	tag() byte
	code(*framing.Coder)
}

// listing is a message whose fields are followed by lists of tagged items.
type listing interface {
	write(*framing.Writer)
	read(c *framing.Coder, tag byte)
}

// Decoder reads the messages that one node receives.
type Decoder struct {
	Protocol *protocol.Agreement // is told of every sender's versions
	// Borrowed, if it is set, is what every Chunk message is read into. It then points into the data, and must be kept by Chunk.Own.
	Borrowed *Chunk
}

// Parse is Decoder.Parse for a reader that is no member of a fleet.
func Parse(data []byte) (Message, error) { return Decoder{}.Parse(data) }

// Parse reads one message. The result shares no memory with data, unless it is d.Borrowed.
// Any error but ErrMalformed means a sound message of another release, which is to be ignored.
func (d Decoder) Parse(data []byte) (Message, error) {
	if len(data) == 0 || len(data) > MaxMessage {
		return nil, ErrMalformed
	}
	var message Message
	switch data[0] {
	case tagChunk:
		chunk := d.Borrowed
		if chunk == nil {
			chunk, data = new(Chunk), bytes.Clone(data)
		}
		if *chunk = (Chunk{encoded: data, borrowed: d.Borrowed != nil}); !chunk.parse() {
			return nil, ErrMalformed
		}
		return chunk, nil
	case tagSymbol:
		return parseSymbol(data)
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
	default:
		return nil, ErrUnknown
	}
	if err := d.read(message, data[1:]); err != nil {
		return nil, err
	}
	return message, nil
}

func (d Decoder) read(message Message, data []byte) error {
	c := framing.Consuming(data)
	stamp := c.ReadStamp()
	if c.Failed() {
		return ErrMalformed
	}
	mismatch := d.Protocol.Accept(stamp)
	if mismatch != nil && !versionless(message) {
		return mismatch
	}
	if hello, ok := message.(*Hello); ok {
		hello.Mismatch = mismatch
	}
	c.Group(message.code)
	if lists, ok := message.(listing); ok {
		for c.More() {
			lists.read(&c, c.Tag())
		}
	}
	if c.Failed() {
		return ErrMalformed
	}
	return nil
}

// versionless reports whether every release reads the message, so that any two can refuse each other by name.
func versionless(message Message) bool {
	return message.tag() == tagHello || message.tag() == tagGoodbye
}

// Encoder writes one node's messages, other than chunks, which Cut writes. Its zero value is ready, and it reuses one buffer.
type Encoder struct {
	Protocol *protocol.Agreement // says which version to write

	writer framing.Writer
}

// Encode calls send once, or several times if the message's lists are too long
// for one datagram. The bytes are valid only during the call.
func (e *Encoder) Encode(message Message, send func([]byte)) {
	stamp := e.Protocol.Stamp()
	if versionless(message) {
		stamp.Version = protocol.Any
	}
	e.writer.Begin(message.tag(), stamp, message.code, MaxMessage, send)
	if lists, ok := message.(listing); ok {
		lists.write(&e.writer)
	}
	e.writer.End()
}
