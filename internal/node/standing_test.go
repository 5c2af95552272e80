package node

import (
	"net/http"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/sim/virtual"
)

// stays fails the test unless the condition holds throughout.
func (c *cluster) stays(what string, d time.Duration, condition func() bool) {
	c.Helper()
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if !condition() {
			c.Fatalf("it did not stay so that %s", what)
		}
	}
}

func TestANodeWhoseSeedsAreDownServesAlone(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]struct {
		status int
		reason signal.Reason
	}{
		"silent":  {http.StatusServiceUnavailable, signal.Unavailable},
		"stopped": {http.StatusConflict, signal.NotLive},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) {
				c := newCluster(t)
				config := localConfig("lone", "origin,edge")
				if config.Join = []string{c.void()}; name == "stopped" {
					config.Join = []string{c.closedPort()}
				}
				lone := c.start(config)
				if name == "silent" {
					c.stays("it waits for its seeds", time.Second, func() bool { return lone.state() == status.Unfed })
				}
				c.eventually("it is ready", func() bool { return lone.state() == status.Ready })
				c.expect(c.offer(lone, "/whep/cup/game"), want.status, want.reason)
				listing := c.do(http.MethodGet, lone.self.URL+"/streams/cup", "", "Authorization", "Bearer "+c.token(token.Watch, "cup"))
				if (listing.status == http.StatusOK) != (want.reason == signal.NotLive) {
					t.Errorf("the list of streams is %d %s", listing.status, listing.body)
				}

				c.nodes = append(c.nodes, lone)
				c.publish(lone, "game", 0)
				c.watch(lone, "/whep/cup/game")
				c.expect(c.offer(lone, "/whep/cup/other"), want.status, want.reason)
			})
		})
	}
}

// closedPort returns an address that refuses connections. It is a connection's own end, so nothing else can listen there.
func (c *cluster) closedPort() string {
	conn := testkit.Must(c.host.Dial(c.Context(), c.void()))
	c.Cleanup(func() { conn.Close() })
	return conn.LocalAddr().String()
}

func TestAnOriginWhoseNameIsTakenTakesNoSenderUntilTheOtherHasGone(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		edge := c.start(localConfig("edge", "edge"))
		config := localConfig("origin", "origin")
		config.Join = []string{edge.fleet.Addr()}
		first := c.start(config)
		c.eventually("the edge is fed", func() bool { return edge.state() == status.Ready })

		second := c.start(config)
		c.eventually("the second knows of the conflict", second.fleet.Contested)
		c.stays("only the first takes senders", time.Second, func() bool {
			return first.trees[0].TakesSenders() && !second.trees[0].TakesSenders() && second.state() == status.Unfed
		})

		first.Close()
		c.eventually("the second is ready", func() bool { return second.state() == status.Ready })
		c.nodes = append(c.nodes, edge)
		c.publish(second, "game", 0)
	})
}

func TestANodeWithoutSeedsCallsNoLiveStreamNotLive(t *testing.T) {
	t.Parallel()
	for _, seeds := range []string{"none", "only itself", "a stopped one"} {
		t.Run(seeds, func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) {
				c := newCluster(t)
				earlier := c.add("restarted", "origin,edge")
				running := c.add("running", "origin,edge")
				earlier.drain.begun.Store(true) // so that the sender goes to the other
				c.publish(running, "game", 0)
				config := localConfig("restarted", "origin,edge")
				config.Gossip, config.Link = earlier.fleet.Addr(), earlier.self.Link.String()
				switch seeds {
				case "only itself":
					config.Join = []string{config.Gossip}
				case "a stopped one":
					config.Join = []string{c.closedPort()}
				}
				earlier.Close()
				restarted := c.start(config)
				c.eventually("it seats a viewer", func() bool {
					r := c.offer(restarted, "/whep/cup/game")
					if r.reason == signal.NotLive {
						t.Fatal("it called a live stream not live")
					}
					return r.status == http.StatusCreated
				})
			})
		})
	}
}

// twinFleet joins two halves, whose origins have one name, and returns the edge of the half without the sender.
func (c *cluster) twinFleet() (edge *Node, origins []*Node) {
	var edges []*Node
	for _, name := range []string{"first", "second"} {
		c.nodes = nil
		origins, edges = append(origins, c.add("twin", "origin")), append(edges, c.add(name, "edge"))
	}
	c.publish(origins[1], "game", 0)
	config := localConfig("between", "edge")
	config.Join = []string{edges[0].fleet.Addr(), edges[1].fleet.Addr()}
	c.start(config)
	c.eventually("both origins know of the conflict", func() bool { return origins[0].fleet.Contested() && origins[1].fleet.Contested() })
	c.eventually("the edge knows of it", func() bool { _, hidden := edges[0].fleet.HiddenOrigin(); return hidden })
	return edges[0], origins
}

var cupGame = media.StreamID{Broadcast: "cup", Stream: "game"}

func TestAnEdgeDoesNotSpeakForAnOriginWhoseNameAnotherHas(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		edge, origins := c.twinFleet()
		c.stays("it has doubts", 6*time.Second, func() bool { return edge.doubt(cupGame) != nil })
		origins[1].Close()
		c.eventually("it has none", func() bool { return edge.doubt(cupGame) == nil })
	})
}

func TestAnEdgeGetsTheStreamsOfTwoOriginsWithOneName(t *testing.T) {
	t.Parallel()
	if testkit.ExpectFailure(t, "lacks the stream") {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		edge, _ := newCluster(t).twinFleet()
		if time.Sleep(3 * time.Second); edge.edge.Live(cupGame) == nil {
			t.Error("it lacks the stream")
		}
	})
}
