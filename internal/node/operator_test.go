package node

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestADoorThatAcceptsNoTokenIsNotReadyAndSaysWhyToAScrape(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, folder := newCluster(t), t.TempDir()
		voter := c.add("voter", "origin,edge", func(c *Config) { c.StateDir = folder })
		config := localConfig("door", "door")
		config.Join, config.Voters = []string{voter.fleet.Addr()}, []string{"127.0.0.1:1"}
		door := c.start(config)
		c.eventually("the door is fed", door.fed)
		get := func(path, shown string) response {
			return c.do(http.MethodGet, door.adminURL()+path, "", "Host", "door.example", "Authorization", "Bearer "+shown)
		}
		if got := get("/readyz", ""); got.status != http.StatusServiceUnavailable {
			t.Errorf("its probe gets %d %s", got.status, got.body)
		}
		metrics := get("/metrics", c.tokenFor("prometheus", token.Metrics)).body
		if c.wantLines(metrics, "spillway_revocation_store_bad 1"); strings.Contains(metrics, "spillway_members") {
			t.Error("a token that may be revoked reads all metrics")
		}
		c.expect(get("/metrics", "forged"), http.StatusUnauthorized, signal.Unauthorized)
		c.expect(get("/fleet.json", c.tokenFor("operator", token.Admin)), http.StatusServiceUnavailable, signal.Unavailable)
	})
}

func TestADrainWarnsOfAnotherEdgesLimitOnPackets(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin := c.add("origin", "origin")
		c.add("wide", "edge")
		c.add("narrow", "edge", func(c *Config) { c.MaxPackets = 100 })
		c.publish(origin, "game", 0)
		for range 12 {
			c.watch(origin, "/whep/cup/game?edge=wide")
		}
		time.Sleep(5 * time.Second)
		if fleet := c.survey(origin); len(fleet.DrainRisks("wide")) == 0 || fleet.SurvivedDeaths > 0 || len(fleet.DrainRisks("narrow")) > 0 {
			t.Errorf("the risks are %q, and %d deaths are survived, in %+v", fleet.DrainRisks("wide"), fleet.SurvivedDeaths, fleet.Nodes)
		}
	})
}
