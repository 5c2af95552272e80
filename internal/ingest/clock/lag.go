package clock

import (
	"time"

	"spillway.example/spillway/internal/ingest/feed"
)

// An origin learns of a queue from late sender reports. The gateway's own reports are never late, so the origin
// cannot see a queue before the gateway, and might take its backlog for live. The gateway therefore drops a backlog itself.
//
// A queue holds up all the tracks of a connection alike, and it drains or grows. Lateness that is steady, and that began with a silence
// or is one track's alone, comes from a clock that has stood still.

// lag compares one track's places with the time of their arrival.
type lag struct {
	first  time.Duration // the delay of the first packet: its arrival less its place
	usual  time.Duration // the least delay. It rises as fast as a clock may drift
	behind time.Duration // the latest packet's delay, beyond the usual

	stood, peak time.Duration // how much of that came from silences, and what it was after the latest

	skipped   time.Duration // how long this track's clock alone has stood still
	skippedAt time.Duration
	revocable time.Duration // how much of that is undone if the track catches up after all
	skipUsual time.Duration // the usual delay below which it has

	spell *spell        // nil while it is on time
	held  []feed.Packet // those of the spell that are too late unless it is explained

	lateSince time.Duration // zero unless packets are too late; moved on whenever they have made progress
	lateBy    time.Duration // the lag at that time
}

// spell is a time in which a track has stayed late.
type spell struct {
	since        time.Duration
	first, least time.Duration // of its lag
	others       time.Duration // the least lag of any other track meanwhile
	compared     bool          // there has been one
}

// weigh takes a packet that has its place, which is a step on from the one before.
func (c *Clock) weigh(t *track, now, step time.Duration, packet feed.Packet) error {
	t.measure(now, step)
	for _, other := range c.tracks {
		if s := other.spell; other != t && s != nil && (!s.compared || t.behind < s.others) {
			s.others, s.compared = t.behind, true
		}
	}
	if t.spell != nil && (t.behind <= maxSkew || t.behind < t.spell.first-jitter) {
		c.settle(t, now) // it is catching up
	}
	if t.spell == nil && t.behind > maxSkew {
		t.spell = &spell{since: now, first: t.behind, least: t.behind}
	}
	if t.behind > maxLag || len(t.held) > 0 {
		t.held = append(t.held, packet)
	} else {
		c.pass(t, packet)
	}
	if t.spell != nil {
		if t.spell.least = min(t.spell.least, t.behind); now-t.spell.since >= settleTime {
			c.explain(t, now)
		}
	}
	return c.judge(t, now)
}

func (t *track) measure(now, step time.Duration) {
	elapsed := now - t.arrived
	t.usual = min(t.usual+max(min(elapsed, step), 0)/driftRatio, now-t.place)
	t.behind = now - t.place - t.usual
	switch silence := elapsed - step; {
	case silence > maxSkew:
		t.stood, t.peak = min(t.stood+silence, t.behind), t.behind
	case t.behind < max(t.peak-maxSkew, jitter):
		t.stood = 0
	}
	if gained := min(t.skipUsual-t.usual, t.revocable); gained > jitter && now-t.skippedAt < maxLead {
		t.skipped, t.revocable, t.skipUsual = t.skipped-gained, t.revocable-gained, t.skipUsual-gained
	}
}

// explain ends a spell in which a track has not caught up.
func (c *Clock) explain(t *track, now time.Duration) {
	s := t.spell
	// A packet may hold a whole step of audio, and a video encoder's delay may grow with its load. Neither puts a track out of step.
	switch alone := s.least - s.others; {
	case s.compared && alone > maxSkew+t.step && (!t.Video || alone > maxLag || t.stood > alone-maxSkew):
		t.excuse(alone)
		t.skipped, t.skippedAt, t.revocable, t.skipUsual = t.skipped+alone, now, alone, t.usual
		c.Corrected(t.Track, alone)
	case s.least > maxLag && t.stood > s.least-maxLag/2:
		// The whole feed has stood still. Its timestamps stay as they are, so that the origin knows how late it may be.
		stood := min(s.least, t.stood)
		for _, each := range c.tracks {
			each.excuse(stood)
			c.settle(each, now)
		}
	}
	c.settle(t, now)
}

// excuse makes some of a track's lag part of its usual delay.
func (t *track) excuse(lag time.Duration) {
	t.usual, t.behind, t.stood, t.revocable = t.usual+lag, max(t.behind-lag, 0), 0, 0
}

// settle ends a track's spell. The packets that it has held go on if the track is no longer too late, and none was part of a backlog.
func (c *Clock) settle(t *track, now time.Duration) {
	for _, packet := range t.held {
		if now-packet.DTS-t.usual <= maxLag {
			c.pass(t, packet)
		} else {
			t.dropped = true
			c.Dropped()
		}
	}
	t.spell, t.held = nil, nil
}

// judge ends a feed that does not run in real time. One track's clock is no reason for that while another's is right.
func (c *Clock) judge(t *track, now time.Duration) error {
	switch {
	case t.behind <= maxLag:
		t.lateSince = 0
	case t.lateSince == 0 || t.behind <= t.lateBy-lagProgress:
		t.lateSince, t.lateBy = now, t.behind
	}
	slow, fast := t.lateSince != 0 && now-t.lateSince > lagTimeout, true
	for _, each := range c.tracks {
		if each.started && now-each.arrived <= maxLag || each == t {
			slow = slow && each.lateSince != 0
			fast = fast && each.first-each.usual > maxLead+now/driftRatio
		}
	}
	switch {
	case slow:
		return ErrTooSlow
	case fast:
		return ErrTooFast
	}
	return nil
}
