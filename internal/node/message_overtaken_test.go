package node

import (
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/sim/virtual"
)

// The standby's origin exchanges no calls with the others for a while, and one edge misses the primary's last frames.
func TestAMessageJustBeforeATakeoverIsNotOvertakenAtTheNextOrigin(t *testing.T) {
	t.Parallel()
	if testkit.ExpectFailure(t, `the viewer got \["2:0"`) {
		return
	}
	virtual.Test(t, func(t *testing.T) {
		c, paths := newCluster(t), valves{}
		one := c.add("one", "origin", paths.to(c, "two"))
		two := c.add("two", "origin", paths.to(c, "one"))
		c.loseNotes()
		feed := newTap(one.self.Link)
		near := c.add("near", "edge", paths.to(c, "two"))
		far := c.add("far", "edge", paths.to(c, "two"), func(config *Config) { config.Via = map[string]string{"one": feed.address} })
		primary := c.sendGame(0, 2)
		c.sendGame(1, 1)
		stopNear, stopFar := c.readMessages(near), c.readMessages(far)
		for _, path := range paths {
			path.shut(8 * time.Second)
		}
		feed.cut = true
		first := c.postMessage(one, token.Publish, "1:0").status
		primary.Close()
		time.Sleep(3 * time.Second)
		second := c.postMessage(two, token.Publish, "2:0").status
		time.Sleep(20 * time.Second)
		for _, got := range [][]string{stopNear(), stopFar()} {
			if first != 204 || second != 204 {
				testkit.Unexpected(t, "the posts got %d and %d", first, second)
			} else if !slices.Equal(got, []string{"1:0", "2:0"}) {
				t.Errorf("the viewer got %q", got)
			}
		}
	})
}
