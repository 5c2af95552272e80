// Package peer has what an edge knows of the nodes that it calls, and how either side of a pact claims it before them. It makes no call itself.
package peer

import (
	"net/netip"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/backup/loop"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/rtc/transport"
)

// Member is another node, as far as choosing it needs.
type Member struct {
	Name, Zone          string
	Machine             netip.Addr
	Origin, Relay, Edge bool
	Absent              bool // gossip has lost it. It is tried last, but calls know better who is alive
}

// Health is what the latest call to a node has shown.
type Health uint8

// The states of Health.
const (
	Untried Health = iota
	Up
	Down
)

// Peer is another node that this edge calls: a backup, an arbiter, or both. Other packages only read its fields.
type Peer struct {
	Name  string
	Index int // counts the Set's peers from zero, so that a role can keep its own record of each

	Member     Member
	Listed     bool // it is among the members
	Health     Health
	Process    lease.Process
	Condition  message.Condition
	Unheard    []string              // the arbiters that it cannot call
	Candidates []transport.Candidate // the latest that it has told of, which outlast its process
	RoundTrip  time.Duration         // the shortest so far
	AnsweredAt mono.Time             // when the latest call that has been answered was made

	clock      *loop.Clock
	neededAt   loop.RunTime
	trips      [5]time.Duration // those of the latest answered calls, newest first
	judgesLate bool             // as JudgesInTime last found
	downAt     mono.Time        // when the first of its latest run of failed calls was made
	failedAt   mono.Time        // when this edge last won a pact from it. It must answer a later call before the next
	restUntil  mono.Time

	// Panels decide these anew in each step.
	probed bool // a side wants to know whether it answers
	claims []Claim
}

// Need keeps the edge in touch with the peer for a while.
func (p *Peer) Need() { p.neededAt = p.clock.Now() }

// NeededUntil returns when that ends.
func (p *Peer) NeededUntil() mono.Time { return p.clock.After(p.neededAt, budget.UnneededLimit) }

// Answered takes the reply to a call.
func (p *Peer) Answered(calledAt mono.Time, roundTrip time.Duration, reply *message.Reply) {
	copy(p.trips[1:], p.trips[:])
	p.trips[0], p.RoundTrip = roundTrip, min(p.RoundTrip, roundTrip)
	p.Health, p.Process, p.Condition, p.AnsweredAt = Up, reply.Process, reply.Condition, calledAt
	if p.Unheard = reply.Unheard; reply.Candidates != nil {
		p.Candidates = reply.Candidates
	}
}

// Failed notes a call that had no reply.
func (p *Peer) Failed(calledAt mono.Time) {
	if p.Health != Down {
		p.Health, p.downAt = Down, calledAt
	}
}

// HungUp notes that the peer is no longer called.
func (p *Peer) HungUp() { p.Health = Untried }

// LostPact notes that this edge has won a pact from the peer, which is not to get another before a time.
func (p *Peer) LostPact(now, restUntil mono.Time) { p.failedAt, p.restUntil = now, restUntil }

// MayBackUp reports whether the peer can be given sessions to back up.
func (p *Peer) MayBackUp(now mono.Time) bool {
	return p.Health == Up && p.Condition.Willing && p.RoundTrip <= budget.MaxRoundTrip && now >= p.restUntil && p.AnsweredAt >= p.failedAt
}

// CouldWin reports whether the peer would win a pact as its backup, with the votes of all the arbiters that it can call.
func (p *Peer) CouldWin(arbiters []message.Arbiter) bool {
	pact := lease.Pact{Owner: 1, Backup: 2}
	var panel lease.Panel
	var votes lease.Tally
	for i, a := range arbiters {
		if panel[i] = a.Voter; !slices.Contains(p.Unheard, a.Node) {
			votes[i] = pact.Backup
		}
	}
	return votes.Winner(&panel, pact) == pact.Backup
}

// JudgesInTime reports whether an owner would have the node's vote before its term ends. A route can grow longer, so only recent calls count.
// A far node must come clearly nearer, because each change of panels uncovers sessions for a moment.
func (p *Peer) JudgesInTime() bool {
	limit := lease.Term - budget.OwnerPatience
	if p.judgesLate {
		limit = limit * 3 / 4
	}
	p.judgesLate = max(p.RoundTrip, slices.Min(p.trips[:])) > limit
	return !p.judgesLate
}
