package node

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/sim/virtual"
)

// Whichever of its calls is held up, and for however long, a renewal must not undo a later one.
func TestARenewalThatWasHeldUpBetweenNodesIsNotTakenLater(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, paths := newCluster(t), valves{}
		revoked, withFile := c.revokedFile()
		origin, edge := c.add("origin", "origin", withFile, paths.to(c, "edge")), c.add("edge", "edge", withFile)
		c.publish(origin, "game", 0)
		time.Sleep(3 * time.Second)
		path := paths["origin>edge"]
		path.delay = func() time.Duration { return 20 * time.Millisecond }
		for i := range 12 {
			session, latest := c.watchAsStock(edge, ""), fmt.Sprint("latest", i)
			time.AfterFunc(time.Duration(i/2)*15*time.Millisecond, func() { path.shut([]time.Duration{time.Second, 4 * time.Second}[i%2]) })
			go c.renew(origin.self.URL+session, c.tokenFor("earlier", token.Watch), 0)
			time.Sleep(300 * time.Millisecond)
			c.expect(c.renew(edge.self.URL+session, c.tokenFor(latest, token.Watch), 0), 204, "")
			time.Sleep(5 * time.Second)
			c.write(revoked, latest+"\n")
			time.Sleep(2 * time.Second)
			c.expect(c.do(http.MethodGet, edge.self.URL+session, ""), 404, signal.NoSession)
		}
	})
}

func TestAChangeIsNotTakenForOvertakenBecauseAReplyIsSlow(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, paths := newCluster(t), valves{}
		origin := c.add("origin", "origin", paths.to(c, "edge"))
		c.add("edge", "edge")
		c.publish(origin, "game", 0)
		time.Sleep(3 * time.Second)
		session := origin.self.URL + c.watchAsStock(origin, "")
		for i := range 6 {
			paths["origin>edge"].back = time.Duration(i%2*i) * 50 * time.Millisecond
			c.expect(c.renew(session, c.tokenFor(fmt.Sprint("ann", i), token.Watch), 0), 204, "")
		}
	})
}

func TestARenewalThatWasHeldUpIsNotTakenAfterAMigration(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, paths := newCluster(t), valves{}
		revoked, withFile := c.revokedFile()
		origin := c.add("origin", "origin", withFile, paths.to(c, "first", "backup"))
		first, backup := c.add("first", "edge", withFile), c.add("backup", "edge", withFile)
		c.publish(origin, "game", 0)
		time.Sleep(3 * time.Second)
		session := c.watchAsStock(origin, "?edge=first")
		time.Sleep(3 * time.Second)
		paths["origin>first"].shut(1800 * time.Millisecond)
		paths["origin>backup"].shut(1800 * time.Millisecond)
		go c.renew(origin.self.URL+session, c.tokenFor("earlier", token.Watch), 0)
		time.Sleep(100 * time.Millisecond)
		c.expect(c.renew(backup.self.URL+session, c.tokenFor("latest", token.Watch), 0), 204, "")
		first.Drain()
		time.Sleep(5 * time.Second)
		c.write(revoked, "latest\n")
		time.Sleep(2 * time.Second)
		c.expect(c.do(http.MethodGet, backup.self.URL+session, ""), 404, signal.NoSession)
	})
}

// watchAsStock starts a viewer that passes for a stock one, and returns the path of its session.
func (c *cluster) watchAsStock(door *Node, query string) string {
	var location firstLocation
	viewer := testkit.Must(client.Watch(c.Context(), door.self.URL+"/whep/cup/game"+query,
		client.WatchOptions{Token: c.tokenFor("first", token.Watch), HTTPClient: &http.Client{Transport: stockOffers{&location}}}))
	c.Cleanup(func() { viewer.Close() })
	return *location.path.Load()
}

func TestAChangeAtAFarDoorFollowsOneAtANearDoor(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, paths := newCluster(t), valves{}
		origin, edge := c.add("origin", "origin", paths.to(c, "edge")), c.add("edge", "edge")
		c.publish(origin, "game", 0)
		time.Sleep(3 * time.Second)
		session := c.watchAsStock(edge, "")
		go func() {
			for ; c.Context().Err() == nil; time.Sleep(time.Millisecond) {
				paths["origin>edge"].back = 40 * time.Millisecond
			}
		}()
		for i, door := range []*Node{origin, edge, origin} {
			c.expect(c.renew(door.self.URL+session, c.tokenFor(fmt.Sprint("ann", i), token.Watch), 0), 204, "")
		}
	})
}
