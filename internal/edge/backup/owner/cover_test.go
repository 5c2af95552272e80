package owner

import (
	"testing"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/rtc/transport"
)

// sealer is a Conn that only counts.
type sealer struct {
	Conn
	sealed uint64
}

func (s *sealer) Counts() transport.Counts { return transport.Counts{Packets: s.sealed} }

func TestNoTickCrossesALimitThatIsNotRaised(t *testing.T) {
	for _, perTick := range []uint64{1, 59, 250, 1000} {
		c, conn := Cover{leases: new(leases), limit: lease.Span, upkeepAt: mono.Never, upkeepFrom: lease.Unlimited}, new(sealer)
		for c.Step(1, conn, nil) == Send {
			conn.sealed += perTick
		}
		if conn.sealed > lease.Span || conn.sealed < lease.Span*3/4 {
			t.Errorf("in ticks of %d packets, a session sealed %d under a lease for %d", perTick, conn.sealed, lease.Span)
		}
	}
}
