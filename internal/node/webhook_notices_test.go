package node

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/gateways"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/ops/webhook"
	"spillway.example/spillway/internal/sim/virtual"
)

func (b *backEnd) story() (story []string) {
	for _, event := range b.events {
		story = append(story, fmt.Sprint(event.Data.Stream, " ", event.Type, " ", event.Data.Live))
	}
	return story
}

func (c *cluster) announceGame(at *Node) error {
	return webhook.Announce(c.Context(), at.peers(), webhook.Ready{Stream: media.StreamID{Broadcast: "cup", Stream: "game"}, End: time.Now().UnixMilli()})
}

func TestEventsOfFeedsAndRecordingsOutlastAnOutageAndTheirOriginInOrder(t *testing.T) {
	t.Parallel()
	for _, origins := range []int{1, 2} {
		t.Run(strconv.Itoa(origins), func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				c := newCluster(t)
				receiver, disk := c.newBackEnd(), t.TempDir()
				receiver.down = true
				keep := func(config *Config) { config.StateDir = disk }
				n := c.add("one", "origin,edge", receiver.configure, keep)
				if origins > 1 {
					c.add("two", "origin", receiver.configure)
				}
				sender := c.publish(n, "game", 0)
				time.Sleep(time.Second)
				sender.Close()
				time.Sleep(3 * time.Second)
				for _, stream := range []string{"game", "never"} {
					testkit.Must(0, n.feeds.Take(time.Now(), gateways.Entry{ID: stream, Verified: true, Feed: status.Feed{Broadcast: "cup", Stream: stream, FeedReport: status.FeedReport{State: status.FeedRefused}}}))
				}
				time.Sleep(5 * time.Second)
				if err := c.announceGame(n); err == nil || n.webhooks.Stats().Pending != 5 {
					t.Errorf("in the outage, the announcement gave %v, and %d events are pending", err, n.webhooks.Stats().Pending)
				}
				n.Close()
				if receiver.down = false; origins == 1 {
					c.nodes = nil
					c.add("one", "origin,edge", receiver.configure, keep)
				}
				time.Sleep(2 * time.Minute)
				got, want := receiver.story(), []string{"game stream.started true", "game stream.ended false", "game feed.refused false", "game recording.ready false"}
				if len(got) != 5 || !slices.Equal(slices.DeleteFunc(slices.Clone(got), func(e string) bool { return e == "never feed.refused false" }), want) {
					t.Errorf("with %d origins, the receiver has %q", origins, got)
				}
			})
		})
	}
}

func TestTheRecordingOfALiveStreamLeavesItLive(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		receiver := c.newBackEnd()
		n := c.add("all", "origin,edge", receiver.configure)
		c.publish(n, "game", 0)
		time.Sleep(5 * time.Second)
		if err := c.announceGame(n); err != nil || !receiver.has(webhook.RecordingReady) || len(receiver.live()) != 1 {
			t.Errorf("the announcement gave %v, and the receiver has %q", err, receiver.story())
		}
	})
}

func TestEveryOriginObeysRetryAfter(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		receiver := c.newBackEnd()
		receiver.rebuff = func(w http.ResponseWriter) {
			w.Header().Set("Retry-After", "60")
			w.WriteHeader(http.StatusTooManyRequests)
		}
		n, _ := c.add("one", "origin,edge", receiver.configure), c.add("two", "origin", receiver.configure)
		c.publish(n, "game", 0)
		time.Sleep(55 * time.Second)
		early := len(receiver.events)
		if time.Sleep(10 * time.Second); early > 0 || len(receiver.events) != 1 {
			t.Errorf("%d events came in the pause, and in the end %q", early, receiver.story())
		}
	})
}
