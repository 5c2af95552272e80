package upstream

import (
	"cmp"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/hold"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/feed"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/topology"
)

const (
	// lagLimit is how long a relay may lack what another has, before the node leaves it.
	lagLimit = 300 * time.Millisecond
	// stuckLimit is how long a node may fail to get what its relay has, before it tries another.
	// It waits only for stuckBesideFit and two round trips if that one has yet to fail it, so that its viewers stay within a second of live.
	stuckLimit, stuckBesideFit = time.Second, 500 * time.Millisecond
	// returnAfter is how long a preferred relay must have been fit, before the node returns to it.
	returnAfter = 3 * time.Second
	// overlap is how long, beyond a round trip, the old relay goes on feeding after a switch.
	// If the new one is at all ahead, a clean cut would leave a hole that takes a round trip to fill.
	overlap = 100 * time.Millisecond
	// dialPatience is how long an unanswered dial holds up the walk down the list.
	dialPatience = 200 * time.Millisecond
	// scoutInterval paces the search for a better relay, and is how long each gets to prove itself.
	scoutInterval = time.Second
	// minSurplus is how many more children a relay must feed than another, for one of them to move.
	minSurplus = 3
	lessBusy   = "it feeds fewer children"
)

// choice is the selection that an edge or a branch makes among its relays.
type choice struct {
	due        bool    // something was heard that may change it
	primary    *Parent // the relay that feeds the node
	chosenAt   mono.Time
	reason     string    // why
	suppliedAt mono.Time // when the primary was last usable
	balanceAt  mono.Time // when to move to a less busy relay, or zero
	scoutAt    mono.Time
	scoutTurn  int
}

// TakeNews reports whether anything was heard since the last call that may change the choice of parents.
func (u *Parents) TakeNews() (news bool) {
	news, u.choice.due = u.choice.due, false
	return news
}

// Choose drops dead links, and decides which parents feed the node and which stand by.
func (u *Parents) Choose(now mono.Time) {
	for _, p := range slices.Backward(u.linked) {
		if p.Link.expired(now) {
			if !p.failed {
				u.log.Warn("a parent does not answer", "parent", p.Name, "tier", p.Tier, "address", p.Addr)
			}
			u.lose(now, p)
		}
	}
	// A branch that has just become a trunk keeps its relays until the origins have had time to answer.
	if u.trunkSince != 0 && (u.choice.primary == nil || now.Sub(u.trunkSince) >= hop.DialTimeout) {
		u.feedTrunk(now)
		return
	}
	for _, p := range u.linked {
		hold.While(&p.fitSince, p.Link.usable(now) && !u.lags(now, p.Link), now)
	}
	u.choosePrimary(now)
	reserve := u.chooseReserve()
	u.hedge(now, reserve)
	u.bridgeSilence(now)
	u.askStandby(now)
	for _, p := range u.linked {
		if p.isRelay() {
			p.Link.active = p == u.choice.primary || u.Helps(p) || now < p.Link.releaseAt && p.Link.alive(now)
		}
	}
	hopeful := u.keepRelays(now, reserve)
	u.scout(now)
	u.fallBack(now, hopeful)
}

// lags reports whether a parent lacks chunks that another has offered for lagLimit. If an active parent has lost their
// origin, the time counts from then, since the other may have had a gap too, under the same trunk.
func (u *Parents) lags(now mono.Time, l *Link) bool {
	allowed := lagLimit
	if l.rtt < hop.FarRTT { // a near parent has already waited for the repairs that a far one's offers leave out
		allowed += u.farRepairTime()
	}
	return slices.ContainsFunc(u.feeds.All(), func(f *feed.Feed) bool {
		leader, ahead := u.furthest(now, f, (*Link).healthy)
		if leader == nil || !f.Live() {
			return false
		}
		due, held := f.EndOfferedAt(now.Add(-allowed)), l.holding(f)
		if held == nil {
			return due > 0
		}
		if u.fetching(now, f) {
			return false
		}
		return held.End < due || l.active && held.End < ahead.End && ahead.vouchedAt.Sub(held.vouchedAt) > lagLimit
	})
}

func (u *Parents) choosePrimary(now mono.Time) {
	c := &u.choice
	if p := c.primary; p != nil {
		// Chunks do not get through, or fill a queue. A standby is sent only beats, which would not show whether that has passed.
		if !p.holdOff.Running(now) && (u.stuck(now) || p.Link != nil && p.fitSince == 0 && p.Link.congested) {
			p.holdOff.Fail(now)
		}
		if p.Link == nil {
			c.primary = nil
		}
	}
	next, reason := u.successor(now)
	if next == nil {
		return
	}
	if c.chosenAt != 0 {
		u.port.Counters.Switches++
	}
	if c.primary != nil {
		c.primary.fitSince, c.primary.Link.releaseAt = 0, now.Add(next.Link.rtt+overlap)
	}
	u.log.Info("feeding from a relay", "relay", next.Name, "reason", reason)
	c.primary, c.chosenAt, c.reason, c.balanceAt, next.Link.active = next, now, reason, 0, true
	u.owner.Switched(now)
}

// successor returns the relay that should feed the node from now on, if that is to change.
func (u *Parents) successor(now mono.Time) (next *Parent, reason string) {
	current := u.choice.primary
	fit := func(p *Parent) bool { return p.fitSince != 0 && p != current }
	switch {
	case !u.supplied(now):
		return cmp.Or(u.bestRelay(fit), u.bestRelay(func(p *Parent) bool { return p.Link.usable(now) })), "no other was feeding"
	case current.fitSince == 0:
		return u.bestRelay(func(p *Parent) bool {
			return fit(p) || now.Sub(u.choice.chosenAt) > lagLimit && p != current && u.leads(now, p.Link)
		}), "the last one trailed"
	case u.stuck(now):
		return u.bestRelay(fit), "chunks did not get through"
	default:
		return u.improvement(now)
	}
}

// improvement returns a relay to move to from one that works: a preferred one, or one like it that feeds fewer children.
// Hashing alone gives the busiest relay up to twice the mean. Each child's choice between its two relays evens that out.
func (u *Parents) improvement(now mono.Time) (next *Parent, reason string) {
	c, current := &u.choice, u.choice.primary
	next = u.bestRelay(func(p *Parent) bool {
		return p != current && p.fitSince != 0 && now.Sub(p.fitSince) > returnAfter && !p.holdOff.Running(now) && (p.Link.complete || !current.Link.complete)
	})
	if next == nil {
		c.balanceAt = 0
		return nil, ""
	}
	alike, surplus := topology.Alike(next.rank, current.rank), current.Link.children-next.Link.children
	switch {
	case next.rank < current.rank && (!alike || c.reason != lessBusy):
		return next, "it is preferred"
	case !alike || surplus < minSurplus:
		c.balanceAt = 0
	case c.balanceAt == 0:
		// All the relay's children see the same counts. They spread their moves so that a quarter of the surplus has left when the counts show it.
		spread := 4 * (2*hop.RoundInterval + next.Link.rtt) * time.Duration(min(max(current.Link.children/surplus, 1), 100))
		c.balanceAt = now.Add(time.Duration(u.random.Int64N(int64(spread))))
	case now >= c.balanceAt:
		return next, lessBusy
	}
	return nil, ""
}

// leads reports whether a parent has chunks that the feeding one lacks. When a partition
// leaves every relay with only some of the streams, the node takes them in turn.
func (u *Parents) leads(now mono.Time, l *Link) bool {
	return l.usable(now) && slices.ContainsFunc(u.feeds.All(), func(f *feed.Feed) bool {
		leader, held := u.furthest(now, f, (*Link).healthy)
		return leader == l && held.End > f.Next() && now.Sub(f.CaughtUpAt()) > lagLimit && !u.fetching(now, f)
	})
}

// fetching reports whether a feed was wanted so lately that the parents may still be getting it themselves.
func (u *Parents) fetching(now mono.Time, f *feed.Feed) bool { return now < u.feeds.DueAt(f.Record) }

// stuck reports whether a feed has long been behind what the present relay has.
func (u *Parents) stuck(now mono.Time) bool {
	limit, current := stuckLimit, u.choice.primary
	untried := u.bestRelay(func(p *Parent) bool { return p != current && p.fitSince != 0 })
	ownFault := u.port.Lateness.Blinds(now)
	if untried != nil && !untried.holdOff.Running(now) && !ownFault {
		limit = min(limit, stuckBesideFit+2*max(current.window.leastRTT, untried.Link.rtt))
	}
	return u.masksLoss(now) || slices.ContainsFunc(u.feeds.All(), func(f *feed.Feed) bool {
		since, stalled := f.Stalled()
		return stalled && now.Sub(max(since, u.choice.chosenAt)) > limit && !u.fetching(now, f) && u.supplier(now, f) != nil
	})
}

// bestRelay returns the first in rank of the linked relays that pass the test, or nil.
func (u *Parents) bestRelay(passes func(*Parent) bool) (best *Parent) {
	for _, p := range u.linked {
		if p.isRelay() && passes(p) && (best == nil || p.rank < best.rank) {
			best = p
		}
	}
	return best
}

// tally counts the usable relays, and notes whether one of them reaches every origin.
type tally struct {
	usable   int
	complete bool
}

func (t *tally) add(now mono.Time, p *Parent) {
	if p.isRelay() && p.Link.usable(now) {
		t.usable, t.complete = t.usable+1, t.complete || p.Link.complete
	}
}

// keepRelays walks down the list until enough relays answer and have room, and hangs up on the rest.
// It reports whether any relay answers, or may yet.
func (u *Parents) keepRelays(now mono.Time, reserve *Parent) (hopeful bool) {
	enough := topology.Redundancy
	if u.self.Tier == topology.Relay {
		enough++ // a zone's branches all share its two trunks, and the loss of both must not stall every edge there
	}
	var promising, answering int
	var kept tally
	for _, p := range u.all {
		if !p.isRelay() || p.Link == nil && (promising >= enough && p != reserve || !u.dial(now, p)) {
			continue
		}
		l := p.Link
		onTrial := l.answeredAt == 0 || now.Sub(l.answeredAt) < scoutInterval
		useful := p == reserve || answering < enough || l.usable(now) && (kept.usable < topology.Redundancy || l.complete && !kept.complete)
		switch {
		case !useful && !onTrial && !l.active:
			u.hangUp(now, p)
		case l.alive(now) && !l.full:
			promising, answering = promising+1, answering+1
			kept.add(now, p)
		case l.answeredAt == 0 && !p.failed && now.Sub(l.openedAt) < dialPatience:
			promising++ // but another try at a relay that has failed must not keep the node from those further down
		}
	}
	return promising > 0
}

// scout tries one more relay now and then, while those that are kept are unfed or miss an origin.
func (u *Parents) scout(now mono.Time) {
	c := &u.choice
	var kept tally
	for _, p := range u.linked {
		kept.add(now, p)
	}
	if kept.usable >= topology.Redundancy && kept.complete || c.scoutAt == 0 {
		c.scoutAt = now.Add(u.jitter(scoutInterval))
	}
	if now < c.scoutAt {
		return
	}
	c.scoutAt = now.Add(scoutInterval)
	for range u.all {
		c.scoutTurn = (c.scoutTurn + 1) % len(u.all)
		if p := u.all[c.scoutTurn]; p.isRelay() && p.Link == nil && u.dial(now, p) {
			return
		}
	}
}
