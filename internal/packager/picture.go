package packager

import (
	"cmp"
	"context"
	"slices"
	"time"

	"spillway.example/spillway/internal/cascade/feed"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hls"
)

// keyframeWithin is how long a request for a picture waits for a stream's first keyframe.
const keyframeWithin = 2500 * time.Millisecond

// picture is a keyframe as a JPEG.
type picture struct {
	of    *media.Frame
	width int
	jpeg  []byte
}

// bestKeyframe returns the latest of the largest layer that is still being sent, or nil. The caller holds the stream's lock.
func (s *stream) bestKeyframe() *media.Frame {
	keys := slices.DeleteFunc(slices.Clone(s.keyframes[:]), func(key *media.Frame) bool { return key == nil })
	if len(keys) == 0 {
		return nil
	}
	newest := slices.MaxFunc(keys, func(a, b *media.Frame) int { return cmp.Compare(a.Position, b.Position) })
	keys = slices.DeleteFunc(keys, func(key *media.Frame) bool {
		return key.Publication.Name != newest.Publication.Name || newest.Position-key.Position > media.Ticks(feed.LongestGroup)
	})
	return slices.MaxFunc(keys, func(a, b *media.Frame) int { return cmp.Compare(a.Width, b.Width) })
}

// Picture returns a live stream's latest keyframe as a JPEG of at most some width. Errors are *signal.Refusal.
// One ffmpeg runs at a time, and none for a picture that has just been made.
func (p *Packager) Picture(ctx context.Context, id media.StreamID, width int) ([]byte, error) {
	if p.config.FFmpeg == "" {
		return nil, signal.Refuse(signal.Unavailable, "the packager %s has no ffmpeg", p.config.Name)
	}
	if p.fetch(id); !p.receives(id) {
		if err := p.tree.Doubt(id); err != nil {
			return nil, err
		}
		return nil, signal.Refuse(signal.NotLive, "nobody is sending %v", id)
	}
	s := p.stream(id)
	wait, cancel := context.WithTimeout(ctx, keyframeWithin)
	defer cancel()
	var key *media.Frame
	if s == nil || !s.await(wait, func(*hls.Stream) bool { key = s.bestKeyframe(); return key != nil }) {
		return nil, signal.Refuse(signal.NotLive, "%v has had no keyframe", id)
	}
	if !cmaf.Carries(key.Codec) {
		return nil, signal.Refuse(signal.UnsupportedCodec, "pictures are made of H.264, H.265 and AV1, and the sender's video is %v", key.Codec)
	}
	made := func() *picture {
		if last := s.picture.Load(); last != nil && last.of == key && last.width == width {
			return last
		}
		return nil
	}
	if last := made(); last != nil {
		return last.jpeg, nil
	}
	select {
	case p.drawing <- struct{}{}:
		defer func() { <-p.drawing }()
	case <-ctx.Done():
		return nil, signal.Refuse(signal.Busy, "the packager %s is making other pictures", p.config.Name)
	}
	if last := made(); last != nil {
		return last.jpeg, nil
	}
	sample, err := cmaf.Picture(key)
	var jpeg []byte
	if err == nil {
		sample.Position = 0
		jpeg, err = p.config.FFmpeg.JPEG(ctx, slices.Concat(sample.Init.Data, sample.Init.Fragment([]cmaf.Sample{sample}, sample.End())), width)
	}
	if err != nil {
		return nil, signal.Refuse(signal.Unavailable, "the latest keyframe of %v could not be decoded: %.200v", id, err)
	}
	s.picture.Store(&picture{key, width, jpeg})
	return jpeg, nil
}
