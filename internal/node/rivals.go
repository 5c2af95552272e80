package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/ops/status"
)

// An origin's links cannot tell it whether it is cut off or its children are gone. The other origins can.

// feedsCall asks an origin whether a sender there would be seen.
const feedsCall rpc.Method[struct{}, bool] = "feeds"

const askRivalsEvery = time.Second

// watchRivals has an origin without children ask the others whether they have any, until the node closes.
func (n *Node) watchRivals() error {
	if n.origin == nil {
		return nil
	}
	feedsCall.Handle(n.calls, func(context.Context, struct{}) (bool, error) {
		fed := func(child hop.Stats) bool { return child.State == status.Active }
		return !n.drain.begun.Load() && n.trees[0].TakesSenders() && slices.ContainsFunc(n.trees[0].Stats().Children, fed), nil
	})
	ctx, cancel := context.WithCancel(context.Background())
	n.onClose(cancel)
	go func() {
		heardAt := mono.Now()
		for ticks := time.Tick(askRivalsEvery); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
			unheard := n.trees[0].Unheard()
			if !unheard {
				heardAt = mono.Now()
			}
			n.unrivalled.Store(unheard && !n.hasRival(ctx, heardAt))
		}
	}()
	return nil
}

// hasRival reports whether another origin has children, or may have them behind a cut. One that gossip
// had lost while this origin was still heard is no sign of that cut.
func (n *Node) hasRival(ctx context.Context, heardAt mono.Time) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*askRivalsEvery)
	defer cancel()
	var found atomic.Bool
	var calls sync.WaitGroup
	for _, other := range n.fleet.View().WithRole(fleet.Origin) {
		if lostAt, lost := n.fleet.LostAt(other.Name); other.Name == n.plan.Name || other.Drained || lost && lostAt < heardAt {
			continue
		}
		calls.Go(func() {
			feeds, err := feedsCall.Call(ctx, n.calls, other.Name, struct{}{})
			if feeds || err != nil && !errors.Is(err, syscall.ECONNREFUSED) {
				found.Store(true)
			}
		})
	}
	calls.Wait()
	return found.Load()
}
