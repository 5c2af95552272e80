package rpc

import (
	"context"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
)

const upper Stream[string, string] = "upper"

// dialUpper connects two endpoints. The channel gets the callee's context at each call.
func dialUpper(ctx context.Context, t *testing.T) (call func(string) (string, error), callee *Endpoint, connections chan context.Context) {
	nodes, connections := addresses{}, make(chan context.Context, 8)
	caller, callee := nodes.start(t, "a", ours), nodes.start(t, "b", ours)
	upper.Handle(callee, func(ctx context.Context, text string) string {
		connections <- ctx
		return strings.ToUpper(text)
	})
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	t.Cleanup(cancel)
	nodes["gone"] = nodes["b"]
	if _, err := upper.Dial(ctx, caller, "gone"); err == nil {
		t.Error("a node answered for another")
	}
	return testkit.Must(upper.Dial(ctx, caller, "b")), callee, connections
}

func TestAStreamsCallsShareAConnectionWhoseEndTheCalleeSees(t *testing.T) {
	ctx, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	call, _, connections := dialUpper(ctx, t)
	for _, text := range []string{"a", strings.Repeat("b", 100_000)} {
		if got, err := call(text); got != strings.ToUpper(text) || err != nil {
			t.Fatalf("got %d bytes, %v", len(got), err)
		}
	}
	connection := <-connections
	if connection != <-connections || connection.Err() != nil {
		t.Fatal("the calls do not share an open connection")
	}
	hangUp()
	testkit.Eventually(t, time.Minute/2, "the callee sees the end", func() bool { return connection.Err() != nil })
}

func TestAStreamEndsAtAnOversizedMessage(t *testing.T) {
	call, _, connections := dialUpper(t.Context(), t)
	if _, err := call(strings.Repeat("b", maxStreamMessage)); err == nil || len(connections) > 0 {
		t.Error("the call was answered")
	}
}

func TestAStreamDoesNotOutliveItsSecret(t *testing.T) {
	call, callee, connections := dialUpper(t.Context(), t)
	callee.config.Ring = testkit.Must(secret.Parse(theirs))
	if err := callee.Rekey(); err != nil {
		t.Fatal(err)
	}
	if _, err := call("a"); err == nil || len(connections) > 0 {
		t.Error("the call was answered")
	}
}
