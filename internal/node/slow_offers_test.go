package node

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/client/publish"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/sim/virtual"
)

// slowRequests holds each request up on its way.
type slowRequests time.Duration

func (delay slowRequests) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(time.Duration(delay))
	return http.DefaultTransport.RoundTrip(r)
}

// unobserved will do for a publisher that sends no media.
type unobserved struct{ publish.Observer }

func (unobserved) Published(string) {}
func (unobserved) Lost(error)       {}

func TestAPublisherWhoseEveryOfferIsSlowDisplacesNoSenderThatBeganAfterIt(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{400 * time.Millisecond, 900 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) {
				c := newCluster(t)
				n := c.add("origin", "origin,edge")
				older := make(chan error)
				go func() {
					publisher, err := publish.Dial(t.Context(), publish.Config{
						Endpoint: n.self.URL + "/whip/cup/game", Codec: media.H264, Layers: []publish.Layer{{}}, Observer: unobserved{},
						Signaller: dial.Signaller{Client: &http.Client{Transport: slowRequests(delay)}, Token: c.token(token.Publish, "cup")},
					}, true)
					if err == nil {
						publisher.Close()
					}
					older <- err
				}()
				time.Sleep(delay / 2)
				c.publish(n, "game", 0)
				err := <-older
				if refusal, ok := errors.AsType[*dial.RefusedError](err); !ok || signal.Reason(refusal.Reason) != signal.Replaced {
					t.Errorf("the older sender got %v", err)
				}
				time.Sleep(2 * delay)
			})
		})
	}
}
