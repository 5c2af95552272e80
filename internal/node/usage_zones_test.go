package node

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestUsageOutlastsTheZoneOfAllOrigins(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		in := func(zone string) func(*Config) { return func(config *Config) { config.Zone = zone } }
		lost := []*Node{c.add("one", "origin", in("a")), c.add("two", "origin", in("a")), c.add("edge", "edge", in("a"))}
		c.add("far-1", "door", in("b"))
		last := c.add("far-2", "door", in("b"))
		c.publish(lost[0], "game", 0)
		c.comeAndGo(lost[2], "/whep/cup/game", 2)
		time.Sleep(10 * time.Second)
		for _, n := range lost {
			n.Close()
		}
		time.Sleep(time.Minute)
		all, _, err := last.collector.Usage(c.Context())
		if testkit.Must(0, err); len(all) != 1 || all[0].Sessions != 2 {
			t.Errorf("the other zone has %+v", all)
		}
	})
}
