package upstream

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/topology"
)

// A dial takes four round trips. If the other zones are far away, an edge whose own relays fail together cannot afford
// that. So it keeps a link to one relay of another zone, its reserve. journal/far-zones.md has the measurements.

// farRTT is the round trip from which a parent counts as far.
const farRTT = 160 * time.Millisecond

// chooseReserve returns the relay that an edge should keep as its reserve, or nil if it needs none.
func (u *Parents) chooseReserve() *Parent {
	if u.self.Tier != topology.Edge {
		return nil
	}
	for _, p := range u.all {
		if p.isRelay() && p.Zone != u.self.Zone && !p.failed && !p.Absent {
			if l := p.Link; l != nil && l.answeredAt != 0 {
				p.near = l.rtt < farRTT
			}
			if p.near {
				return nil
			}
			return p
		}
	}
	return nil
}

// inReserve reports whether a far parent's offers are to be ignored, because a nearer relay does as well. That one
// waits for repairs on its own long link, and so always trails them. The node would wait as long if it fed from afar.
func (u *Parents) inReserve(now mono.Time, l *Link) bool {
	if l.rtt < farRTT || l.active || !u.supplied(now) {
		return false
	}
	primary := u.choice.primary.Link
	return primary.rtt < farRTT && (primary.complete || !l.complete)
}

// farRepairTime returns how long the node waits for a repair from a far parent that feeds it, or zero if none does.
func (u *Parents) farRepairTime() (longest time.Duration) {
	for _, p := range u.linked {
		if p.Link.active && p.Link.rtt >= farRTT {
			longest = max(longest, p.Link.rtt)
		}
	}
	return longest
}
