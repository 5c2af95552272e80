package run

import (
	"io"
	"strings"
	"syscall"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

func TestACrashCountsUnlessTheLabCausedIt(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	s, local := prepare(t, "duration: 9s\nfleet: {origins: 1, edges: 4}\n")
	fleet := testkit.Must(startFleet(t.Context(), s, local))
	defer fleet.close()
	abort := func(n *node) error { return n.Signal(syscall.SIGABRT) }
	drain := func(n *node) error { return n.drain(t.Context()) }
	for name, c := range map[string]struct {
		steps   []func(*node) error
		crashed bool
	}{
		"edge-1": {[]func(*node) error{drain, abort}, true},
		"edge-2": {[]func(*node) error{(*node).pause, (*node).terminate, func(n *node) error { return n.Signal(syscall.SIGKILL) }}, true},
		"edge-3": {[]func(*node) error{drain, (*node).terminate}, false},
		"edge-4": {[]func(*node) error{drain, (*node).kill}, false},
	} {
		n := fleet.nodes[name]
		for _, step := range c.steps {
			testkit.Must(0, step(n))
		}
		<-n.Exited()
		if n.sample(0); n.account.Crashed != c.crashed {
			t.Errorf("%s counts as crashed: %t", name, n.account.Crashed)
		}
	}
}

func TestARollingRestartThatIsNotFinishedGivesNoVerdict(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	s, local := prepare(t, "duration: 6s\nfleet: {origins: 1, relays: 2, edges: 1}\nfaults:\n  - {at: 2s, do: rolling-restart, target: all relays, every: 1m}\n")
	if _, err := Whole(t.Context(), s, local); err == nil || !strings.Contains(err.Error(), "of 2 nodes") {
		t.Errorf("the run ended with %v", err)
	}
}

func TestATerminatedNodeThatIsNotStartedAgainGivesNoVerdict(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	s, local := prepare(t, "duration: 6s\nfleet: {origins: 1, relays: 2, edges: 1}\nfaults:\n"+
		"  - {at: 1s, do: pause, target: relay-2}\n  - {at: 2s, do: terminate, target: relay-2, for: 1s}\n")
	if _, err := Whole(t.Context(), s, local); err == nil || !strings.Contains(err.Error(), "relay-2 was due to start again") {
		t.Errorf("the run ended with %v", err)
	}
}

func TestAnAudienceRefusesACutThatItCannotAim(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	s, _ := prepare(t, "duration: 6s\nfleet: {edges: 2}\nfaults:\n  - {at: 2s, do: cut, from: viewers, target: the busiest edge}\n")
	_, err := Audience(t.Context(), s, Server{Doors: []string{"http://" + testkit.Quiet}}, time.Now().Add(lead), Shard{Count: 1}, io.Discard)
	if err == nil || !strings.Contains(err.Error(), "name the edges") {
		t.Errorf("the audience ended with %v", err)
	}
}
