// Package arbiter is a node's vote on which of two edges keeps the sessions that they share.
package arbiter

import "spillway.example/spillway/internal/edge/lease"

// Arbiter remembers how a node has voted, for as long as its process runs. It is not safe for concurrent use.
type Arbiter struct {
	votes map[[3]lease.Process]lease.Arbiter // by the parties to a pact
}

// New returns an Arbiter that has yet to vote.
func New() *Arbiter { return &Arbiter{votes: map[[3]lease.Process]lease.Arbiter{}} }

// Vote returns the side that has the node's vote on each of the pacts that a process claims.
func (a *Arbiter) Vote(claimant lease.Process, pacts []lease.Pact) (sides []lease.Process) {
	for _, pact := range pacts {
		vote := a.votes[pact.Parties()]
		sides = append(sides, vote.Claim(pact, claimant))
		a.votes[pact.Parties()] = vote
	}
	return sides
}
