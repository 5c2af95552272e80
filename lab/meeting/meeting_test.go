package meeting

import (
	"context"
	"errors"
	"maps"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

// meet holds a meeting of the hosts a and b.
func meet(t *testing.T, config Config) (ctx context.Context, server *Server, a, b Client) {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	config.Password, config.Hosts = "word", []string{"a", "b"}
	server = Serve(listener, config)
	t.Cleanup(server.Close)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx, server, Client{listener.Addr().String(), "word", "a"}, Client{listener.Addr().String(), "word", "b"}
}

func wantError(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want %q", err, want)
	}
}

func TestEveryMachineGetsAllValuesOfAStep(t *testing.T) {
	ctx, _, a, b := meet(t, Config{Patience: time.Hour})
	want, got := map[string]float64{"a": 1799418038273, "b": 22.5}, make(chan map[string]float64)
	for _, c := range []Client{a, a, b} { // a request may be repeated
		go func() {
			values, _ := c.Reach(ctx, "ready", want[c.Host])
			got <- values
		}()
	}
	for range 3 {
		if values := <-got; !maps.Equal(values, want) {
			t.Errorf("got %v", values)
		}
	}
}

func TestAStepNamesTheMachinesThatDidNotCome(t *testing.T) {
	ctx, _, a, _ := meet(t, Config{Patience: time.Millisecond})
	_, err := a.Reach(ctx, "ready", 0)
	wantError(t, err, `had not reached the step "ready": b`)
}

func TestOneMachinesFailureEndsTheOthersWait(t *testing.T) {
	ctx, _, a, b := meet(t, Config{Patience: time.Hour})
	go func() { _ = b.Leave(ctx, errors.New("its disk is full")) }()
	_, err := a.Reach(ctx, "ready", 0)
	wantError(t, err, "b failed: its disk is full")
}

func TestOnlyTheRunsOwnFilesAreStored(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record")
	ctx, server, _, b := meet(t, Config{Files: map[string]string{"b.json.gz": path}})
	if err := errors.Join(b.Send(ctx, "b.json.gz", []byte("mine")), b.Leave(ctx, nil), server.Await(ctx, []string{"b"}), ctx.Err()); err != nil {
		t.Fatal(err)
	}
	wantError(t, b.Send(ctx, "..%2Fother", nil), `no file called "../other"`)
	wantError(t, Client{b.Address, "guess", "b"}.Send(ctx, "b.json.gz", nil), "another secret file")
	wantError(t, Client{b.Address, b.Password, "c"}.Send(ctx, "b.json.gz", nil), "lacks this host")
	if got, err := os.ReadFile(path); string(got) != "mine" {
		t.Errorf("the file holds %q (%v)", got, err)
	}
}
