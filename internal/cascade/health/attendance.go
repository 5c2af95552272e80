package health

import (
	"cmp"
	"time"

	"spillway.example/spillway/internal/base/hold"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/feed"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/topology"
)

const (
	// CutOffAfter is how long an origin that has lost all its children waits for one to come back. With the silence before it, that
	// is time for edges that have lost their relays to dial it from 150 ms away. Any longer, and a viewer who is failing over would miss its 3 s.
	CutOffAfter = time.Second
	// unheardAfter is when it stops its RTCP. A sender takes 400 ms to notice, and is refused here by then.
	unheardAfter = 600 * time.Millisecond
	// aloneAfter is how long a cut-off origin with an edge beside it refuses senders. By then all that have
	// somewhere to go have left, so one that still comes suggests that this is the last node alive.
	aloneAfter = 3 * time.Second
	// firstChildWait is the longest that a new origin waits for its first child. If it has come
	// back at another address, gossip must give up the old one before any child can find it.
	firstChildWait = 15 * time.Second
	// togetherWithin is how close together children must fall silent to count as lost at once.
	togetherWithin = 250 * time.Millisecond
)

// Attendance judges whether an origin is cut off from its children. If its senders
// reach it and the fleet does not, it must let them go, or it would keep them for ever.
type Attendance struct {
	startedAt  mono.Time
	rivalKnown bool      // the fleet has another origin
	dialledBy  mono.Time // by when a relay will have begun a fresh dial; zero if no relay is known
	oneHeardAt mono.Time // when a child in another process was last in touch
	twoHeardAt mono.Time // when two were

	fedAt        mono.Time
	cutOff       bool
	unheard      bool
	outdoneSince mono.Time // since when it has been unheard while another origin may not have been
	mayBeLast    bool      // it is cut off, and would serve alone for a sender
}

// FedAt returns when the origin last had the children that it should have.
func (a *Attendance) FedAt() mono.Time { return a.fedAt }

// Ready reports whether the fleet has found the origin, and it is not cut off.
func (a *Attendance) Ready(now mono.Time) bool { return now.Sub(a.fedAt) < readyWithin && !a.cutOff }

// TakesSenders reports whether the origin is ready, or may be the last node alive.
func (a *Attendance) TakesSenders(now mono.Time) bool { return a.Ready(now) || a.mayBeLast }

// Unheard reports whether no child may be hearing the origin, and its senders have another origin to try.
func (a *Attendance) Unheard() bool { return a.unheard }

// Outdone reports whether the origin has been unheard for so long, while another may have had children, that its senders should be sent there.
func (a *Attendance) Outdone(now mono.Time) bool {
	return a.outdoneSince != 0 && now.Sub(a.outdoneSince) > feed.OrphanTimeout
}

// Refuses reports whether a sender must be turned away. One that has resumed is known to try other origins.
func (a *Attendance) Refuses(now mono.Time, resumed bool) bool {
	return (a.cutOff || a.Outdone(now) || a.unheard && resumed) && !a.mayBeLast
}

// SenderCame says that a sender was accepted. An origin that may be the last node alive then serves alone.
func (a *Attendance) SenderCame() {
	if a.mayBeLast {
		a.cutOff, a.outdoneSince = false, 0
	}
}

// ChildLeft says that a child has left of its own accord, which is no sign of being cut off.
func (a *Attendance) ChildLeft() { a.twoHeardAt = 0 }

// SetPeers takes the fleet's origins and relays.
func (a *Attendance) SetPeers(now mono.Time, self topology.Peer, peers []topology.Peer) {
	for _, peer := range peers {
		a.rivalKnown = a.rivalKnown || peer.Tier == topology.Origin && peer.ID() != self.ID()
		if peer.Tier == topology.Relay && a.dialledBy == 0 {
			a.dialledBy = now.Add(hop.DialTimeout)
		}
	}
}

// Woke says that the origin has started, or has been paused. The children's silence was then not their doing.
func (a *Attendance) Woke(now mono.Time, pause time.Duration) {
	if a.startedAt = cmp.Or(a.startedAt, now); a.cutOff {
		return
	}
	if a.twoHeardAt != 0 && now.Add(-pause).Sub(a.oneHeardAt) > hop.BeatInterval {
		a.twoHeardAt = a.twoHeardAt.Add(now.Sub(a.oneHeardAt)) // they had gone before the pause, so only the wait begins again
	} else {
		a.twoHeardAt = 0
	}
	if a.oneHeardAt != 0 {
		a.oneHeardAt = now
	}
	if a.dialledBy != 0 {
		a.dialledBy = now.Add(hop.DialTimeout)
	}
}

// Situation is what an origin sees around it.
type Situation struct {
	topology.Standing
	Children   int  // those in other processes that are in touch
	HasEdge    bool // there is one in its own process
	HasSenders bool
}

// Review updates the verdicts, and reports whether the origin has just become cut off.
func (a *Attendance) Review(now mono.Time, s Situation) (newlyCutOff bool) {
	if s.Children > 0 {
		a.oneHeardAt = now
	}
	if s.Children > 1 {
		a.twoHeardAt = now
	}
	unfound := a.unfound(now, s)
	since, deserted := a.deserted(now, unfound, s.HasEdge)
	// One that has not been found is not the last if gossip says otherwise. It still serves a sender that it has.
	if a.mayBeLast = deserted && s.HasEdge && now.Sub(since) >= aloneAfter && (!unfound || s.HasSenders); a.mayBeLast && s.HasSenders {
		deserted = false
	}
	// The edge beside a deserted origin misses the other origins' streams, and must let its viewers go.
	if !deserted || !s.HasEdge && !unfound {
		a.fedAt = now
	}
	wasCutOff := a.cutOff
	a.cutOff = deserted && now.Sub(since) > CutOffAfter
	// The loss of an only child proves nothing, but a sender that can look elsewhere loses nothing by doing so.
	alone := a.rivalKnown && !s.HasEdge && a.oneHeardAt != 0 && now.Sub(a.oneHeardAt) > unheardAfter
	a.unheard = alone || deserted && now.Sub(since) > unheardAfter
	hold.While(&a.outdoneSince, a.unheard && !s.Unrivalled, now)
	return a.cutOff && !wasCutOff
}

// unfound reports whether the origin has no child in another process, and reason to think that none can find it.
// The children of a foreign origin count only while it has a sender.
func (a *Attendance) unfound(now mono.Time, s Situation) bool {
	if a.oneHeardAt == now && (!s.Foreign || s.HasSenders) {
		return false
	}
	age := now.Sub(a.startedAt)
	return s.Foreign || a.oneHeardAt == 0 && a.fedAt == 0 && (s.Joining && age < aloneAfter || s.Attended && age < firstChildWait)
}

// deserted reports whether the origin lacks children that it should have, and since when: it lost several at
// once and has no others, or it knows of a relay and has no child. Without relays, losing an only child proves
// nothing. With no other origin, its senders have nowhere to go.
func (a *Attendance) deserted(now mono.Time, unfound, hasEdge bool) (since mono.Time, deserted bool) {
	switch {
	case unfound:
		return max(a.oneHeardAt, a.startedAt), true
	case !a.rivalKnown || a.oneHeardAt == now:
		return now, false
	case a.twoHeardAt != 0 && a.oneHeardAt.Sub(a.twoHeardAt) < togetherWithin:
		return a.oneHeardAt, true
	}
	return max(a.oneHeardAt, a.dialledBy), a.dialledBy != 0 && !hasEdge
}
