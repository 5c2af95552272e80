package backup

import (
	"slices"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/lease"
)

// A Transfer cannot be taken back. So an edge first proposes it, and keeps the session until the heir has confirmed that it can serve it.
// A proposal gives nobody a right to send, and may be repeated or lost.

const (
	// proposalGap is the least time between the calls that ask an heir for its verdict. It grows with the proposal's age.
	proposalGap = 20 * time.Millisecond
	// proposalTime is how long a proposal stands after it was last wanted, and how long a verdict holds.
	proposalTime = 500 * time.Millisecond
	// promiseTime is how long an heir keeps a seat after it was last asked. It outlasts the verdict and the transfer's call.
	promiseTime = 2 * proposalTime
	// leastProbeGap is the time between an heir's checks of a viewer. It grows to a quarter of the time for which they have had no answer.
	leastProbeGap = 100 * time.Millisecond
	// maxProposals go with one call, which paces those checks.
	maxProposals = 2 * maxBatch
)

// proposal is a Proposal whose verdict a session awaits.
type proposal struct {
	Proposal
	heir        *peer
	madeAt      mono.Time
	wantedUntil atomic.Int64 // a mono.Time; the session moves it on

	// The Service writes these.
	verdict  atomic.Uint32
	judgedAt atomic.Int64
}

// proposals are those of one session, by the rank of their heirs. They belong to one goroutine.
type proposals [lease.MaxBackups]*proposal

// ask has a proposal put to the backup at a place, unless it stands already, and returns the verdict so far.
func (all *proposals) ask(now mono.Time, l *lineup, r lease.Rank, place int, terms Proposal) Verdict {
	p, heir := all[r], l.peers[place]
	if p != nil && p.Hold == terms.Hold && p.heir == heir {
		if until := p.wantedUntil.Load(); until != 0 && p.wantedUntil.CompareAndSwap(until, int64(now.Add(proposalTime))) {
			return p.verdictAt(now)
		}
	}
	p = &proposal{Proposal: terms, heir: heir, madeAt: now}
	p.wantedUntil.Store(int64(now.Add(proposalTime)))
	all[r] = p
	heir.service.tasks.Put(func() { heir.proposals = append(heir.proposals, p) })
	heir.service.kick()
	return Declined
}

func (p *proposal) verdictAt(now mono.Time) Verdict {
	if now.Sub(mono.Time(p.judgedAt.Load())) > proposalTime {
		return Declined
	}
	return Verdict(p.verdict.Load())
}

// end withdraws the proposals.
func (all *proposals) end() {
	for _, p := range all {
		if p != nil {
			p.wantedUntil.Store(0)
		}
	}
}

// dueAt returns when to ask the heir again.
func (p *proposal) dueAt() mono.Time {
	judgedAt, gap := mono.Time(p.judgedAt.Load()), proposalTime/2
	if Verdict(p.verdict.Load()) != Ready {
		gap = min(gap, max(proposalGap, judgedAt.Sub(p.madeAt)/16))
	}
	return judgedAt.Add(gap)
}

// dropLapsedProposals forgets those that their sessions no longer want.
func (p *peer) dropLapsedProposals(now mono.Time) {
	p.proposals = slices.DeleteFunc(p.proposals, func(asked *proposal) bool {
		until := asked.wantedUntil.Load()
		return now > mono.Time(until) && asked.wantedUntil.CompareAndSwap(until, 0)
	})
}

// proposeAt returns when the next of the peer's proposals is due.
func (p *peer) proposeAt() mono.Time {
	due := mono.Never
	for _, asked := range p.proposals {
		if due = min(due, asked.dueAt()); Verdict(asked.verdict.Load()) > Declined {
			due = min(due, p.calledAt.Add(proposalGap)) // see answersNow
		}
	}
	return max(due, p.calledAt.Add(leastCallGap))
}

// answersNow reports whether the peer has only just answered. One that fails between that and a transfer takes the session with it.
func (p *peer) answersNow(now mono.Time) bool {
	return now.Sub(mono.Time(p.heardAt.Load())) <= 2*proposalGap
}

// dueProposals returns those for the next call, and puts them behind the others.
func (p *peer) dueProposals(now mono.Time) (due []*proposal) {
	p.proposals = slices.DeleteFunc(p.proposals, func(asked *proposal) bool {
		if len(due) == maxProposals || now < asked.dueAt() {
			return false
		}
		due = append(due, asked)
		return true
	})
	p.proposals = append(p.proposals, due...)
	return due
}

// judged takes the verdicts on a call's proposals. Release 0.7.0 gives none, and that it answers is all that can be known of it.
func (p *peer) judged(now mono.Time, asked []*proposal, verdicts []Verdict) {
	for i, proposal := range asked {
		verdict := Declined
		if i < len(verdicts) {
			verdict = verdicts[i]
		} else if p.health == up {
			verdict = Ready
		}
		proposal.verdict.Store(uint32(verdict))
		proposal.judgedAt.Store(int64(now))
	}
}
