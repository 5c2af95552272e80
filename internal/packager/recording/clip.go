package recording

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hls"
)

// maxAudioPacket is the longest that Opus allows. A longer piece of an audio segment is sure to have a packet.
const maxAudioPacket = 120 * media.Second / 1000

// Between returns what covers a span of time. All renditions begin at the best layer's keyframe before it. A zero time sets no limit.
func (r *Recording) Between(from, to time.Time) *Recording {
	clip := &Recording{folder: r.folder}
	for _, whole := range r.takes {
		if kept := whole.between(from, to); kept.end != 0 {
			clip.takes = append(clip.takes, kept)
		}
	}
	return clip
}

// KeyframeBefore returns a time itself, unless the pictures there depend on those before a long break. Then it returns that of their keyframe.
// An export can decode across the break, which a replay cannot.
func (r *Recording) KeyframeBefore(from time.Time) time.Time {
	i := slices.IndexFunc(r.takes, func(t take) bool { return t.endedAt.After(from) })
	if i < 0 {
		return from
	}
	pictures := r.takes[i].since(from, r.takes[i].bestPictures())
	for ; i > 0 && len(pictures) > 0 && !pictures[0].independent; i-- {
		if earlier := r.takes[i-1].bestPictures(); len(earlier) > 0 {
			pictures = fromKeyframe(earlier, len(earlier)-1)
			from = pictures[0].timeOf(pictures[0].start + rounding)
		}
	}
	return from
}

// since returns those of some segments of the take that are needed from a time on.
func (t *take) since(from time.Time, segments []stored) []stored {
	return fromKeyframe(segments, slices.IndexFunc(segments, func(s stored) bool { return s.timeOf(min(s.end, t.end)).After(from) }))
}

func (t *take) between(from, to time.Time) (kept take) {
	isAfter := func(s stored) bool { return !to.IsZero() && !s.timeOf(s.start).Before(to) }
	covering := func(segments []stored) []stored {
		segments = t.since(from, segments)
		if after := slices.IndexFunc(segments, isAfter); after >= 0 {
			return segments[:after]
		}
		return segments
	}
	if !hls.Time(t.start-t.ahead).Before(from) && (to.IsZero() || !to.Before(t.endedAt)) {
		return *t
	}
	leading := covering(t.bestPictures())
	if len(leading) == 0 {
		if leading = covering(t.segments[hls.Opus]); len(leading) == 0 {
			return kept
		}
	}
	start, end := media.Position(0), media.Position(math.MaxInt64)
	if first := leading[0]; hls.Time(t.start - t.ahead).Before(from) {
		start = first.start - media.Ticks(max(first.timeOf(first.start).Sub(from), 0))
	}
	if last := leading[len(leading)-1]; !to.IsZero() && to.Before(t.endedAt) {
		end = last.end + media.Ticks(max(to.Sub(last.timeOf(last.end)), 0))
	}
	kept.trimmed, kept.startsEarlier = t.trimmed && start == 0, t.startsEarlier
	for r := range hls.Renditions {
		if t.listedFrom[r] >= start {
			kept.listedFrom[r], kept.onlyGaps[r] = t.listedFrom[r], t.onlyGaps[r]
		}
		kept.set(r, cutAt(beginAt(t.segments[r], r, start), end))
	}
	return kept
}

// beginAt returns a copy of a rendition's segments from a position on. Video begins at its next keyframe.
func beginAt(segments []stored, r hls.Rendition, start media.Position) []stored {
	first := slices.IndexFunc(segments, func(s stored) bool {
		return s.independent && s.start >= start-media.SameInstant || !r.IsVideo() && s.framesEnd() > start+maxAudioPacket
	})
	if first < 0 {
		return nil
	}
	segments = slices.Clone(segments[first:])
	if s := &segments[0]; s.start < start-media.SameInstant {
		s.start, s.made = start, cutKind
	}
	return segments
}

// cut returns a segment with those frames of another that begin between two positions.
func cut(init *cmaf.Init, segment []byte, start, end media.Position) ([]byte, error) {
	samples, err := init.Samples(segment, start-rounding, end-media.SameInstant+rounding)
	if len(samples) == 0 {
		return nil, cmp.Or(err, errors.New("it has no frame where its playlist says"))
	}
	return init.Fit(samples, start, end), nil
}
