package tree

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

// Each origin speaks for its own streams alone. So a node keeps track of which origins it has word from, itself or through its relay.

const (
	// expectedFor is how long an origin is still looked for that neither gossip nor any link has word of.
	expectedFor = 15 * time.Second
	// soughtFor is the longest that an origin which has started waits for its first child. If it
	// has come back at another address, gossip must give up the old one before any can find it.
	soughtFor = 15 * time.Second
)

// Standing is what gossip says of the node's own place in the fleet.
type Standing struct {
	Joining  bool // it has seeds that may be running, and has yet to learn of the fleet from one
	Attended bool // other nodes are alive that would feed from an origin
	// Foreign says that its fleet seems to run under a secret which it lacks, so that it could check no token.
	Foreign bool
	// Drained says that the node is empty for good. Its edge stays linked for the loads, which its front door uses.
	Drained bool
	// LostEdges are those that gossip has just given up.
	LostEdges []string
	// Unrivalled is for an origin without children: no other origin is better placed, being stopped or without children too.
	Unrivalled bool
}

// SetStanding tells the node of its standing. The list of peers that follows must be no older.
func (n *Node) SetStanding(standing Standing) { n.standing = standing }

// unfound reports whether an origin has no child in another process, and reason to think that none can find it.
// The children of a foreign one count only while it has a sender.
func (n *Node) unfound(now mono.Time) bool {
	s, age := n.standing, now.Sub(n.startedAt)
	if n.attendedAt == now && (!s.Foreign || len(n.publications) > 0) {
		return false
	}
	return s.Foreign || n.attendedAt == 0 && n.fedAt == 0 && (s.Joining && age < aloneAfter || s.Attended && age < soughtFor)
}

// outdone reports whether an origin's senders have gone unseen for so long, while another origin may have had children, that they should be sent there.
func (n *Node) outdone(now mono.Time) bool {
	return n.outdoneAt != 0 && now.Sub(n.outdoneAt) > orphanLimit
}

// Unheard reports whether no child may be hearing the origin, so that Standing.Unrivalled matters.
func (n *Node) Unheard() bool { return n.unheard }

// reaches returns when the parent last had word from an origin, as far as the node has heard all that it then knew.
// The time on the way is left out: a far origin is not a missing one.
func (p *parent) reaches(origin *parent) mono.Time {
	if p == origin {
		return p.link.fedAt.Add(p.link.rtt / 2)
	}
	return p.link.reached[origin.id()]
}

// noteReach credits the origins that a feeding parent stands for.
func (n *Node) noteReach(p *parent) {
	for _, origin := range n.origins {
		origin.reachedAt = max(origin.reachedAt, p.reaches(origin))
	}
}

// reached lists a relay's word from the origins, for its children.
func (n *Node) reached(now mono.Time) (list []wire.Reached) {
	for _, origin := range n.origins {
		if age := now.Sub(origin.reachedAt); age < expectedFor {
			list = append(list, wire.Reached{Origin: origin.id(), Age: age})
		}
	}
	return list
}

// expects reports whether there is reason to think that an origin is alive.
func (n *Node) expects(now mono.Time, origin *parent) bool {
	return !origin.Absent || now.Sub(max(origin.knownAt, origin.reachedAt)) < expectedFor ||
		slices.ContainsFunc(n.memory.records, func(r *record) bool { return r.served.stands(now) && r.served.origin == origin.Name })
}

// complete reports whether the node reaches every origin that it expects, itself or through its relay.
func (n *Node) complete(now mono.Time) bool {
	if n.supplied(now) && n.primary.link.complete {
		return true
	}
	return !slices.ContainsFunc(n.origins, func(p *parent) bool { return !p.link.usable(now) && n.expects(now, p) })
}

// unanswered reports whether gossip has an origin alive, and the node has no word from it.
func (p *parent) unanswered(now mono.Time) bool {
	return !p.Absent && now.Sub(p.reachedAt) > silence
}

// awaitAgain gives the origins their time anew after a pause. One that its links outlast only
// prolongs a wait that is under way, or a node that is often held up would wait for ever.
func (n *Node) awaitAgain(now mono.Time, pause time.Duration) {
	if n.fedAt < n.awaitFrom && pause < linkTimeout {
		n.awaitFrom = n.awaitFrom.Add(pause)
	} else {
		n.awaitFrom = now
	}
}

// awaitsOrigins reports whether a node that is cold or has been out of touch must give more origins
// time to answer, before it counts p. Their streams are missing or stale. It does not wait for ever, since they may be dead.
func (n *Node) awaitsOrigins(now mono.Time, p *parent) bool {
	if now.Sub(n.fedAt) < staleAfter {
		return false
	}
	if n.standing.Joining && now.Sub(n.awaitFrom) < DialTimeout {
		return true
	}
	matched := n.matchesOthers(now)
	return slices.ContainsFunc(n.origins, func(origin *parent) bool {
		return !matched && origin.unanswered(now) && now.Sub(max(n.awaitFrom, origin.knownAt)) < DialTimeout ||
			p.Tier == Origin && !origin.link.good(now) && origin.link != nil && now.Sub(p.link.answeredAt) <= dialPatience
	})
}

// Doubt returns a *signal.Refusal if the stream may be live though the node has nothing of it, and otherwise nil.
func (n *Node) Doubt(now mono.Time, stream media.StreamID) error {
	if r := n.memory.byStream[stream]; r != nil && r.feed != nil && r.feed.endedAt == 0 && r.feed.hunger.starved {
		return signal.Refuse(signal.Unavailable, "%s is being sent, but does not get through from origin %s", stream.Stream, r.taken.epoch.Origin)
	}
	if n.standing.Joining {
		return Unjoined(stream)
	}
	for _, origin := range n.origins {
		if origin.unanswered(now) {
			return signal.Refuse(signal.Unavailable, "the edge has no word from origin %s, which may have %s", origin.Name, stream.Stream)
		}
	}
	if n.split(now) {
		return ErrSplit
	}
	return nil
}

// ErrSplit is the doubt of an edge whose fleet may be cut in two.
var ErrSplit error = signal.Refuse(signal.Unavailable, "the edge has no word from a part of the fleet, which may have the stream")

// Unjoined is the doubt of an edge that has yet to learn of its fleet.
func Unjoined(stream media.StreamID) error {
	return signal.Refuse(signal.Unavailable, "the edge has not found its fleet, which may have %s", stream.Stream)
}
