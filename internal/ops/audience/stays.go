package audience

import (
	"cmp"
	"context"
	"slices"
	"time"

	"spillway.example/spillway/internal/control/signal"
)

const (
	// A node remembers the stays that have ended for stayLife, as far as they fit in mostStayWeight. That is about 20 MB, or 15,000 untroubled ones.
	stayLife       = 48 * time.Hour
	mostStayWeight = 120_000
	// maxStays is the most that a node gives for one query.
	maxStays = 100
)

// Stay is a session's time at one edge. One without an ID only has the report of a player that had no session.
type Stay struct {
	Session
	Events  []Event `json:"events"`
	Dropped int     `json:"dropped_events,omitempty" doc:"How many of the earlier events are left out."`
}

// weight is in units of about an Event.
func (s *Stay) weight() int { return 5 + len(s.Events) }

func (s *Stay) identity() Identity {
	return Identity{Broadcast: s.Broadcast, Holder: signal.Holder{Name: s.Holder, Token: s.Token}}
}

// troubled reports whether its viewer may have cause to complain.
func (s *Stay) troubled() bool {
	return s.Freezes > 0 || len(s.LimitedSeconds) > 0 || slices.ContainsFunc(s.Events, func(e Event) bool { return e.Kind.isPlayers() }) ||
		!slices.Contains([]End{Left, Replaced, Moved, Migrated, TimedOut}, s.End)
}

// pastStays are those that have ended, the oldest first.
type pastStays struct {
	all    []*pastStay
	weight int
}

type pastStay struct {
	Stay
	reports int // as in diary
}

func (p *pastStays) add(stay *pastStay) {
	p.all, p.weight = append(p.all, stay), p.weight+stay.weight()
	p.forget()
}

func (p *pastStays) forget() {
	for len(p.all) > 0 && (p.weight > mostStayWeight || time.Since(p.all[0].Ended) > stayLife) {
		p.weight -= p.all[0].weight()
		p.all[0], p.all = nil, p.all[1:]
	}
}

// stay returns a visit's, given its description.
func (v *Visit) stay(session Session) Stay {
	v.mu.Lock()
	defer v.mu.Unlock()
	stay := Stay{Session: session, Events: append(make([]Event, 0, len(v.diary.events)+1), v.diary.events...), Dropped: v.diary.dropped}
	if session.End != "" && session.End != Migrated {
		stay.Events = append(stay.Events, Event{At: session.Ended, Kind: Ended, Reason: string(session.End)})
	}
	for i := range stay.Events {
		stay.Events[i].Node = session.Edge
	}
	return stay
}

// end has the line written for a visit that is over, and remembers its stay.
func (r *Register) end(visit *Visit, final Detail) {
	if !visit.counted {
		final.End = Unconnected
	}
	session := visit.describe(r.Node, final)
	if holder := visit.whose().Holder; session.End == Closed && r.Revoked != nil && r.Revoked(holder) {
		session.End = Revoked
	}
	if session.End != Migrated && visit.counted && r.Ended != nil {
		r.Ended(session)
	}
	// Nobody could ask for a stay without a holder. Offers that never connect are cheap to make, and must not push real stays out.
	if visit.counted && (session.Holder != "" || session.Token != "") {
		r.past.add(&pastStay{Stay: visit.stay(session)})
	}
}

// Stays returns the latest of those that match, whether or not they have ended.
func (r *Register) Stays(ctx context.Context, matches func(Identity) bool) (stays []Stay) {
	visits := slices.DeleteFunc(r.present(true), func(visit *Visit) bool { return !matches(visit.whose()) })
	visits = visits[max(len(visits)-maxStays, 0):]
	for i, session := range r.inspect(ctx, visits) {
		stays = append(stays, visits[i].stay(session))
	}
	return append(stays, r.pastWhere(maxStays, func(stay *Stay) bool { return matches(stay.identity()) })...)
}

// TroubledStays returns the ended ones that are worth keeping when the node is stopped.
func (r *Register) TroubledStays() []Stay { return r.pastWhere(mostStayWeight, (*Stay).troubled) }

// pastWhere returns the latest of the ended stays that pass a test, the oldest first. The test runs without the lock, and cannot see the events change.
func (r *Register) pastWhere(limit int, passes func(*Stay) bool) (stays []Stay) {
	r.mu.Lock()
	r.past.forget()
	all := slices.Clone(r.past.all)
	r.mu.Unlock()
	for _, past := range slices.Backward(all) {
		if len(stays) < limit && passes(&past.Stay) {
			stays = append(stays, past.Stay)
		}
	}
	slices.Reverse(stays)
	return stays
}

// Inherit remembers the stays of a node that is being stopped.
func (r *Register) Inherit(stays []Stay) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, stay := range stays {
		r.past.add(&pastStay{Stay: stay})
	}
}

// Story is all that the fleet knows of one session.
type Story struct {
	Stay
	Edges []string `json:"edges" doc:"Those of its edges that have answered, in order."`
}

// Tell joins the stays of each session, and returns the latest sessions first.
func Tell(stays []Stay) []Story {
	stories := []Story{}
	slices.SortStableFunc(stays, func(a, b Stay) int {
		return cmp.Or(b.Place().Compare(a.Place()), cmp.Compare(a.Migrations, b.Migrations), cmp.Compare(a.WatchSeconds, b.WatchSeconds), a.Ended.Compare(b.Ended))
	})
	for _, stay := range stays {
		if n := len(stories); n == 0 || stories[n-1].Place() != stay.Place() {
			stories = append(stories, Story{Edges: []string{}})
		}
		story := &stories[len(stories)-1]
		story.Session, story.Events, story.Dropped = stay.Session, append(story.Events, stay.Events...), story.Dropped+stay.Dropped
		if stay.ID != "" {
			story.Edges = slices.Compact(append(story.Edges, stay.Edge))
		}
	}
	for i := range stories {
		// A drained edge and the node that has inherited its stays tell the same.
		all := stories[i].Events
		slices.SortStableFunc(all, func(a, b Event) int { return a.At.Compare(b.At) })
		stories[i].Events = []Event{}
		for _, event := range all {
			if !slices.ContainsFunc(stories[i].Events, func(e Event) bool { return e.At.Equal(event.At) && e.Kind == event.Kind && e.Node == event.Node }) {
				stories[i].Events = append(stories[i].Events, event)
			}
		}
	}
	return stories
}
