package node

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/ops/audience"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/senders"
)

// These tests compare what the operator's tools say with what then happens.

func (c *cluster) check(n *Node, viewers int, measure time.Duration) string {
	var text strings.Builder
	testkit.Must(0, testkit.Must(status.Client{URL: n.adminURL()}.Check(c.Context(), viewers, measure)).WriteTable(&text))
	return text.String()
}

func TestACheckCountsTheViewersThatTheEdgesThenAdmit(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		edge    func(*Config)
		streams string
		audio   link.Rate
		layers  []senders.Layer
	}{
		"layers":       {func(c *Config) { c.MaxMbit = 3 }, "game", 0, []senders.Layer{{Rate: 100 * link.Kbit}, {Rate: 500 * link.Kbit}}},
		"lower layers": {func(c *Config) { c.MaxMbit, c.WhenFull = 2, "lower" }, "game", 0, []senders.Layer{{Rate: 200 * link.Kbit}, {Rate: 500 * link.Kbit}}},
		"packets":      {func(c *Config) { c.MaxMbit, c.MaxPackets = 1000, 600 }, "game", 0, []senders.Layer{{Rate: 400 * link.Kbit}}},
		"audio":        {func(c *Config) { c.MaxMbit = 2 }, "game", 96 * link.Kbit, []senders.Layer{{Rate: 100 * link.Kbit}}},
		"streams":      {func(c *Config) { c.MaxMbit = 3 }, "game,cam1,cam2", 0, []senders.Layer{{Rate: 150 * link.Kbit}}},
		"reserve":      {func(c *Config) { c.MaxMbit, c.ReserveEdges = 3, 1 }, "game", 0, []senders.Layer{{Rate: 200 * link.Kbit}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) {
				c := newCluster(t)
				origin, edge := c.add("origin", "origin"), c.add("one", "edge", test.edge)
				other := c.add("two", "edge", test.edge)
				for stream := range strings.SplitSeq(test.streams, ",") {
					c.Cleanup(testkit.Must(senders.Start(c.Context(),
						senders.Options{Doors: []string{origin.self.URL}, Broadcast: "cup", Token: c.token(token.Publish, "cup")},
						senders.Config{Stream: stream, FrameRate: 15, Audio: test.audio, Layers: test.layers, Keyframes: senders.Keyframes{Every: time.Second}})).Close)
				}
				time.Sleep(6 * time.Second)
				promised := 1
				for !strings.Contains(c.check(origin, promised+1, 0), "it has room for") {
					promised++
				}
				if edge.plan.ReserveEdges == 0 {
					<-other.Drain()
				}
				admitted := 0
				for ; ; admitted++ {
					viewer, err := client.Watch(c.Context(), origin.self.URL+"/whep/cup?streams="+test.streams, client.WatchOptions{Token: c.token(token.Watch, "cup")})
					if err != nil {
						c.wantLines(err.Error(), "503 (full):")
						break
					}
					c.Cleanup(viewer.Close)
					c.keepWatching(viewer)
					time.Sleep(time.Second + 10*time.Second*time.Duration(len(test.layers)-1)) // one that has settled keeps its layer
				}
				if admitted < promised || admitted > promised*3/2 {
					t.Errorf("the check passes %d viewers, and %d get in", promised, admitted)
				}
			})
		})
	}
}

func TestTheLossOfANodeDoesWhatTheViewSaid(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) {
				c, dice := newCluster(t), rand.New(rand.NewPCG(seed, 0))
				config := localConfig("desk", "relay") // the only voter, so it stays
				config.NoDoor = true
				desk := c.start(config)
				c.nodes = append(c.nodes, desk)
				first := c.add("first", "origin")
				for i := range 1 + dice.IntN(3) {
					roles := []string{"origin", "edge", "origin,edge"}[max(dice.IntN(3), 1-i)]
					c.add(fmt.Sprint("node-", i), roles, func(c *Config) { c.NoDoor = dice.IntN(3) == 0 })
				}
				encoders := map[*Node]*client.Publisher{}
				for i, n := range c.nodes {
					if n == first || n.origin != nil && dice.IntN(4) > 0 {
						encoders[n] = c.encode(first, fmt.Sprintf("?origin=%s&priority=%d", n.plan.Name, -i), byte(i), 0)
						time.Sleep(3 * time.Second)
					}
				}
				lost := c.nodes[1+dice.IntN(2)]
				outage := c.survey(desk).Without([]string{lost.plan.Name})
				if lost.Close(); encoders[lost] != nil {
					encoders[lost].Close() // as a stock encoder, it does not publish again
				}
				time.Sleep(10 * time.Second)
				plays := slices.ContainsFunc(c.nodes, func(door *Node) bool {
					ctx, cancel := context.WithTimeout(c.Context(), 5*time.Second)
					defer cancel()
					viewer, err := client.Watch(ctx, door.self.URL+"/whep/cup/game", client.WatchOptions{Token: c.token(token.Watch, "cup")})
					if err == nil {
						defer viewer.Close()
						_, err = viewer.Next(ctx)
					}
					return err == nil
				})
				if plays != (len(outage.Lacks)+len(outage.Interrupted) == 0) {
					t.Errorf("the view said %+v of %s, and a newcomer plays: %v", outage, lost.plan.Name, plays)
				}
			})
		})
	}
}

func TestACheckJudgesTheFleetAsItIsAfterItHasMeasured(t *testing.T) {
	t.Parallel()
	for i, want := range []string{"FAIL, cup/game: it has no standby at another origin", "FAIL, cup/game: it has lost all its senders during the check"} {
		dying := i + 1
		t.Run(fmt.Sprint(dying), func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				c := newCluster(t)
				one, two := c.add("one", "origin"), c.add("two", "origin,edge")
				primary := c.encode(two, "?origin=one&priority=2", 1, 0)
				time.Sleep(3 * time.Second)
				encoders := []*client.Publisher{primary, c.encode(two, "?origin=two&priority=1", 2, 0)}
				time.Sleep(3 * time.Second)
				for _, encoder := range encoders[:dying] {
					time.AfterFunc(5*time.Second, encoder.Close)
				}
				c.wantLines(c.check(one, 0, 20*time.Second), want)
			})
		})
	}
}

func TestATwinOfTheSenderOnAirIsNoSpare(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		one, two := c.add("one", "origin"), c.add("two", "origin,edge")
		wantSpares := func(standbys, spares int) {
			t.Helper()
			time.Sleep(6 * time.Second)
			c.wantLines(c.do(http.MethodGet, two.adminURL()+"/metrics", "").body,
				fmt.Sprintf(`spillway_standby_senders{stream="cup/game"} %d`, standbys), fmt.Sprintf(`spillway_spare_senders{stream="cup/game"} %d`, spares))
		}
		c.encode(one, "?origin=one&priority=2&twins=truck", 1, 0)
		time.Sleep(3 * time.Second)
		c.encode(one, "?origin=two&priority=2&twins=truck", 1, 0)
		wantSpares(1, 0)
		c.encode(one, "?origin=two&priority=1&twins=van", 2, 0)
		wantSpares(2, 1)
	})
}

func TestADrainWaitsWhileItWouldStrandStockPlayers(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin := c.add("origin", "origin")
		old := []*Node{c.add("a", "edge"), c.add("b", "edge"), c.add("c", "edge")}
		c.publish(origin, "game", 0)
		time.Sleep(5 * time.Second)
		c.watchAsStock(origin, "?edge=a")
		c.add("new", "edge")
		risks := func(n *Node) ([]string, error) {
			time.Sleep(5 * time.Second)
			ctx, cancel := context.WithTimeout(c.Context(), 3*time.Second)
			defer cancel()
			return status.Client{URL: origin.adminURL()}.DrainRisks(ctx, n.plan.Name)
		}
		if got, err := risks(old[0]); err != nil || len(got) > 0 {
			t.Errorf("with two backups: %q, %v", got, err)
		}
		for _, n := range old[1:] {
			<-n.Drain()
		}
		old[1].Close()
		if _, err := risks(old[0]); err == nil || !strings.Contains(err.Error(), "1 stock players know no other edge") {
			t.Errorf("with none: %v", err)
		}
		c.wantLines(c.drainRisks(origin, "a"), "stock players have no backup")
		config := old[1].plan.Config
		config.Gossip, config.Link, config.Media = old[1].fleet.Addr(), old[1].self.Link.String(), old[1].plan.media.String()
		c.start(config)
		time.Sleep(10 * time.Second)
		if got, err := risks(old[0]); err != nil || len(got) > 0 {
			t.Errorf("with one back: %q, %v", got, err)
		}
	})
}

func TestADrainingDoorMovesTheRelayedViewersWhoCanMove(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		door, edge := c.add("origin", "origin"), c.add("edge", "edge")
		c.publish(door, "game", 0)
		var location firstLocation
		ours := c.watchOn(c.tokenFor("eve", token.Watch), door, "/whep/cup/game", &location)
		c.play(ours, 3*time.Second)
		movable, stock := strings.TrimPrefix(*location.path.Load(), "/session/"), strings.TrimPrefix(c.watchAsStock(door, ""), "/session/")
		began := time.Now()
		emptyRelay(c.Context(), func() []string { return slices.DeleteFunc([]string{movable, stock}, door.door.SessionEnded) }, door.door.AskToLeaveRelay)
		if took := time.Since(began); took >= relayWithin || !door.door.SessionEnded(movable) || door.door.SessionEnded(stock) {
			t.Errorf("after %v, the edge has %d viewers", took, edge.report().Viewers)
		}
		c.play(ours, time.Second)
	})
}

func TestTheCountOfViewersHoldsWhileTheyChangeEdges(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		const viewers = 9
		c := newCluster(t)
		origin := c.add("origin", "origin")
		edges := []*Node{c.add("a", "edge"), c.add("b", "edge"), c.add("c", "edge"), c.add("d", "edge")}
		c.publish(origin, "game", 0)
		for range viewers {
			c.keepWatching(c.watch(origin, "/whep/cup/game"))
		}
		time.Sleep(5 * time.Second)
		for i, edge := range edges[:3] {
			if i == 1 {
				go edge.Close()
			} else {
				edge.Drain()
			}
			for until := time.Now().Add(8300 * time.Millisecond); time.Now().Before(until); time.Sleep(200 * time.Millisecond) {
				if got := origin.collector.Own(audience.Query{}).Broadcasts[0].Gauges.Viewers; got != viewers {
					t.Fatalf("as %s goes, the fleet counts %d viewers", edge.plan.Name, got)
				}
			}
		}
	})
}

// keepWatching reads a viewer's frames until it ends.
func (c *cluster) keepWatching(viewer *client.Viewer) {
	go func() {
		for err := error(nil); err == nil; {
			_, err = viewer.Next(c.Context())
		}
	}()
}

// See journal/bugs/counts-stray-in-a-fault.md.
func TestTheViewersOfAKilledSenderSoonStopCounting(t *testing.T) {
	t.Parallel()
	const reason = "the viewer still counts"
	if testkit.ExpectFailure(t, reason) {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("solo", "origin,edge")
		sender := c.publish(n, "game", 0)
		c.keepWatching(c.watch(n, "/whep/cup/game"))
		time.Sleep(3 * time.Second)
		sender.Restart(time.Minute, false)
		if time.Sleep(8 * time.Second); n.collector.Own(audience.Query{}).Broadcasts[0].Gauges.Viewers > 0 {
			t.Error(reason)
		}
	})
}
