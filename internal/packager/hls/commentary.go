package hls

import (
	"slices"

	"spillway.example/spillway/internal/media"
)

// changeNotice is how long after its first frame a change of sender has surely reached the packager.
const changeNotice = media.Second

// Timeline is what a commentary needs to know of the stream that it is played with.
type Timeline struct {
	changes []change
	newest  media.Position
}

// change is the start of a publication, as far as the packager has had it.
type change struct {
	ordinal  int64
	position media.Position
}

// Timeline returns a copy, which stays valid when the stream changes. The stream must have had a frame.
func (s *Stream) Timeline() Timeline {
	timeline := Timeline{changes: slices.Clone(s.changes)}
	for _, t := range s.running() {
		timeline.newest = max(timeline.newest, t.newest)
	}
	return timeline
}

// InStepWith reports whether two streams' timelines are close enough for a player to put them together.
func (t Timeline) InStepWith(other Timeline) bool {
	return max(t.newest-other.newest, other.newest-t.newest) <= maxTrackLag
}

// ordinalAt returns the ordinal of the publication that was on air at a position, or of the earliest that the packager knows.
func (t Timeline) ordinalAt(position media.Position) int64 {
	ordinal := t.changes[0].ordinal
	for _, change := range t.changes {
		if change.position <= position {
			ordinal = change.ordinal
		}
	}
	return ordinal
}

// Accompany gives a commentary's playlist the discontinuities of the main stream, because players match renditions by those.
// The commentary's own changes of sender need no mark, since its timeline and its format stay the same.
func (p *Playlist) Accompany(main Timeline) {
	ordinalOf := func(entry int) int64 { return main.ordinalAt(p.Entries[entry].Start - changeNotice) }
	p.ordinal, p.reports = ordinalOf(0), nil
	for i := range p.Entries {
		p.Entries[i].Discontinuity = i > 0 && ordinalOf(i) != ordinalOf(i-1)
	}
}
