package recording

import (
	"slices"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hls"
)

// A recording is one timeline. In a split, each side airs a sender of its own, so two packagers' takes may cover the same
// time. They are then shown in turns. But takes also overlap after the clock has gone back, and both must then be shown whole.
// Only their writer can tell, so a take without its word is never cut.

// noteRewind says in a take's journal that the clock has gone back, if the folder has frames from the future.
// A segment may be old by the time that it is stored, as one is that begins at a cached keyframe.
func (f *folder) noteRewind(segment *hls.Segment) error {
	c := f.contents
	own, age := c.find(segment.Publication), media.Position(0)
	if own != nil && own.rewound {
		return nil
	}
	if f.now != nil {
		age = max(PositionAt(f.now())-(segment.End-segment.Ahead), 0)
	}
	// The store may be listed only once a take has begun. What another side has aired is then never far ahead.
	rewound := slices.ContainsFunc(c.takes, func(t *take) bool { return t != own && t.last().framesEnd() > segment.End+age+maxBreak })
	if own == nil || own.start() == never {
		for name, j := range c.journals {
			rewound = rewound || c.files[name] != nil && j.take != own && min(j.end, j.take.last().framesEnd()) > segment.Start+age+InFlight
		}
	}
	if !rewound {
		return nil
	}
	return f.write(segment.Publication, segment.Start-segment.Ahead, journalLine{Rewound: true})
}

// onOneTimeline returns copies of some takes, of which none repeats another's time. One that overlaps others may be in several parts.
func onOneTimeline(all []*take) (takes []take) {
	type group struct {
		first int // the index of the first of some takes that overlap
		end   media.Position
	}
	var groups []group
	anew, began := 0, never // the group with which the timeline last began anew, and where
	for i, t := range all {
		g, start := group{i, t.last().framesEnd()}, t.start()
		if start != never && (!t.placed || t.rewound || start < began-maxBreak) {
			anew, began = len(groups), min(start, t.order+t.last().ahead) // retention may have taken its first journals
		}
		for n := len(groups) - 1; n >= anew && (groups[n].end == 0 || start < groups[n].end-media.SameInstant); n-- {
			if groups[n].end != 0 { // it is not a take with only holes
				g, groups = group{groups[n].first, max(g.end, groups[n].end)}, groups[:n]
			}
		}
		groups = append(groups, g)
	}
	for i, g := range groups {
		members := all[g.first:]
		if i+1 < len(groups) {
			members = all[g.first:groups[i+1].first]
		}
		if len(members) == 1 {
			takes = append(takes, *members[0]) // the writer only appends to its slices
		} else {
			takes = append(takes, inTurns(members)...)
		}
	}
	return takes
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
