package launch

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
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

func TestAFleetThatStopsLetsItsNodesStoreWhatTheyHold(t *testing.T) {
	fleet, dir := testkit.Must(Plan(Config{Origins: 1, Edges: 1, Packagers: 1})), t.TempDir()
	written := func(n *Node) string {
		text, _ := os.ReadFile(filepath.Join(dir, n.Name))
		return string(text)
	}
	for _, n := range fleet.Nodes {
		n.Argv = []string{"sh", "-c", `trap 'echo stored > "$0"; exit' USR1; echo running > "$0"; while :; do sleep 0.05; done`, filepath.Join(dir, n.Name)}
		testkit.Must(0, n.Start())
		testkit.Eventually(t, time.Minute, "the node runs", func() bool { return written(n) != "" })
	}
	testkit.Must(0, fleet.Node("packager-1").Pause())
	fleet.Stop()
	for _, n := range fleet.Nodes {
		if written(n) != "stored\n" {
			t.Errorf("%s has not stored anything", n.Name)
		}
	}
}

func TestAFleetHasStartedOnlyOnceItAcceptsTokens(t *testing.T) {
	fleet := testkit.Must(Plan(Config{Origins: 2, Edges: 1}))
	defer fleet.Close()
	const needed = 10
	var askedOfAll atomic.Int32
	admin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		refuses := fleet.Node("edge-1").PID() == 0 || askedOfAll.Add(1) < needed
		fmt.Fprintf(w, `{"state": "ready", "members": 3, "refuses_tokens": %t}`, refuses)
	}))
	defer admin.Close()
	for _, n := range fleet.Nodes {
		n.Argv, n.Admin = []string{"sleep", "60"}, admin.URL
	}
	if err := fleet.Start(t.Context()); err != nil || askedOfAll.Load() < needed {
		t.Errorf("it returned %v while the nodes refused tokens", err)
	}
}
