package rpc

import (
	"context"
	"strings"
	"testing"

	"spillway.example/spillway/internal/control/signal"
)

func TestFieldsOfALaterReleaseAreSkipped(t *testing.T) {
	type earlier struct{ A, Z int }
	type later struct {
		A     int
		Added map[string][]earlier
		Z     int
	}
	const earlierEcho Method[earlier, earlier] = "echo"
	const laterEcho Method[later, later] = "echo"
	added := map[string][]earlier{"x": {{3, 4}}}
	nodes := addresses{}
	old, upgraded := nodes.start(t, "old", ours), nodes.start(t, "upgraded", ours)
	earlierEcho.Handle(old, func(_ context.Context, e earlier) (earlier, error) { return e, nil })
	laterEcho.Handle(upgraded, func(_ context.Context, l later) (later, error) { return later{l.A, added, l.Z}, nil })
	if got, err := earlierEcho.Call(t.Context(), old, "upgraded", earlier{1, 2}); err != nil || got != (earlier{1, 2}) {
		t.Errorf("the old node got %+v, %v", got, err)
	}
	if got, err := laterEcho.Call(t.Context(), upgraded, "old", later{1, added, 2}); err != nil || got.A != 1 || got.Z != 2 || got.Added != nil {
		t.Errorf("the upgraded node got %+v, %v", got, err)
	}
}

func TestAReasonOfALaterReleaseReadsAsUnavailable(t *testing.T) {
	const refuse Method[signal.Reason, struct{}] = "refuse"
	nodes := addresses{}
	caller := nodes.start(t, "a", ours)
	refuse.Handle(nodes.start(t, "b", ours), func(_ context.Context, reason signal.Reason) (struct{}, error) {
		return struct{}{}, signal.Refuse(reason, "why")
	})
	for given, want := range map[signal.Reason]signal.Reason{"overheated": signal.Unavailable, signal.BadOffer: signal.BadOffer, signal.Full: signal.Full} {
		_, err := refuse.Call(t.Context(), caller, "b", given)
		if got := signal.AsRefusal(err); got.Reason != want || !strings.Contains(err.Error(), string(given)+": why") {
			t.Errorf("%s reads as %v", given, err)
		}
	}
}
