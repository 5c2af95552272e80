package turnrelay

import (
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
)

type endedSessions struct{ sync.Map }

func (e *endedSessions) has(session string) bool {
	_, found := e.Load(session)
	return found
}

func TestAPassLastsAsLongAsItsSession(t *testing.T) {
	d := startDoor(t, 10, true)
	user, password := d.pass(d.socket(), time.Now().Add(-2*passLife))
	if _, _, err := d.allocate(user, password); err != nil {
		t.Fatal("after two days:", err)
	}
	d.over.Store(sessionOf(user), true)
	if _, _, err := d.allocate(user, password); err == nil {
		t.Error("an ended session gets a relay")
	}
	testkit.Eventually(t, patience, "its relay ends", func() bool { count, _ := d.Relays(); return count == 0 })
}

func TestARelayOutlastsItsSecret(t *testing.T) {
	d, path := startDoor(t, 10, true), filepath.Join(t.TempDir(), "secret")
	old, next := secret.Generate(), secret.Generate()
	testkit.Must(0, os.WriteFile(path, []byte(old+"\n"+next), 0o600))
	d.config.Ring = testkit.Must(secret.Load(path))
	edge := d.socket()
	user, password := d.pass(edge, time.Now())
	relayed, _, err := d.allocate(user, password)
	if err != nil {
		t.Fatal(err)
	}
	testkit.Must(0, os.WriteFile(path, []byte(next), 0o600))
	testkit.Eventually(t, patience, "the secret is removed", func() bool { _, _ = d.config.Ring.Reload(); return len(d.config.Ring.Names()) == 1 })
	// The first packet needs a permission, which is authenticated as a refresh is.
	if _, err := relayed.WriteTo([]byte("check"), edge.LocalAddr().(*net.UDPAddr)); err != nil {
		t.Fatal(err)
	}
	if got, _ := read(edge, patience); got != "check" {
		t.Errorf("the edge has got %q", got)
	}
	if _, _, err := d.allocate(user, password); err == nil {
		t.Error("the removed secret opens a new relay")
	}
}
