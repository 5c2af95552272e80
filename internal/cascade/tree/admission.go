package tree

import (
	"fmt"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/wire"
)

const (
	// MaxChildren is the most children of one tier that a node takes, standbys included.
	// Counting by tier keeps edges that fall back on an origin from crowding out its relays.
	MaxChildren = 512
	// MaxStrays is the most unfed edges that an origin takes at once while it also feeds relays that could. An edge that
	// loses them all is likely overloaded itself, and a crowd of such edges must not take the origin with it.
	MaxStrays = 8
	// roomyShare is the share of the time for which it may work and still take more. Above fullShare it lets the newest go.
	roomyShare, fullShare = 0.5, 0.8
	// Once others have waited for strayPatience, it takes one more every strayInterval in which no child has suffered.
	strayPatience, strayInterval = 5 * time.Second, 300 * time.Millisecond
)

func (n *Node) takeHello(now mono.Time, c *child, hello *wire.Hello) {
	if hello.Clock > c.clock {
		c.clock, c.heardAt, c.beatDue = hello.Clock, now, true
	}
	if c.greeted {
		return
	}
	if hello.Unfed {
		c.unfedAt = now
	}
	// No answer, rather than a refusal: the edge goes on asking, and gets in the moment that the relays fall silent.
	// So does one that stays fed meanwhile, as by another origin: it would keep its viewers, without our streams.
	if n.mismatch(hello) == "" && n.hasEnoughStrays(now, hello) && (now.Sub(c.unfedAt) <= readyWithin || n.waiting.busy >= fullShare) && !n.hasRoomForStray(now) {
		n.refusals.Do(func() {
			n.Log.Warn("an edge that has no relay must wait, since this origin feeds enough such", "child", hello.Name, "limit", MaxStrays)
		})
		return
	}
	if refusal := n.admit(hello); refusal != "" {
		n.counters.Refusals++
		n.refusals.Do(func() { n.Log.Warn("refused a child", "child", hello.Name, "reason", refusal) })
		n.dismiss(c, refusal)
		return
	}
	c.greeted, c.name, c.zone, c.tier, c.own = true, hello.Name, hello.Zone, Tier(hello.Tier), n.isOwnChild(hello)
	n.seat(c)
}

func (n *Node) isOwnChild(hello *wire.Hello) bool { return hello.Name == n.Name && !hello.Twin }

// isStray reports whether a child is an edge at an origin whose relays could feed it. A lone
// relay does not count, since the origins are its standby; nor does the edge in the origin's own process.
func (n *Node) isStray(now mono.Time, tier Tier, own bool) bool {
	if n.Tier != Origin || tier != Edge || own {
		return false
	}
	relays := 0
	for _, c := range n.children {
		relays += count(c.tier == Relay && c.inTouch(now))
	}
	return relays >= keptRelays
}

// hasEnoughStrays reports whether an origin should leave one more edge to the relays.
func (n *Node) hasEnoughStrays(now mono.Time, hello *wire.Hello) bool {
	return n.strays() >= MaxStrays && n.isStray(now, Tier(hello.Tier), n.isOwnChild(hello))
}

func (n *Node) strays() (strays int) {
	for _, c := range n.children {
		strays += count(c.tier == Edge && !c.own)
	}
	return strays
}

// strayQueue is what an origin knows of the edges that it keeps waiting.
type strayQueue struct {
	askedAt mono.Time // when the last of them asked
	turnAt  mono.Time // when the next may come in
	busy    float64   // the share of the time for which the origin has lately worked
	shedAt  mono.Time
}

// NoteWork tells an origin for how long it has worked in the span since the last call.
func (n *Node) NoteWork(worked, span time.Duration) {
	const memory = time.Second
	span = max(span, worked, time.Millisecond)
	n.waiting.busy += (float64(worked)/float64(span) - n.waiting.busy) * min(float64(span)/float64(memory), 1)
}

// shedStrays keeps edges that have come from costing the relays their feed, as when streams begin later.
func (n *Node) shedStrays(now mono.Time) {
	q := &n.waiting
	if q.busy < fullShare || now.Sub(q.shedAt) < strayInterval {
		return
	}
	q.shedAt = now
	surplus := min(n.strays()-MaxStrays, 1+n.strays()/8)
	for _, c := range slices.Backward(n.children) {
		if surplus > 0 && n.isStray(now, c.tier, c.own) {
			surplus--
			n.dismiss(c, "the origin has no processor time for so many edges without a relay")
		}
	}
}

// hasRoomForStray reports whether it is a waiting edge's turn, and if so takes the turn.
func (n *Node) hasRoomForStray(now mono.Time) bool {
	q := &n.waiting
	if now.Sub(q.askedAt) > DialTimeout {
		q.turnAt = now.Add(strayPatience)
	}
	q.askedAt = now
	strained := n.uplink.seats != 0 || slices.ContainsFunc(n.children, func(c *child) bool { return c.fed() && c.suffers })
	turn := now >= q.turnAt && !strained && q.busy < roomyShare
	if turn || strained {
		q.turnAt = max(q.turnAt, now.Add(strayInterval))
	}
	return turn
}

// mismatch says why the node can be no parent to this child, if it cannot.
func (n *Node) mismatch(hello *wire.Hello) (refusal string) {
	tier := Tier(hello.Tier)
	if hello.Mismatch != nil {
		return hello.Mismatch.Error()
	}
	if hello.Parent != n.Name || Tier(hello.ParentTier) != n.Tier {
		return fmt.Sprintf("the child dialled %s %.64s, and reached %s %.64s", Tier(hello.ParentTier), hello.Parent, n.Tier, n.Name)
	}
	if tier > Edge || !mayFeed(n.self(), Peer{Name: hello.Name, Tier: tier}) {
		return fmt.Sprintf("this %s cannot feed that %s", n.Tier, tier)
	}
	return ""
}

// admit makes room for a new child, or says why not.
func (n *Node) admit(hello *wire.Hello) (refusal string) {
	if refusal = n.mismatch(hello); refusal != "" {
		return refusal
	}
	tier := Tier(hello.Tier)
	var standby *child
	peers := 0
	for _, c := range n.children {
		if c.tier == tier {
			if peers++; !c.active && c.rtt > 0 {
				standby = c
			}
		}
	}
	if peers < MaxChildren {
		return ""
	}
	refusal = fmt.Sprintf("the parent has its limit of %d children", MaxChildren)
	if !hello.Unfed || standby == nil {
		return refusal
	}
	n.dismiss(standby, refusal)
	return ""
}
