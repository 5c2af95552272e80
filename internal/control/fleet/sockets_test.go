package fleet

import (
	"net"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
)

func TestAProbeMakesLittleGarbage(t *testing.T) {
	ring := newRing(t)
	a, b := start(t, "a", anyPort, ring), start(t, "b", anyPort, ring)
	to := testkit.Must(net.ResolveUDPAddr("udp", b.Addr()))
	if bytes := testkit.BytesPerRun(100, func() { testkit.Must(a.list.Ping(b.config.Self.Alias(), to)) }); bytes > 40<<10 {
		t.Errorf("with its answer it takes %d bytes", bytes)
	}
}
