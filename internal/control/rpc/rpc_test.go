package rpc

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"testing"

	"spillway.example/spillway/internal/control/protocol"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
)

const ours, theirs = "the secret of our own cluster", "the secret of another cluster"

const double Method[int, int] = "double"

// addresses is a member list.
type addresses map[string]netip.AddrPort

// start serves double, which refuses negative numbers but doubles them all the same.
func (a addresses) start(t testing.TB, name, secrets string) *Endpoint {
	t.Helper()
	ring, _ := secret.Parse(secrets)
	e, err := New(Config{Name: name, Ring: ring, Log: slog.New(slog.DiscardHandler), Find: func(node string) (netip.AddrPort, bool) {
		return a[node], a[node].IsValid()
	}})
	if err != nil {
		t.Fatal(err)
	}
	double.Handle(e, func(_ context.Context, n int) (int, error) {
		if n < 0 {
			return 2 * n, signal.Refuse(signal.BadRequest, "negative")
		}
		return 2 * n, nil
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	a[name] = listener.Addr().(*net.TCPAddr).AddrPort()
	go func() { _ = e.Serve(listener) }()
	t.Cleanup(func() { e.Close(t.Context()) })
	return e
}

func TestRemoteAndLocalCallsAnswerAlike(t *testing.T) {
	nodes := addresses{}
	a := nodes.start(t, "a", ours)
	nodes.start(t, "b", ours)
	for _, node := range []string{"a", "b"} {
		if got, err := double.Call(t.Context(), a, node, 21); got != 42 || err != nil {
			t.Errorf("%s: got %d, %v", node, got, err)
		}
		if got, err := double.Call(t.Context(), a, node, -1); got != -2 || !signal.IsRefusal(err) {
			t.Errorf("%s: got %d, %v; want a reply beside a refusal", node, got, err)
		}
	}
	if _, err := double.Call(t.Context(), a, "nobody", 1); !errors.Is(err, ErrUnknownNode) {
		t.Errorf("an unknown node: %v", err)
	}
	nodes["gone"] = nodes["b"]
	if _, err := double.Call(t.Context(), a, "gone", 1); err == nil || signal.IsRefusal(err) {
		t.Errorf("a node answered for another: %v", err)
	}
}

func TestBothEndsMustHoldASecretThatTheOtherAccepts(t *testing.T) {
	for _, c := range []struct {
		name, caller, callee string
		works                bool
	}{
		{"strangers", theirs, ours, false},
		{"only the caller is convinced", theirs + "\n" + ours, ours, false},
		{"only the callee is convinced", ours, theirs + "\n" + ours, false},
		{"halfway through a rotation", theirs + "\n" + ours, ours + "\n" + theirs, true},
	} {
		nodes := addresses{}
		caller := nodes.start(t, "caller", c.caller)
		nodes.start(t, "callee", c.callee)
		if _, err := double.Call(t.Context(), caller, "callee", 1); (err == nil) != c.works {
			t.Errorf("%s: %v", c.name, err)
		}
	}
}

func TestAnOpenConnectionEndsWithItsSecret(t *testing.T) {
	nodes := addresses{}
	caller, callee := nodes.start(t, "caller", ours), nodes.start(t, "callee", ours)
	if _, err := double.Call(t.Context(), caller, "callee", 1); err != nil {
		t.Fatal(err)
	}
	callee.config.Ring, _ = secret.Parse(theirs)
	if err := callee.Rekey(); err != nil {
		t.Fatal(err)
	}
	if _, err := double.Call(t.Context(), caller, "callee", 1); err == nil {
		t.Error("the old secret still gets answers")
	}
}

func TestAnotherProtocolIsRefusedByName(t *testing.T) {
	nodes := addresses{}
	e := nodes.start(t, "a", ours)
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+nodes["a"].String()+double.path("a"), strings.NewReader("1"))
	request.Header.Set(protocolHeader, "1-2")
	err := e.roundTrip(request, new(envelope[int]))
	if err == nil || !strings.Contains(err.Error(), protocol.ThisRelease().String()) || !strings.Contains(err.Error(), "1-2") {
		t.Errorf("got %v, want both versions named", err)
	}
}

// BenchmarkForwardedOffer is the call that a join makes: a browser's offer for four streams, and its answer.
func BenchmarkForwardedOffer(b *testing.B) {
	const answer Method[string, string] = "answer"
	nodes := addresses{}
	caller := nodes.start(b, "a", ours)
	answer.Handle(nodes.start(b, "b", ours), func(_ context.Context, offer string) (string, error) { return offer[:4<<10], nil })
	offer := strings.Repeat("a", 16<<10)
	b.ReportAllocs()
	for b.Loop() {
		if _, err := answer.Call(b.Context(), caller, "b", offer); err != nil {
			b.Fatal(err)
		}
	}
}
