//go:build e2e && linux

package migration

import (
	"os"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ops/status"
)

func TestStockClientsLearnThatTheirEdgeDiedInTheHandshake(t *testing.T) {
	if os.Getenv("SPILLWAY_TEST_HANDSHAKES") == "" {
		t.Skip("it starts ten fleets; set SPILLWAY_TEST_HANDSHAKES=1")
	}
	// The edge never gets these datagrams, so the client is held at that step until the edge is killed.
	for step, datagrams := range map[string]string{"checks": "@th,64,16 1", "second-flight": "@th,64,8 22 @th,168,8 != 1"} {
		for name, watch := range clients {
			t.Run(name+"-"+step, func(t *testing.T) {
				if t.Parallel(); !testkit.OwnNetwork(t, symmetricNAT) {
					return
				}
				const url = door + "/whep/cup/game?edge=edge-1"
				f, r := startFleet(t, false), &record{events: map[string][]time.Time{}}
				watchWithPion(t, url, &record{events: map[string][]time.Time{}})
				f.await(t, "the edge has a backup", func(view status.Fleet) bool { return view.Totals.Covered == 1 })
				testkit.Must(f.command("nft", "add table ip t; add chain ip t in { type filter hook input priority 0; };",
					"add rule ip t in tcp dport 5004 drop; add rule ip t in ip daddr 198.51.100.2 udp dport 5004", datagrams, "drop").Output())
				watch(t, url, r)
				testkit.Eventually(t, patience, "the answer", func() bool { return len(r.times("answered")) > 0 })
				time.Sleep(500 * time.Millisecond)
				killed := time.Now()
				testkit.Must(0, f.edges[0].Process.Kill())
				ends := func() []time.Time { return slices.Concat(r.times("failed"), r.times("closed")) }
				testkit.Eventually(t, 10*time.Second, "the client's failure", func() bool { return len(ends()) > 0 })
				if took := ends()[0].Sub(killed); took < 0 || took > 2500*time.Millisecond {
					t.Errorf("it failed %v after the kill", took)
				} else {
					t.Logf("it failed %v after the kill", took)
				}
			})
		}
	}
}
