package node

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/cascade"
	"spillway.example/spillway/internal/cascade/election"
	"spillway.example/spillway/internal/cascade/tree"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestAnEdgeOfAFleetWithManyStreamsListsAllAndFetchesOnlyWhatIsAskedFor(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		public := func(c *Config) { c.Public = true }
		top := c.add("top", "origin", public)
		c.add("middle", "relay", public)
		leaf := c.add("leaf", "edge", public)
		frames := map[*cascade.Publication]media.Frame{}
		publish := func(broadcast, stream string, frame media.Frame) {
			publication := testkit.Must(top.trees[0].Publish(media.StreamID{Broadcast: broadcast, Stream: stream}, signal.Rank{}))
			t.Cleanup(publication.End)
			frames[publication] = frame
		}
		for i := range tree.SmallFleet {
			publish(fmt.Sprint("match-", i), "game", media.Frame{Codec: media.H264, Key: true, Payloads: [][]byte{{0x65, 0x88}}})
		}
		publish("match-0", "commentary", media.Frame{Track: media.Audio, Codec: media.Opus, Key: true, Alone: true, Payloads: [][]byte{{0xf8}}})
		until := func(what string, holds func() bool) {
			c.eventually(what, func() bool {
				for publication, frame := range frames {
					frame.Position = media.Ticks(mono.Now().Sub(mono.Start))
					publication.Deliver(&frame, mono.Now())
					publication.Poll(election.Sending{})
				}
				return holds()
			})
		}
		onAir := func(n *Node) int {
			return strings.Count(c.do(http.MethodGet, n.adminURL()+"/metrics", "").body, "spillway_stream_live{")
		}
		until("the origin alone has the streams", func() bool {
			return onAir(top) == len(frames) && len(leaf.lowest().Streams()) == 0 && len(leaf.lowest().Listed()) == len(frames)
		})
		if list := c.do(http.MethodGet, leaf.self.URL+"/streams/match-0", "").body; !strings.Contains(list, `["game","commentary"]`) {
			t.Errorf("the list is %s", list)
		}
		c.expect(c.offer(leaf, "/whep/match-0/camera"), 409, signal.NotLive)
		c.expect(c.offer(leaf, "/whep/match-3/game"), 201, "")
		until("the edge has that one", func() bool { return onAir(top) == len(frames)-1 && onAir(leaf) == 1 })
	})
}
