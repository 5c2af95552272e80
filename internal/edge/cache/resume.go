package cache

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

const (
	// maxLead is how far ahead of us a mover's timestamp can really be, once we have all that the origin had when
	// it came. Only a drain's lies ahead at all, by handOverLead at most; the rest is for the error in frames' ages.
	maxLead = media.GuessedLead
	// A starved edge can misjudge those ages by more. So once a publication has run for youngFor, by when
	// the viewers of a lost timeline have come, a timestamp may be oldLead ahead: a wait is better than a repeat.
	youngFor, oldLead = 10 * time.Second, 5 * media.Second
	// A timestamp further ahead is from a timeline that was lost. That viewer's stamps are shifted past it, by a whole
	// number of shiftSteps (12 minutes), so that any later edge can tell the shift from the timestamp alone.
	shiftStep media.Position = 1 << 26
)

// resumption is how a viewer's timestamps carry on from its last session.
type resumption struct {
	after   *uint32        // a mover's last timestamp, until it is placed
	came    mono.Time      // when the mover asked
	resumed media.Position // where it was placed
	shift   media.Position // added to all that the viewer is told
	matches *uint32        // the same timestamp, kept if the mover matches a next sender's keyframe with its old edge's word

	migrated, exact bool // see MigratedCursor

	unseen [media.MaxLayers]bool // the slots that were too far short of the mover's timestamp for it to have come from them
}

// placed puts a mover on the timeline if it can, and reports whether that is done. It takes a frame that the origin has
// had since the mover came. A publication without one may be dead, and older than what the viewer has seen, whatever its positions.
func (c *Cursor) placed() bool {
	if c.after == nil {
		return true
	}
	p := c.publication
	if p == nil || mono.Time(p.sureAt.Load()) < c.came {
		return false
	}
	newest := p.newestPosition()
	limit := newest + maxLead
	if began := mono.Time(p.began.Load()); began != 0 && c.came.Sub(began) > youngFor {
		limit = newest + oldLead
	}
	position := limit.Nearest(*c.after)
	if position > limit {
		c.shift = (position - limit + shiftStep - 1) / shiftStep * shiftStep
		position -= c.shift
	}
	// A split fleet can have the same pictures on two timelines. Only what came after the mover did is new on any.
	if !p.history.gave(position) {
		position = max(position, newest-media.Ticks(mono.Time(p.sureAt.Load()).Sub(c.came)))
	} else {
		for _, layer := range p.Layers() {
			c.unseen[layer.slot] = position-layer.newest.Load().Position > maxLead
		}
	}
	c.position, c.resumed, c.after = position, position, nil
	if c.migrated {
		c.placeMigrated()
	}
	return true
}

// AwaitsNextKey reports whether the cursor is a mover's that has yet to find a keyframe past its timestamp.
func (c *Cursor) AwaitsNextKey() bool { return !c.begun && (c.after != nil || c.resumed != beginning) }

// StampAt returns the stamp that is live at a given time, or zero if the stream is not, or no frame has set its clock yet.
func (c *Cursor) StampAt(now mono.Time) media.Position {
	if p := c.publication; p != nil && p.LiveAt() != 0 {
		return p.positionAt(now) + c.shift
	}
	return 0
}
