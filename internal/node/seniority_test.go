package node

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/senders"
)

func isReplaced(err error) bool {
	refusal, ok := errors.AsType[*dial.RefusedError](err)
	return ok && refusal.Reason == string(signal.Replaced)
}

// doorOutage is a path to a door that fails requests, or holds them, until a time.
type doorOutage struct {
	until time.Time
	holds bool
}

func (o doorOutage) RoundTrip(r *http.Request) (*http.Response, error) {
	if !o.holds && time.Now().Before(o.until) {
		return nil, errors.New("the door is down")
	}
	time.Sleep(time.Until(o.until))
	return http.DefaultClient.Do(r)
}

func TestAPublishersRetryDoesNotDisplaceASenderThatBeganMeanwhile(t *testing.T) {
	testkit.Slow(t)
	for name, holds := range map[string]bool{"down": false, "frozen": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) {
				c := newCluster(t)
				n := c.add("all", "origin,edge")
				ctx, cancel := context.WithTimeout(c.Context(), ample)
				defer cancel()
				outcome := make(chan error, 1)
				go func() {
					older, err := client.Publish(ctx, n.self.URL+"/whip/cup/game", client.PublishOptions{
						Token: c.token(token.Publish, "cup"), Wait: true,
						HTTPClient: &http.Client{Transport: doorOutage{time.Now().Add(3500 * time.Millisecond), holds}},
					})
					if err == nil {
						older.Close()
					}
					outcome <- err
				}()
				time.Sleep(time.Second)
				c.publish(n, "game", 0)
				if err := <-outcome; !isReplaced(err) {
					t.Errorf("the older got %v", err)
				}
			})
		})
	}
}

func TestAReplacedPublisherStaysOffTheAirAfterItsSuccessorHasGone(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("all", "origin,edge")
		offer := func(query string) response {
			return c.do(http.MethodPost, n.self.URL+"/whip/cup/game"+query, senderOffer, "Content-Type", "application/sdp", "Authorization", "Bearer "+c.token(token.Publish, "cup"))
		}
		resume := "?resume=" + c.expect(offer(""), 201, "").header.Get("Spillway-Resume")
		time.Sleep(time.Second)
		c.expect(offer(resume), 201, "")
		newer := testkit.Must(senders.Start(c.Context(),
			senders.Options{Doors: []string{n.self.URL}, Broadcast: "cup", Token: c.token(token.Publish, "cup")},
			senders.Config{Stream: "game", Layers: []senders.Layer{{Rate: 200 * link.Kbit}}}))
		c.eventually("the newer is on air", func() bool {
			return slices.ContainsFunc(n.report().Senders, func(s status.Sender) bool { return s.State == signal.OnAir })
		})
		time.Sleep(2 * time.Second)
		newer.Close()
		time.Sleep(70 * time.Second)
		c.expect(offer(resume), 409, signal.Replaced)
		c.expect(offer(""), 201, "")
	})
}
