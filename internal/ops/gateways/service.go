package gateways

import (
	"context"
	"time"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/control/signal"
)

const (
	feedCall rpc.Method[Entry, struct{}] = "gateway-feed"
	// callTimeout allows for a first call to a distant origin.
	callTimeout = 3 * time.Second
)

// Listen has an origin's board take the doors' reports.
func (b *Board) Listen(calls *rpc.Endpoint) {
	feedCall.Handle(calls, func(_ context.Context, entry Entry) (struct{}, error) { return struct{}{}, b.Take(time.Now(), entry) })
}

// Tell gives a report to every origin, and returns once one has taken it.
func Tell(ctx context.Context, p peers.Peers, entry Entry) error {
	origins := p.Running(fleet.Origin)
	answers := peers.Ask(context.WithoutCancel(ctx), p.Calls, origins, callTimeout, feedCall, entry)
	var err error = signal.Refuse(signal.Unavailable, "no origin is running")
	for range origins {
		if err = (<-answers).Err; err == nil {
			break
		}
	}
	return err
}
