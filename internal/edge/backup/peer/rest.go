package peer

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
)

// Opening a pact sends the backup every session's state, and its next failure freezes them all. So a peer whose pact has failed
// rests, for longer each time, and gets another only once its calls are prompt. See journal/term-follows-the-risk.md.

// record is how the calls and pacts with one process of a peer have gone.
type record struct {
	lateAt      [2]mono.Time // when the last two late calls ended, newest first
	promptCalls int          // in a row, since the last pact failed
	failedAt    mono.Time    // when this edge last won a pact from it
	failures    int          // of pacts, with less than budget.RestMemory between them
	restUntil   mono.Time
	rests       bool
}

// noteCall takes the outcome of one, and whether the one before has failed. An outage counts as one late call, however long it lasts.
func (r *record) noteCall(now mono.Time, prompt, wasDown bool) {
	if r.promptCalls++; !prompt {
		r.promptCalls = 0
	}
	if !prompt && !wasDown {
		r.lateAt = [...]mono.Time{now, r.lateAt[0]}
	}
	r.rests = r.rests && (now < r.restUntil || r.promptCalls < budget.PromptCalls)
}

// prompt reports whether calls that take so long would keep a pact with the short term open.
func (p *Peer) prompt(roundTrip time.Duration) bool {
	if p.CoversZone() && p.RoundTrip <= budget.FarRoundTrip {
		roundTrip -= p.RoundTrip // the pact's extension allows for that
	}
	return roundTrip <= budget.MaxRoundTrip
}

// LostPact notes that this edge has won a pact from the peer, given when that was opened.
func (p *Peer) LostPact(now, openedAt mono.Time) {
	r := &p.record
	if now.Sub(r.failedAt) > budget.RestMemory {
		r.failures = 0
	}
	r.restUntil = openedAt.Add(budget.PactInterval)
	if r.failures > 0 {
		r.restUntil = now.Add(budget.PactInterval << min(r.failures-1, budget.RestDoublings))
	}
	r.failures, r.failedAt, r.promptCalls, r.rests = r.failures+1, now, 0, true
}

// ShortenRest undoes the doubling of its present rest. Its calls must still be prompt.
func (p *Peer) ShortenRest() {
	p.record.restUntil = min(p.record.restUntil, p.record.failedAt.Add(budget.PactInterval))
}

// Rests reports whether the peer is to get no pact, since its last has failed.
func (p *Peer) Rests() bool { return p.record.rests }

// Recovers reports whether a few more prompt calls would end its rest.
func (p *Peer) Recovers(now mono.Time) bool {
	return p.record.rests && p.record.promptCalls > 0 && now >= p.record.restUntil
}

// Late reports whether the latest call was.
func (p *Peer) Late() bool { return p.record.promptCalls == 0 }

// LateSince reports whether two calls to the peer have been late after some time. One may only have lost a packet.
func (p *Peer) LateSince(at mono.Time) bool {
	return p.record.lateAt[1] != 0 && p.record.lateAt[1] > at
}

// shortest is the least of the round trips in the last one or two periods of budget.RouteMemory.
type shortest struct {
	present, earlier time.Duration
	until            mono.Time // the end of the present period
}

// note takes a round trip, and returns the least.
func (s *shortest) note(now mono.Time, roundTrip time.Duration) time.Duration {
	if s.until == 0 {
		s.present = roundTrip
	}
	if now >= s.until {
		s.earlier, s.present, s.until = s.present, roundTrip, now.Add(budget.RouteMemory)
	}
	s.present = min(s.present, roundTrip)
	return min(s.present, s.earlier)
}
