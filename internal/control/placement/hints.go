package placement

import (
	"context"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

// hintsEvery is about how often the tree brings new ones.
const hintsEvery = 100 * time.Millisecond

// confirmFull holds back the refusal of an offer, in a fleet that is too large to poll, until the tree's hints are newer than the offer.
// They name the emptiest edges, so they then show any seat that was free when it came. It returns nil as soon as they show one.
func (p *Pool) confirmFull(ctx context.Context, came mono.Time, offer *Offer, full error) error {
	for {
		now, candidates := mono.Now(), p.config.Candidates()
		switch waited, newest := now.Sub(came), newestHint(candidates); {
		case p.ledger.anyHasRoom(now, candidates, offer, offer.Avoid):
			return nil
		case newest == 0:
			return &OutOfReach{Refusal: signal.Refuse(signal.Unavailable, "this door reaches no origin, so it does not know which %s has room", p.config.Role)}
		case waited >= freshHint && newest > came, waited >= trustReply: // the tree keeps no older ones
			return full
		}
		select {
		case <-ctx.Done():
			return errBusy
		case <-time.After(hintsEvery):
		}
	}
}

// newestHint returns when the latest of the tree's hints was true, or zero if there is none.
func newestHint(candidates []Candidate) (at mono.Time) {
	for _, c := range candidates {
		if c.Load != nil && !c.Own {
			at = max(at, c.At)
		}
	}
	return at
}
