package ingest

import (
	"errors"
	"fmt"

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
	errBFrames    = unplayable("has B-frames", "set the encoder's B-frames to 0")
	errInterlaced = unplayable("is interlaced", "set the encoder to progressive")
	errNoKeyframe = unplayable("has no usable IDR keyframes", "set a keyframe every 2 s, with SPS and PPS, and turn off intra refresh and open GOP")

	errRareKeyframes = &flaw{problem: fmt.Sprintf("has keyframes over %v apart, which slows joins and failovers", longInterval), remedy: "set a keyframe every 2 s", playable: true}
	errHEVC          = &flaw{problem: "is HEVC, which many browsers cannot play", remedy: "send H.264 beside it", beside: true}
	errDeepAV1       = &flaw{problem: "is AV1 with 10 bits, which Chromium cannot play without a hardware decoder", remedy: "send 8 bits, or H.264 beside it", beside: true}
	errWidePixels    = &flaw{problem: "has pixels that are not square, which browsers show in the wrong aspect ratio", remedy: "set the encoder to square pixels", playable: true}
)

// flaw is something about a video that converting it would mend.
type flaw struct {
	problem, remedy string
	playable        bool // viewers are better off with the video as it is than without it
	beside          bool // some can play it, so it passes beside its conversion
}

func unplayable(problem, remedy string) *flaw {
	return &flaw{problem: problem + ", which WebRTC viewers cannot play", remedy: remedy}
}

func (f *flaw) Error() string { return "the video " + f.problem + ": " + f.remedy }

// unmended returns the refusal of a video that cannot be converted, for some cause.
func (f *flaw) unmended(cause error) *signal.Refusal {
	reason := signal.UnsupportedCodec
	if errors.Is(cause, errNoCores) {
		reason = signal.Full
	}
	return signal.Refuse(reason, "%v. The gateway cannot convert it, because %v", f, cause)
}

// checkFitness returns what the encoder must change, if anything. It takes a picture, and what a recutter has just made of it.
func checkFitness(recutter codec.Recutter, p feed.Packet, frame *media.Frame, err error) *flaw {
	if recutter, isH264 := recutter.(*h264.Recutter); isH264 {
		return checkH264(recutter, p, frame)
	}
	hevc, isH265 := recutter.(*h265.Recutter)
	switch {
	case errors.Is(err, h265.ErrReordered), isH265 && hevc.MayReorder() && p.PTS > p.DTS: // as in checkSequence
		return errBFrames
	case errors.Is(err, h265.ErrOpenGroup):
		return unplayable("has open GOPs that cannot be closed", "turn off open GOP")
	case errors.Is(err, h265.ErrInterlaced):
		return errInterlaced
	case errors.Is(err, av1.ErrProfile), errors.Is(err, h265.ErrProfile):
		return unplayable("is not in its codec's Main profile", "set the encoder to 4:2:0, with 8 or 10 bits")
	case errors.Is(err, av1.ErrSpatial):
		return unplayable("has spatial layers", "send each size as a track of its own")
	}
	return nil
}

func checkH264(recutter *h264.Recutter, p feed.Packet, frame *media.Frame) *flaw {
	if frame != nil && frame.Key {
		if err := checkSequence(p); err != nil {
			return err
		}
	}
	if recutter.BFrames() {
		return errBFrames
	}
	if pixels := recutter.UnusualPixels(); pixels != "" {
		return unplayable("is "+pixels, "set the encoder to 8-bit 4:2:0")
	}
	return nil
}

// checkSequence judges a track by its first keyframe's SPS if it can, so that nothing of the track goes on air.
func checkSequence(keyframe feed.Packet) *flaw {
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
