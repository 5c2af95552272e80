package node

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/sim/virtual"
)

// Until the first are overdue, they are the same as a crowd's.
func TestOffersThatNeverConnectCannotFillAPublicEdge(t *testing.T) {
	if testkit.ExpectFailure(t, "they hold every seat") {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("all", "origin,edge", func(c *Config) { c.Public, c.Seats = true, 2 })
		c.publish(n, "game", 0)
		for range 50 {
			if c.offer(n, "/whep/cup/game").reason == signal.Full {
				t.Fatal("they hold every seat")
			}
		}
	})
}

// They share their address with the viewers, as all do behind a balancer. Only their first lapse tells them from a crowd's.
func TestOffersThatNeverConnectCannotKeepAPublicEdgeFull(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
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
	})
}

func TestOffersThatNeverConnectCannotKeepAnEdgeThatDoorsPassOver(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		const seats = 3
		c := newCluster(t)
		n := c.add("all", "origin,edge", func(c *Config) { c.Public, c.Seats = true, seats })
		c.publish(n, "game", 0)
		for range seats { // it refuses none
			c.expect(c.offer(n, "/whep/cup/game"), http.StatusCreated, "")
		}
		c.eventually("they have lapsed", func() bool { return n.edge.Load().Viewers == 0 })
		for range 2 * seats {
			c.expect(c.offer(n, "/whep/cup/game"), http.StatusCreated, "")
		}
	})
}

func TestOffersThatNeverConnectedCostTheirAddressNoSeat(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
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
	})
}

func TestTheTicketOfAViewerThatNeverPlayedTakesNoMoversSeat(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("all", "origin,edge", func(c *Config) { c.Seats = 4 })
		door := c.add("door", "origin")
		c.publish(n, "game", 0)
		offer := func(query string) string {
			return c.expect(c.offer(n, "/whep/cup/game"+query), http.StatusCreated, "").header.Get("Spillway-Ticket")
		}
		ticket := offer("")
		moved := offer("?ticket=" + ticket)
		c.eventually("their seats have lapsed", func() bool { return n.edge.Load().Viewers == 0 })
		for range 4 {
			c.watch(n, "/whep/cup/game")
		}
		for _, ticket := range []string{ticket, moved} {
			c.expect(c.offer(n, "/whep/cup/game?ticket="+ticket), http.StatusServiceUnavailable, signal.Full)
			c.eventually("it has left no seat taken", func() bool { return n.edge.Load().Viewers == 4 })
			c.eventually("another door refuses it too", func() bool { return c.offer(door, "/whep/cup/game?ticket="+ticket).reason == signal.Full })
		}
	})
}

// A friend who shows it is, to every node, the viewer itself on another network.
func TestATicketAdmitsNobodyButItsViewer(t *testing.T) {
	if testkit.ExpectFailure(t, "got 201 v=0") {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("all", "origin,edge", func(c *Config) { c.Seats = 4 })
		c.publish(n, "game", 0)
		ticket := c.watchForTicket(n)
		for range 3 {
			c.watch(n, "/whep/cup/game")
		}
		c.expect(c.offer(n, "/whep/cup/game?ticket="+ticket), http.StatusServiceUnavailable, signal.Full)
	})
}

// watchForTicket seats a viewer that plays, and returns its ticket.
func (c *cluster) watchForTicket(door *Node) string {
	c.Helper()
	spy := ticketSpy(make(chan string, 16))
	viewer := testkit.Must(client.Watch(c.Context(), door.self.URL+"/whep/cup/game",
		client.WatchOptions{Token: c.token(token.Watch, "cup"), HTTPClient: &http.Client{Transport: spy}}))
	c.Cleanup(viewer.Close)
	c.play(viewer, 0)
	return <-spy
}

type ticketSpy chan string

func (s ticketSpy) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(r)
	if err == nil && response.StatusCode == http.StatusCreated {
		s <- response.Header.Get("Spillway-Ticket")
	}
	return response, err
}

func TestBlockedViewersLeaveACrowdItsPromiseOfASeat(t *testing.T) {
	t.Parallel()
	for name, blocked := range map[string]struct {
		viewers, playing, tries int
		ago                     time.Duration
	}{
		"two took the last seats": {viewers: 2, playing: 4, tries: 1},
		"two keep trying":         {viewers: 2, playing: 4, tries: 3},
		"they hold half":          {viewers: 6, playing: 5, tries: 3},
		"they hold all":           {viewers: 6, tries: 3},
		"they once took them all": {viewers: 6, tries: 1, ago: 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) {
				c := newCluster(t)
				n := c.add("all", "origin,edge", func(c *Config) { c.Public, c.Seats = true, blocked.playing+blocked.viewers })
				c.publish(n, "game", 0)
				for range blocked.playing {
					c.watch(n, "/whep/cup/game")
				}
				offerForEachFreeSeat := func() {
					for range blocked.viewers {
						c.expect(c.offer(n, "/whep/cup/game"), http.StatusCreated, "")
					}
				}
				for range blocked.tries {
					offerForEachFreeSeat()
					c.eventually("they have lapsed", func() bool { return n.edge.Load().Viewers == blocked.playing })
				}
				time.Sleep(blocked.ago + 100*time.Millisecond)
				const promise = 1500 * time.Millisecond
				began := time.Now()
				offerForEachFreeSeat()
				if reply := c.offer(n, "/whep/cup/game"); reply.status != http.StatusCreated || time.Since(began) < promise {
					c.expect(reply, http.StatusServiceUnavailable, signal.Full)
				}
				if took := time.Since(began); took > promise+200*time.Millisecond {
					t.Errorf("one more is answered only after %v", took)
				}
			})
		})
	}
}

func TestOffersThatNeverConnectCannotKeepTheLastSeats(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		const seats = 5
		c := newCluster(t)
		n := c.add("all", "origin,edge", func(c *Config) { c.Public, c.Seats = true, seats })
		c.publish(n, "game", 0)
		for range seats - 1 {
			c.watch(n, "/whep/cup/game")
		}
		for range 2 {
			c.expect(c.offer(n, "/whep/cup/game"), http.StatusCreated, "")
			c.eventually("it has lapsed", func() bool { return n.edge.Load().Viewers == seats-1 })
		}
		for range 2 {
			c.expect(c.offer(n, "/whep/cup/game"), http.StatusCreated, "")
		}
	})
}

// Each caller sends its next offer as soon as it has an answer. Many would fill the line as well as the seats.
func TestViewersGetInThroughAFloodOfOffersThatNeverConnect(t *testing.T) {
	t.Parallel()
	for _, callers := range []int{1, 4, 60} {
		t.Run(fmt.Sprint(callers), func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) {
				const seats = 8
				c := newCluster(t)
				n := c.add("all", "origin,edge", func(c *Config) { c.Public, c.Seats = true, seats })
				c.publish(n, "game", 0)
				var flood sync.WaitGroup
				var over atomic.Bool
				defer flood.Wait()
				defer over.Store(true)
				for range callers {
					flood.Go(func() {
						for ; !over.Load(); time.Sleep(100 * time.Millisecond) {
							c.offer(n, "/whep/cup/game")
						}
					})
				}
				time.Sleep(6 * time.Second)
				for range seats {
					began := time.Now()
					if c.watch(n, "/whep/cup/game"); time.Since(began) > 3*time.Second {
						t.Errorf("a viewer took %v", time.Since(began))
					}
				}
			})
		})
	}
}

func TestADoorWaitsForAnEdgeThatHoldsItsOfferInLine(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, oneSeat := newCluster(t), func(c *Config) { c.Public, c.Seats = true, 1 }
		origin, taken, heldInVain := c.add("origin", "origin", oneSeat), c.add("taken", "edge", oneSeat), c.add("held", "edge", oneSeat)
		c.publish(origin, "game", 0)
		c.watch(taken, "/whep/cup/game?edge=taken")
		time.Sleep(2 * time.Second)
		c.expect(c.offer(heldInVain, "/whep/cup/game"), http.StatusCreated, "")
		time.Sleep(600 * time.Millisecond)
		c.expect(c.offer(origin, "/whep/cup/game"), http.StatusCreated, "")
	})
}

func TestTheTicketOfAViewerThatNeverPlayedTakesNoMoversSeatAtAnEdgeWithALine(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		const seats = 8
		c := newCluster(t)
		n := c.add("all", "origin,edge", func(c *Config) { c.Seats = seats })
		c.publish(n, "game", 0)
		ticket := c.expect(c.offer(n, "/whep/cup/game"), http.StatusCreated, "").header.Get("Spillway-Ticket")
		c.eventually("its seat has lapsed", func() bool { return n.edge.Load().Viewers == 0 })
		for range seats - 2 {
			c.watch(n, "/whep/cup/game")
		}
		for range 2 {
			c.expect(c.offer(n, "/whep/cup/game"), http.StatusCreated, "")
		}
		time.Sleep(700 * time.Millisecond)
		began, queued := time.Now(), n.edge.Load().Queued
		if c.offer(n, "/whep/cup/game?ticket="+ticket); !queued || time.Since(began) < 700*time.Millisecond {
			t.Errorf("newcomers wait in line: %t; the ticket was answered after %v, before any of their seats came free", queued, time.Since(began))
		}
	})
}
