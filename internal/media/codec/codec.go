// Package codec is all that Spillway knows about the inside of an RTP payload.
//
// Nothing here decodes a picture or changes a coded byte. To add a codec, write
// a package with a Format and a Recutter, and name it in the two functions below.
package codec

import (
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec/av1"
	"spillway.example/spillway/internal/media/codec/h264"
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
	// Unpack appends a whole frame to dst as a decoder takes it: Annex B for H.264.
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

// FormatOf returns the format of c, or nil if c is not a known codec.
func FormatOf(c media.Codec) Format {
	switch c {
	case media.H264:
		return h264.Format{}
	case media.VP8:
		return vp8.Format{}
	case media.AV1:
		return av1.Format{}
	case media.Opus:
		return opus.Format{}
	}
	return nil
}

// NewRecutter returns a recutter for c, or nil if c is not a known codec.
// Signalled holds the parameter sets that came in the SDP, if any.
func NewRecutter(c media.Codec, signalled [][]byte) Recutter {
	switch c {
	case media.H264:
		return h264.NewRecutter(signalled)
	case media.VP8:
		return new(vp8.Recutter)
	case media.AV1:
		return new(av1.Recutter)
	case media.Opus:
		return opus.Format{}
	}
	return nil
}
