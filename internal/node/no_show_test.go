package node

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/rtc/sdp"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestOffersThatNeverConnectCannotFillAPublicEdge(t *testing.T) {
	t.Parallel()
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

func TestATicketAdmitsNobodyButItsViewer(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("all", "origin,edge", func(c *Config) { c.Seats = 4 })
		c.publish(n, "game", 0)
		ticket := c.watchForTicket(n).ticket
		for range 3 {
			c.watch(n, "/whep/cup/game")
		}
		c.expect(c.offer(n, "/whep/cup/game?ticket="+ticket), http.StatusServiceUnavailable, signal.Full)
	})
}

// watchForTicket seats a viewer that plays, and returns its ticket.
func (c *cluster) watchForTicket(door *Node) ticketed {
	c.Helper()
	spy := ticketSpy(make(chan ticketed, 16))
	viewer := testkit.Must(client.Watch(c.Context(), door.self.URL+"/whep/cup/game",
		client.WatchOptions{Token: c.token(token.Watch, "cup"), HTTPClient: &http.Client{Transport: spy}}))
	c.Cleanup(viewer.Close)
	c.play(viewer, 0)
	return <-spy
}

// ticketed is a ticket, and the offer that it was issued on.
type ticketed struct{ ticket, offer string }

type ticketSpy chan ticketed

func (s ticketSpy) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(r)
	if err == nil && response.StatusCode == http.StatusCreated {
		s <- ticketed{response.Header.Get("Spillway-Ticket"), string(testkit.Must(io.ReadAll(testkit.Must(r.GetBody()))))}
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

// flood has some callers post an offer again 100 ms after each answer, until stop is called. That returns how often they were told `full`.
func (c *cluster) flood(callers int, url, offer string) (stop func() (fulls int64)) {
	var all sync.WaitGroup
	var over atomic.Bool
	var fulls atomic.Int64
	bearer := "Bearer " + c.token(token.Watch, token.AnyBroadcast)
	for range callers {
		all.Go(func() {
			for ; !over.Load(); time.Sleep(100 * time.Millisecond) {
				if c.do(http.MethodPost, url, offer, "Content-Type", "application/sdp", "Authorization", bearer).reason == signal.Full {
					fulls.Add(1)
				}
			}
		})
	}
	return func() int64 {
		over.Store(true)
		all.Wait()
		return fulls.Load()
	}
}

// The flood shares its address with the viewers, as all do behind a balancer. At a public edge nothing else tells them apart either.
func TestViewersGetEverySeatThroughAFloodOfOffersThatNeverConnect(t *testing.T) {
	t.Parallel()
	const seats = 8
	for name, flood := range map[string]struct {
		callers, seated       int
		lead                  time.Duration
		mimics, ticket, stock bool
	}{
		"one caller":               {callers: 1, lead: 6 * time.Second},
		"four":                     {callers: 4, lead: 6 * time.Second},
		"sixty":                    {callers: 60, lead: 6 * time.Second},
		"more than the line holds": {callers: 300, seated: 6, lead: time.Second},
		"in its first moment":      {callers: 60, seated: 5, lead: 50 * time.Millisecond},
		"for the last seat":        {callers: 20, seated: 7, lead: 2 * time.Second},
		"that mimics our clients":  {callers: 10, seated: 4, lead: 2 * time.Second, mimics: true},
		"that has a ticket":        {callers: 10, seated: 5, lead: 2 * time.Second, ticket: true},
		"stock viewers":            {callers: 60, seated: 4, lead: 2 * time.Second, stock: true},
		"stock viewers, mimicked":  {callers: 10, seated: 4, lead: 2 * time.Second, stock: true, mimics: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) {
				c := newCluster(t)
				n := c.add("all", "origin,edge", func(c *Config) { c.Public, c.Seats = !flood.stock, seats })
				c.publish(n, "game", 0)
				url, offer, options := n.self.URL+"/whep/cup/game", viewerOffer, client.WatchOptions{Token: c.token(token.Watch, "cup")}
				query := ""
				for range flood.seated {
					if seen := c.watchForTicket(n); flood.ticket {
						query, offer = "?ticket="+seen.ticket, strings.Replace(seen.offer, sdp.AsksAgain, "x", 1)
					}
				}
				if flood.mimics {
					offer = strings.Replace(offer, "m=", "a="+sdp.AsksAgain+"\r\nm=", 1)
				}
				if flood.stock {
					options.HTTPClient = &http.Client{Transport: editedOffers(func(offer string) string { return strings.Replace(offer, sdp.AsksAgain, "x", 1) })}
				}
				defer c.flood(flood.callers, url+query, offer)()
				time.Sleep(flood.lead)
				for i := range seats - flood.seated {
					began := time.Now()
					options.Token = testkit.Must(token.Sign(testkit.Must(secret.Load(c.secretFile)), token.Scope{Action: token.Watch, Broadcast: "cup"}, began.Add(time.Duration(i+2)*time.Hour)))
					viewer, err := client.Watch(c.Context(), url, options)
					if err != nil {
						t.Fatalf("viewer %d: %v", i, err)
					}
					c.Cleanup(viewer.Close)
					if c.play(viewer, 0); time.Since(began) > 3*time.Second {
						t.Errorf("viewer %d took %v", i, time.Since(began))
					}
				}
				c.expect(c.offer(n, "/whep/cup/game"), http.StatusServiceUnavailable, signal.Full)
			})
		})
	}
}

func TestAFloodCannotKeepAStatedPathBooked(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("all", "origin,edge", func(c *Config) { c.Public, c.MaxMbit = true, 20 })
		c.publish(n, "game", 0)
		time.Sleep(2 * time.Second)
		stop := c.flood(4, n.self.URL+"/whep/cup/game", viewerOffer)
		defer stop()
		time.Sleep(3 * time.Second)
		for range 15 {
			began := time.Now()
			if c.watch(n, "/whep/cup/game"); time.Since(began) > 3*time.Second {
				t.Errorf("a viewer took %v", time.Since(began))
			}
		}
		if fulls := stop(); fulls > 0 {
			t.Errorf("%d offers were told that the path is full", fulls)
		}
	})
}

func TestAFloodThroughAnotherDoorIsNeverToldFull(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, threeSeats := newCluster(t), func(c *Config) { c.Public, c.Seats = true, 3 }
		door := c.add("origin", "origin", threeSeats)
		c.add("first", "edge", threeSeats)
		c.add("second", "edge", threeSeats)
		c.publish(door, "game", 0)
		stop := c.flood(30, door.self.URL+"/whep/cup/game", viewerOffer)
		defer stop()
		time.Sleep(8 * time.Second)
		for range 5 {
			began := time.Now()
			if c.watch(door, "/whep/cup/game"); time.Since(began) > 3*time.Second {
				t.Errorf("a viewer took %v", time.Since(began))
			}
		}
		if fulls := stop(); fulls > 0 {
			t.Errorf("%d offers were told that five viewers fill six seats", fulls)
		}
	})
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

func TestAnAnswerSaysHowLongItsOfferWasHeld(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("all", "origin,edge", func(c *Config) { c.Seats = 1 })
		c.publish(n, "game", 0)
		held := func() string {
			return c.expect(c.offer(n, "/whep/cup/game"), http.StatusCreated, "").header.Get("Spillway-Held")
		}
		if prompt := held(); prompt != "" {
			t.Errorf("a prompt answer says %q", prompt)
		}
		began := time.Now()
		stated, _ := time.ParseDuration(held() + "ms")
		if took := time.Since(began); stated < time.Second || (took-stated).Abs() > 20*time.Millisecond {
			t.Errorf("an offer that waited %v for a seat to lapse was held for %v", took, stated)
		}
	})
}
