package wire

import (
	"bytes"

	"spillway.example/spillway/internal/control/framing"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/repair"
)

// Chunk is one payload of a frame. A publication's chunks are numbered in one
// sequence, all tracks together, and those of a frame follow each other.
// A chunk is encoded once, by its origin, and relays pass on its bytes. It stays in caches while nodes
// are upgraded and rolled back, so it has no stamp, and can only gain fields, behind its payload.
type Chunk struct {
	Publication   PublicationID
	Seq           repair.Seq
	First, Last   bool // of its frame
	Track         media.TrackID
	Codec         media.Codec
	Position      media.Position
	Key, Preamble bool
	Alone, Deaf   bool
	Disposable    bool
	Middle        bool
	Reach         uint8
	Codecs        media.Codecs
	Width, Height uint16
	Layers        uint8
	Turns         uint8
	Skew, Slip    media.Position
	Payload       []byte // points into the encoded message

	encoded  []byte
	borrowed bool // from a Decoder, until that reads its next message
}

// Own returns the chunk, or a copy if it would not outlast the next message.
func (k *Chunk) Own() *Chunk {
	if k.borrowed {
		k, _ = ParseChunk(bytes.Clone(k.encoded)) // it has been read once
	}
	return k
}

// Encoded returns the chunk as a message.
func (k *Chunk) Encoded() []byte { return k.encoded }

func (*Chunk) tag() byte { return tagChunk }

// code leaves unread what follows the payload: the fields of a later release, and padding. Padding reads as fields that are zero.
func (k *Chunk) code(c *framing.Coder) {
	framing.Number(c, &k.Publication)
	framing.Number(c, &k.Seq)
	place, extended := placeOf(k), k.Codecs != 0 || k.Reach != 0
	quarter, half := k.Turns&1 != 0, k.Turns&2 != 0
	c.Flags(&place.first, &k.Last, &k.Key, &k.Preamble, &k.Alone, &k.Deaf, &k.Disposable,
		&place.hiddenFirst, &place.hidden[0], &place.hidden[1], &place.hidden[2], &k.Middle, &extended, &quarter, &half)
	if quarter {
		k.Turns |= 1
	}
	if half {
		k.Turns |= 2
	}
	if framing.Number(c, &place.track); c.Reading() {
		c.Require(place.apply(k))
	}
	framing.Number(c, &k.Codec)
	framing.Number(c, &k.Position)
	framing.Number(c, &k.Width)
	framing.Number(c, &k.Height)
	framing.Number(c, &k.Layers)
	framing.Number(c, &k.Skew)
	framing.Number(c, &k.Slip)
	c.Require(c.More())
	if c.Bytes(&k.Payload, media.MaxPayload); !c.Reading() {
		written := c.Written()
		k.Payload = written[len(written)-len(k.Payload) : len(written) : len(written)]
	}
	if extended {
		framing.Number(c, &k.Codecs)
		framing.Number(c, &k.Reach)
	}
	c.Require(k.Reach <= media.MaxReach && k.Layers <= media.MaxLayers && min(k.Skew, k.Slip) >= 0 && max(k.Skew, k.Slip) <= media.MaxSkew)
}

// ParseChunk reads an encoded chunk, and keeps data.
func ParseChunk(data []byte) (*Chunk, error) {
	k := &Chunk{encoded: data}
	if !k.parse() {
		return nil, ErrMalformed
	}
	return k, nil
}

// parse fills in a chunk that has nothing but its encoding.
func (k *Chunk) parse() bool {
	if len(k.encoded) == 0 || k.encoded[0] != tagChunk {
		return false
	}
	c := framing.Consuming(k.encoded[1:])
	k.code(&c)
	return !c.Failed()
}

// maxPadding is the most that a chunk is padded by. Sending that many bytes
// more costs far less than ending a segmented send and starting another.
const maxPadding = 128

// Cut turns a frame into chunks numbered from first. Those of nearly the
// largest size are padded to it, so that they leave in one segmented send.
func Cut(publication PublicationID, first repair.Seq, frame *media.Frame) []Chunk {
	const maxHeader = MaxMessage - media.MaxPayload
	chunks := make([]Chunk, len(frame.Payloads))
	largest := 0
	for i, payload := range frame.Payloads {
		k := &chunks[i]
		*k = Chunk{
			Publication: publication, Seq: first + repair.Seq(i), First: i == 0, Last: i == len(chunks)-1,
			Track: frame.Track, Codec: frame.Codec, Position: frame.Position, Key: frame.Key, Preamble: frame.Preamble, Disposable: frame.Disposable,
			Middle: frame.Middle, Reach: frame.Reach, Codecs: frame.Codecs, Turns: frame.Turns,
			Width: frame.Width, Height: frame.Height, Layers: frame.Layers, Skew: frame.Skew, Slip: frame.Slip, Alone: frame.Alone, Deaf: frame.Deaf, Payload: payload,
		}
		c := framing.Appending(append(make([]byte, 0, maxHeader+len(payload)), tagChunk))
		k.code(&c)
		k.encoded = c.Written()
		largest = max(largest, len(k.encoded))
	}
	for i := range chunks {
		if k := &chunks[i]; largest-len(k.encoded) <= maxPadding {
			k.encoded = append(k.encoded, make([]byte, largest-len(k.encoded))...)
		}
	}
	return chunks
}

// Frame returns the frame that the chunk belongs to, as yet without payloads.
func (k *Chunk) Frame() *media.Frame {
	return &media.Frame{
		Track: k.Track, Codec: k.Codec, Position: k.Position, Key: k.Key, Preamble: k.Preamble, Disposable: k.Disposable,
		Middle: k.Middle, Reach: k.Reach, Codecs: k.Codecs, Turns: k.Turns,
		Width: k.Width, Height: k.Height, Layers: k.Layers, Skew: k.Skew, Slip: k.Slip, Alone: k.Alone, Deaf: k.Deaf,
	}
}
