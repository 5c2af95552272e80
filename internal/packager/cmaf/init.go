// Package cmaf puts frames into the boxes of fragmented MP4, with the library mediacommon. Its output depends on nothing but its arguments.
package cmaf

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"spillway.example/spillway/internal/media"
)

const audioRate, audioChannels = 48_000, 2

// videoTimeStep is the fewest ticks that make a whole number of microseconds. A player moves its first keyframe to the time 0.
// If that keyframe lies between two microseconds, Chromium can put it just before 0, and then drops it and its whole group.
const videoTimeStep = 9

// Init is the initialisation section of one track. It never changes.
type Init struct {
	Name          string // a file name made from a hash of Data
	Data          []byte
	Codec         string // as RFC 6381 writes it
	Width, Height int    // zero for audio

	codec codecs.Codec
}

// AnyVideo stands for any video track where only its clock matters. It has no Data.
var AnyVideo = &Init{codec: &codecs.H264{}}

// The initialisation sections of all audio.
var (
	OpusInit = mustInit(&codecs.Opus{ChannelCount: audioChannels})
	AACInit  = mustInit(&codecs.MPEG4Audio{Config: mpeg4audio.AudioSpecificConfig{
		Type: mpeg4audio.ObjectTypeAACLC, SampleRate: audioRate, ChannelConfig: audioChannels,
	}})
)

func mustInit(codec codecs.Codec) *Init {
	init, err := newInit(codec)
	if err != nil {
		panic(err) // the codec is a constant
	}
	return init
}

func newInit(codec codecs.Codec) (init *Init, err error) {
	init = &Init{codec: codec}
	switch codec := codec.(type) {
	case *codecs.H264:
		var sps h264.SPS
		if err := sps.Unmarshal(codec.SPS); err != nil {
			return nil, fmt.Errorf("reading the SPS: %w", err)
		}
		init.Codec, init.Width, init.Height = fmt.Sprintf("avc1.%x", codec.SPS[1:4]), sps.Width(), sps.Height()
	case *codecs.Opus:
		init.Codec = "opus"
	case *codecs.MPEG4Audio:
		init.Codec = "mp4a.40.2"
	default:
		return nil, fmt.Errorf("the codec %T is not one that is packaged", codec)
	}
	init.Data, err = Header(init)
	init.Name = NameOfInit(init.Data)
	return init, err
}

// NameOfInit returns the Name of the Init that has this Data.
func NameOfInit(data []byte) string { return fmt.Sprintf("init-%.8x.mp4", sha256.Sum256(data)) }

// ParseInit reads the Data of an Init.
func ParseInit(data []byte) (*Init, error) {
	var parsed fmp4.Init
	if err := parsed.Unmarshal(bytes.NewReader(data)); err != nil {
		return nil, err
	}
	if len(parsed.Tracks) != 1 {
		return nil, errors.New("it does not have exactly one track")
	}
	return newInit(parsed.Tracks[0].Codec)
}

// Header returns the start of a file that has the given tracks, which are numbered from 1.
func Header(tracks ...*Init) ([]byte, error) {
	var header fmp4.Init
	for i, track := range tracks {
		header.Tracks = append(header.Tracks, &fmp4.InitTrack{ID: i + 1, TimeScale: uint32(track.time(media.Second)), Codec: track.codec})
	}
	return marshal(header.Marshal)
}

// time converts a position to the track's own clock.
func (i *Init) time(position media.Position) uint64 {
	if i.codec.IsVideo() {
		return uint64(position - position%videoTimeStep)
	}
	return uint64(position * 8 / 15) // from 90 kHz to 48 kHz
}

// position is the reverse of time.
func (i *Init) position(time uint64) media.Position {
	if i.codec.IsVideo() {
		return media.Position(time)
	}
	return media.Position((time*15 + 7) / 8)
}

func marshal(write func(io.WriteSeeker) error) ([]byte, error) {
	var buffer seekablebuffer.Buffer
	err := write(&buffer)
	return buffer.Bytes(), err
}
