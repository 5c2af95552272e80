package placement

import (
	"context"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/affinity"
	"spillway.example/spillway/internal/control/signal"
)

// In a fleet with many streams, an offer goes to its audience's home edges while they are as promising as any other, and then to their substitutes.

// homeTries is how many nodes an offer is made to before any will do. In a large fleet the hints leave out most edges, and its homes may all be full.
const homeTries = affinity.GroupSize + 1

// assumedAverage stands in for the hint of a home edge that has none. The hints have the emptiest edges, so it is not one of those.
var assumedAverage = signal.Load{Seats: assumedEmpty.Seats, Viewers: assumedEmpty.Seats / 2}

// withHomes gives the candidates their ranks, and adds the offer's homes that are not among them.
func withHomes(candidates []Candidate, homes []Candidate) []Candidate {
	for _, home := range homes {
		if i := slices.IndexFunc(candidates, func(c Candidate) bool { return c.Name == home.Name }); i >= 0 {
			candidates[i].Rank = max(candidates[i].Rank, home.Rank)
		} else {
			candidates = append(candidates, home)
		}
	}
	return candidates
}

// backlogged reports whether an offer would wait too long in the node's line to be worth keeping with its audience.
func (e *entry) backlogged(now mono.Time, offer *Offer) bool {
	return now < e.holds[offer.kind()].until(false) || len(e.waiters) > 0 && now >= e.waiters[0].creditBy
}

// watchHome asks a home edge for its load while it holds an offer, until the context ends. An edge that answers is fetching
// the stream, and has not failed. The search then waits for it, since every further edge that it asked would fetch the stream too.
func (s *search) watchHome(ctx context.Context, node string) {
	if !slices.ContainsFunc(s.offer.Homes, func(c Candidate) bool { return c.Name == node && c.Rank == affinity.Home }) {
		return
	}
	interval := s.hedgeAfter / 2
	time.AfterFunc(interval, func() {
		if ctx.Err() != nil {
			return
		}
		if s.watchHome(ctx, node); !s.pool.ledger.heardSince(node, mono.Now().Add(-interval/2)) {
			s.pool.probe(node)
		}
	})
}
