package cache

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/media"
)

// A backup skips every frame that a failed edge may have sent before its lease ended. If one is a keyframe, the viewer waits for the next.
// Where that wait would be long, the edge tells its backups before it sends a keyframe. A parked cursor does so with
// the session's next lease, and a guarded one with the pact's next renewal. See journal/keyframe-at-a-failure.md.

// Begun reports whether the cursor has taken a keyframe, or goes on behind one.
func (c *Cursor) Begun() bool { return c.begun }

// Park makes a migrated cursor that waits for its first keyframe take none until Unpark. If this edge fails too, its backup
// then knows that the viewer has not had that keyframe, and need not wait for another. It reports whether the cursor's Place has changed.
// It does the same for a viewer who has asked again, if that has named its last frame in this publication.
func (c *Cursor) Park(now mono.Time) bool {
	resumes := c.migrated != nil || c.seen.Name == c.Followed() && c.seen.Age != media.StillPlaying
	if c.begun || c.parked || c.paused || !resumes || c.lastSent != nil || c.Followed() == 0 || c.canOpen(now) {
		return false
	}
	c.parked = true
	return true
}

// Unpark ends that once the keyframe has come, and reports whether it has. The caller must then tell the backups before it takes a frame.
func (c *Cursor) Unpark(now mono.Time) bool {
	if !c.parked || !c.canOpen(now) {
		return false
	}
	c.parked = false
	return true
}

func (c *Cursor) canOpen(now mono.Time) bool {
	if c.publication == nil {
		return false
	}
	_, key := c.opening(now)
	return key != nil
}

// NeedsGuard reports whether the cursor plays a sender whose next keyframe is far off, and that is not seen to answer requests.
func (c *Cursor) NeedsGuard() bool {
	return !c.guarded && c.track != nil && c.stamp == c.position && c.track.untilKeyframe() > answerWithin &&
		(c.track.newest.Load().Deaf || !c.track.offBeat.Load())
}

// Guard has the cursor take a keyframe only once a renewal has followed it. That changes its Place, and lasts until its publication ends.
func (c *Cursor) Guard() { c.guarded = true }

// SetLeaseEnd keeps the cursor and its audio from taking frames that come from then on, however long the process stalls before it takes them.
func (c *Cursor) SetLeaseEnd(end mono.Time) { c.leaseEnd = end }

// SetMargin says by how much more than lease.Term that end may follow a renewal which the session's backups have granted.
func (c *Cursor) SetMargin(margin time.Duration) { c.margin = margin }

// SetCutOff keeps the cursor from taking a keyframe while the edge would lose it. The next edge can then begin with that keyframe.
func (c *Cursor) SetCutOff(cutOff bool) { c.cutOff = cutOff }

// AwaitsRenewal reports whether a guarded cursor has a keyframe that it may take only under a later lease.
func (c *Cursor) AwaitsRenewal() (waits bool) {
	if !c.guarded || c.cutOff || c.paused {
		return false
	}
	for _, layer := range c.publication.allLayers() {
		key := layer.key.Load()
		waits = waits || key != nil && c.withholds(key)
	}
	return waits
}

func (c *Cursor) withholds(f *Frame) bool {
	return f.arrived >= c.leaseEnd || f.Key && (c.cutOff || c.guarded && f.arrived >= c.leaseEnd.Add(-lease.Term-c.margin))
}

// unsent reports whether the last edge of a migrated cursor was guarded, and had its last renewal granted before a keyframe was made.
func (c *Cursor) unsent(key *Frame) bool {
	return key != nil && c.migrated.Guarded && key.originAt().Add(-key.Doubt) > c.came.Add(-lease.Term-c.migrated.Margin)
}

// sentBeforeFailure returns a position that covers all the video which the last edge may have sent.
func (c *Cursor) sentBeforeFailure() media.Position {
	last := beginning
	for _, layer := range c.publication.allLayers() {
		covered := lastBefore(c.came, layer)
		if key := layer.key.Load(); c.unsent(key) {
			covered = min(covered, key.Position-media.SameInstant-1)
		}
		last = max(last, covered)
	}
	return last
}

// keyStop is how far a cursor has got in stopping before a keyframe.
type keyStop uint8

const (
	noKeyStop keyStop = iota
	keyAwaited
	keyReached
)

// StopBeforeKey says whether the cursor is to stop before its next keyframe, and reports whether it has. It asks for one unless that is due soon.
func (c *Cursor) StopBeforeKey(stop bool) bool {
	if c.keyStop = max(c.keyStop, keyAwaited); !stop {
		c.keyStop = noKeyStop
	}
	return c.keyStop == keyReached
}

// stopsAtKey is called when the next frame is a keyframe.
func (c *Cursor) stopsAtKey() bool {
	if c.keyStop != noKeyStop {
		c.keyStop = keyReached
	}
	return c.keyStop == keyReached
}
