package node

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestADrainedDoorOfAFullFleetSaysSo(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"origin", "relay", "edge", "origin,edge"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) {
				c := newCluster(t)
				origin := c.add("origin", "origin")
				c.add("edge", "edge", func(config *Config) { config.Seats = 1 })
				drained := c.add("drained", role)
				c.publishAt(origin, "origin", "game", 0)
				<-drained.Drain()
				c.watch(drained, "/whep/cup/game")
				for range 10 {
					time.Sleep(time.Second)
					c.expect(c.offer(drained, "/whep/cup/game"), http.StatusServiceUnavailable, signal.Full)
				}
			})
		})
	}
}

func TestADoorIsNotReadyWhileEveryEdgeThatItMayUseIsDrained(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		here := func(config *Config) { config.Zone, config.ZoneOnly = "here", true }
		origin := c.add("origin", "origin", here)
		first, second := c.add("first", "edge", here), c.add("second", "edge", here)
		c.add("abroad", "edge")
		c.publish(origin, "game", 0)
		ready := func() bool { return c.do(http.MethodGet, origin.self.URL+"/readyz", "").status == http.StatusOK }
		<-first.Drain()
		c.stays("it is ready", 3*time.Second, ready)
		<-second.Drain()
		time.Sleep(time.Second)
		c.stays("it is not ready", 3*time.Second, func() bool { return !ready() })
	})
}

func TestGoodbyesForAnEdgeThatHangsKeepNobodyElseFromADoor(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin := c.add("origin", "origin")
		c.add("hung", "edge")
		c.add("other", "edge")
		door := c.add("door", "edge", func(config *Config) { config.CallVia = map[string]string{"hung": c.void()} })
		c.publish(origin, "game", 0)
		var goodbyes sync.WaitGroup
		for range 5000 {
			goodbyes.Go(func() { c.do(http.MethodDelete, door.self.URL+"/session/hung/any", "") })
			time.Sleep(100 * time.Microsecond)
		}
		session := c.expect(c.offer(door, "/whep/cup/game?edge=other"), http.StatusCreated, "").header.Get("Location")
		c.expect(c.do(http.MethodDelete, door.self.URL+session, ""), http.StatusOK, "")
		goodbyes.Wait()
	})
}
