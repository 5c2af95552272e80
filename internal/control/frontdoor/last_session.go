package frontdoor

import (
	"context"
	"time"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/rpc"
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
	origins := d.presentOrigins()
	answers := askOrigins(ctx, d, origins, lastSessionWithin, limitCall, request)
	for range origins {
		answer := <-answers
		if signal.IsRefusal(answer.err) {
			return latest, answer.err
		}
		if answer.reply.Serial > latest.Serial {
			latest = answer.reply
		}
	}
	return latest, nil
}

// presentOrigins names the origins that are not absent.
func (d *Door) presentOrigins() (names []string) {
	view := d.config.Members()
	for _, origin := range view.WithRole(fleet.Origin) {
		if !view.IsAbsent(origin.Name) {
			names = append(names, origin.Name)
		}
	}
	return names
}

type originAnswer[Reply any] struct {
	origin string
	reply  Reply
	err    error
}

// askOrigins calls some origins at once. The channel brings one answer from each. The calls go on if the caller stops reading.
func askOrigins[Request, Reply any](ctx context.Context, d *Door, origins []string, within time.Duration, method rpc.Method[Request, Reply], request Request) <-chan originAnswer[Reply] {
	answers := make(chan originAnswer[Reply], len(origins))
	for _, origin := range origins {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, within)
			defer cancel()
			reply, err := method.Call(ctx, d.config.Calls, origin, request)
			answers <- originAnswer[Reply]{origin, reply, err}
		}()
	}
	return answers
}
