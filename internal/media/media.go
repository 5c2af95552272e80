// Package media is the vocabulary that origins, relays and edges share.
//
// A broadcast has streams, one per sender. A stream has optional audio, and for each
// of its video codecs a ladder of up to three layers. A group is a keyframe and the deltas after it.
package media

import (
	"strings"
	"time"
)

// StreamID names one sender's stream.
type StreamID struct {
	Broadcast string
	Stream    string
}

func (id StreamID) String() string { return id.Broadcast + "/" + id.Stream }

// Codec identifies a payload format. The values travel between nodes.
type Codec uint8

// The codecs that Spillway carries.
const (
	H264 Codec = iota + 1
	VP8
	Opus
	AV1
	H265
	// CodecLimit is above every codec.
	CodecLimit
)

// String returns the codec's name in SDP.
func (c Codec) String() string {
	switch c {
	case H264:
		return "H264"
	case VP8:
		return "VP8"
	case Opus:
		return "opus"
	case AV1:
		return "AV1"
	case H265:
		return "H265"
	}
	return "unknown"
}

// IsVideo reports whether the codec is one of video that this release knows.
func (c Codec) IsVideo() bool { return c > 0 && c < CodecLimit && c != Opus }

// CodecNamed returns the codec that has a name in SDP, or zero.
func CodecNamed(name string) Codec {
	for c := Codec(1); c < CodecLimit; c++ {
		if strings.EqualFold(name, c.String()) {
			return c
		}
	}
	return 0
}

// TrackID is a slot of a publication: a video layer below VideoTracks, or Audio.
// The slot says nothing about quality; layers are ranked by what they carry.
type TrackID uint8

const (
	// MaxLayers is the most layers in a ladder: those of one codec, or those that one viewer chooses among.
	MaxLayers = 3
	// VideoTracks is the most layers that a stream can have in all its codecs together.
	VideoTracks = 2 * MaxLayers
	// Audio is the slot of a stream's sound.
	Audio TrackID = VideoTracks
	// Tracks is the number of slots.
	Tracks = VideoTracks + 1
)

const (
	// MaxPayload keeps a viewer's packet within 1,200 bytes with every header
	// that an edge may add: RTP 12, CSRC 4, extensions 12, RTX 2, SRTP tag 16.
	MaxPayload = 1154
	// MaxFramePayloads bounds a frame at about 2.3 MB. Browsers buffer no more packets than this.
	MaxFramePayloads = 2048
	// MaxFittedSlice is the most that an encoder puts in a slice when it cuts them to fit a datagram.
	MaxFittedSlice = 1500
	// MaxReach stands for that many frames or more.
	MaxReach = 63
)

// Frame is one whole picture, or one audio packet. The origin lays it out once
// and nobody changes it afterwards, so any number of goroutines may share it.
type Frame struct {
	Track    TrackID
	Codec    Codec
	Position Position
	// Key marks a frame that needs no earlier one. Audio frames are all keys.
	// Any other frame may refer to all those of its group that come before it, but for the disposable ones and as far as Reach allows.
	Key bool
	// Disposable marks a delta frame that a viewer can do without: every other frame decodes to the same picture,
	// and it carries no message, caption or other data. Only the origin sets it, once it has proved that from the
	// frame's own bytes. False means "not proved", so a node that does not know the mark loses nothing but a saving.
	Disposable bool
	// Middle marks a delta frame of a middle temporal level. It carries no data either, and only the few frames that follow it
	// are expected to refer to it. Reach, on every later frame of its group, says whether that one does.
	Middle bool
	// Reach is how many frames of its track ago the oldest middle frame came that this one may refer to, up to MaxReach.
	// Zero means that it refers to none. The origin proves that from the frame's own bytes.
	Reach uint8
	// Codecs, on video frames, are all those in which the sender has layers. It is empty if there is only one.
	Codecs Codecs
	// Preamble marks a keyframe whose first payload holds only parameter sets.
	Preamble bool
	// Width and Height are set on video keyframes.
	Width, Height uint16
	// Layers, on video keyframes, is how many layers the sender offered in this codec. Zero means that it is not known.
	Layers uint8
	// Turns is by how many right angles the picture is to be turned clockwise.
	Turns uint8
	// Alone marks the audio frames of a publication that has had no video. They have Layers if its sender offered some.
	Alone bool
	// Deaf marks the video frames of a sender that takes no keyframe requests, or ignores them.
	Deaf bool
	// AfterLoss, at an edge, says that the edge may have missed the frame before this one on its track.
	// A track's first frame has it too, unless the edge has had the publication from its very start.
	AfterLoss bool
	// Publication is set at an edge.
	Publication Publication
	// Skew, on video frames, is how far this layer's positions may lie above another's for the same picture. Slip is how
	// much later than its position this frame's picture may be besides, because its layer has stood still. A viewer
	// that changes layers must skip its last frame's Slip, and the greater Skew of that frame and the keyframe.
	// Both are zero where the alignment is known.
	Skew, Slip Position
	// Age, at an edge, is how long before its arrival there the origin had it.
	Age time.Duration
	// Doubt is how much older than that it may be.
	Doubt time.Duration
	// Payloads are ready-made RTP payloads of at most MaxPayload bytes, cut
	// evenly so that they can share a segmented send.
	Payloads [][]byte
	// Loan, at an edge, may say that the payloads' bytes do not last as long as the frame. Their lengths do.
	Loan *Loan
}

// Keep takes back the marks by which a viewer may go without the frame. It is for the origin, when it adds data to one.
func (f *Frame) Keep() { f.Disposable, f.Middle = false, false }

// Size returns the bytes in the frame's payloads.
func (f *Frame) Size() int {
	size := 0
	for _, p := range f.Payloads {
		size += len(p)
	}
	return size
}
