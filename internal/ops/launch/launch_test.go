package launch

import (
	"context"
	"runtime"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

func TestAFleetDoesNotWaitForANodeThatHasEnded(t *testing.T) {
	fleet := testkit.Must(Plan(Config{Origins: 2, Edges: 1}))
	defer fleet.Close()
	fleet.Node("origin-1").Argv, fleet.Node("origin-2").Argv = []string{"sleep", "60"}, []string{"false"}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if err := fleet.Start(ctx); err == nil || !strings.Contains(err.Error(), "origin-2 ended") {
		t.Errorf("it says %v", err)
	}
}

func TestANodeRunsAsMuchNicerAsItIsTold(t *testing.T) {
	const nicest = "19\n"
	var log strings.Builder
	n := newNode("edge", 1, block{}, &log)
	n.Argv, n.Nice = []string{"sh", "-c", "nice >&2"}, 39
	if runtime.GOOS != "linux" {
		t.Skip("only Linux's nice prints the niceness")
	}
	if err := n.Start(); err != nil {
		t.Fatal(err)
	}
	if <-n.exited; log.String() != nicest {
		t.Errorf("its niceness is %q", log.String())
	}
}
