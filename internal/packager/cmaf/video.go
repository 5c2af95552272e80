package cmaf

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	av1parser "github.com/bluenviron/mediacommon/v2/pkg/codecs/av1"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	h265parser "github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec"
	"spillway.example/spillway/internal/media/codec/av1"
	"spillway.example/spillway/internal/media/codec/h265"
)

var errNoParameterSets = errors.New("a keyframe lacks its parameter sets")

// videoFormat is how MP4 stores one video codec.
type videoFormat struct {
	// tag goes into the names of its initialisation sections, so that a playlist shows the codec.
	tag string
	// store returns the data of a frame's sample.
	store func(payloads [][]byte) ([]byte, error)
	// configure returns what the data of a keyframe says of its track, or nil.
	configure func(data []byte) codecs.Codec
}

var videoFormats = map[media.Codec]videoFormat{
	media.H264: {"", storeUnits(media.H264), configureH264},
	media.AV1:  {"av1-", av1.Sample, configureAV1},
	media.H265: {"h265-", storeUnits(media.H265), configureH265},
}

// Carries reports whether Picture takes frames of a codec.
func Carries(c media.Codec) bool { return videoFormats[c].store != nil }

// Picture converts a frame. A keyframe keeps its parameter sets, so the size of the picture can change inside a segment.
func Picture(frame *media.Frame) (sample Sample, err error) {
	format := videoFormats[frame.Codec]
	sample = Sample{Position: frame.Position, Length: LastPictureLength}
	if sample.Data, err = format.store(frame.Payloads); err != nil || !frame.Key {
		return sample, err
	}
	config := format.configure(sample.Data)
	if config == nil {
		return Sample{}, errNoParameterSets
	}
	sample.Init, err = newInit(config, frame.Turns)
	return sample, err
}

// initOfStored returns that of a keyframe of any codec, or nil. A keyframe does not show its angle.
func initOfStored(data []byte) *Init {
	for c := range media.CodecLimit {
		if Carries(c) {
			if init, err := newInit(videoFormats[c].configure(data), 0); err == nil {
				return init
			}
		}
	}
	return nil
}

// storeUnits returns a function that puts a length before each NAL unit.
func storeUnits(c media.Codec) func([][]byte) ([]byte, error) {
	return func(payloads [][]byte) ([]byte, error) {
		picture, err := codec.FormatOf(c).Unpack(nil, payloads)
		if err != nil {
			return nil, err
		}
		return h264.AVCC(slices.Collect(feed.Units(picture))).Marshal()
	}
}

// lastUnit returns a copy of the last NAL unit in a sample whose first byte has a type, or nil.
func lastUnit(data []byte, mask, kind byte) (found []byte) {
	const lengthBytes = 4
	for len(data) > lengthBytes {
		end := lengthBytes + int64(binary.BigEndian.Uint32(data))
		if end > int64(len(data)) {
			return nil
		}
		if data[lengthBytes]&mask == kind {
			found = data[lengthBytes:end]
		}
		data = data[end:]
	}
	return slices.Clone(found)
}

func configureH264(data []byte) codecs.Codec {
	const mask = 0x1f
	config := &codecs.H264{SPS: lastUnit(data, mask, byte(h264.NALUTypeSPS)), PPS: lastUnit(data, mask, byte(h264.NALUTypePPS))}
	if len(config.SPS) == 0 || len(config.PPS) == 0 {
		return nil
	}
	return config
}

func configureH265(data []byte) codecs.Codec {
	const mask = 0xff // only the base layer is carried
	set := func(kind h265parser.NALUType) []byte { return lastUnit(data, mask, byte(kind)<<1) }
	config := &codecs.H265{VPS: set(h265parser.NALUType_VPS_NUT), SPS: set(h265parser.NALUType_SPS_NUT), PPS: set(h265parser.NALUType_PPS_NUT)}
	if len(config.VPS) == 0 || len(config.SPS) == 0 || len(config.PPS) == 0 {
		return nil
	}
	return config
}

func configureAV1(data []byte) codecs.Codec {
	if header := av1.SequenceHeader(data); header != nil {
		return &codecs.AV1{SequenceHeader: header}
	}
	return nil
}

func (i *Init) describeH264(config *codecs.H264) error {
	var sps h264.SPS
	if err := sps.Unmarshal(config.SPS); err != nil {
		return fmt.Errorf("reading the SPS: %w", err)
	}
	i.Video, i.Codec, i.Width, i.Height = media.H264, fmt.Sprintf("avc1.%x", config.SPS[1:4]), sps.Width(), sps.Height()
	if sps.VUI != nil {
		i.Transfer = sps.VUI.TransferCharacteristics
	}
	return nil
}

// describeH265 follows annex E of ISO/IEC 14496-15.
func (i *Init) describeH265(config *codecs.H265) error {
	sps, ok := h265.ReadSequence(config.SPS)
	if !ok {
		return errors.New("the SPS is malformed")
	}
	const highTier, profileBits, compatibleAt, constraintsAt, levelAt = 0x20, 0x1f, 1, 5, 11
	general := sps.General
	i.Video, i.Width, i.Height, i.Transfer = media.H265, sps.Width, sps.Height, sps.Transfer
	i.Codec = fmt.Sprintf("hvc1.%d.%X.%s%d.%X", general[0]&profileBits, bits.Reverse32(binary.BigEndian.Uint32(general[compatibleAt:])),
		tier(general[0]&highTier != 0, "L"), general[levelAt], general[constraintsAt])
	return nil
}

// describeAV1 follows section 5 of AV1's binding to MP4.
func (i *Init) describeAV1(config *codecs.AV1) error {
	var header av1parser.SequenceHeader
	if err := header.Unmarshal(av1.WithoutTiming(config.SequenceHeader)); err != nil {
		return fmt.Errorf("reading the sequence header: %w", err)
	}
	i.Video, i.Width, i.Height, i.Transfer = media.AV1, header.Width(), header.Height(), uint8(header.ColorConfig.TransferCharacteristics)
	i.Codec = fmt.Sprintf("av01.%d.%02d%s.%02d", header.SeqProfile, header.SeqLevelIdx[0], tier(header.SeqTier[0], "M"), header.ColorConfig.BitDepth)
	return nil
}

func tier(high bool, main string) string {
	if high {
		return "H"
	}
	return main
}
