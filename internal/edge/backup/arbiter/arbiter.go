// Package arbiter is a node's vote on which of two edges keeps the sessions that they share.
package arbiter

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/lease"
)

const (
	// MostVotes take about 5 MB. The failure of a large edge adds about a hundred.
	MostVotes = 50_000
	// QuietFor outlasts the claims that follow one failure.
	QuietFor = time.Minute
)

// Arbiter remembers how a node has voted. It is not safe for concurrent use.
//
// It may forget no single vote, since a side that was paused for any time may still come to claim that pact.
type Arbiter struct {
	votes     map[[3]lease.Process]lease.Arbiter // by the parties to a pact
	claimedAt mono.Time
}

// New returns an Arbiter that has yet to vote.
func New() *Arbiter { return &Arbiter{votes: map[[3]lease.Process]lease.Arbiter{}} }

// Vote returns the side that has the node's vote on each of the pacts that a process claims.
func (a *Arbiter) Vote(now mono.Time, claimant lease.Process, pacts []lease.Pact) (sides []lease.Process) {
	for _, pact := range pacts {
		vote := a.votes[pact.Parties()]
		sides = append(sides, vote.Claim(pact, claimant))
		a.votes[pact.Parties()], a.claimedAt = vote, now
	}
	return sides
}

// Outgrown reports whether the node should go on with a new Arbiter, under a new process number. No open pact counts that one's votes.
// The nodes of a panel get the same claims, so each waits for a time of its own.
func (a *Arbiter) Outgrown(now mono.Time, self lease.Process) bool {
	return len(a.votes) > MostVotes && now.Sub(a.claimedAt) > QuietFor+time.Duration(self%lease.Process(10*QuietFor))
}
