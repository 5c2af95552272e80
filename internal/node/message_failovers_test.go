package node

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/senders"
)

func TestAViewerWhoseEdgeStopsGetsEveryMessage(t *testing.T) {
	t.Parallel()
	for _, stopsAt := range []int{10, 13, 17} {
		t.Run(strconv.Itoa(stopsAt), func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				c := newCluster(t)
				origin, edges := c.add("origin", "origin"), []*Node{c.add("one", "edge"), c.add("two", "edge")}
				c.sendGame(0, 1, func(config *senders.Config) { config.Keyframes = senders.Keyframes{Every: 2 * time.Second, Deaf: true} })
				stop := c.readMessages(origin)
				var posted []string
				for i := range 50 {
					if i == stopsAt {
						edges[slices.IndexFunc(edges, func(n *Node) bool { return n.edge.Load().Viewers > 0 })].Close()
					}
					if c.postMessage(origin, token.Publish, strconv.Itoa(i)).status == 204 {
						posted = append(posted, strconv.Itoa(i))
					}
					time.Sleep(200 * time.Millisecond)
				}
				time.Sleep(10 * time.Second)
				if got := stop(); len(posted) < 50 || !slices.Equal(got, posted) {
					t.Errorf("of %q, the viewer got %q", posted, got)
				}
				if owed := len(origin.origin.Messages().Log(media.StreamID{Broadcast: "cup", Stream: "game"}).Owed()); owed > 1 {
					t.Errorf("keyframes still repeat %d messages", owed)
				}
			})
		})
	}
}

func TestKeyframesThatNobodyWatchesStopRepeatingMessages(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin, _ := c.add("origin", "origin"), c.add("edge", "edge")
		c.sendGame(0, 1)
		for i := range 10 {
			c.postMessage(origin, token.Publish, strconv.Itoa(i))
		}
		time.Sleep(10 * time.Second)
		if log := origin.origin.Messages().Log(media.StreamID{Broadcast: "cup", Stream: "game"}); len(log) != 10 || len(log.Owed()) > 1 {
			t.Errorf("keyframes repeat %d of %d messages", len(log.Owed()), len(log))
		}
	})
}
