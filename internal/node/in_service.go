package node

import (
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/ops/status"
)

// inService reports whether a balancer that has no fallback should send clients to the node's door. It should also while
// the whole fleet has no origin, since a door can at least say so. A door that is cut off from most others may only be missing one.
// A node without a door is in service while it is ready.
func (n *Node) inService() bool {
	switch state := n.state(); {
	case !n.plan.NoDoor && n.refusesViewers():
		return false
	case n.plan.NoDoor || state != status.Unfed:
		return state == status.Ready
	}
	view, lead := n.fleet.View(), 0
	for _, member := range view.Alive {
		if member.Has(fleet.Origin) && !member.Drained {
			return false
		}
		if member.URL != "" {
			lead++
		}
	}
	for _, member := range view.Absent {
		if member.URL != "" && !member.Drained {
			lead--
		}
	}
	return lead > 0 && len(view.Alive) > 1
}
