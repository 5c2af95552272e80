// Package rivals lets an origin without children ask the others whether they have any. Its own links cannot tell it whether it is cut off or they are gone.
package rivals

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/ops/status"
)

// feedsCall asks an origin whether a sender there would be seen.
const feedsCall rpc.Method[struct{}, bool] = "feeds"

const askRivalsEvery = time.Second

// Watch is an origin's part in this.
type Watch struct {
	Name     string
	Members  *fleet.Fleet
	Calls    *rpc.Endpoint
	Tree     *cascade.Node
	Draining func() bool
	// Unrivalled is kept as in cascade.Standing.
	Unrivalled *atomic.Bool
}

// Answer has the origin tell others whether it has children.
func (w Watch) Answer() {
	feedsCall.Handle(w.Calls, func(context.Context, struct{}) (bool, error) {
		fed := func(child hop.Stats) bool { return child.State == status.Active }
		return !w.Draining() && w.Tree.TakesSenders() && slices.ContainsFunc(w.Tree.Stats().Children, fed), nil
	})
}

// Run has the origin ask the others while it has no children, until the context ends.
func (w Watch) Run(ctx context.Context) {
	heardAt := mono.Now()
	for ticks := time.Tick(askRivalsEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		unheard := w.Tree.Unheard()
		if !unheard {
			heardAt = mono.Now()
		}
		w.Unrivalled.Store(unheard && !w.HasRival(ctx, heardAt))
	}
}

// HasRival reports whether another origin has children, or may have them behind a cut. One that gossip
// had lost while this origin was still heard is no sign of that cut.
func (w Watch) HasRival(ctx context.Context, heardAt mono.Time) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*askRivalsEvery)
	defer cancel()
	var found atomic.Bool
	var calls sync.WaitGroup
	for _, other := range w.Members.View().WithRole(fleet.Origin) {
		if lostAt, lost := w.Members.LostAt(other.Name); other.Name == w.Name || other.Drained || lost && lostAt < heardAt {
			continue
		}
		calls.Go(func() {
			feeds, err := feedsCall.Call(ctx, w.Calls, other.Name, struct{}{})
			if feeds || err != nil && !errors.Is(err, syscall.ECONNREFUSED) {
				found.Store(true)
			}
		})
	}
	calls.Wait()
	return found.Load()
}
