package node

import (
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/statefile"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/ops/orders"
	"spillway.example/spillway/internal/ops/usage"
	"spillway.example/spillway/internal/sim/virtual"
)

// seatedNode has claimed its default directory. It has no --name, and its secret is in the variable.
func seatedNode(home, host, gossip, key string) *Node {
	n := &Node{machine: Machine{StateHome: home}, plan: &plan{Config: Config{Name: host, Gossip: gossip}}, ring: testkit.Must(secret.Parse(key)), log: slog.New(slog.DiscardHandler)}
	n.plan.gossip = netip.MustParseAddrPort(gossip)
	testkit.Must(0, n.lockState())
	return n
}

func TestANodeFindsItsDirectoryUnderANewSecretOrHostName(t *testing.T) {
	home, a, b, c := t.TempDir(), secret.Generate(), secret.Generate(), secret.Generate()
	start := func(host, gossip, key, want, who string) *Node {
		t.Helper()
		n := seatedNode(home, host, gossip, key)
		if had, err := os.ReadFile(n.plan.statePath("who")); n.plan.StateDir != filepath.Join(home, want) || err == nil && string(had) != who {
			t.Errorf("%s has %s, which is that of %q", who, n.plan.StateDir, had)
		}
		testkit.Must(0, os.WriteFile(n.plan.statePath("who"), []byte(who), 0o600))
		return n
	}
	first := start("h", "0.0.0.0:1", a, "h", "first")
	start("h", "0.0.0.0:2", a, "h+2", "namesake").Close()
	first.Close()
	start("h", "0.0.0.0:2", a, "h+2", "namesake").Close() // they start in the other order
	start("h", "0.0.0.0:3", c, "h+3", "stranger").Close()
	start("h", "0.0.0.0:1", b, "h", "first").Close()
	start("i", "0.0.0.0:1", b, "i", "first").Close()
	start("j", "0.0.0.0:1", secret.Generate(), "j", "first").Close()
	if directories := testkit.Must(os.ReadDir(home)); len(directories) != 3 {
		t.Errorf("three nodes have left %v", directories)
	}
}

// Release 0.8.0 stored no seat, and a container gets a new host name with the new release.
func TestANodeTakesUsageAndOrdersFromItsFleetsDirectoryWithoutASeat(t *testing.T) {
	home, key := t.TempDir(), secret.Generate()
	start := func(host string) *Node {
		n := seatedNode(home, host, "0.0.0.0:1", key)
		testkit.Must(0, n.openUsage())
		testkit.Must(0, n.readOrders())
		return n
	}
	old := start("old")
	old.usage.Merge(usage.Entry{Broadcast: "cup", UsedAt: time.Now().Unix(), Bytes: 7})
	var order orders.Order
	order.Broadcast, order.Stamp = "private", 1
	old.savedOrders.Merge(order)
	old.Close()
	testkit.Must(0, statefile.File[[]string]{Path: old.plan.statePath("owner.json"), Version: 1}.Save(old.ring.Marks()))
	n := start("new")
	defer n.Close()
	if n.usage.Empty() || n.savedOrders.Empty() {
		t.Errorf("it has the usage %v and the orders %v", n.usage.All(), n.savedOrders.All())
	}
}

func TestADamagedLedgerKeepsItsWholeLinesAndALoneNodeSaysSo(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, config := newCluster(t), localConfig("all", "origin,edge")
		config.StateDir = t.TempDir()
		n := c.start(config)
		for _, broadcast := range []string{"a", "b", "c"} {
			n.usage.Merge(usage.Entry{Broadcast: broadcast, UsedAt: time.Now().Unix(), Bytes: 7})
			testkit.Must(0, n.usage.Save())
		}
		n.Close()
		text := testkit.Must(os.ReadFile(n.plan.statePath(usageFile)))
		text[len(text)/2] ^= 1
		c.write(n.plan.statePath(usageFile), string(text))
		for _, want := range [][]string{{"all"}, {"all"}, nil} {
			c.nodes = nil
			if n = c.start(config); want == nil {
				testkit.Must(0, os.Remove(n.usageDamage()))
			}
			time.Sleep(5 * time.Second)
			if all, unreached, err := n.collector.Usage(c.Context()); len(all) != 2 || !slices.Equal(unreached, want) {
				t.Errorf("got %v without %v, and %v", all, unreached, err)
			}
			n.Close()
		}
	})
}
