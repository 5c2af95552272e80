package status

import (
	"cmp"
	"fmt"
	"path"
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
	if drained.StrandedByRestart {
		risks = append(risks, "a voter is missing, so after a restart it accepts no token until that voter runs again")
	}
	if drained.Spooled > 0 && drained.RecordingFails {
		risks = append(risks, "its memory or its spool has the only copy of a part of a recording, so keep it running and keep its state directory unless the drain ends")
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
	if drained.Viewers <= free { // otherwise the lack of room says it all
		risks = append(risks, drained.stockRisks()...)
	}
	if drained.Relayed > 0 {
		risks = append(risks, fmt.Sprintf("its TURN relay carries %d viewers, and stock players among them lose their video when this node is stopped", drained.Relayed))
	}
	return slices.Concat(slices.Compact(risks), drained.lastOfItsKind(others, confined), f.recordingRisks(drained, others))
}

func (n Node) stockRisks() (risks []string) {
	if n.Stock.Uncovered > 0 {
		risks = append(risks, fmt.Sprintf("%d stock players have no backup that could take them, so their sessions end", n.Stock.Uncovered))
	}
	if n.CoveredInInterim > 0 {
		risks = append(risks, fmt.Sprintf("%d stock players may play on only if this edge is back within 15 s", n.CoveredInInterim))
	}
	return risks
}

// Stranded returns how many stock players a drain of a node would end, because every other edge that they know has gone.
// It is zero for the fleet's last edge, since whoever drains that means to end them.
func (f Fleet) Stranded(name string) int {
	i := slices.IndexFunc(f.Nodes, func(n Node) bool { return n.Name == name && n.State == Ready })
	if i < 0 || !slices.ContainsFunc(f.Nodes, func(n Node) bool { return n.Name != name && n.State == Ready && n.Has("edge") }) {
		return 0
	}
	return f.Nodes[i].Stock.Stranded
}

// lastOfItsKind warns of draining the last ready node of a role. An edge or origin that is not empty has graver risks.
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
	if last("packager", false) {
		risks = append(risks, "it is the last ready packager, so HLS viewers lose their video until another is started")
	}
	return risks
}

// recordingRisks names the broadcasts with a sender that only the drained node records. Another packager counts only while its disk works.
func (f Fleet) recordingRisks(drained Node, others []Node) []string {
	var alone []string
	for _, node := range f.Nodes {
		for _, sender := range node.Senders {
			if drained.records(sender.Broadcast) && !slices.ContainsFunc(others, func(other Node) bool { return !other.RecordingFails && other.records(sender.Broadcast) }) {
				alone = append(alone, sender.Broadcast)
			}
		}
	}
	if slices.Sort(alone); len(alone) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("no other ready packager is known to record %s, so the recording ends when this node is stopped", shortList(slices.Compact(alone)))}
}

func (n Node) records(broadcast string) bool {
	if record, ordered := n.Ordered[broadcast]; ordered {
		return record
	}
	return slices.ContainsFunc(n.Records, func(pattern string) bool {
		matches, _ := path.Match(pattern, broadcast) // its node has checked the pattern
		return matches
	})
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
	if moved {
		most = max(most, n.Room.MoverSeats)
	}
	room := min(most, cmp.Or(n.Room.MostViewers, most)) - n.Viewers
	fit := func(most, taken, theirs int) {
		if each := float64(theirs) / float64(max(other.Viewers, 1)); most > 0 && each > 0 {
			room = min(room, int(float64(most-taken)/each))
		}
	}
	fit(n.Room.MostBitrate, n.Room.LowestBitrate, other.Room.LowestBitrate)
	fit(n.Room.MostPackets, n.Room.LowestPackets, other.Room.LowestPackets)
	return max(room, 0)
}
