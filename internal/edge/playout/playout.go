// Package playout chooses how long a browser should buffer one viewer's video.
//
// A buffer hides late frames and retransmissions, and adds its length to the delay from camera to screen. So each viewer is
// asked for what its link and its edge need. The package does no I/O. journal/playout-delay.md has the measurements.
package playout

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/recent"
)

const (
	// unit is the resolution of the playout-delay header extension.
	unit = 10 * time.Millisecond
	// safeDelay is for a link that is not measured yet. It is also the least for a lossy link, whose audio must wait for its copies.
	safeDelay = 200 * time.Millisecond
	// longestDelay is the most that is asked for. A browser may go up to browserLimit of its own accord.
	longestDelay, browserLimit = 400 * time.Millisecond, 500 * time.Millisecond
	// margin is for decoding and rendering, which a browser counts as part of the delay, and for noticing a lost packet.
	margin = 40 * time.Millisecond
	// A rise is itself a pause. So the delay passes safeDelay only once the video has frozen for
	// freezeAllowance more than one part in toleratedRatio of the time.
	freezeAllowance, toleratedRatio = 500 * time.Millisecond, 200
	// A link is lossy from lossyShare of lost packets, until it loses under half of that.
	lossyShare = 0.005
	// A join's backlog is gone after settlingTime. By measuringTime a usual group has passed too, so a keyframe has been timed.
	settlingTime, measuringTime = time.Second, 3 * time.Second
	// The latest frame is remembered for one to two times latenessMemory.
	latenessMemory = 5 * time.Second
	// A browser pauses the video for a rise, and skips for a fall. So one update changes the delay by less than a frame.
	riseStep, fallStep = 30 * time.Millisecond, 10 * time.Millisecond
	// Every fall may have to be undone by a rise. So falls are rationed to one part in fallRatio of the time,
	// and with them the pauses. Up to safeDelay can be saved, and a new viewer starts with that.
	fallRatio = 500
)

// Delay is the range that a browser is asked to keep its buffer in. The zero Delay asks nothing.
type Delay struct{ Least, Most time.Duration }

// Conditions is what the edge knows of a viewer at one update.
type Conditions struct {
	Live           bool          // the main video has started, and no stream is catching up
	Lateness       time.Duration // of the latest frame since the last update, at the viewer, beyond the quickest that any can come
	RepairLateness time.Duration // the same for retransmissions
	RoundTrip      time.Duration // zero if unknown
	Loss           float64       // the share of packets that the link loses
	Tick           time.Duration // how often the edge serves a viewer, which grows with its load
}

// Controller holds the playout delay of one viewer.
type Controller struct {
	delay     Delay
	liveAt    mono.Time                   // zero until the viewer is live
	earliest  recent.Least[time.Duration] // of the lateness, negated
	spentAt   mono.Time                   // when the ration of falls was last empty; zero until the first fall
	frozen    time.Duration               // as noteFreeze counts it
	updatedAt mono.Time
	fixed     bool
	lossy     bool
}

// New returns a controller that keeps to a fixed delay, or that adapts if that is zero.
func New(fixed time.Duration) Controller {
	if fixed > 0 {
		return Controller{delay: Delay{fixed, fixed}, fixed: true}
	}
	return Controller{delay: Delay{safeDelay, browserLimit}}
}

// Inherit is for a session that has migrated from another edge. Its browser keeps that edge's delay until the link is measured.
func (c *Controller) Inherit() {
	if !c.fixed {
		c.delay = Delay{}
	}
}

// Delay returns what to ask for now.
func (c *Controller) Delay() Delay { return c.delay }

// Update takes the latest conditions, about every 150 ms, and returns what to ask for.
func (c *Controller) Update(now mono.Time, seen Conditions) (_ Delay, changed bool) {
	if c.fixed || seen.RoundTrip == 0 {
		return c.delay, false
	}
	if c.liveAt == 0 && seen.Live {
		c.liveAt = now
	} else if seen.Live && now.Sub(c.liveAt) > settlingTime {
		c.earliest.Add(now, latenessMemory, -max(seen.Lateness, seen.RepairLateness-seen.RoundTrip-margin/2))
		c.noteFreeze(now, max(seen.Lateness, seen.RepairLateness))
	}
	c.lossy = seen.Loss >= lossyShare || c.lossy && seen.Loss >= lossyShare/2
	if !c.lossy && (c.liveAt == 0 || now.Sub(c.liveAt) < measuringTime) {
		return c.delay, false
	}
	was, least := c.delay.Least, c.needed(seen)
	switch {
	case was == 0:
	case least >= was:
		least = min(least, was+riseStep)
	case least < was-unit && c.takeFall(now): // one unit is left alone, or the delay would flap
		least = was - fallStep
	default:
		least = was
	}
	c.delay = Delay{least, browserLimit}
	return c.delay, least != was
}

// takeFall reports whether the ration allows a fall now, and charges it if so.
func (c *Controller) takeFall(now mono.Time) bool {
	from := now.Add(-safeDelay * fallRatio)
	if c.spentAt != 0 {
		from = max(from, c.spentAt)
	}
	next := from.Add(fallStep * fallRatio)
	if next <= now {
		c.spentAt = next
	}
	return next <= now
}

// noteFreeze adds up how long the video has frozen, beyond the share that is tolerated.
func (c *Controller) noteFreeze(now mono.Time, lateness time.Duration) {
	c.frozen = max(c.frozen-now.Sub(c.updatedAt)/toleratedRatio, 0)
	if lateness < browserLimit { // no buffer would have hidden more
		c.frozen = min(c.frozen+max(lateness-max(c.delay.Least, safeDelay), 0), 2*freezeAllowance)
	}
	c.updatedAt = now
}

// needed returns the delay that hides the recent lateness and the repairs that are to be expected.
func (c *Controller) needed(seen Conditions) time.Duration {
	// A keyframe is due to all viewers at once, and can make a busy edge a whole tick late.
	need := max(-c.earliest.Value(), 2*seen.Tick) + margin + seen.RoundTrip
	if seen.Loss > 0 { // so a repair may be lost too
		need += margin + seen.RoundTrip
	}
	if c.lossy {
		need = max(need, safeDelay)
	}
	limit := max(c.delay.Least, safeDelay)
	if c.frozen > freezeAllowance {
		limit = longestDelay
	}
	return min(need, limit).Round(unit)
}
