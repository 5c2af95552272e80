package ingest

import (
	"errors"
	"time"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec"
)

// keyframeTimeout is how much video may come without a keyframe to start from. x264's default period is 10 s at 25 frames a second.
const keyframeTimeout = 15 * time.Second

var (
	errHugeFrame = signal.Refuse(signal.TooLarge, "a frame is over %d kB: lower the encoder's bitrate or buffer size", media.MaxFramePayloads*media.MaxPayload/1000)

	errKeyframesLost = signal.Refuse(feed.PacketLoss, "parts of the video keep being lost, and no keyframe has come whole for %v: "+
		"raise --srt-latency to four round trips or more, lower the bitrate, and set a keyframe every 2 s", keyframeTimeout)

	errLoss = errors.New("part of the feed was lost, or came too late")
)

// layer turns one track's pictures into frames for WHIP. It yields only those that a viewer can decode:
// a keyframe with its parameter sets, and what follows that without a gap. It does no I/O.
type layer struct {
	format   codec.Format
	recutter codec.Recutter
	broke    func(cause error) // hears why the layer has begun to wait for a keyframe

	state        layerState
	waitingSince time.Duration // on the feed's clock
	lostAgain    bool          // since then, so a keyframe may have been sent
}

type layerState uint8

const (
	unstarted layerState = iota
	awaitingKeyframe
	flowing
)

func newLayer(c media.Codec, broke func(error)) *layer {
	return &layer{format: codec.FormatOf(c), recutter: codec.NewRecutter(c, nil), broke: broke}
}

// take returns the picture's frame, or nil if it is dropped. An error means that the track is unfit for viewers, and is a *flaw if converting it would help.
func (l *layer) take(p feed.Packet) (*media.Frame, error) {
	missing := 0
	if p.AfterLoss {
		missing = media.MaxFramePayloads // any amount, so it may have held new parameter sets
	}
	l.lostAgain = l.state == awaitingKeyframe && (l.lostAgain || p.AfterLoss)
	if p.AfterLoss || l.state == unstarted {
		l.await(p.DTS, errLoss)
	}
	payloads := l.format.Pack(p.Data, media.MaxPayload)
	if len(payloads) >= media.MaxFramePayloads {
		return nil, errHugeFrame
	}
	l.recutter.Begin(uint32(feed.Ticks(p.PTS)), missing)
	frame, err := l.recutter.Recut(payloads)
	if err != nil {
		l.await(p.DTS, err)
	}
	if flaw := checkFitness(l.recutter, p, frame, err); flaw != nil {
		return nil, flaw
	}
	if frame != nil && frame.Key {
		l.state = flowing
	}
	switch {
	case l.state == flowing:
		return frame, nil
	case p.DTS-l.waitingSince <= keyframeTimeout:
		return nil, nil
	case l.lostAgain:
		return nil, errKeyframesLost
	}
	return nil, errNoKeyframe
}

func (l *layer) await(dts time.Duration, cause error) {
	if l.state == flowing {
		l.broke(cause)
	}
	if l.state != awaitingKeyframe {
		l.state, l.waitingSince = awaitingKeyframe, dts
	}
}
