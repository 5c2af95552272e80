package upstream

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/feed"
	"spillway.example/spillway/internal/cascade/wire"
)

// Each origin has streams of its own, so there is no choosing among origins. A node keeps
// track of which it has word from, and dials those that its relays do not reach.

const (
	// OriginTimeout is how long a node goes without word from an origin before it dials that origin itself.
	OriginTimeout = 700 * time.Millisecond
	// fallbackAfter is how long a node looks for a relay before it also dials the origins.
	fallbackAfter = 400 * time.Millisecond
	// proofTime is how long a relay must keep up with an origin, before the node leaves the origin.
	proofTime = 2 * lagLimit
)

// feedTrunk links a trunk to every origin, and to nothing else.
func (u *Parents) feedTrunk(now mono.Time) {
	u.choice.primary = nil
	for _, p := range u.all {
		if p.isRelay() {
			u.hangUp(now, p)
		} else if u.dial(now, p) {
			p.Link.active = true
		}
	}
}

// fallBack links a node to the origins that its relays do not stand in for: to all of
// them when no relay is usable or it has become a trunk, and to any that no relay reaches.
func (u *Parents) fallBack(now mono.Time, hopeful bool) {
	c, supplied := &u.choice, u.supplied(now)
	if supplied || c.suppliedAt == 0 {
		c.suppliedAt = now
	}
	abandoned := !supplied && (!hopeful || now.Sub(c.suppliedAt) > fallbackAfter)
	for _, p := range u.origins {
		switch {
		case abandoned || u.trunkSince != 0 || u.misses(now, p):
			if u.dial(now, p) {
				p.Link.active = true
			}
		case p.Link != nil && supplied && c.primary.fitSince != 0 && now.Sub(max(c.primary.fitSince, p.Link.answeredAt)) > proofTime:
			u.hangUp(now, p)
		}
	}
}

// supplied reports whether a usable relay feeds the node.
func (u *Parents) supplied(now mono.Time) bool {
	return u.choice.primary != nil && u.choice.primary.Link.usable(now)
}

// misses reports whether the node carries a publication of this origin and has no word
// of it, or has relays and none has word from an origin that may have begun one.
func (u *Parents) misses(now mono.Time, origin *Parent) bool {
	relayed := slices.ContainsFunc(u.linked, func(p *Parent) bool {
		return p.isRelay() && p.Link.usable(now) && p.Link.aliveAt.Sub(max(p.reaches(origin), origin.KnownAt)) <= OriginTimeout
	})
	return !relayed && u.supplied(now) && u.expects(now, origin) || slices.ContainsFunc(u.feeds.All(), func(f *feed.Feed) bool {
		return f.Live() && now.Sub(f.VouchedAt()) > OriginTimeout && f.Origin() == origin.Name
	})
}

// expects reports whether there is reason to think that an origin is alive.
func (u *Parents) expects(now mono.Time, origin *Parent) bool {
	return !origin.Absent || now.Sub(max(origin.KnownAt, origin.ReachedAt)) < expectedFor || u.owner.ServesViewers(now, origin.Name)
}

// reaches returns when the parent last had word from an origin, as far as the node has heard all that it then knew.
// The time on the way is left out: a far origin is not a missing one.
func (p *Parent) reaches(origin *Parent) mono.Time {
	if p == origin {
		return p.Link.fedAt.Add(p.Link.rtt / 2)
	}
	return p.Link.reached[origin.ID()]
}

// NoteReach updates each origin's ReachedAt from the parents that the node relies on.
func (u *Parents) NoteReach(now mono.Time) {
	for _, p := range u.linked {
		if p.Link.Relied(now) {
			for _, origin := range u.origins {
				origin.ReachedAt = max(origin.ReachedAt, p.reaches(origin))
			}
		}
	}
}

// DescribeReach fills in what a relay's beat says of the origins: when it last had word from each, and whether it reaches all that it expects.
func (u *Parents) DescribeReach(now mono.Time, beat *wire.Beat) {
	for _, origin := range u.origins {
		if age := now.Sub(origin.ReachedAt); age < expectedFor {
			beat.Reached = append(beat.Reached, wire.Reached{Origin: origin.ID(), Age: age})
		}
	}
	beat.Complete = u.supplied(now) && u.choice.primary.Link.complete ||
		!slices.ContainsFunc(u.origins, func(p *Parent) bool { return !p.Link.usable(now) && u.expects(now, p) })
}

// FirstToAnswer reports whether p is an origin that has only just answered, while another that was dialled has not.
func (u *Parents) FirstToAnswer(now mono.Time, p *Parent) bool {
	return !p.isRelay() && now.Sub(p.Link.answeredAt) <= dialPatience &&
		slices.ContainsFunc(u.origins, func(origin *Parent) bool { return origin.Link != nil && !origin.Link.healthy(now) })
}

// OriginsSave reports whether wire.Report.SaveFor is heeded on every way by which the node is fed.
func (u *Parents) OriginsSave(now mono.Time) bool {
	return !slices.ContainsFunc(u.linked, func(p *Parent) bool { return !p.Link.saves && p.Link.Relied(now) })
}

// Arbitrates reports whether origins count on the node to tell them what is on air.
func (u *Parents) Arbitrates() bool {
	return u.arbiter || slices.ContainsFunc(u.linked, func(p *Parent) bool { return p.Link.arbitrate })
}
