package cache

import (
	"slices"

	"spillway.example/spillway/internal/media"
)

// An encoder's layers do not leave it together. When it publishes again, a slow layer can therefore open with pictures that
// a fast one has already shown. Their new positions do not reveal that, since the encoder may have stalled for any length of time.

// stoppedBacklog is the most that a layer which had stopped is taken to have in its queue.
const stoppedBacklog = 5 * media.Second / 2

// backlog is how far the layers of a publication were behind its newest picture as it ended.
type backlog struct {
	bySlot    [media.VideoTracks]media.Position
	offered   int            // the number of layers
	inherited media.Position // what a short publication had yet to make up of the one before it
}

// unknownBacklog allows for layers a second apart, at an edge that has had no earlier publication.
var unknownBacklog = backlog{bySlot: [media.VideoTracks]media.Position(slices.Repeat([]media.Position{media.Second}, media.VideoTracks))}

// backlog is for the writer to call when the publication ends.
func (p *Publication) backlog() backlog {
	b, layers := backlog{offered: p.offered()}, p.allLayers()
	for _, layer := range layers {
		last := layer.newest.Load()
		b.bySlot[layer.slot] = min(max(p.pictured-last.Position, layer.lateBy()), layer.lateBy()+stoppedBacklog) + last.Skew
	}
	most := slices.Max(b.bySlot[:])
	for slot := range b.bySlot {
		if p.tracks[slot].newest.Load() == nil {
			b.bySlot[slot] = most
		}
	}
	b.inherited = max(p.newFrom(layers)-p.pictured, 0)
	return b
}

// newFrom returns the position from which the publication has no picture of the one before, as far as the given layers show.
// Each layer is in order by itself. So that is where one has made up its backlog, or where the last of all has opened.
func (p *Publication) newFrom(layers []*Track) media.Position {
	if len(layers) == 0 || p.concurrent {
		return beginning
	}
	before, from, lastOpening := &p.history.backlog, forever, beginning
	for _, layer := range layers {
		owed := before.bySlot[layer.slot]
		if p.offered() != before.offered { // so the slots may have changed
			owed = slices.Max(before.bySlot[:])
		}
		from, lastOpening = min(from, layer.opening+owed), max(lastOpening, layer.opening)
	}
	if len(layers) >= max(p.offered(), before.offered) {
		return min(from, lastOpening) + before.inherited
	}
	return from + before.inherited
}

// former is what a cursor knows of the publication that its viewer last watched. It is zero for a viewer from another edge.
type former struct {
	key *Frame // the latest keyframe of the layer that was being sent
}

// successor returns the layer that carries on the one that was being sent, or nil.
// Another sender may have put a bigger picture in its slot, which the viewer has not asked for.
func (f former) successor(layers []*Track) *Track {
	for _, layer := range layers {
		if key := layer.key.Load(); f.key != nil && key != nil && key.Track == f.key.Track && key.Height <= f.key.Height {
			return layer
		}
	}
	return nil
}

// below reports whether the layer that was being sent was smaller than the lowest of these.
func (f former) below(layers []*Track) bool {
	if f.key == nil || len(layers) == 0 {
		return false
	}
	lowest := layers[0].key.Load()
	return lowest != nil && f.key.Height < lowest.Height
}

// seenUpTo returns how far into a publication a viewer may have seen, whose last frame was at the given position.
// All is new to it from the opening of the layer that it was watching.
func (f former) seenUpTo(last media.Position, p *Publication, layers []*Track) media.Position {
	if last == beginning {
		return last
	}
	from := p.newFrom(layers)
	if successor := f.successor(layers); successor != nil && p.offered() == p.history.backlog.offered {
		from = min(from, successor.opening+p.history.backlog.inherited)
	}
	return max(last, from-2*media.SameInstant-1) // so that the same picture on another layer counts as after it
}
