package node

import (
	"net/http"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/sim/virtual"
)

// stays fails the test unless the condition holds throughout.
func (c *cluster) stays(what string, d time.Duration, condition func() bool) {
	c.Helper()
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if !condition() {
			c.Fatalf("it did not stay so that %s", what)
		}
	}
}

func TestANodeWhoseSeedsAreDownServesAlone(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]struct {
		status int
		reason signal.Reason
	}{
		"silent":   {http.StatusServiceUnavailable, signal.Unavailable},
		"refusing": {http.StatusServiceUnavailable, signal.Unavailable}, // it may be running behind a firewall
		"none":     {http.StatusConflict, signal.NotLive},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) {
				c := newCluster(t)
				config := localConfig("lone", "origin,edge")
				if config.Join = []string{c.void()}; name == "refusing" {
					config.Join = []string{c.closedPort()}
				} else if name == "none" {
					config.Join = nil
				}
				c.revocations.CaughtUp = config.Join != nil // or it would take no token without its seed
				lone := c.start(config)
				if name == "silent" {
					c.stays("it waits for its seeds", time.Second, func() bool { return lone.state() == status.Unfed })
				}
				c.eventually("it is ready", func() bool { return lone.state() == status.Ready })
				c.expect(c.offer(lone, "/whep/cup/game"), want.status, want.reason)
				listing := c.do(http.MethodGet, lone.self.URL+"/streams/cup", "", "Authorization", "Bearer "+c.token(token.Watch, "cup"))
				if (listing.status == http.StatusOK) != (want.reason == signal.NotLive) {
					t.Errorf("the list of streams is %d %s", listing.status, listing.body)
				}

				c.nodes = append(c.nodes, lone)
				c.publish(lone, "game", 0)
				c.watch(lone, "/whep/cup/game")
				c.expect(c.offer(lone, "/whep/cup/other"), want.status, want.reason)
			})
		})
	}
}

// closedPort returns an address that refuses connections. It is a connection's own end, so nothing else can listen there.
func (c *cluster) closedPort() string {
	conn := testkit.Must(c.host.Dial(c.Context(), c.void()))
	c.Cleanup(func() { conn.Close() })
	return conn.LocalAddr().String()
}

func TestANodeWithoutSeedsCallsNoLiveStreamNotLive(t *testing.T) {
	t.Parallel()
	for _, seeds := range []string{"none", "only itself", "a stopped one"} {
		t.Run(seeds, func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) {
				c := newCluster(t)
				earlier := c.add("restarted", "origin,edge")
				running := c.add("running", "origin,edge")
				earlier.drain.begun.Store(true) // so that the sender goes to the other
				c.publish(running, "game", 0)
				config := localConfig("restarted", "origin,edge")
				config.Gossip, config.Link = earlier.fleet.Addr(), earlier.self.Link.String()
				switch seeds {
				case "only itself":
					config.Join = []string{config.Gossip}
				case "a stopped one":
					config.Join, c.revocations.CaughtUp = []string{c.closedPort()}, true
				}
				earlier.Close()
				restarted := c.start(config)
				c.eventually("it seats a viewer", func() bool {
					r := c.offer(restarted, "/whep/cup/game")
					if r.reason == signal.NotLive {
						t.Fatal("it called a live stream not live")
					}
					return r.status == http.StatusCreated
				})
			})
		})
	}
}
