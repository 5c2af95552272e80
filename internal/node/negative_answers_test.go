package node

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/cascade/tree"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/senders"
)

// wantListed fails unless a door lists a stream of the broadcast "cup". It returns the whole answer.
func (c *cluster) wantListed(door *Node, stream string) string {
	c.Helper()
	r := c.do(http.MethodGet, door.self.URL+"/streams/cup", "", "Authorization", "Bearer "+c.token(token.Watch, "cup"))
	if r.status != http.StatusOK || !strings.Contains(r.body, `"`+stream+`"`) {
		c.Fatalf("%s does not list %s: %d %s", door.plan.Name, stream, r.status, r.body)
	}
	return r.body
}

// makeSelective starts so many streams that edges carry only those that are watched.
func (c *cluster) makeSelective() {
	for i := range tree.SmallFleet + 1 {
		c.sendGame(0, 1, func(config *senders.Config) { config.Stream = fmt.Sprint("other", i) })
	}
}

// cutEdgeFleet has "cam" at the origin near, and "game" at far. The tap is between far and the edge cut.
func cutEdgeFleet(t *testing.T) (c *cluster, whole, cut *Node, path *tap) {
	c = newCluster(t)
	near, far := c.add("near", "origin"), c.add("far", "origin")
	whole, path = c.add("whole", "edge"), newTap(far.self.Link)
	cut = c.add("cut", "edge", func(config *Config) { config.Via = map[string]string{"far": path.address} })
	c.publishAt(near, "near", "cam", 0)
	c.publishAt(far, "far", "game", 0)
	return c, whole, cut, path
}

func TestAnEdgeThatIsCutFromOneOriginDeniesNoStream(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, whole, cut, path := cutEdgeFleet(t)
		path.cut = true
		time.Sleep(15 * time.Second)
		if list := c.wantListed(cut, "game"); strings.Contains(list, "partial") {
			t.Errorf("an edge has every stream, yet the list is %s", list)
		}
		c.expect(c.postMessage(cut, token.Publish, "1:0"), http.StatusNoContent, "")
		whole.Close()
		time.Sleep(3 * time.Second)
		if list := c.wantListed(cut, "cam"); !strings.Contains(list, `"partial":true`) {
			t.Errorf("no edge has every stream, yet the list is %s", list)
		}
		c.expect(c.postMessage(cut, token.Publish, "2:0"), http.StatusNoContent, "")
	})
}

func TestAViewerIsSeatedWhereAllItsStreamsCanBeFetched(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{4 * time.Second, 20 * time.Second} {
		t.Run(after.String(), func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				c, whole, cut, path := cutEdgeFleet(t)
				c.makeSelective()
				time.Sleep(3 * time.Second)
				path.cut = true
				time.Sleep(after)
				seat := func() string { return c.offer(cut, "/whep/cup?streams=cam,game&edge=cut").header.Get("Spillway-Edge") }
				if edge := seat(); edge != "whole" {
					t.Errorf("the viewer is seated on %q", edge)
				}
				whole.Close()
				if edge := seat(); edge != "cut" {
					t.Errorf("with no better edge, the viewer is seated on %q", edge)
				}
			})
		})
	}
}

func TestAnUnwatchedStreamStaysLiveThroughATakeover(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		c.add("one", "origin")
		c.add("two", "origin")
		c.add("relay", "relay")
		edge := c.add("edge", "edge")
		primary, standby := c.sendGame(0, 2), c.sendGame(1, 1)
		c.makeSelective()
		time.Sleep(3 * time.Second)
		primary.Close()
		for range 50 {
			c.wantListed(edge, "game")
			time.Sleep(100 * time.Millisecond)
		}
		standby.Close()
		time.Sleep(time.Second)
		c.expect(c.postMessage(edge, token.Publish, "1:0"), http.StatusConflict, signal.NotLive)
	})
}

func TestADoorThatKnowsNoFleetDeniesNoSession(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("all", "origin,edge")
		c.publish(n, "game", 0)
		config := localConfig("door", "door")
		config.Join = []string{fixPort(anyPort)}
		door := c.start(config)
		session := c.sit(n, "/whep/cup/game").header.Get("Location")
		c.expect(c.do(http.MethodGet, door.self.URL+session, ""), http.StatusServiceUnavailable, signal.Unavailable)
		c.expect(c.do(http.MethodGet, n.self.URL+session, ""), http.StatusNoContent, "")
	})
}

func TestADoorIsReadyWhileItReachesAnyFedEdge(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin, unreached := c.add("origin", "origin"), map[string]string{}
		c.add("reached", "edge")
		for name := range strings.SplitSeq("abcdefghi", "") {
			c.add(name, "edge")
			unreached[name] = c.void()
		}
		door := c.add("door", "door", func(config *Config) { config.CallVia = unreached })
		c.publish(origin, "game", 0)
		c.watch(door, "/whep/cup/game?edge=reached")
		for range 5 {
			time.Sleep(time.Second)
			c.wantListed(door, "game")
			c.expect(c.do(http.MethodGet, door.self.URL+"/readyz", ""), http.StatusOK, "")
		}
	})
}
