package placement

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

const (
	// subjectLife is longer than a refused client stays away.
	subjectLife = 2 * signal.LongestRetry
	// mostSubjects bounds each of the two generations that a door keeps. Forgetting a subject costs one call.
	mostSubjects = 8192
)

// subject is what a door has learnt from the answers to offers that ask for the same. The ledger's lock guards all but its verdict.
type subject struct {
	answered bool
	needs    signal.Rate           // of an edge's room; zero if that is not known
	absent   map[string]lastAnswer // by node: the refusals, since the last grant, that were about the streams
	verdict  *verdict
}

// subjects holds those of the last subjectLife or two.
type subjects struct {
	recent, older map[string]*subject
	since         mono.Time
}

func (s *subjects) find(now mono.Time, name string) *subject {
	if age := now.Sub(s.since); s.recent == nil || age >= subjectLife || len(s.recent) >= mostSubjects {
		if s.older, s.recent, s.since = s.recent, map[string]*subject{}, now; age >= 2*subjectLife {
			s.older = nil
		}
	}
	if s.recent[name] == nil {
		if s.recent[name] = s.older[name]; s.recent[name] == nil {
			s.recent[name] = &subject{absent: map[string]lastAnswer{}, verdict: newVerdict()}
		}
	}
	return s.recent[name]
}

// recall gives an offer what is known of its subject.
func (l *ledger) recall(now mono.Time, offer *Offer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	offer.known = l.subjects.find(now, offer.Subject)
	offer.unlikely = len(offer.known.absent) > 0
}

// note takes a node's answer. The refusal is nil if the offer was granted.
func (s *subject) note(node string, answer lastAnswer, needs signal.Rate) {
	if s.answered = true; needs != (signal.Rate{}) {
		s.needs = needs
	}
	switch {
	case answer.Refusal == nil:
		clear(s.absent)
	case answer.isAboutStreams():
		s.absent[node] = answer
	default:
		delete(s.absent, node)
	}
}

// justRefused returns what a node has said of the offer's streams a moment ago, if that was a refusal.
func (o *Offer) justRefused(now mono.Time, node string, within time.Duration) *signal.Refusal {
	if answer := o.known.absent[node]; now.Sub(answer.at) <= within {
		return answer.Refusal
	}
	return nil
}

// hasRoom reports whether the node would admit the offer, if its load is the given one.
// A load counts in average viewers. What is left for a thinner or thicker one is only in the node's own replies.
func (e *entry) hasRoom(now mono.Time, load *signal.Load, offer *Offer) bool {
	forAverage := load.HasRoom(offer.Moved)
	if load.Left == nil && !load.Closed && now.Sub(e.heardAt) < trustReply && e.load.HasRoom(offer.Moved) == forAverage {
		load = &e.load
	}
	if offer.known == nil {
		return forAverage
	}
	return load.HasRoomFor(offer.Moved, offer.known.needs)
}

// fits reports whether a load has room for the offer.
func (l *ledger) fits(load signal.Load, offer *Offer) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return load.HasRoomFor(offer.Moved, offer.known.needs)
}
