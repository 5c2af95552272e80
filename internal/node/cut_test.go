package node

import (
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/sim/simnet"
	"spillway.example/spillway/internal/sim/virtual"
)

// void returns an address that takes connections and never answers.
func (c *cluster) void() string {
	listener := testkit.Must(c.host.Listen(netip.MustParseAddrPort(anyPort)))
	c.Cleanup(func() { listener.Close() })
	return listener.Addr().String()
}

// tap relays datagrams to a port in virtual time, from a port of its own for each client.
type tap struct {
	address  string
	answered bool
	cut      bool
}

func newTap(target netip.AddrPort) *tap {
	var front *simnet.Socket
	p, backs := new(tap), map[netip.AddrPort]*simnet.Socket{}
	front = virtual.Machine().Open(0, func(client netip.AddrPort, datagram []byte) {
		if backs[client] == nil {
			backs[client] = virtual.Machine().Open(0, func(_ netip.AddrPort, answer []byte) {
				if p.answered = true; !p.cut {
					front.Send(client, answer)
				}
			})
		}
		if !p.cut {
			backs[client].Send(target, datagram)
		}
	})
	p.address = front.Addr().String()
	return p
}

func TestADoorThatIsCutOffFromTheRoomNamesIt(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin := c.add("origin", "origin")
		roomy := c.add("roomy", "edge")
		door := c.add("door", "edge", func(config *Config) { config.Seats, config.CallVia = 1, map[string]string{"roomy": c.void()} })
		c.publish(origin, "game", 0)
		c.watch(origin, "/whep/cup/game?edge=door")
		refusedAs := func(reason signal.Reason) response {
			var r response
			c.eventually("the door says "+string(reason), func() bool { r = c.offer(door, "/whep/cup/game"); return r.reason == reason })
			return r
		}
		if first := refusedAs(signal.Unavailable).header.Get("Link"); !strings.Contains(first, roomy.self.URL) {
			t.Errorf("the first other door is %s", first)
		}
		c.watch(door, "/whep/cup/game")

		roomy.Close()
		refusedAs(signal.Full)
	})
}

func TestADoorWithoutAFeedSaysUnfedOnlyIfTheSilentEdgesWereGoneBefore(t *testing.T) {
	t.Parallel()
	for want, goneBefore := range map[signal.Reason]bool{signal.Unfed: true, signal.Unavailable: false} {
		t.Run(string(want), func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) {
				c := newCluster(t)
				origin := c.add("origin", "origin")
				other := c.add("other", "edge")
				door := c.add("door", "edge", func(config *Config) { config.CallVia = map[string]string{"other": c.void()} })
				if goneBefore {
					other.Close()
					c.eventually("the door has been fed since it lost the other", func() bool {
						at, lost := door.fleet.LostAt("other")
						return lost && door.lowest().FedAt() > at
					})
				}
				origin.Close()
				c.eventually("the door knows only of its own edge, which is closed", func() bool {
					return door.edge.Load().Closed && len(door.lowest().Edges()) == 1
				})
				c.expect(c.offer(door, "/whep/cup/game"), http.StatusServiceUnavailable, want)
			})
		})
	}
}

func TestAnEdgeThatGetsSomeOfAViewersStreamsIsBetterThanNone(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		near, far := c.add("near", "origin"), c.add("far", "origin")
		whole := c.add("whole", "edge", func(config *Config) { config.Seats = 3 })
		c.publishAt(near, "near", "game", 0)
		c.publishAt(far, "far", "cam", 0)
		hole := fixPort(anyPort)
		cut := c.add("cut", "edge", func(config *Config) { config.Via = map[string]string{"far": hole} })
		c.eventually("the edge has long known what it lacks", func() bool {
			since, lacked := cut.lowest().LackedSince(media.StreamID{Broadcast: "cup", Stream: "cam"})
			return lacked && mono.Now().Sub(since) > 2*time.Second
		})
		const both = "/whep/cup?streams=game,cam&edge=cut"
		ticket := ""
		for i, want := range []string{"whole", "whole", "cut"} { // it never connects
			r := c.expect(c.offer(cut, both+"&ticket="+ticket), http.StatusCreated, "")
			if got := r.header.Get("Spillway-Edge"); got != want {
				t.Fatalf("after %d failures it is sent to %s", i, got)
			}
			ticket = r.header.Get("Spillway-Ticket")
			c.expect(c.do(http.MethodDelete, cut.self.URL+r.header.Get("Location"), ""), http.StatusOK, "")
			c.eventually("the seat is known to be free", func() bool { return whole.edge.Load().Viewers == 0 && cut.edgesFleet().Totals.All().MoverRoom > 0 })
		}
		for range 3 {
			c.watch(cut, both)
		}
		if seated := whole.edge.Load().Viewers; seated != 3 {
			t.Fatalf("the edge that gets both has %d viewers", seated)
		}
		c.play(c.watch(cut, both), 2*time.Second)
	})
}
