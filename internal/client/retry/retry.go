// Package retry decides when a client sends its next offer, and to which front door. It has no clock and does no I/O.
//
// The player follows the same policy, in web/assets/common/retry.js. The cases in web/test/retry.json test both.
package retry

import (
	"net/http"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

const (
	// HedgeAfter is how long a front door has before the next one is asked as well. It leaves
	// room for the door's own second try, and keeps the cost of a paused door under a second.
	HedgeAfter = 450 * time.Millisecond
	// headStart is what a shared address has for its second answer, beyond being nearer. A zone that is lost costs that much more.
	headStart = 100 * time.Millisecond
	// Timeout is how long a client waits for the answer to an offer.
	Timeout = 4 * time.Second
	// An address may be a load balancer's, with other doors behind it. So a client that knows
	// fewer than leastDoors asks one again while it is silent, until so many offers are under way.
	leastDoors = 3
	// denialsBelieved is how many refusals in a row end a client whose token has worked.
	denialsBelieved = 4
	// freeFailures are followed by another door at once: a dead door refuses connections in no time.
	freeFailures = 2
	// Later ones are followed by a pause that doubles. Its bound leaves time to resume within 5 s of an edge having room again.
	leastPause, mostPause = 200 * time.Millisecond, 2 * time.Second
	// A client has promptOffers in hand, which at even intervals take nearly all of the 3 s that a start is promised. It earns
	// one more every offerEvery, whatever becomes of its sessions, or every quickEvery if they fail at once and so cost little.
	// A crowd that asked more often would keep busy doors busy.
	promptOffers           = 6
	offerEvery, quickEvery = 2500 * time.Millisecond, time.Second
	// Silence, a late `busy`, and sessions that never connect are how a saturated fleet fails. Once they have gone on for backOffAfter,
	// each costs a viewer more: up to half of the time since then. So the crowd's offers soon cost less than its video would.
	// No failure holds the next offer back for longer than mostBackOff.
	backOffAfter, mostBackOff = 8 * time.Second, 10 * time.Second
)

// Policy is one client's pace. It lasts through any number of searches for a session.
type Policy struct {
	// OneOfferADoor never asks an address again while it is silent.
	OneOfferADoor bool
	// Home is the door that the client was given. Its operator keeps that address alive, whatever becomes of those that were learnt.
	Home string
	// Shared is an address that has named itself as the first alternative, as that of a zone's balancer does. If the first offer of a search
	// stays unanswered there, it gets the second, shortly before the next door does. That one may be in another zone.
	Shared string
	// Sender keeps its pace however late the doors are, since an audience waits for it.
	Sender bool

	random  func() float64
	spent   mono.Time // when every offer that was sent will have been earned back
	granted mono.Time // when the last session was
	late    mono.Time // since when offers have failed slowly, or sessions have failed to connect
	doubts  int       // how many more refusals of its token it will not believe
	worked  bool      // some offer has been granted
	search  *search
}

type search struct {
	nextAt      mono.Time // when the next door's turn comes
	heldUntil   mono.Time // by a refusal that holds for the whole fleet
	failures    int
	unfed       int  // of those, how many found no fed edge. Several mean that the origins are down.
	failedDoors int  // at how many doors
	told        bool // some door has given a reason
	sent        int
	abroad      bool // the last offer did not go home, and no reason has come since
	homeUnsure  bool // home's last word was `unavailable`
	hasTurn     bool // the last reason came with a time to come back
	passedUp    bool // a session
	doors       map[string]doorState
	scouts      []string // the lost doors at which offers are under way
	scouted     bool     // some have been
}

type doorState struct {
	asked, freeAt mono.Time
	underWay      int
	failed        bool
}

// Offer is one that has been sent.
type Offer struct {
	Door   string
	At     mono.Time
	search *search
}

// New returns the policy of a client that has sent nothing. Its jitter comes from random, which is uniform in [0, 1).
func New(random func() float64) *Policy { return &Policy{random: random} }

// Begin starts a search, after so many sessions in a row have failed to connect. Its first offer is due at once, unless the
// last session was granted only a moment ago: a server that accepts offers and then fails must not be called in a tight loop.
func (p *Policy) Begin(failedSessions int) {
	p.search = &search{doors: map[string]doorState{}}
	if failedSessions == 0 {
		p.late = 0
	} else {
		p.backOff(p.granted)
	}
	if p.granted != 0 {
		p.search.nextAt = p.granted.Add(p.jitter(2 * leastPause << min(failedSessions, 3)))
	}
}

// End calls the search off. Offers that are under way no longer count.
func (p *Policy) End() { p.search = nil }

// Searching reports whether a search has begun and not ended.
func (p *Policy) Searching() bool { return p.search != nil }

// Wants reports whether an offer belongs to the present search.
func (p *Policy) Wants(offer Offer) bool { return offer.search == p.search }

// Next returns the door to ask next and when: the first to be free, and of those the one asked longest ago.
// Once the prompt offers are spent and no door answers, home has every second turn.
func (p *Policy) Next(now mono.Time, doors []string) (door string, at mono.Time) {
	s := p.search
	earliest := max(now, s.nextAt, s.heldUntil, p.spent.Add(-(promptOffers-1)*offerEvery))
	if p.secondTurn() {
		return p.Shared, earliest
	}
	at = mono.Never
	homeward := s.abroad && s.sent >= promptOffers
	for _, candidate := range doors {
		state := s.doors[candidate]
		free := max(state.freeAt, earliest)
		open := state.underWay == 0 || !p.OneOfferADoor && state.underWay*len(doors) < leastDoors
		ahead := state.asked < s.doors[door].asked
		if homeward {
			ahead = candidate == p.Home || ahead && door != p.Home
		}
		if open && (free < at || free == at && ahead) {
			door, at = candidate, free
		}
	}
	return door, at
}

func (p *Policy) secondTurn() bool {
	return p.search.sent == 1 && p.search.doors[p.Shared].underWay == 1
}

// Send counts an offer.
func (p *Policy) Send(now mono.Time, door string) Offer {
	s, wait := p.search, HedgeAfter
	if p.secondTurn() {
		wait = headStart
	}
	s.nextAt, p.spent = now.Add(wait), max(p.spent, now).Add(offerEvery)
	s.sent, s.abroad = s.sent+1, door != p.Home
	state := s.doors[door]
	s.doors[door] = doorState{asked: now, freeAt: now.Add(HedgeAfter), underWay: state.underWay + 1, failed: state.failed}
	return Offer{door, now, s}
}

// Scout returns an offer for a door that the refusal of another has named as lost, if one is due. It does not count as sent.
func (p *Policy) Scout(now mono.Time, refused Offer, door string) (Offer, bool) {
	const mostScouts = 2
	s := refused.search
	if !p.Wants(refused) || len(s.scouts) == mostScouts || slices.Contains(s.scouts, door) {
		return Offer{}, false
	}
	s.scouts, s.scouted = append(s.scouts, door), true
	return Offer{door, now, s}, true
}

// HasTurn reports whether the offer is made at a turn that a door has given. It then says so, to go before those who have just come.
func (o Offer) HasTurn() bool { return o.search.hasTurn }

// Scouted reports whether the offer's search has tried a lost door.
func (o Offer) Scouted() bool { return o.search.scouted }

// EndScouting notes that an offer at a lost door is no longer under way.
func (o Offer) EndScouting() {
	o.search.scouts = slices.DeleteFunc(o.search.scouts, func(door string) bool { return door == o.Door })
}

// Granted ends the search with a session.
func (p *Policy) Granted(now mono.Time) {
	p.search, p.granted, p.doubts, p.worked = nil, now, denialsBelieved-1, true
	p.spent = min(p.spent, now.Add(promptOffers*offerEvery)) // if this session plays, its failover pays for no back-off
}

// Doubts counts a refusal that would end the client, and reports whether to ask on all the same. If its token has
// worked, the fault may be that of one door behind a balancer.
// If its address has worked, a refusal that has no reason and is not about credentials may be a proxy's, so it is never believed.
func (p *Policy) Doubts(status int, reason signal.Reason) bool {
	if reason == "" {
		return p.worked && status != http.StatusUnauthorized && status != http.StatusForbidden
	}
	if reason != signal.Unauthorized || p.doubts == 0 {
		return false
	}
	p.doubts--
	return true
}

// Failed takes an offer's refusal, whose reason is empty if no door gave one, and Queued if it gave a turn. It reports whether
// asking on is pointless for now, because the whole fleet has refused or an offer has failed at each of the doors.
func (p *Policy) Failed(now mono.Time, offer Offer, reason signal.Reason, retryAfter time.Duration, doors int) (exhausted bool) {
	s := offer.search
	switch {
	case reason == signal.Queued: // the door has paced the crowd, so the offer counts for nothing
		p.spent, s.failures = p.spent.Add(-offerEvery), 0
	case now.Sub(offer.At) < HedgeAfter:
		p.spent = p.spent.Add(quickEvery - offerEvery)
	case p.Wants(offer) && (reason == "" || reason == signal.Busy):
		p.backOff(now)
	}
	if reason != "" && reason != signal.Busy { // that door sets the pace itself, and its viewer must not miss a start or a heal
		p.late = 0
	}
	if s.failures++; reason != "" {
		s.hasTurn = reason == signal.Queued
	}
	if reason == signal.Unfed {
		s.unfed++
	}
	if offer.Door == p.Home {
		s.homeUnsure = reason == signal.Unavailable
	}
	pause := p.jitter(min(leastPause<<min(max(s.failures-freeFailures-1, 0), 4), mostPause))
	freeAt := now.Add(max(pause, retryAfter+p.share(retryAfter/4)))
	state := s.doors[offer.Door]
	if !state.failed {
		s.failedDoors++
	}
	s.doors[offer.Door] = doorState{asked: state.asked, freeAt: freeAt, underWay: state.underWay - 1, failed: true}
	// The wait for a reason began with this offer. So one that brought none is followed at once, if some door has had one to give.
	if reason != "" {
		s.told, s.abroad = true, false
	}
	if s.nextAt = now; s.failures > freeFailures && (reason != "" || !s.told) {
		s.nextAt = now.Add(pause)
	}
	// These are said of the whole fleet. Any other may be the trouble of one node.
	final := reason.LacksRoom() || reason == signal.NotLive
	if final || s.unfed > freeFailures {
		s.heldUntil = max(s.heldUntil, freeAt)
	}
	return final || s.failedDoors >= doors
}

// backOff charges for a failure that may have cost a busy fleet much.
func (p *Policy) backOff(now mono.Time) {
	if p.late == 0 {
		p.late = now
	}
	if overdue := now.Sub(p.late).Truncate(time.Second) - backOffAfter; overdue > 0 && !p.Sender {
		latest := now.Add((promptOffers-1)*offerEvery + mostBackOff)
		p.spent = min(p.spent.Add(p.jitter(min(overdue/2, mostBackOff))), latest)
	}
}

// TurnsHome reports whether a refusal at a door sends the client home, and puts that first in turn if so.
// One that waits for the start would otherwise drift through the fleet, and be seated in any zone. One whose fleet is being
// emptied would ask each of its doors before the address at which the next fleet is.
func (p *Policy) TurnsHome(offer Offer, reason signal.Reason) bool {
	home := p.Home
	if reason != signal.NotLive && (reason != signal.Draining || offer.Door == home) {
		return false
	}
	state := offer.search.doors[home]
	state.asked = 0
	offer.search.doors[home] = state
	return true
}

// PassesUp reports whether a viewer gives a session back, to ask home once more and then the same door again. Its caller puts them first in that order.
// One that waits for the start while home says `unavailable` must ask every door, in case the fleet is cut in two.
// If it is not, the stream has now started at home too, and the viewer would be seated in whichever zone had the turn.
func (p *Policy) PassesUp(now mono.Time, offer Offer) bool {
	s := offer.search
	if p.granted != 0 || offer.Door == p.Home || !s.homeUnsure || s.passedUp || s.failures <= freeFailures {
		return false
	}
	s.passedUp, s.failures, s.nextAt, s.heldUntil = true, 0, now, 0
	p.spent = p.spent.Add(-2 * offerEvery)
	home, door := s.doors[p.Home], s.doors[offer.Door]
	s.doors[p.Home] = doorState{underWay: home.underWay, failed: home.failed}
	s.doors[offer.Door] = doorState{underWay: door.underWay - 1, failed: door.failed}
	return true
}

// jitter returns between half and all of d, so that a crowd does not return in step.
func (p *Policy) jitter(d time.Duration) time.Duration { return d/2 + p.share(d/2) }

func (p *Policy) share(d time.Duration) time.Duration { return time.Duration(p.random() * float64(d)) }
