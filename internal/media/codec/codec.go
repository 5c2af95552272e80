// Package codec is all that Spillway knows about the inside of an RTP payload.
//
// Nothing here decodes a picture or changes what it shows. To add a codec, write
// a package with a Format and a Recutter, and name it in the table below.
package codec

import (
	"iter"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec/av1"
	"spillway.example/spillway/internal/media/codec/h264"
	"spillway.example/spillway/internal/media/codec/h265"
	"spillway.example/spillway/internal/media/codec/opus"
	"spillway.example/spillway/internal/media/codec/vp8"
)

// Format is a stateless view of one payload format. It accepts any bytes.
type Format interface {
	// BeginsKey reports whether a decoder that has seen nothing could start at this payload.
	BeginsKey(payload []byte) bool
	// Begins reports whether the payload can be the first of a frame.
	Begins(payload []byte) bool
	// BeginsLaterSlice reports whether the payload opens with a slice that is not the first of its picture.
	BeginsLaterSlice(payload []byte) bool
	// HasPicture reports whether the payload holds coded media, and not only what goes before or after it.
	HasPicture(payload []byte) bool
	// Plausible reports whether an encoder is likely to have written the payload. Random bytes seldom pass.
	// It is a reason to doubt a payload, and never one to refuse it.
	Plausible(payload []byte) bool
	// IsKey reports whether a whole frame's payloads need no earlier picture.
	IsKey(payloads [][]byte) bool
	// Unpack appends a whole frame to dst as a decoder takes it: Annex B for H.264 and H.265.
	Unpack(dst []byte, payloads [][]byte) ([]byte, error)
	// Pack is the inverse of Unpack. It cuts evenly, into new payloads of at most limit bytes.
	Pack(frame []byte, limit int) [][]byte
}

// Recutter lays out one track's frames for viewers, and remembers what the
// track has said about itself.
type Recutter interface {
	// Recut copies a whole frame's payloads into a new frame that lacks only its
	// Track and Position. It returns nil and no error if they hold no picture.
	// It marks the frame as disposable only if the payloads prove that the decoder keeps nothing of it.
	// After an error, the track must go on with a keyframe.
	Recut(payloads [][]byte) (*media.Frame, error)
	// Begin notes the timestamp of the next payloads, and how many packets are missing before them.
	Begin(timestamp uint32, missing int)
	// Salvage is Recut for payloads that may be only part of a frame. It keeps what later frames need of them.
	Salvage(payloads [][]byte)
}

// Carrier is a Format whose frames can hold user data, such as timed messages and captions.
type Carrier interface {
	// AddUserData puts pieces of unregistered user data into a Recutter's frame that nobody else has yet.
	AddUserData(frame *media.Frame, data [][]byte)
	// Coded returns what the sender has made of such a frame, without the timed messages that an origin has added.
	Coded(payloads [][]byte) [][]byte
	// SEI yields the messages of an unpacked frame, with the types that H.264 has for them.
	SEI(frame []byte) iter.Seq2[int, []byte]
}

// Framing is how a codec's payloads show where its frames begin and end.
type Framing uint8

const (
	// ByFirstPayload means that Format.Begins is true only of a frame's first payload, and that the marker is on its last.
	ByFirstPayload Framing = iota
	// ByTimestamp means that payloads do not show where a frame begins. The marker is on its last.
	ByTimestamp
	// BySlices means that a picture has several units, and that some senders set the marker on each.
	BySlices
)

type entry struct {
	format      Format
	framing     Framing
	newRecutter func(signalled [][]byte) Recutter
}

var codecs = map[media.Codec]entry{
	media.H264: {h264.Format{}, BySlices, func(sets [][]byte) Recutter { return h264.NewRecutter(sets) }},
	media.H265: {h265.Format{}, BySlices, func(sets [][]byte) Recutter { return h265.NewRecutter(sets) }},
	media.AV1:  {av1.Format{}, ByTimestamp, func([][]byte) Recutter { return new(av1.Recutter) }},
	media.VP8:  {vp8.Format{}, ByFirstPayload, func([][]byte) Recutter { return new(vp8.Recutter) }},
	media.Opus: {opus.Format{}, ByFirstPayload, func([][]byte) Recutter { return opus.Format{} }},
}

// FormatOf returns the format of c, or nil if c is not a known codec.
func FormatOf(c media.Codec) Format { return codecs[c].format }

// FramingOf returns that of a known codec.
func FramingOf(c media.Codec) Framing { return codecs[c].framing }

// CarrierOf returns nil for a codec that has no room for user data.
func CarrierOf(c media.Codec) Carrier {
	carrier, _ := FormatOf(c).(Carrier)
	return carrier
}

// NewRecutter returns one for a known codec. Signalled holds the parameter sets that came in the SDP, if any.
func NewRecutter(c media.Codec, signalled [][]byte) Recutter { return codecs[c].newRecutter(signalled) }
