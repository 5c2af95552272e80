package status

import (
	"cmp"
	"fmt"
	"slices"

	"spillway.example/spillway/internal/control/signal"
)

// quietLimit, in milliseconds, is how lately a sender must have been heard for a drain to count on it.
const quietLimit = 1200

// DrainRisks says what draining a node would take off the air.
func (f Fleet) DrainRisks(name string) (risks []string) {
	i := slices.IndexFunc(f.Nodes, func(node Node) bool { return node.Name == name })
	if i < 0 {
		return nil
	}
	drained := f.Nodes[i]
	others := slices.DeleteFunc(slices.Clone(f.Nodes), func(node Node) bool { return node.Name == name || node.State != Ready })
	if drained.State == Unreachable {
		risks = append(risks, "it does not answer, so what it carries is not known")
	}
	// A sender in any state may be its stream's last.
	for _, sender := range drained.Senders {
		switch standbys := sender.standbysAt(others); {
		case len(standbys) == 0:
			risks = append(risks, fmt.Sprintf("%s/%s has no standby at another origin, and is off the air until its encoder publishes again; "+
				"ffmpeg and OBS take 30 s to notice", sender.Broadcast, sender.Stream))
		case !slices.ContainsFunc(standbys, sender.replacedBy):
			risks = append(risks, fmt.Sprintf("the standby of %s/%s sends no picture, or too few keyframes, so viewers may have none", sender.Broadcast, sender.Stream))
		}
	}
	free, open, where := 0, 0, ""
	confined := slices.ContainsFunc(f.Nodes, func(node Node) bool { return node.ZoneOnly && node.Zone == drained.Zone })
	if confined {
		where = " of its zone"
	}
	for _, node := range others {
		if !confined || node.Zone == drained.Zone {
			free += node.roomFor(drained, true)
			open += node.roomFor(drained, false)
		}
	}
	if drained.Viewers > free {
		risks = append(risks, fmt.Sprintf("the other edges%s have room for %d of its %d viewers", where, free, drained.Viewers))
	} else if drained.Viewers > open {
		risks = append(risks, fmt.Sprintf("the other edges%s have room for %d of its %d viewers if their players show no ticket, as stock ones do not",
			where, open, drained.Viewers))
	}
	return append(slices.Compact(risks), drained.lastOfItsKind(others, confined)...)
}

// lastOfItsKind warns of draining the last ready edge or origin while it is empty. One that is not has graver risks.
func (n Node) lastOfItsKind(others []Node, confined bool) (risks []string) {
	last := func(role string, inZone bool) bool {
		return n.State == Ready && slices.Contains(n.Roles, role) &&
			!slices.ContainsFunc(others, func(other Node) bool { return slices.Contains(other.Roles, role) && (!inZone || other.Zone == n.Zone) })
	}
	if len(n.Senders) == 0 && last("origin", false) {
		risks = append(risks, "it is the last ready origin, so nobody can publish until another is started")
	}
	if n.Viewers == 0 && last("edge", false) {
		risks = append(risks, "it is the last ready edge, so nobody can watch until another is started")
	} else if n.Viewers == 0 && last("edge", confined) {
		risks = append(risks, "it is the last ready edge of its zone, so nobody can watch there until another is started")
	}
	return risks
}

// standbysAt returns the nodes' senders that carry this one's stream, or are ready to.
func (s Sender) standbysAt(nodes []Node) (standbys []Sender) {
	for _, node := range nodes {
		for _, other := range node.Senders {
			if other.Broadcast == s.Broadcast && other.Stream == s.Stream &&
				(other.State == signal.OnAir || other.State == signal.StandingBy) && other.Quiet < quietLimit {
				standbys = append(standbys, other)
			}
		}
	}
	return standbys
}

// replacedBy reports whether viewers would keep what they have.
func (s Sender) replacedBy(other Sender) bool {
	return other.State == signal.OnAir || !other.SlowToStart && (len(other.Layers) > 0 || len(s.Layers) == 0)
}

// roomFor returns how many viewers of another edge this one would take, as movers or as newcomers.
func (n Node) roomFor(other Node, moved bool) int {
	most := signal.Load{Seats: n.Seats}.Limit(moved)
	room := min(most, cmp.Or(n.Room.MostViewers, most)) - n.Viewers
	if each := other.Room.LowestBitrate / max(other.Viewers, 1); n.Room.MostBitrate > 0 && each > 0 {
		room = min(room, (n.Room.MostBitrate-n.Room.LowestBitrate)/each)
	}
	return max(room, 0)
}
