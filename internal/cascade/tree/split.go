package tree

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// When an origin and some edges fall silent together, they have died or the fleet is cut in two. No node can tell which, but a
// viewer can, since it reaches both sides. So an edge then speaks only for the streams that it has, and lets viewers of the
// others look elsewhere. They have no picture to lose, and keep their sessions until another edge takes them.

const (
	// splitAfter is how long an origin has been silent when viewers are let go. By then the loads of the edges that
	// went with it have lapsed, and there has been time to find out whether its process has only stopped.
	splitAfter = loadLife + 300*time.Millisecond
	// givenUpWithin is how long gossip may take to give up the edges that went with it. That is all the sign there is among many edges.
	givenUpWithin = 30 * time.Second
	// splitFor is how long a silence may still be a cut. The member list cannot end the doubt: a node that is alone forgets nobody.
	splitFor = time.Hour
)

// lapses is a run of loads that have grown too old.
type lapses struct {
	since, last mono.Time
	known       int // edges, as it began
	edges       []EdgeLoad
}

// note takes a round's lapsed loads, and returns the edges that have fallen silent. Where samples leave some
// out, one may only have missed its turn. It then counts if it is the last of its zone, or if many lapse after a calm.
func (l *lapses) note(now mono.Time, lapsed []EdgeLoad, left []*edgeEntry) (vanished []EdgeLoad) {
	const manyOneIn = 8
	if len(lapsed) == 0 {
		return nil
	}
	if now.Sub(l.last) > 2*loadLife {
		*l = lapses{since: now, known: len(left) + len(lapsed)}
	}
	if l.last = now; len(left)+len(lapsed) <= sampleSize {
		return lapsed
	}
	if now.Sub(l.since) < loadLife {
		if l.edges = append(l.edges, lapsed...); len(l.edges)*manyOneIn >= l.known {
			return l.edges
		}
	}
	return slices.DeleteFunc(lapsed, func(gone EdgeLoad) bool {
		return slices.ContainsFunc(left, func(e *edgeEntry) bool { return e.Zone == gone.Zone })
	})
}

// noteVanished takes edges that have fallen silent to be with each origin that did so at about the same time.
func (n *Node) noteVanished(now mono.Time, vanished []EdgeLoad) {
	for _, origin := range n.origins {
		silent := now.Sub(origin.reachedAt)
		if silent < silence || silent > splitFor || origin.forgotten || origin.reachedAt == 0 {
			origin.lostWith = nil
			continue
		}
		for _, edge := range vanished {
			if edge.At.Sub(origin.reachedAt).Abs() < loadLife {
				origin.lostWith = append(origin.lostWith, edge.Name)
			}
		}
		if silent > splitAfter && silent < givenUpWithin && origin.stoppedAt < origin.reachedAt {
			origin.lostWith = append(origin.lostWith, n.standing.LostEdges...)
		}
		slices.Sort(origin.lostWith)
		origin.lostWith = slices.DeleteFunc(slices.Compact(origin.lostWith), func(edge string) bool { return n.loads.byName[edge] != nil })
	}
}

// partedFrom returns an origin that the node itself takes to be on the other side of a cut, if there is one.
func (n *Node) partedFrom(now mono.Time) string {
	for _, origin := range n.origins {
		if len(origin.lostWith) > 0 && now.Sub(origin.reachedAt) > splitAfter || n.hearsOnlyItsEdge(now, origin) {
			return origin.Name
		}
	}
	return ""
}

// hearsOnlyItsEdge reports whether an origin is silent while the edge in its process is in service. It is then running behind
// a cut, and that edge may be the only one with its streams, of which it says nothing (servedHere).
func (n *Node) hearsOnlyItsEdge(now mono.Time, origin *parent) bool {
	edge := n.loads.byName[origin.Name]
	return edge != nil && !edge.Closed && !origin.forgotten && origin.Name != n.Name && !origin.NoEdge &&
		now.Sub(max(origin.reachedAt, origin.knownAt, n.awaitFrom)) > splitAfter
}

// split reports whether the fleet may be cut in two. A node that has missed the signs takes another edge's word for it.
func (n *Node) split(now mono.Time) bool {
	return n.partedFrom(now) != "" || slices.ContainsFunc(n.loads.entries, func(e *edgeEntry) bool {
		return e.parted != "" && !slices.ContainsFunc(n.origins, func(p *parent) bool {
			return p.Name == e.parted && (now.Sub(p.reachedAt) <= splitAfter || p.stoppedAt > p.reachedAt)
		})
	})
}

// Parted lists the origins that may be serving viewers on the other side of a cut, and with each one of the edges that may have those viewers.
func (n *Node) Parted() (names []string) {
	for _, origin := range n.origins {
		if len(origin.lostWith) > 0 {
			names = append(names, origin.Name, origin.lostWith[0])
		}
	}
	return names
}

// RuleOut tells the node that an origin or edge is known not to be running.
func (n *Node) RuleOut(now mono.Time, name string) {
	for _, origin := range n.origins {
		if origin.Name == name {
			origin.lostWith, origin.stoppedAt = nil, now
		}
		origin.lostWith = slices.DeleteFunc(origin.lostWith, func(edge string) bool { return edge == name })
	}
}

// Side is what an edge has of a fleet that may be cut in two. It is nil while there is no sign of that.
type Side map[media.StreamID]bool

// Misses reports whether the stream is to be had only on the other side, if at all.
func (s Side) Misses(stream media.StreamID) bool { return s != nil && !s[stream] }

// Side returns the streams whose senders are on the edge's side of a cut, or lately were.
func (n *Node) Side(now mono.Time) Side {
	if !n.split(now) {
		return nil
	}
	side := Side{}
	for _, r := range n.memory.records {
		if now.Sub(max(r.gotAt, r.waitingAt)) < splitAfter || r.feed != nil && now.Sub(r.feed.vouchedAt) < splitAfter {
			side[r.stream] = true
		}
	}
	return side
}
