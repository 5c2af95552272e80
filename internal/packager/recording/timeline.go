package recording

import (
	"slices"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hls"
)

// A recording is one timeline. In a split, each side airs a sender of its own, so two packagers' takes may cover the same
// time. The later take is then shown only from where the earlier ends. But takes also overlap after the clock has gone
// back, and both must then be shown whole. Only their writer can tell, so a take without its word is never cut.

// noteRewind says in a take's journal that the clock has gone back, if the folder has frames from after a segment that is just being stored.
// The store may be listed only once a take has begun. What another side has aired is then never far ahead.
func (f *folder) noteRewind(segment *hls.Segment) error {
	own, reached := f.contents.find(segment.Publication), segment.Start+InFlight
	if own != nil && own.rewound {
		return nil
	} else if own != nil && own.start() != never {
		reached = segment.End + maxBreak
	}
	if !slices.ContainsFunc(f.contents.takes, func(t *take) bool { return t != own && t.last().framesEnd() > reached }) {
		return nil
	}
	return f.write(segment.Publication, segment.Start-segment.Ahead, journalLine{Rewound: true})
}

// onOneTimeline returns copies of some takes, of which none repeats another's time.
func onOneTimeline(all []*take) []take {
	takes := make([]take, len(all))
	var run []*take // those since the timeline last began anew, with segments
	for i := range all {
		t := &takes[i]
		if *t = *all[i]; t.start() == never { // the writer only appends to its slices
			continue
		}
		if len(run) == 0 || !t.placed || t.rewound || t.start() < run[0].start()-maxBreak {
			run = []*take{t}
			continue
		}
		switch reached := run[len(run)-1].last().framesEnd(); {
		case t.start() >= reached-media.SameInstant:
		case t.last().framesEnd() <= reached:
			*t = take{publication: t.publication, order: t.order}
			continue
		default:
			joint := t.keyframeBy(reached)
			for _, earlier := range run {
				earlier.keep(0, joint-t.lead) // as at any change of sender, no picture may be shown twice
			}
			t.keep(joint, never)
			run = slices.DeleteFunc(run, func(earlier *take) bool { return earlier.start() == never })
		}
		run = append(run, t)
	}
	return takes
}

// keyframeBy returns the position of the take's last keyframe up to another, or that one if it has none.
func (t *take) keyframeBy(position media.Position) media.Position {
	var key media.Position
	for _, s := range slices.Concat(t.segments[:media.MaxLayers]...) {
		if s.independent && s.start <= position {
			key = max(key, s.start)
		}
	}
	if key == 0 {
		return position
	}
	return key
}

// keep leaves a copy of a take only what lies between two positions.
func (t *take) keep(start, end media.Position) {
	if start <= t.start() && end >= t.last().framesEnd() {
		return
	}
	for r, own := range t.segments {
		t.segments[r] = between(own, start, end)
	}
	var holes []hole
	for _, h := range t.holes {
		if h.Start < end && (h.End == 0 && end == never || h.End > start) {
			h.Start, h.End = max(h.Start, start), min(h.End, end)
			holes = append(holes, h)
		}
	}
	if t.holes = holes; end != never {
		t.endedAt = max(t.endedAt, end)
	}
}

// codec returns that of the take's video, or zero if it has none.
func (t *take) codec() media.Codec {
	for _, own := range t.segments[:media.MaxLayers] {
		if len(own) > 0 {
			return cmaf.VideoOf(own[0].init)
		}
	}
	return 0
}

// codecsOf returns each take's. One without video goes with the take before it, or else with the first that has any.
func codecsOf(takes []take) []media.Codec {
	codecs, latest := make([]media.Codec, len(takes)), firstCodecOf(takes)
	for i := range takes {
		if codec := takes[i].codec(); codec != 0 {
			latest = codec
		}
		codecs[i] = latest
	}
	return codecs
}

func firstCodecOf(takes []take) media.Codec {
	for i := range takes {
		if codec := takes[i].codec(); codec != 0 {
			return codec
		}
	}
	return 0
}

// FirstCodec returns that of the first picture, or zero if there is none.
func (r *Recording) FirstCodec() media.Codec {
	for _, s := range r.part() {
		if len(s.pictures) > 0 {
			return cmaf.VideoOf(s.pictures[0].init)
		}
	}
	return 0
}

// OfCodec returns the whole recording without the takes of other codecs, since most players stop at a change of codec. Zero leaves all.
func (r *Recording) OfCodec(codec media.Codec) *Recording {
	var takes []take
	for i, own := range codecsOf(r.takes) {
		if own == codec || codec == 0 {
			takes = append(takes, r.takes[i])
		}
	}
	if len(takes) == len(r.takes) {
		return r
	}
	return recordingOf(r.place, takes, r.absent, r.expiry)
}
