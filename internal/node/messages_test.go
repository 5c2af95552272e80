package node

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/timed"
	"spillway.example/spillway/internal/sim/virtual"
)

func (c *cluster) postMessage(door *Node, action token.Action, text string) response {
	return c.do(http.MethodPost, door.self.URL+"/messages/cup/game", text, "Authorization", "Bearer "+c.token(action, "cup"))
}

// joinGame returns a viewer that has yet to take its first frame.
func (c *cluster) joinGame(door *Node) *client.Viewer {
	ctx, cancel := context.WithTimeout(c.Context(), ample)
	defer cancel()
	viewer := testkit.Must(client.Watch(ctx, door.self.URL+"/whep/cup/game", client.WatchOptions{Token: c.token(token.Watch, "cup"), Wait: true}))
	c.Cleanup(viewer.Close)
	return viewer
}

// wantMessages watches for long enough to cover a failover and several keyframes.
func (c *cluster) wantMessages(viewer *client.Viewer, want ...string) {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), 6*time.Second)
	defer cancel()
	var got []string
	frames := 0
	for frame, err := viewer.Next(ctx); err == nil; frame, err = viewer.Next(ctx) {
		got, frames = append(got, frame.Messages...), frames+1
	}
	if !slices.Equal(got, want) || frames < 20 {
		c.Errorf("%d frames brought %q, not %q", frames, got, want)
	}
}

func TestTheLatestMessageFollowsItsStreamToAnotherOrigin(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		one, _, edge := c.add("one", "origin"), c.add("two", "origin"), c.add("edge", "edge")
		c.publishAt(edge, "one", "game", 0)
		viewer := c.joinGame(edge)
		c.wantMessages(viewer)
		fromAFastClock := timed.Message{Serial: uint64(time.Now().Add(time.Hour).UnixMicro()), Text: "0:0"}
		testkit.Must(one.origin.OrderMessage(timed.Post{Stream: media.StreamID{Broadcast: "cup", Stream: "game"}, Message: fromAFastClock, By: mono.Never}))
		for _, text := range []string{"1:0", "1:0", "\ufeff2:0"} {
			c.expect(c.postMessage(edge, token.Publish, text), 204, "")
		}
		c.wantMessages(viewer, "0:0", "1:0", "1:0", "2:0")
		<-one.Drain()
		c.wantMessages(viewer)
		c.wantMessages(c.joinGame(edge), "2:0")
		c.add("three", "origin") // which has had no post
		c.publishAt(edge, "three", "game", 0)
		c.wantMessages(viewer)
		c.wantMessages(c.joinGame(edge), "2:0")
	})
}

func TestMessagesAreRefusedWithTheirCauseAndDoNotOutliveTheMatch(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("all", "origin,edge")
		c.expect(c.postMessage(n, token.Publish, "early"), 409, signal.NotLive)
		sender := c.publish(n, "game", 0)
		c.wantMessages(c.joinGame(n))
		c.expect(c.postMessage(n, token.Watch, "forged"), 403, signal.Forbidden)
		c.expect(c.postMessage(n, token.Publish, "\xff\xfe1\x00"), 400, signal.BadRequest)
		c.expect(c.postMessage(n, token.Publish, strings.Repeat("x", timed.MaxTextBytes+1)), 413, signal.TooLarge)
		var last response
		for i := 0; i < 30 && last.status != 429; i++ {
			last = c.postMessage(n, token.Publish, "flood")
		}
		c.expect(last, 429, signal.RateLimited)
		if counted := n.door.Refusals(); counted[signal.RateLimited] > 0 {
			t.Errorf("the alerts would take these for viewers: %v", counted)
		}
		sender.Close()
		time.Sleep(70 * time.Second)
		c.publish(n, "game", 0)
		c.wantMessages(c.joinGame(n))
	})
}
