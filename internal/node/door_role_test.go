package node

import (
	"bytes"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/survey"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestDoorsApartCarryNoMediaAndNameNoEdge(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin, relay := c.add("origin", "origin"), c.add("relay", "relay")
		stated := c.add("stated", "edge", func(c *Config) { c.NoDoor, c.MaxPackets, c.Seats = true, 50_000, 1 })
		c.add("unstated", "edge", func(c *Config) { c.NoDoor, c.Seats = true, 1 })
		door, other := c.add("door-1", "door"), c.add("door-2", "door")
		c.publish(door, "game", 0)
		c.watch(door, "/whep/cup/game")
		c.watch(other, "/whep/cup/game")
		if stated.listeners.http != nil || door.endpoint != nil || len(door.trees) > 0 {
			t.Error("the edge has a front door, or the door has media")
		}
		links := c.expect(c.offer(door, "/whep/cup/game"), 503, signal.Full).header.Values("Link")
		if len(links) != 1 || !strings.Contains(links[0], other.self.URL) {
			t.Errorf("the other doors are %q", links)
		}

		var reports []status.Node
		for _, n := range c.nodes {
			reports = append(reports, n.report())
		}
		var table bytes.Buffer
		if err := status.Sum(time.Now(), "door-1", reports).WriteTable(&table); err != nil || !regexp.MustCompile(`Capacity unknown: +unstated \(`).Match(table.Bytes()) {
			t.Errorf("%v:\n%s", err, &table)
		}
		c.expect(c.do(http.MethodGet, "http://"+door.plan.admin.String()+"/metrics", ""), 200, "")

		relay.Close()
		time.Sleep(2 * survey.RemoteLoadLife)
		c.eventually("the door hears of the edges from the origin", func() bool { return door.state() == status.Ready && len(door.hints()) == 2 })
		origin.Close()
		c.eventually("the door is unfed", func() bool { return door.state() == status.Unfed })
		<-door.Drain()
	})
}
