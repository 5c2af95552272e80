package cascade

import (
	"fmt"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/host"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/sim/simnet"
	"spillway.example/spillway/internal/sim/virtual"
)

// The relay's core suddenly becomes so slow that only some of its 40 edges fit.
func TestARelayWithoutProcessorTimeKeepsMostOfItsPeak(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for _, fit := range []int{36, 28, 20, 10} {
		t.Run(fmt.Sprint(fit, " fit"), func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) {
				network := simnet.New(1)
				rest := host.Host{Simulated: network.Add(netip.MustParseAddr("192.0.2.1"), simnet.Path{}, simnet.Costs{})}
				machine := network.Add(netip.MustParseAddr("192.0.2.2"), simnet.Path{}, simnet.Costs{})
				origin := start(t, Config{Name: "origin", Tier: Origin, Host: rest, Listen: netip.MustParseAddrPort("192.0.2.1:1")})
				relay := start(t, Config{Name: "relay", Tier: Relay, Host: host.Host{Simulated: machine}, Listen: netip.MustParseAddrPort("192.0.2.2:1")}, origin)
				var sent atomic.Int64
				publishAll(t, origin, 2, 0.2, &sent)
				edges := make([]*checker, 40)
				for i := range edges {
					edges[i] = newChecker()
					start(t, Config{Name: fmt.Sprint("edge-", i), Tier: Edge, Host: rest, Sink: edges[i]}, relay)
				}
				time.Sleep(2 * time.Second)
				before := relay.SocketStats().Bytes
				time.Sleep(2 * time.Second)
				bytesEach := float64(relay.SocketStats().Bytes-before) / 2 / float64(len(edges))
				machine.SetCosts(simnet.Costs{Kilobyte: time.Duration(1000 / (bytesEach * float64(fit)) * float64(time.Second))})
				time.Sleep(5 * time.Second)
				if clean, _ := cleanEdges(edges, &sent, 12*time.Second); len(clean) < fit*7/10 {
					t.Errorf("%d edges stayed clean", len(clean))
				}
				if clean, _ := cleanEdges(edges, &sent, 2*time.Second); len(clean) < fit*8/10 || len(clean) > fit*11/10 {
					t.Errorf("%d edges are clean in the end", len(clean))
				}
				machine.SetCosts(simnet.Costs{})
				time.Sleep(20 * time.Second)
				if clean, _ := cleanEdges(edges, &sent, 2*time.Second); len(clean) < len(edges) {
					t.Errorf("%d edges are clean once the core is fast again", len(clean))
				}
			})
		})
	}
}
