package placement

import (
	"cmp"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

// Viewers who are failing over may be so many joins ahead of a door's share, and so long at most.
const moverOverdraft, longestOverdraft = 4, 8 * time.Second

var errNoCredit = signal.Refuse(signal.Busy, "the edges are taken up with offers that they must refuse")

// offerKind groups the offers that an edge answers alike.
type offerKind int

const (
	newcomer  offerKind = iota
	asksAgain           // a newcomer that needs no reservation
	mover
	replacement
	offerKinds
)

func (o *Offer) kind() offerKind {
	switch {
	case o.Moved:
		return mover
	case o.Replaces:
		return replacement
	case o.AsksAgain:
		return asksAgain
	}
	return newcomer
}

// account is a door's credit at one node, and the offers that wait for it (journal/join-credits.md). The ledger's lock guards it.
type account struct {
	credit    signal.Credit
	usableAt  mono.Time // when the credit's pause ends
	underWay  int       // offers
	waiters   []*waiter // in the order of their turns
	releaseAt mono.Time // when the next held offer may leave
	wake      *time.Timer
	last      [offerKinds]lastAnswer
	holds     [offerKinds]hold
}

// lastAnswer is a node's answer to the latest offer of a kind. The refusal is nil if that was granted.
type lastAnswer struct {
	*signal.Refusal
	subject string
	at      mono.Time
}

// current returns the credit, of which one offer is left once it has expired.
func (a *account) current(now mono.Time) signal.Credit {
	if now.Sub(a.usableAt) > signal.CreditLife {
		return signal.Credit{Offers: min(a.credit.Offers, 1)}
	}
	return a.credit
}

// mayCall reports whether the door has credit for an offer.
func (a *account) mayCall(now mono.Time, offer *Offer) bool {
	offers := a.current(now).Offers
	return offers == 0 || now >= a.usableBy(offer) && a.underWay < offers
}

// usableBy returns when the credit's pause ends for an offer. A viewer who is failing over may overdraw.
// The debt lengthens every door's pause, so it goes before the newcomers at other doors too.
func (a *account) usableBy(offer *Offer) mono.Time {
	if !offer.Moved {
		return a.usableAt
	}
	return a.usableAt.Add(-time.Duration(min(moverOverdraft/a.credit.Rate, longestOverdraft.Seconds()) * float64(time.Second)))
}

// holdsOffersSince reports whether the node has had offers under way since some time, and has answered none, without having said that it is short.
// It may be waiting for their stream, so nothing shows that viewers come too fast. Nor does the answer with which such a wait ends.
func (a *account) holdsOffersSince(at mono.Time) bool {
	return a.underWay > 0 && !a.credit.Scarce && !slices.ContainsFunc(a.last[:], func(last lastAnswer) bool {
		return last.at >= at && (last.Refusal == nil || last.Reason != signal.Unavailable)
	})
}

// lacksRoom reports whether the node's last word was that it has no seat for the offer.
func (e *entry) lacksRoom(offer *Offer) bool {
	needs := offer.known.needs
	if !offer.known.answered { // it may need next to nothing
		needs = signal.Rate{Bits: 1}
	}
	return !offer.Replaces && !e.load.HasRoomFor(offer.Moved, needs)
}

// answerFor returns what the door can say in the node's name to an offer for which it has no credit.
// It is nil if the door is only waiting for a reply, which will bring more.
func (e *entry) answerFor(now mono.Time, offer *Offer) *signal.Refusal {
	last, life := e.last[offer.kind()], e.credit.Pause+signal.CreditLife
	if now.Sub(last.at) > life {
		last = lastAnswer{}
	}
	switch absent := offer.justRefused(now, e.name, life); {
	case !e.current(now).Scarce:
		return nil
	case last.Refusal != nil && last.holdsFor(offer):
		return last.Refusal
	case e.load.Closed:
		return nil
	case e.lacksRoom(offer):
		return signal.RefuseFull(cmp.Or(e.load.Shortage, signal.Seats), "the edge can take no more viewers")
	case absent != nil:
		return absent
	case last.Refusal != nil:
		return errNoCredit
	case e.credit.Shortfall == "" && now.Sub(e.usableAt) > signal.CreditLife/2:
		return nil // the reply is overdue, so the door cannot say that the edge admits at its declared rate
	}
	return &signal.Refusal{Reason: signal.Queued, Limit: e.credit.Shortfall, Detail: "the edges are admitting other viewers as fast as they can"}
}

// holdsFor reports whether another offer would have been refused alike.
func (r lastAnswer) holdsFor(offer *Offer) bool {
	if r.isAboutStreams() || dependsOnRate(r.Refusal) {
		return r.subject == offer.Subject
	}
	return slices.Contains(byWeight, r.Reason)
}

func (r lastAnswer) isAboutStreams() bool {
	return r.Reason == signal.NotLive || r.Reason == signal.Unavailable
}

// answered notes the end of a call that took credit. The error is the call's, and the reply counts only if the node has answered.
func (l *ledger) answered(name string, offer *Offer, reply Reply, err error) {
	l.updateAccount(name, func(e *entry) {
		if e.underWay--; err == nil || signal.IsRefusal(err) {
			now, refusal := mono.Now(), signal.AsRefusal(err)
			e.hear(now, reply.Load)
			e.last[offer.kind()] = lastAnswer{withoutHold(refusal), offer.Subject, now}
			offer.known.note(name, e.last[offer.kind()], reply.Needs)
			e.holds[offer.kind()].note(now, refusal)
		}
	})
}

// joinRate returns the joins a second that this door gets of the edges that have room.
func (l *ledger) joinRate(now mono.Time, moved bool) (rate float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range l.entries {
		if !e.silent && e.load.HasRoom(moved) {
			rate += e.current(now).Rate
		}
	}
	return rate
}
