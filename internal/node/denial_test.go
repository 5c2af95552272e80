package node

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/sim/virtual"
)

// denying stands for a door with another secret behind a balancer, which so many of a returning sender's offers reach.
type denying struct {
	http.RoundTripper
	offers int
}

func (d *denying) RoundTrip(r *http.Request) (*http.Response, error) {
	if !r.URL.Query().Has("resume") || d.offers == 0 {
		return d.RoundTripper.RoundTrip(r)
	}
	d.offers--
	return &http.Response{
		StatusCode: http.StatusUnauthorized, Request: r, Header: http.Header{"Content-Type": {"application/problem+json"}},
		Body: io.NopCloser(strings.NewReader(`{"reason":"unauthorized"}`)),
	}, nil
}

func TestOneDoorsRefusalOfATokenThatHasWorkedEndsNoSender(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		offers int
		ends   bool
	}{"one": {1, false}, "three": {3, false}, "all": {1000, true}} {
		t.Run(name, func(t *testing.T) {
			virtual.Test(t, func(t *testing.T) {
				fleet := newCluster(t)
				first, edge := fleet.add("first", "origin"), fleet.add("edge", "edge")
				direct := http.DefaultTransport
				http.DefaultTransport = &denying{direct, c.offers}
				sender := fleet.publish(edge, "game", 0)
				t.Cleanup(func() { http.DefaultTransport = direct })
				second := fleet.add("second", "origin")
				<-first.Drain()
				time.Sleep(20 * time.Second)
				if ended, back := sender.Err() != nil, len(second.report().Senders) > 0; ended != c.ends || back == c.ends {
					t.Errorf("it is back: %t; it has ended with %v", back, sender.Err())
				}
			})
		})
	}
}

// unrouted stands for a proxy that has no route for a returning sender until some time.
type unrouted struct {
	http.RoundTripper
	until time.Time
}

func (u unrouted) RoundTrip(r *http.Request) (*http.Response, error) {
	if !r.URL.Query().Has("resume") || time.Now().After(u.until) {
		return u.RoundTripper.RoundTrip(r)
	}
	return &http.Response{StatusCode: http.StatusNotFound, Request: r, Body: io.NopCloser(strings.NewReader("no route"))}, nil
}

func TestAProxyThatHasLostItsRouteEndsNoSender(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		fleet := newCluster(t)
		first, edge := fleet.add("first", "origin"), fleet.add("edge", "edge")
		direct := http.DefaultTransport
		http.DefaultTransport = unrouted{direct, time.Now().Add(50 * time.Second)}
		sender := fleet.publish(edge, "game", 0)
		t.Cleanup(func() { http.DefaultTransport = direct })
		second := fleet.add("second", "origin")
		<-first.Drain()
		time.Sleep(time.Minute)
		if back := len(second.report().Senders) > 0; sender.Err() != nil || !back {
			t.Errorf("it is back: %t; it has ended with %v", back, sender.Err())
		}
	})
}
