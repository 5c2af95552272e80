package node

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/sim/virtual"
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

// A container or a laptop gets a new host name, and with it a new default directory.
func TestALoneNodeKeepsItsRevocationsUnderANewName(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, other := newCluster(t), newCluster(t)
		c.stateHome = t.TempDir()
		other.stateHome = c.stateHome
		run := func(c *cluster, name string, change status.RevocationRequest, want string) {
			t.Helper()
			n := c.start(localConfig(name, "origin,edge"))
			defer n.Close()
			c.eventually("it has caught up", func() bool { return n.verifier().Doubt() == nil })
			var revoked []string
			for _, entry := range n.revocations.Revoked() {
				revoked = append(revoked, entry.Holder)
			}
			if slices.Sort(revoked); strings.Join(revoked, " ") != want {
				t.Errorf("%s starts with %q, and not %q", name, revoked, want)
			}
			testkit.Must(status.Client{URL: n.adminURL()}.Revoke(c.Context(), change))
		}
		run(c, "first", status.RevocationRequest{Holders: []string{"ann", "bob"}}, "")
		run(other, "stranger", status.RevocationRequest{Holders: []string{"eve"}}, "")
		run(c, "second", status.RevocationRequest{Holders: []string{"bob"}, Undo: true}, "ann bob")
		run(c, "first", status.RevocationRequest{Holders: []string{"ann"}}, "ann")
	})
}

func TestANodeThatIsStartedTwiceTakesNoSecondDirectory(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.stateHome = t.TempDir()
		first, config := c.add("all", "origin"), localConfig("all", "origin")
		config.HTTP = first.plan.http.String()
		_, err := Machine{Host: c.host, StateHome: c.stateHome}.Start(config, first.ring, slog.New(slog.DiscardHandler))
		if directories := testkit.Must(os.ReadDir(c.stateHome)); err == nil || len(directories) != 1 {
			t.Errorf("it got %v, and left %v", err, directories)
		}
	})
}

func TestANodeStartsOnAFullDiskAfterARotation(t *testing.T) {
	home, old := t.TempDir(), secret.Generate()
	start := func(secrets string) error {
		n := &Node{machine: Machine{StateHome: home}, plan: &plan{Config: Config{Name: "n"}}, ring: testkit.Must(secret.Parse(secrets))}
		defer n.Close()
		return n.lockState()
	}
	testkit.Must(0, start(old))
	testkit.Must(0, os.MkdirAll(filepath.Join(home, "n", "owner.json.new", "in the way"), 0o700))
	if err := start(secret.Generate() + "\n" + old); err != nil {
		t.Error(err)
	}
}
