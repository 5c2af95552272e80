package node

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
)

// Permissions do not stop root, so no test can make a directory read-only.
func TestLockingAStateDirectoryWritesNothing(t *testing.T) {
	p := &plan{Config: Config{StateDir: t.TempDir()}}
	first, second := &Node{plan: p}, &Node{plan: p}
	testkit.Must(0, first.lockState())
	if files, err := testkit.Must(os.ReadDir(p.StateDir)), second.lockState(); len(files) > 0 || err == nil {
		t.Errorf("the directory of %p has %v, and a second node got %v", first, files, err)
	}
}

func TestTheDefaultStateDirectoryFollowsItsFleetAndNoOther(t *testing.T) {
	home, file, a, b := t.TempDir(), filepath.Join(t.TempDir(), "key"), secret.Generate(), secret.Generate()
	start := func(ring *secret.Ring, want string) *Node {
		t.Helper()
		n := &Node{machine: Machine{StateHome: home}, plan: &plan{Config: Config{Name: "n"}}, ring: ring}
		if testkit.Must(0, n.lockState()); n.plan.StateDir != filepath.Join(home, want) {
			t.Errorf("it has %s, and not %s", n.plan.StateDir, want)
		}
		return n
	}
	given := func(secrets ...string) *secret.Ring { return testkit.Must(secret.Parse(strings.Join(secrets, "\n"))) }
	inFile := func(text string) *secret.Ring {
		testkit.Must(0, os.WriteFile(file, []byte(text), 0o600))
		return testkit.Must(secret.Load(file))
	}
	running := start(given(a), "n")
	start(given(a), "n+2").Close() // a namesake on the same machine
	running.Close()
	start(given(b), "n+3").Close()  // another fleet
	start(given(b, a), "n").Close() // a rotation begins
	start(inFile(b), "n").Close()   // it ends, and the secret moves to a file
	start(inFile(a+b), "n").Close() // a leaked secret is replaced at once
	start(given(b+a), "n+4").Close()
}

func TestANodeThatCannotMakeItsDefaultStateDirectorySaysWhatToDo(t *testing.T) {
	_, err := Machine{StateHome: os.DevNull}.Start(localConfig("all", "origin"), testkit.Must(secret.Parse(secret.Generate())), slog.New(slog.DiscardHandler))
	if text := fmt.Sprint(err); !strings.Contains(text, os.DevNull) || !strings.Contains(text, "give --state-dir") {
		t.Errorf("got %v", err)
	}
}

func TestCloseAwaitsAWriteUnlessItHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, takes := range []time.Duration{writesWithin / 2, time.Hour} {
			n := &Node{plan: &plan{Config: Config{StateDir: t.TempDir()}}, log: slog.New(slog.DiscardHandler)}
			testkit.Must(0, n.lockState())
			n.closeState(func() error {
				time.Sleep(takes)
				return nil
			})
			began := time.Now()
			if n.Close(); time.Since(began) != min(takes, writesWithin) {
				t.Errorf("with a write of %v, Close took %v", takes, time.Since(began))
			}
			n.writers.Wait()
		}
	})
}
