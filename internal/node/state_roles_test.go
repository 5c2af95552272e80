package node

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"testing"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/secret"
)

// Containers share a volume, and all have the default name and ports. They stop, start, and are made anew in any order.
func TestAContainerNeverTakesTheDirectoryOfOneWithOtherRoles(t *testing.T) {
	kinds := [][]fleet.Role{{fleet.Origin, fleet.Edge}, {fleet.Origin}, {fleet.Edge}, {fleet.Packager}}
	for seed := range testkit.Seeds(uint64(10)) {
		home, ring, random := t.TempDir(), testkit.Must(secret.Parse(secret.Generate())), rand.New(rand.NewPCG(seed, 0))
		running, hosts := make([]*Node, len(kinds)), make([]string, len(kinds))
		for step := range 30 {
			i := random.IntN(len(kinds))
			if running[i] != nil {
				running[i].Close()
				running[i] = nil
				continue
			}
			want := fmt.Sprint(kinds[i])
			if hosts[i] == "" {
				want = ""
			}
			if hosts[i] == "" || random.IntN(2) == 0 {
				hosts[i] = fmt.Sprint("host", step)
			}
			n := &Node{machine: Machine{StateHome: home}, plan: &plan{Config: Config{Name: hosts[i], Gossip: ":7946"}, roles: kinds[i]}, ring: ring, log: slog.New(slog.DiscardHandler)}
			n.plan.gossip, running[i] = netip.MustParseAddrPort("0.0.0.0:7946"), n
			testkit.Must(0, n.lockState())
			t.Cleanup(n.Close)
			if had, _ := os.ReadFile(n.plan.statePath("who")); string(had) != want {
				t.Fatalf("seed %d: at step %d, %v has the directory of %q", seed, step, kinds[i], had)
			}
			testkit.Must(0, os.WriteFile(n.plan.statePath("who"), fmt.Append(nil, kinds[i]), 0o600))
		}
	}
}
