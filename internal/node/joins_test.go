package node

import (
	"context"
	"net/http"
	"path"
	"testing"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/pressure"
	"spillway.example/spillway/internal/sim/virtual"
)

// afterAnswer calls itself with each answer to an offer, before the viewer sees that.
type afterAnswer func(*http.Response)

func (f afterAnswer) RoundTrip(request *http.Request) (*http.Response, error) {
	reply, err := http.DefaultTransport.RoundTrip(request)
	if err == nil && reply.StatusCode == http.StatusCreated {
		f(reply)
	}
	return reply, err
}

func watchPublicEdge(ctx context.Context, edge *Node, answered afterAnswer) (*client.Viewer, error) {
	return client.Watch(ctx, edge.self.URL+"/whep/cup/game", client.WatchOptions{Wait: true, HTTPClient: &http.Client{Transport: answered}})
}

func TestAHandshakeWaitsForItsTurn(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		const held = 400 * time.Millisecond
		c := newCluster(t)
		edge := c.add("all", "origin,edge", func(c *Config) { c.Public = true })
		c.publish(edge, "game", 0)
		answers := make(chan time.Time, 8)
		viewer, err := watchPublicEdge(c.Context(), edge, func(*http.Response) {
			answers <- time.Now()
			for range edge.machine.Host.Cores() {
				time.AfterFunc(held, edge.joins.Connection())
			}
		})
		if err != nil {
			t.Fatal(err)
		}
		defer viewer.Close()
		if c.play(viewer, 0); time.Since(<-answers) < held {
			t.Error("it played while every turn was taken")
		}
	})
}

func TestJoinsSlowDownWhileAShardIsLate(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		edge := c.add("all", "origin,edge", func(c *Config) { c.Public = true })
		c.publish(edge, "game", 0)
		sessions := make(chan string, 8)
		viewer, err := watchPublicEdge(c.Context(), edge, func(reply *http.Response) { sessions <- path.Base(reply.Header.Get("Location")) })
		if err != nil {
			t.Fatal(err)
		}
		defer viewer.Close()
		c.play(viewer, 0)
		stuck := make(chan struct{})
		defer close(stuck)
		edge.endpoint.Session(<-sessions).Do(func(mono.Time) { <-stuck })
		c.eventually("the shard is late", func() bool { return edge.endpoint.Lag() > 20*pressure.BackloggedLag })
		began := time.Now()
		for range 800 * edge.machine.Host.Cores() {
			edge.joins.Connection()()
		}
		if took := time.Since(began); took < 250*time.Millisecond {
			t.Errorf("800 turns for each core took only %v", took)
		}
	})
}
