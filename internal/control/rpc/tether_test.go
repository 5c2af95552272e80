package rpc

import (
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

// The tests of whole nodes see this only as the simulated machine does it.
func TestARealRefusalShowsAStopOnlyOnceTheTetherIsClosed(t *testing.T) {
	const patience = 20 * time.Second
	nodes := addresses{}
	caller, callee := nodes.start(t, "caller", ours), nodes.start(t, "callee", ours)
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	nodes["callee"] = listener.Addr().(*net.TCPAddr).AddrPort()
	go func() { _ = callee.Serve(listener) }()
	testkit.Eventually(t, patience, "it is tethered", func() bool {
		caller.Tether(t.Context(), []string{"callee"})
		_, unclosed := caller.Tethered(listener.Addr().String())
		return unclosed
	})
	callsFailWith := func(want error) {
		t.Helper()
		testkit.Eventually(t, patience, "a call fails with "+want.Error(), func() bool {
			_, err := double.Call(t.Context(), caller, "callee", 1)
			return errors.Is(err, want)
		})
	}
	listener.Close()
	callsFailWith(errBlocked)
	callee.Close(t.Context())
	callsFailWith(syscall.ECONNREFUSED)
}
