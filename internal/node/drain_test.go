package node

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/senders"
)

func (c *cluster) drainRisks(asked *Node, name string) string {
	return c.do(http.MethodGet, asked.adminURL()+"/nodes/"+name+"/drain-risks", "").body
}

func TestADrainWarnsWhenTheOtherEdgesLinksLackRoom(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin := c.add("origin", "origin")
		c.add("busy", "edge")
		c.add("narrow", "edge", func(c *Config) { c.MaxMbit = 1 })
		c.publish(origin, "game", 0)
		for range 6 {
			c.watch(origin, "/whep/cup/game?edge=busy")
		}
		c.eventually("it warns", func() bool { return strings.Contains(c.drainRisks(origin, "busy"), "of its 6 viewers") })
		c.add("wide", "edge", func(c *Config) { c.MaxMbit = 100 })
		if risks := c.drainRisks(origin, "busy"); strings.Contains(risks, "viewers") {
			t.Errorf("with room: %s", risks)
		}
	})
}

func TestADrainingNodeTakesNoSenderWhileItsViewersLeave(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		staying, leaving := c.add("staying", "origin,edge"), c.add("leaving", "origin,edge")
		c.publishAt(staying, "staying", "game", 0)
		c.sit(staying, "/whep/cup/game?edge=leaving")
		c.watch(staying, "/whep/cup/game?edge=leaving")
		leaving.Drain()
		r := c.do(http.MethodPost, staying.self.URL+"/whip/cup/cam?origin=leaving", senderOffer,
			"Content-Type", "application/sdp", "Authorization", "Bearer "+c.token(token.Publish, "cup"))
		c.expect(r, http.StatusCreated, "")
		if session := r.header.Get("Location"); !strings.Contains(session, "staying") {
			t.Errorf("the sender's session is %s", session)
		}
	})
}

func TestTheRisksOfADrainCountTheOneJustBefore(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		one, two, edge := c.add("one", "origin"), c.add("two", "origin"), c.add("edge", "edge")
		for i, n := range []*Node{one, two} {
			c.Cleanup(testkit.Must(senders.Start(c.Context(),
				senders.Options{Doors: []string{n.self.URL}, Broadcast: "cup", Token: c.token(token.Publish, "cup")},
				senders.Config{Stream: "game", Origin: n.plan.Name, Priority: new(-i), Layers: []senders.Layer{{Rate: 200 * link.Kbit}}})).Close)
			c.eventually(n.plan.Name+" has its sender", func() bool {
				all := n.report().Senders
				return len(all) == 1 && all[0].State == []signal.SenderState{signal.OnAir, signal.StandingBy}[i]
			})
		}
		c.eventually("each covers the other", func() bool { return !strings.Contains(c.drainRisks(edge, "two"), "cup/game") })
		one.drain.begun.Store(true) // and no more, or its sender would publish again at the other
		if risks := c.drainRisks(edge, "two"); !strings.Contains(risks, "cup/game has no standby") {
			t.Errorf("the risks are %s", risks)
		}
		two.drain.begun.Store(true)
		if risks := testkit.Must(status.Client{URL: edge.adminURL()}.DrainRisks(c.Context(), "one")); len(risks) != 1 {
			t.Errorf("then the command is told %s", risks)
		}
	})
}

func TestASilentNodeDoesNotAgeTheFleetView(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("origin", "origin", func(config *Config) { config.CallVia = map[string]string{"edge": c.void()} })
		c.add("edge", "edge")
		for range 2 {
			fleet := c.survey(n)
			if age := time.Since(fleet.Time); age > time.Second || fleet.Nodes[1].State != "unreachable" {
				t.Errorf("the view is %v old, and the edge %s", age, fleet.Nodes[1].State)
			}
		}
	})
}

func TestADrainedOriginIsNotWaitedFor(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.add("serving", "origin")
		drained, edge := c.add("drained", "origin"), c.add("edge", "edge")
		<-drained.Drain()
		time.Sleep(time.Second) // for the last word from it to grow old
		saysNotLive := func(n *Node) {
			c.eventually(n.plan.Name+" says not-live", func() bool { return c.offer(n, "/whep/cup/game").reason == signal.NotLive })
		}
		saysNotLive(edge)
		<-edge.Drain()
		later := c.add("later", "edge")
		saysNotLive(later)

		config := localConfig("drained", "origin")
		config.Gossip, config.Join = drained.fleet.Addr(), []string{later.fleet.Addr()}
		drained.Close()
		c.start(config)
		c.eventually("it counts again after a restart", func() bool {
			member, _ := later.fleet.View().Find("drained")
			return !member.Drained
		})
	})
}

func TestANodeThatEndsStraightAfterItsDrainIsKnownToBeDrained(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		others := []*Node{c.add("a", "origin,edge"), c.add("b", "origin,edge")}
		for _, leaving := range []*Node{c.add("c", "origin,edge"), c.add("d", "origin,edge")} {
			name := leaving.plan.Name
			<-leaving.Drain()
			leaving.Close()
			for _, other := range others {
				c.eventually(name+" has left", func() bool { return other.fleet.View().IsAbsent(name) })
				if member, _ := other.fleet.View().Find(name); !member.Drained {
					t.Errorf("%s takes %s for dead", other.plan.Name, name)
				}
			}
		}
	})
}
