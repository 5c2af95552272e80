package node

import (
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/sim/virtual"
)

// takeoverInACut is a fleet in which a standby has taken over just after a message that its origin never got.
type takeoverInACut struct {
	*cluster
	two, far *Node
	stops    []func() []string
}

// takeOverInACut holds some calls for a time, and has one edge miss the primary's last frames.
func takeOverInACut(t *testing.T, hold time.Duration, held ...string) takeoverInACut {
	c, paths := newCluster(t), valves{}
	one := c.add("one", "origin", paths.to(c, "two"))
	two := c.add("two", "origin", paths.to(c, "one", "near", "far"))
	c.loseNotes()
	feed := newTap(one.self.Link)
	near := c.add("near", "edge", paths.to(c, "two"))
	far := c.add("far", "edge", paths.to(c, "two"), func(config *Config) { config.Via = map[string]string{"one": feed.address} })
	primary := c.sendGame(0, 2)
	c.sendGame(1, 1)
	stops := []func() []string{c.readMessages(near), c.readMessages(far)}
	for _, path := range held {
		paths[path].shut(hold)
	}
	feed.cut = true
	c.expect(c.postMessage(one, token.Publish, "1:0"), 204, "")
	primary.Close()
	time.Sleep(3 * time.Second)
	return takeoverInACut{c, two, far, stops}
}

func (c takeoverInACut) wantViewersToGet(want ...string) {
	c.Helper()
	time.Sleep(20 * time.Second)
	for _, stop := range c.stops {
		if got := stop(); !slices.Equal(got, want) {
			c.Errorf("the viewer got %q", got)
		}
	}
}

func TestAMessageJustBeforeATakeoverIsNotOvertakenAtTheNextOrigin(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := takeOverInACut(t, 8*time.Second, "one>two", "two>one", "near>two", "far>two")
		c.expect(c.postMessage(c.two, token.Publish, "2:0"), 204, "")
		c.wantViewersToGet("1:0", "2:0")
	})
}

func TestAnOriginThatTakesOverAndReachesNobodyOvertakesNoMessage(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := takeOverInACut(t, 8*time.Second, "one>two", "two>one", "near>two", "far>two", "two>near", "two>far")
		for began := time.Now(); c.postMessage(c.two, token.Publish, "2:0").status != 204; {
			if time.Since(began) > 8*time.Second {
				t.Fatal("posts are still refused after the heal")
			}
		}
		c.wantViewersToGet("1:0", "2:0")
	})
}

func TestAMessageGetsRoundALastingCutBetweenTheOrigins(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := takeOverInACut(t, time.Minute, "one>two", "two>one")
		c.wantViewersToGet("1:0")
		c.wantMessages(c.joinGame(c.far), "1:0")
	})
}
