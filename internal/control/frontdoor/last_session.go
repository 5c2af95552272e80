package frontdoor

import (
	"context"
	"iter"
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
	for message, err := range askOrigins(ctx, d, lastSessionWithin, limitCall, request) {
		if signal.IsRefusal(err) {
			return latest, err
		}
		if message.Serial > latest.Serial {
			latest = message
		}
	}
	return latest, nil
}

// askOrigins calls every origin that is not absent, all at once, and yields the replies as they come. The calls go on if the caller stops early.
func askOrigins[Request, Reply any](ctx context.Context, d *Door, within time.Duration, method rpc.Method[Request, Reply], request Request) iter.Seq2[Reply, error] {
	type outcome struct {
		reply Reply
		err   error
	}
	return func(yield func(Reply, error) bool) {
		view := d.config.Members()
		origins := view.WithRole(fleet.Origin)
		outcomes, calls := make(chan outcome, len(origins)), 0
		for _, origin := range origins {
			if view.IsAbsent(origin.Name) {
				continue
			}
			calls++
			go func() {
				ctx, cancel := context.WithTimeout(ctx, within)
				defer cancel()
				reply, err := method.Call(ctx, d.config.Calls, origin.Name, request)
				outcomes <- outcome{reply, err}
			}()
		}
		for range calls {
			if o := <-outcomes; !yield(o.reply, o.err) {
				return
			}
		}
	}
}
