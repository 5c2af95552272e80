package downstream

import (
	"fmt"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/topology"
	"spillway.example/spillway/internal/cascade/wire"
)

// A stray is an edge that feeds from an origin although that origin feeds relays. An edge that has lost all its
// relays is probably overloaded itself, and a crowd of such edges must not take the origin down with it.

const (
	// MaxChildren is the most children of one tier that a node takes, standbys included.
	// Counting by tier keeps edges that fall back on an origin from crowding out its relays.
	MaxChildren = 512
	// MaxStrays is the most unfed strays that an origin takes at once.
	MaxStrays = 8
	// An origin takes more strays while it is busy for less than roomyShare of the time. Above fullShare it drops the newest.
	roomyShare, fullShare = 0.5, 0.8
	// Once strays have waited for strayPatience, it takes one more in every strayInterval in which no child has suffered.
	strayPatience, strayInterval = 5 * time.Second, 300 * time.Millisecond
	// fedElsewhereAfter is how long a waiting edge must say that it is fed, to be let in regardless.
	fedElsewhereAfter = time.Second
)

// strayQueue is what an origin knows of the edges that it keeps waiting.
type strayQueue struct {
	askedAt mono.Time // when the last of them asked
	turnAt  mono.Time // when the next may come in
	shedAt  mono.Time
}

func (d *Children) takeHello(now mono.Time, c *child, hello *wire.Hello) {
	if hello.Clock > c.clock {
		c.clock, c.heardAt, c.beatDue = hello.Clock, now, true
	}
	if c.greeted {
		d.takeDemand(now, c, hello.Demand)
		return
	}
	if hello.Unfed {
		c.unfedAt = now
	}
	tier, own := topology.Tier(hello.Tier), hello.Name == d.self.Name && !hello.Twin
	refusal := d.mismatch(hello)
	if refusal == "" {
		// It gets no answer, rather than a refusal, so that it goes on asking and gets in the moment that the relays fall silent.
		if tier == topology.Edge && !own && d.overworked(now) && d.leavesEdgesToRelays(now) {
			return
		}
		if d.isStray(now, tier, own) && d.strayMustWait(now, c) {
			d.warnings.Do(func() {
				d.log.Warn("an edge that has no relay must wait, since this origin feeds enough such", "child", hello.Name, "limit", MaxStrays)
			})
			return
		}
		refusal = d.makeRoom(tier, hello.Unfed)
	}
	if refusal != "" {
		d.port.Counters.Refusals++
		d.warnings.Do(func() { d.log.Warn("refused a child", "child", hello.Name, "reason", refusal) })
		d.dismiss(c, refusal)
		return
	}
	c.greeted, c.name, c.zone, c.tier, c.own = true, hello.Name, hello.Zone, tier, own
	d.takeDemand(now, c, hello.Demand)
	d.seatLast(c)
}

// mismatch says why the node can be no parent to this child, if it cannot.
func (d *Children) mismatch(hello *wire.Hello) (refusal string) {
	self, tier, dialled := d.self, topology.Tier(hello.Tier), topology.Tier(hello.ParentTier)
	switch {
	case hello.Mismatch != nil:
		return hello.Mismatch.Error()
	case hello.Parent != self.Name || dialled != self.Tier:
		return fmt.Sprintf("the child dialled %s %.64s, and reached %s %.64s", dialled, hello.Parent, self.Tier, self.Name)
	case tier > topology.Edge || !topology.MayFeed(self, topology.Peer{Name: hello.Name, Tier: tier}):
		return fmt.Sprintf("this %s cannot feed that %s", self.Tier, tier)
	}
	return ""
}

// makeRoom makes room for a new child, or says why there is none. An unfed child may take a standby's place.
func (d *Children) makeRoom(tier topology.Tier, unfed bool) (refusal string) {
	if d.count(func(c *child) bool { return c.tier == tier }) < MaxChildren {
		return ""
	}
	refusal = fmt.Sprintf("the parent has its limit of %d children", MaxChildren)
	for _, c := range slices.Backward(d.all) {
		if unfed && c.tier == tier && !c.active && c.rtt > 0 {
			d.dismiss(c, refusal)
			return ""
		}
	}
	return refusal
}

// isStray reports whether a child is a stray. A lone relay does not make edges strays, since the origins are its standby.
func (d *Children) isStray(now mono.Time, tier topology.Tier, own bool) bool {
	return d.self.Tier == topology.Origin && tier == topology.Edge && !own &&
		d.count(func(c *child) bool { return c.tier == topology.Relay && c.inTouch(now) }) >= topology.Redundancy
}

// remoteEdges counts the edges in other processes.
func (d *Children) remoteEdges() int {
	return d.count(func(c *child) bool { return c.tier == topology.Edge && !c.own })
}

// strayMustWait reports whether one more stray is too many for now. If it is the stray's turn, it takes the turn.
func (d *Children) strayMustWait(now mono.Time, stray *child) bool {
	q := &d.strays
	// One that stays fed while it waits, as by another origin, would keep its viewers without this origin's streams.
	if d.remoteEdges() < MaxStrays || now.Sub(stray.unfedAt) > fedElsewhereAfter && d.work.busy < fullShare {
		return false
	}
	if now.Sub(q.askedAt) > hop.DialTimeout {
		q.turnAt = now.Add(strayPatience)
	}
	q.askedAt = now
	strained := d.uplink.limited() || slices.ContainsFunc(d.all, func(c *child) bool { return c.fed() && c.flow.suffers })
	turn := now >= q.turnAt && !strained && d.work.busy < roomyShare
	if turn || strained {
		q.turnAt = max(q.turnAt, now.Add(strayInterval))
	}
	return !turn
}

// ShedStrays drops strays while the origin is too busy, as when more streams have begun, so that the relays keep their feed.
func (d *Children) ShedStrays(now mono.Time) {
	q := &d.strays
	if d.work.busy < fullShare || now.Sub(q.shedAt) < strayInterval {
		return
	}
	q.shedAt = now
	surplus, crowded := min(d.remoteEdges()-MaxStrays, 1+d.remoteEdges()/8), d.leavesEdgesToRelays(now)
	if crowded {
		surplus = 1 + d.remoteEdges()/2
	}
	for _, c := range slices.Backward(d.all) {
		if surplus > 0 && (crowded && c.tier == topology.Edge && !c.own || d.isStray(now, c.tier, c.own)) {
			surplus--
			d.dismiss(c, "the origin has no processor time for so many edges without a relay")
		}
	}
}
