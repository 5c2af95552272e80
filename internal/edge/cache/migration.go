package cache

import (
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// Place is what a backup edge is told of a cursor.
type Place struct {
	After *uint32               // a timestamp that the viewer has reached; nil if the stream has not been live
	Exact bool                  // the cursor has stopped before the first keyframe after that. Otherwise it may have gone on
	Name  media.PublicationName // of the last frame taken
}

// Place returns the cursor's place.
func (c *Cursor) Place() Place {
	switch p := c.publication; {
	case c.unplaced:
		return Place{After: c.after}
	case c.begun:
		return Place{new(uint32(c.stamp + c.shift)), c.Done(), c.name}
	case p != nil && p.LiveAt() != 0:
		return Place{After: new(uint32(max(p.newestPosition(), c.position) + c.shift))}
	}
	return Place{}
}

// MigratedCursor returns a cursor that goes on from another edge's, which sends nothing from the given time on.
func MigratedCursor(stoppedAt mono.Time, store *Store, id media.StreamID, place Place) Cursor {
	c := NewCursor(stoppedAt, store, id, place.After)
	c.migrated, c.exact = true, place.Exact
	if place.Exact && place.After != nil {
		c.Recall(media.Sighting{Name: place.Name, Timestamp: *place.After}, media.Sighting{})
	}
	return c
}

// placeMigrated moves a cursor that has just been placed past all that the last owner can have sent.
func (c *Cursor) placeMigrated() {
	for i := range c.publication.tracks {
		if sent := c.publication.tracks[i].lastBefore(c.came); media.TrackID(i) == media.Audio {
			c.resumed = max(c.resumed, sent)
		} else if !c.exact {
			c.position = max(c.position, sent)
		}
	}
}

// lastBefore returns a position that covers every frame which the origin may have had before a given time.
func (t *Track) lastBefore(at mono.Time) media.Position {
	last := beginning
	for number := t.end.Load() - 1; number >= 0; number-- {
		f := t.at(number)
		if f == nil {
			break
		}
		if f.arrived.Add(-f.Age-f.Doubt) < at {
			return f.Position
		}
		last = f.Position - media.SameInstant - 1
	}
	return last
}
