package node

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/sim/virtual"
)

var cupGame = media.StreamID{Broadcast: "cup", Stream: "game"}

// publishHere is publish at an origin's own door and origin, which it checks.
func (c *cluster) publishHere(origin *Node, stream string) {
	c.Helper()
	c.publishAt(origin, origin.plan.Name, stream, 0)
	if !slices.ContainsFunc(origin.report().Senders, func(s status.Sender) bool { return s.Stream == stream }) {
		c.Fatalf("%s went to another origin", stream)
	}
}

func TestEdgesGetTheStreamsOfTwoOriginsWithOneNameOnceTheirFleetsAreJoined(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		var origins, edges []*Node
		for _, stream := range []string{"game", "cam"} {
			c.nodes = nil
			origin := c.add("twin", "origin")
			origins, edges = append(origins, origin), append(edges, c.add("edge-"+stream, "edge"))
			c.publishHere(origin, stream)
		}
		config := localConfig("between", "edge")
		config.Join = []string{edges[0].fleet.Addr(), edges[1].fleet.Addr()}
		edges = append(edges, c.start(config))
		time.Sleep(3 * time.Second)
		for _, edge := range edges {
			if edge.edge.Live(cupGame) == nil || edge.edge.Live(media.StreamID{Broadcast: "cup", Stream: "cam"}) == nil {
				t.Fatalf("%s lacks a stream", edge.plan.Name)
			}
			c.expect(c.offer(edge, "/whep/cup/other"), http.StatusConflict, signal.NotLive)
		}
		if !origins[0].fleet.Contested() || !origins[1].fleet.Contested() {
			t.Error("an origin does not know of the conflict")
		}
		origins[0].Close()
		c.eventually("the other has its name to itself", func() bool { return !origins[1].fleet.Contested() })
		c.watch(edges[0], "/whep/cup/cam")
	})
}

func TestAFleetOfCopiesServesEveryStreamEverywhere(t *testing.T) {
	t.Parallel()
	for name, roles := range map[string][]string{
		"origins":           {"origin", "edge", "origin"},
		"with relays":       {"origin", "origin", "relay", "relay", "edge", "edge"},
		"origins and edges": {"origin,edge", "origin,edge"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) {
				c, began := newCluster(t), time.Now()
				for _, role := range roles {
					c.add(role[:4], role)
				}
				if took := time.Since(began); took > 5*time.Second {
					t.Errorf("the fleet took %v to be ready", took)
				}
				origins := slices.DeleteFunc(slices.Clone(c.nodes), func(n *Node) bool { return n.origin == nil })
				c.publishHere(origins[0], "game")
				c.publishHere(origins[1], "cam")
				for _, door := range c.nodes {
					c.play(c.watch(door, "/whep/cup?streams=game,cam"), time.Second)
					if door.state() != status.Ready || len(c.survey(door).Nodes) != len(roles) {
						t.Errorf("%s is %s, and lists %d nodes", door.plan.Name, door.state(), len(c.survey(door).Nodes))
					}
				}
			})
		})
	}
}

func TestEveryDoorUsesTheSeatsAndFindsTheSessionsOfTwoEdgesWithOneName(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin := c.add("origin", "origin")
		for range 2 {
			c.add("twin", "edge", func(config *Config) { config.Seats = 1 })
		}
		c.publish(origin, "game", 0)
		for _, door := range c.nodes {
			for _, other := range c.nodes {
				var sessions []string
				for range 2 {
					sessions = append(sessions, c.expect(c.offer(door, "/whep/cup/game"), http.StatusCreated, "").header.Get("Location"))
				}
				for _, session := range sessions {
					c.expect(c.do(http.MethodDelete, other.self.URL+session, ""), http.StatusOK, "")
				}
				time.Sleep(2 * time.Second)
			}
		}
	})
}

func TestAnEdgeWithTheNameOfAnOriginThatHasStoppedIsNoSignOfACut(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.add("other", "origin")
		edge, namesake := c.add("edge", "edge"), c.add("host", "origin")
		config := localConfig("host", "edge")
		config.Join = []string{edge.fleet.Addr()}
		c.start(config)
		time.Sleep(5 * time.Second)
		namesake.Close()
		time.Sleep(20 * time.Second)
		c.expect(c.offer(edge, "/whep/cup/game"), http.StatusConflict, signal.NotLive)
	})
}

func TestAnOriginThatIsBackAtAnotherAddressTakesItsOldPlace(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		edge := c.start(localConfig("edge", "edge"))
		c.nodes = []*Node{edge}
		c.add("origin", "origin").Close()
		c.nodes = c.nodes[:1]
		c.publishHere(c.add("origin", "origin"), "game")
		time.Sleep(3 * time.Second)
		if absent, parents := edge.fleet.View().Absent, edge.report().Parents; len(absent) > 0 || len(parents) != 1 {
			t.Errorf("the edge misses %v, and has the parents %v", absent, parents)
		}
	})
}
