// Package cmaf puts frames into the boxes of fragmented MP4, with the library mediacommon. Its output depends on nothing but its arguments.
package cmaf

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/seekablebuffer"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec/av1"
	"spillway.example/spillway/internal/media/codec/h265"
)

const audioRate, audioChannels = 48_000, 2

// videoTimeStep is the fewest ticks that make a whole number of microseconds. A player moves its first keyframe to the time 0.
// If that keyframe lies between two microseconds, Chromium can put it just before 0, and then drops it and its whole group.
const videoTimeStep = 9

// Init is the initialisation section of one track. It never changes.
type Init struct {
	Name          string // a file name made from a hash of Data
	Data          []byte
	Codec         string      // as RFC 6381 writes it
	Width, Height int         // zero for audio
	Video         media.Codec // likewise
	Transfer      uint8       // the transfer function as a code of ITU-T H.273, or zero
	Turns         uint8       // as in media.Frame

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
	init, err := newInit(codec, 0)
	if err != nil {
		panic(err) // the codec is a constant
	}
	return init
}

func newInit(codec codecs.Codec, turns uint8) (init *Init, err error) {
	init = &Init{codec: codec, Turns: turns % Angles}
	switch codec := codec.(type) {
	case *codecs.H264:
		err = init.describeH264(codec)
	case *codecs.H265:
		err = init.describeH265(codec)
	case *codecs.AV1:
		err = init.describeAV1(codec)
	case *codecs.Opus:
		init.Codec = "opus"
	case *codecs.MPEG4Audio:
		init.Codec = "mp4a.40.2"
	default:
		err = fmt.Errorf("the codec %T is not one that is packaged", codec)
	}
	if err != nil {
		return nil, err
	}
	init.Data, err = Header(init)
	init.Name = initPrefix + videoFormats[init.Video].tag + turnTag(init.Turns) + hashOf(init.Data)
	return init, err
}

const initPrefix = "init-"

func hashOf(data []byte) string { return fmt.Sprintf("%.8x.mp4", sha256.Sum256(data)) }

// IsInitOf reports whether a name is that of the Init which has this Data.
func IsInitOf(name string, data []byte) bool { return strings.HasSuffix(name, "-"+hashOf(data)) }

// VideoOf returns the codec of the video track whose Init has a name.
func VideoOf(name string) media.Codec {
	for c, format := range videoFormats {
		if format.tag != "" && strings.HasPrefix(name, initPrefix+format.tag) {
			return c
		}
	}
	return media.H264
}

// ParseInit reads the Data of an Init.
func ParseInit(data []byte) (*Init, error) {
	// The library cannot read all of these two, as in Header.
	if config, ok := configurationIn(data, mp4.BoxTypeAv01(), mp4.BoxTypeAv1C()).(*mp4.Av1C); ok {
		return newInit(configureAV1(config.ConfigOBUs), turnsIn(data))
	}
	if config, ok := configurationIn(data, mp4.BoxTypeHvc1(), mp4.BoxTypeHvcC()).(*mp4.HvcC); ok {
		var sets []byte // as a sample has them
		for _, array := range config.NaluArrays {
			for _, unit := range array.Nalus {
				sets = append(binary.BigEndian.AppendUint32(sets, uint32(len(unit.NALUnit))), unit.NALUnit...)
			}
		}
		return newInit(configureH265(sets), turnsIn(data))
	}
	var parsed fmp4.Init
	if err := parsed.Unmarshal(bytes.NewReader(data)); err != nil {
		return nil, err
	}
	if len(parsed.Tracks) != 1 {
		return nil, errors.New("it does not have exactly one track")
	}
	return newInit(parsed.Tracks[0].Codec, turnsIn(data))
}

// configurationIn returns a box from the sample entry of a section's only track, or nil.
func configurationIn(data []byte, entry, box mp4.BoxType) mp4.IBox {
	path := mp4.BoxPath{mp4.BoxTypeMoov(), mp4.BoxTypeTrak(), mp4.BoxTypeMdia(), mp4.BoxTypeMinf(), mp4.BoxTypeStbl(), mp4.BoxTypeStsd(), entry, box}
	if boxes, _ := mp4.ExtractBoxWithPayload(bytes.NewReader(data), nil, path); len(boxes) == 1 {
		return boxes[0].Payload
	}
	return nil
}

// Header returns the start of a file that has the given tracks, which are numbered from 1.
func Header(tracks ...*Init) ([]byte, error) {
	var header fmp4.Init
	var standIn, original []byte // the library cannot read every sequence header of AV1 or SPS of H.265, so it gets another of the same length
	for i, track := range tracks {
		codec := track.codec
		switch config := codec.(type) {
		case *codecs.H265:
			standIn, original = h265.Outline(config.SPS), config.SPS
			codec = &codecs.H265{VPS: config.VPS, SPS: standIn, PPS: config.PPS}
		case *codecs.AV1:
			plain := av1.WithoutTiming(config.SequenceHeader)
			codec, standIn, original = &codecs.AV1{SequenceHeader: plain}, plain[1:], config.SequenceHeader[1:]
		}
		header.Tracks = append(header.Tracks, &fmp4.InitTrack{ID: i + 1, TimeScale: uint32(track.time(media.Second)), Codec: codec})
	}
	data, err := marshal(header.Marshal)
	for i, matrix := range matricesIn(data) {
		copy(matrix, matrixOf(tracks[i].Turns))
	}
	return bytes.Replace(data, standIn, original, 1), err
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
