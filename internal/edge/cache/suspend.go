package cache

import "spillway.example/spillway/internal/media"

// A viewer may pause a stream's video while nobody sees it, or drop the stream altogether. The cursor keeps its place,
// so that no picture comes twice, and comes back from the cached group as a joiner does.

// staleAfter is how far behind a paused cursor's timestamp may be when a backup is told of it. One from hours ago would seem to lie ahead.
const staleAfter = 60 * media.Second

// suspension is what a viewer has asked not to be sent.
type suspension struct {
	paused    bool // the video
	dropped   bool // anything: the cursor follows no publication
	returning bool // it has taken no frame since it was paused or dropped
}

// Suspend says whether the viewer has paused the video, and whether it has dropped the stream. Follow carries the latter out.
func (c *Cursor) Suspend(paused, dropped bool) {
	if (c.paused || c.dropped) && !paused && !dropped {
		c.returning, c.restamp, c.caughtUp, c.needed = true, true, false, KeepAll
		if c.track != nil && (c.track.at(c.next-1) == nil || c.KeyframeAhead()) {
			c.track, c.skipping = nil, false
		}
	}
	c.paused, c.dropped = paused, dropped
}

// Returning reports whether the video is wanted again, and has yet to go on.
func (c *Cursor) Returning() bool { return c.returning }

// current returns the publication that the cursor is to follow.
func (c *Cursor) current() *Publication {
	if c.dropped {
		return nil
	}
	return c.store.Publication(c.id)
}

// recent moves a position up to where it can still be told from later ones, if the cursor is paused.
func (c *Cursor) recent(reached media.Position) media.Position {
	if !c.paused || c.Followed() == 0 || reached == beginning {
		return reached
	}
	return max(reached, c.publication.newestPosition()-staleAfter)
}

// Height returns that of the layer's pictures, or zero if it is not known.
func (t *Track) Height() int {
	if key := t.key.Load(); key != nil {
		return int(key.Height)
	}
	return 0
}
