package launch

import (
	"context"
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
