package node

import (
	"net/http"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
)

// They share their address with the viewers, as all do behind a balancer. Only their first lapse tells them from a crowd's.
func TestOffersThatNeverConnectCannotKeepAPublicEdgeFull(t *testing.T) {
	t.Parallel()
	const seats = 3
	c := newCluster(t)
	n := c.add("all", "origin,edge", func(c *Config) { c.Public, c.Seats = true, seats })
	c.publish(n, "game", 0)
	c.eventually("they fill it", func() bool { return c.offer(n, "/whep/cup/game").reason == signal.Full })
	c.eventually("they have lapsed", func() bool { return n.edge.Load().Viewers == 0 })
	for range seats {
		for range 50 {
			c.expect(c.offer(n, "/whep/cup/game"), http.StatusCreated, "")
			time.Sleep(40 * time.Millisecond) // for longer in all than one would hold its seat
		}
		c.watch(n, "/whep/cup/game")
	}
	c.expect(c.offer(n, "/whep/cup/game"), http.StatusServiceUnavailable, signal.Full)
}

func TestOffersThatNeverConnectedCostTheirAddressNoSeat(t *testing.T) {
	t.Parallel()
	const seats = 12
	c := newCluster(t)
	n := c.add("all", "origin,edge", func(c *Config) { c.Public, c.Seats = true, seats })
	c.publish(n, "game", 0)
	for range 2 {
		for range seats {
			c.expect(c.offer(n, "/whep/cup/game"), http.StatusCreated, "")
		}
		c.eventually("they have lapsed", func() bool { return n.edge.Load().Viewers == 0 })
	}
}

// No node can ask an edge that has died whether a viewer played there, or has moved already.
func TestTheTicketOfAViewerThatNeverPlayedTakesNoMoversSeat(t *testing.T) {
	if testkit.ExpectFailure(t, "got 201 v=0") {
		return
	}
	c := newCluster(t)
	n := c.add("all", "origin,edge", func(c *Config) { c.Seats = 4 })
	c.publish(n, "game", 0)
	ticket := c.expect(c.offer(n, "/whep/cup/game"), http.StatusCreated, "").header.Get("Spillway-Ticket")
	c.eventually("its seat has lapsed", func() bool { return n.edge.Load().Viewers == 0 })
	for range 4 {
		c.watch(n, "/whep/cup/game")
	}
	c.expect(c.offer(n, "/whep/cup/game?ticket="+ticket), http.StatusServiceUnavailable, signal.Full)
}
