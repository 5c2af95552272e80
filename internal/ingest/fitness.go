package ingest

import (
	"errors"

	spsparser "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec"
	"spillway.example/spillway/internal/media/codec/av1"
	"spillway.example/spillway/internal/media/codec/h264"
	"spillway.example/spillway/internal/media/codec/h265"
)

// carried has the video codecs that can pass untouched.
var carried = map[feed.Codec]media.Codec{feed.H264: media.H264, feed.AV1: media.AV1, feed.HEVC: media.H265}

var (
	errBFrames    = needsLadder("the video has B-frames", "set the encoder's B-frames to 0")
	errInterlaced = needsLadder("the video is interlaced", "set the encoder to progressive")
)

func needsLadder(problem, remedy string) error {
	return signal.Refuse(signal.UnsupportedCodec, "%s, which WebRTC viewers cannot play: %s, or start the gateway with --ladder", problem, remedy)
}

// checkFitness returns what the encoder must change, if anything. It takes a picture, and what a recutter has just made of it.
func checkFitness(recutter codec.Recutter, p feed.Packet, frame *media.Frame, err error) error {
	if recutter, isH264 := recutter.(*h264.Recutter); isH264 {
		return checkH264(recutter, p, frame)
	}
	hevc, isH265 := recutter.(*h265.Recutter)
	switch {
	case errors.Is(err, h265.ErrReordered), isH265 && hevc.MayReorder() && p.PTS > p.DTS: // as in checkSequence
		return errBFrames
	case errors.Is(err, h265.ErrInterlaced):
		return errInterlaced
	case errors.Is(err, av1.ErrProfile), errors.Is(err, h265.ErrProfile):
		return needsLadder("the video is not in its codec's Main profile", "set the encoder to 4:2:0, with 8 or 10 bits")
	case errors.Is(err, av1.ErrSpatial):
		return needsLadder("the video has spatial layers", "send each size as a track of its own")
	}
	return nil
}

func checkH264(recutter *h264.Recutter, p feed.Packet, frame *media.Frame) error {
	if frame != nil && frame.Key {
		if err := checkSequence(p); err != nil {
			return err
		}
	}
	if recutter.BFrames() {
		return errBFrames
	}
	if pixels := recutter.UnusualPixels(); pixels != "" {
		return needsLadder("the video is "+pixels, "set the encoder to 8-bit 4:2:0")
	}
	return nil
}

// checkSequence refuses a track by its first keyframe's SPS if it can, so that nothing of the track goes on air.
func checkSequence(keyframe feed.Packet) error {
	for unit := range feed.Units(keyframe.Data) {
		var sps spsparser.SPS
		switch {
		case spsparser.NALUType(unit[0]&0x1f) != spsparser.NALUTypeSPS || sps.Unmarshal(unit) != nil:
		case !sps.FrameMbsOnlyFlag:
			return errInterlaced
		// Some encoders allow for reordering and never use it. Those do not delay their pictures for it either.
		case keyframe.PTS > keyframe.DTS && sps.VUI != nil && sps.VUI.BitstreamRestriction != nil && sps.VUI.BitstreamRestriction.MaxNumReorderFrames > 0:
			return errBFrames
		}
	}
	return nil
}
