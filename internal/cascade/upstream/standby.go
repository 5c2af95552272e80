package upstream

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/hold"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/feed"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/topology"
)

// Leaving a relay takes lagLimit or more, and a relay that is slow only by turns is never left. So an edge asks its standby
// for chunks too as soon as that is ahead, and takes each chunk from whichever sends it first. See journal/slow-relays.md.
const (
	// leadLimit is how long the standby may have had a chunk that the edge lacks, before the edge asks it too.
	leadLimit = lagLimit / 3
	// helpFor is how long the standby goes on feeding once the primary has caught up. It outlasts the usual keyframe interval,
	// since a relay that is short of time or of bandwidth may fall behind only at keyframes.
	helpFor = 2500 * time.Millisecond
	// bridgeAfter is the silence in which a primary has missed a beat.
	bridgeAfter = hop.BeatInterval * 3 / 2
	// A primary that loses more than one chunk in lossesMasked while it is helped is left, as it would have been without help.
	lossesMasked = 5
)

// help is the part that the standby relay takes in feeding an edge.
type help struct {
	from           *Parent // nil while the primary feeds it alone
	until          mono.Time
	behindSince    mono.Time // since when the edge has been behind although both feed it, or zero
	since          mono.Time // when the primary's link had the two counts that follow
	received, lost int64
	holdOff        hold.Off // after help that was of no use
}

// askStandby decides whether the standby feeds the edge too.
func (u *Parents) askStandby(now mono.Time) {
	h, primary := &u.help, u.choice.primary
	if u.self.Tier != topology.Edge || primary == nil {
		return
	}
	suits := func(p *Parent) bool {
		return p != primary && p.Link.usable(now) && p.Link.rtt < hop.FarRTT && (u.BothRelays || !p.holdOff.Running(now))
	}
	standby, helped := h.from, h.from != nil
	if standby == nil || !suits(standby) {
		standby, h.until = u.bestRelay(suits), 0
	}
	if h.from = nil; standby == nil {
		return
	}
	if u.BothRelays {
		h.from = standby
		return
	}
	trails, behind := u.trails(now, primary.Link, standby.Link)
	// An edge that two relays cannot bring up to date has a bad link of its own, which a second feed only fills.
	hold.While(&h.behindSince, behind && now < h.until, now)
	if h.behindSince != 0 && now.Sub(h.behindSince) > 2*(leadLimit+standby.Link.rtt) {
		h.holdOff.Fail(now)
		h.until = 0
	}
	ownFault := u.port.Lateness.Recovering(now) || u.port.Lateness.Dropping(now) || standby.Link.queue > hop.StandingQueue
	if (trails || behind) && !ownFault && !h.holdOff.Running(now) {
		h.until = now.Add(helpFor)
	}
	if now < h.until {
		h.from = standby
	}
	if !helped || h.since <= u.choice.chosenAt {
		h.since, h.received, h.lost = now, primary.Link.received, primary.Link.lost
	}
}

// bridgeSilence has the standby feed an edge or a branch while its primary sends nothing at all, so that a relay's death stalls nobody
// until the node leaves it. A false alarm costs a second feed for the overlap, and moves nobody.
func (u *Parents) bridgeSilence(now mono.Time) {
	primary := u.choice.primary
	if primary == nil || now.Sub(max(primary.heardAt, primary.Link.chunkAt)) < bridgeAfter || u.port.Lateness.Blinds(now) {
		return
	}
	standby := u.bestRelay(func(p *Parent) bool {
		return p != primary && p.fitSince != 0 && p.Link.rtt < hop.FarRTT && !p.holdOff.Running(now)
	})
	if standby != nil {
		standby.Link.releaseAt = now.Add(standby.Link.rtt + overlap)
	}
}

// masksLoss reports whether the standby's help hides that the primary's chunks do not get through.
func (u *Parents) masksLoss(now mono.Time) bool {
	h, l := &u.help, u.choice.primary.Link
	if h.from == nil || u.BothRelays || l == nil || h.since <= u.choice.chosenAt || now.Sub(h.since) < stuckBesideFit {
		return false
	}
	lost := l.lost - h.lost
	return lost*lossesMasked > lost+l.received-h.received && h.behindSince == 0
}

// firstSupplier returns the link to ask for repairs while two relays feed the edge, or nil. Either may offer chunks and fail to send them.
// So it is the standby if that was called in, and otherwise the primary, which is replaced if it fails.
func (u *Parents) firstSupplier() *Link {
	switch {
	case u.help.from == nil || u.choice.primary == nil:
		return nil
	case u.BothRelays:
		return u.choice.primary.Link
	}
	return u.help.from.Link
}

// trails reports whether the primary lacks a chunk that the standby has offered for leadLimit, and whether the edge itself does.
// The edge is allowed a round trip more, in which it repairs an ordinary loss.
func (u *Parents) trails(now mono.Time, primary, standby *Link) (trails, behind bool) {
	lacks := func(allowed time.Duration, has func(*feed.Feed) feed.Holding) bool {
		return slices.ContainsFunc(u.feeds.All(), func(f *feed.Feed) bool {
			offered := standby.holding(f)
			return offered != nil && f.Live() && has(f).End < min(offered.End, f.EndOfferedAt(now.Add(-allowed))) && !u.fetching(now, f)
		})
	}
	trails = lacks(leadLimit+max(primary.window.leastRTT-standby.window.leastRTT, 0)/2, func(f *feed.Feed) feed.Holding {
		if held := primary.holding(f); held != nil {
			return held.Holding
		}
		return feed.Holding{End: f.Next()}
	})
	return trails, lacks(leadLimit+primary.window.leastRTT, func(f *feed.Feed) feed.Holding { return feed.Holding{End: f.Next()} })
}

// RanksBelow reports whether the node has chosen another parent than this to feed it.
func (u *Parents) RanksBelow(p *Parent) bool { return u.choice.primary != nil && p != u.choice.primary }

// Helps reports whether a parent feeds the node only beside another.
func (u *Parents) Helps(p *Parent) bool { return p == u.help.from }
