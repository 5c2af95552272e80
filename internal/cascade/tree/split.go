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

// splitAfter is how long an origin has been silent when viewers are let go. By then the loads of the edges that
// went with it have lapsed, and there has been time to find out whether its process has only stopped.
const splitAfter = loadLife + 300*time.Millisecond

// noteVanished takes edges that have fallen silent to be with each origin that did so at about the same time.
func (n *Node) noteVanished(now mono.Time, vanished []EdgeLoad) {
	for _, origin := range n.origins {
		for _, edge := range vanished {
			if origin.reachedAt != 0 && edge.At.Sub(origin.reachedAt).Abs() < loadLife && !slices.Contains(origin.lostWith, edge.Name) {
				origin.lostWith = append(origin.lostWith, edge.Name)
			}
		}
		origin.lostWith = slices.DeleteFunc(origin.lostWith, func(edge string) bool {
			return n.loads.byName[edge] != nil || now.Sub(origin.reachedAt) < silence || origin.forgotten
		})
	}
}

// Parted lists the origins that may be serving viewers on the other side of a cut.
func (n *Node) Parted() (origins []string) {
	for _, origin := range n.origins {
		if len(origin.lostWith) > 0 {
			origins = append(origins, origin.Name)
		}
	}
	return origins
}

// RuleOut tells the node that an origin is known not to be running.
func (n *Node) RuleOut(name string) {
	for _, origin := range n.origins {
		if origin.Name == name {
			origin.lostWith = nil
		}
	}
}

// Side is what an edge has of a fleet that may be cut in two. It is nil while there is no sign of that.
type Side map[media.StreamID]bool

// Misses reports whether the stream is to be had only on the other side, if at all.
func (s Side) Misses(stream media.StreamID) bool { return s != nil && !s[stream] }

// Side returns the streams whose senders are on the edge's side of a cut, or lately were.
func (n *Node) Side(now mono.Time) Side {
	if !slices.ContainsFunc(n.origins, func(p *parent) bool { return len(p.lostWith) > 0 && now.Sub(p.reachedAt) > splitAfter }) {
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
