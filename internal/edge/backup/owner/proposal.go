package owner

import (
	"slices"
	"sync/atomic"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/lease"
)

// A Transfer cannot be taken back. So an edge first proposes it, and keeps the session until the heir has confirmed that it can serve it.
// A proposal gives nobody a right to send, and may be repeated or lost.

// maxProposals go with one call, which paces those checks.
const maxProposals = 2 * message.MaxBatch

// proposal is a Proposal whose verdict a session awaits.
type proposal struct {
	message.Proposal
	heir        *backupPeer
	madeAt      mono.Time
	wantedUntil atomic.Int64 // a mono.Time; the session moves it on

	// The Owner writes these.
	verdict  atomic.Uint32
	judgedAt atomic.Int64
}

// proposals are those of one session, by the rank of their heirs. They belong to one goroutine.
type proposals [lease.MaxBackups]*proposal

// ask has a proposal put to the backup at a place, unless it stands already, and returns the verdict so far.
func (all *proposals) ask(now mono.Time, l *lineup, r lease.Rank, place int, terms message.Proposal) message.Verdict {
	p, heir := all[r], l.peers[place]
	if p != nil && (len(p.Added) != len(terms.Added) || !slices.Equal(p.Dropped, terms.Dropped)) {
		p.wantedUntil.Store(0) // its viewer has changed its streams
	}
	if p != nil && p.Hold == terms.Hold && p.heir == heir {
		if until := p.wantedUntil.Load(); until != 0 && p.wantedUntil.CompareAndSwap(until, int64(now.Add(budget.ProposalTime))) {
			return p.verdictAt(now)
		}
	}
	p = &proposal{Proposal: terms, heir: heir, madeAt: now}
	p.wantedUntil.Store(int64(now.Add(budget.ProposalTime)))
	all[r] = p
	heir.owner.loop.Post(func() { heir.proposals = append(heir.proposals, p) })
	heir.owner.loop.Kick()
	return message.Declined
}

func (p *proposal) verdictAt(now mono.Time) message.Verdict {
	if now.Sub(mono.Time(p.judgedAt.Load())) > budget.ProposalTime {
		return message.Declined
	}
	return message.Verdict(p.verdict.Load())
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
	judgedAt, gap := mono.Time(p.judgedAt.Load()), budget.ProposalTime/2
	if message.Verdict(p.verdict.Load()) != message.Ready {
		gap = min(gap, max(budget.ProposalGap, judgedAt.Sub(p.madeAt)/16))
	}
	return judgedAt.Add(gap)
}

// dropLapsedProposals forgets those that their sessions no longer want.
func (p *backupPeer) dropLapsedProposals(now mono.Time) {
	p.proposals = slices.DeleteFunc(p.proposals, func(asked *proposal) bool {
		until := asked.wantedUntil.Load()
		return now > mono.Time(until) && asked.wantedUntil.CompareAndSwap(until, 0)
	})
}

// proposeAt returns when the next of the peer's proposals is due.
func (p *backupPeer) proposeAt(calledAt mono.Time) mono.Time {
	due := mono.Never
	for _, asked := range p.proposals {
		if due = min(due, asked.dueAt()); message.Verdict(asked.verdict.Load()) > message.Declined {
			due = min(due, calledAt.Add(budget.ProposalGap)) // see answersNow
		}
	}
	return max(due, calledAt.Add(budget.LeastCallGap))
}

// answersNow reports whether the peer has only just answered. One that fails between that and a transfer takes the session with it.
func (p *backupPeer) answersNow(now mono.Time) bool {
	return now.Sub(mono.Time(p.heardAt.Load())) <= 2*budget.ProposalGap
}

// dueProposals returns those for the next call, and puts them behind the others.
func (p *backupPeer) dueProposals(now mono.Time) (due []*proposal) {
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

// judged takes the verdicts on a call's proposals. A call that has failed has none.
func judged(now mono.Time, asked []*proposal, verdicts []message.Verdict) {
	for i, proposal := range asked {
		verdict := message.Declined
		if i < len(verdicts) {
			verdict = verdicts[i]
		}
		proposal.verdict.Store(uint32(verdict))
		proposal.judgedAt.Store(int64(now))
	}
}
