package frontdoor

import (
	"context"
	"time"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media/timed"
)

// lastSessionWithin is a round trip across an ocean. An origin that has just died delays each publication by as much.
const lastSessionWithin = 200 * time.Millisecond

// checkLastSession returns the refusal of a sender whose last session broke a limit, or else its stream's latest timed message.
// Only the origins that have had the stream know either, so all are asked.
func (d *Door) checkLastSession(ctx context.Context, request signal.PublishRequest) (latest timed.Message, _ error) {
	if len(d.config.Members().WithRole(fleet.Origin)) == 1 {
		return latest, nil // it will have the offer itself
	}
	origins := peers.Present(d.config.Members(), fleet.Origin)
	answers := peers.Ask(ctx, d.config.Calls, origins, lastSessionWithin, limitCall, request)
	for range origins {
		answer := <-answers
		if signal.IsRefusal(answer.Err) {
			return latest, answer.Err
		}
		if answer.Reply.Serial > latest.Serial {
			latest = answer.Reply
		}
	}
	return latest, nil
}
