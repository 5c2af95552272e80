package node

import (
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/sim/virtual"
)

func TestOneMachineIsAWholeInstall(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*Config){
		"loopback":      func(*Config) {},
		"every address": func(c *Config) { c.HTTP, c.Media, c.Gossip, c.Link = ":0", ":0", ":0", ":0" },
		"behind NAT":    func(c *Config) { c.Media, c.Announce = "0.0.0.0:0", []string{"127.0.0.1", "127.0.0.2"} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newRealCluster(t)
			n := c.add("all", "origin,relay,edge", change)
			c.publish(n, "game", 0)
			c.watch(n, "/whep/cup/game")
		})
	}
}

func TestOneMachineGrantsItsFirstSenderAndViewerAtOnce(t *testing.T) {
	t.Parallel()
	for _, media := range []string{anyPort, "0.0.0.0:0"} {
		t.Run(media, func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) {
				c := newCluster(t)
				n := c.add("all", "origin,relay,edge", func(c *Config) { c.Media, c.Announce = media, []string{"127.0.0.1", "127.0.0.2"} })
				c.publish(n, "game", 0)
				c.watch(n, "/whep/cup/game")
			})
		})
	}
}

func TestABadSettingStopsTheStartWithItsReason(t *testing.T) {
	for want, change := range map[string]func(*Config){
		`--announce: "1.2.3"`:       func(c *Config) { c.Announce = []string{"1.2.3"} },
		`--announce: "0.0.0.0"`:     func(c *Config) { c.Announce = []string{"0.0.0.0"} },
		"--media listens on IPv4":   func(c *Config) { c.Announce = []string{"::1"} },
		`--voters: "origin-1"`:      func(c *Config) { c.Voters = []string{"origin-1"} },
		`--join: "10.0.0.1"`:        func(c *Config) { c.Join = []string{"10.0.0.1"} },
		`--http: "8080"`:            func(c *Config) { c.HTTP = "8080" },
		`--name: "my node"`:         func(c *Config) { c.Name = "my node" },
		"--role":                    func(c *Config) { c.Role = nil },
		"--seats":                   func(c *Config) { c.Seats = -1 },
		`--url: "edge.example.com"`: func(c *Config) { c.URL = "edge.example.com" },
		"--turn":                    func(c *Config) { c.TURN = []string{"turn.example.com"} },
		"--tls-cert and --tls-key":  func(c *Config) { c.TLSKey = "missing.key" },
		"certificate missing.pem":   func(c *Config) { c.TLSCert, c.TLSKey = "missing.pem", "missing.key" },
	} {
		config := localConfig("all", "origin,edge")
		change(&config)
		if _, err := Start(config, testkit.Must(secret.Parse(secret.Generate())), slog.Default()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestTheFleetViewAndMetricsShowTheEvent(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin, relay, edge, gone := c.add("o", "origin"), c.add("r", "relay"), c.add("e", "edge"), c.add("gone", "edge")
		c.publish(origin, "game", 0)
		c.watch(origin, "/whep/cup/game?edge=e")
		c.expect(c.offer(relay, "/whep/cup/cam1"), 409, signal.NotLive)
		gone.Close()

		var table strings.Builder
		c.eventually("the view is whole", func() bool {
			fleet := testkit.Must(status.Client{URL: relay.adminURL()}.Fleet(t.Context()))
			table.Reset()
			return fleet.WriteTable(&table) == nil && fleet.Totals.Viewers == 1 && len(fleet.Senders) == 1 && len(fleet.Senders[0].Layers) == 1
		})
		for _, want := range []string{"1 not-live", "cup/game", "H264", "r (active", string(status.Unreachable)} {
			if !strings.Contains(table.String(), want) {
				t.Errorf("%q is missing from\n%s", want, &table)
			}
		}
		for n, want := range map[*Node]string{
			origin: `spillway_sender_lost_packets_total{layer="0",stream="cup/game"} 0`,
			relay:  `spillway_refusals_total{reason="not-live"} 1`,
			edge:   "spillway_viewers 1",
		} {
			if got := c.expect(c.do(http.MethodGet, n.adminURL()+"/metrics", ""), 200, "").body; !strings.Contains(got, want+"\n") {
				t.Errorf("%s is missing from the metrics of %s", want, n.plan.Name)
			}
		}
	})
}

func TestEveryTierCanBeDrainedUnderAViewer(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		for _, role := range []string{"origin", "relay", "edge"} {
			c.add(role+"-1", role)
			c.add(role+"-2", role)
		}
		door := c.nodes[0]
		sender, viewer := c.publish(door, "game", 0), c.watch(door, "/whep/cup/game?edge=edge-1")
		operator := status.Client{URL: door.adminURL()}
		for _, name := range []string{"edge-1", "relay-1", sender.Origin()} {
			c.eventually(name+" is empty", func() bool { return testkit.Must(operator.Drain(t.Context(), name)).Empty() })
			c.play(viewer, time.Second)
		}
		if got := viewer.Stats().Edge; got != "edge-2" {
			t.Errorf("the viewer is on %q", got)
		}
		c.eventually("the last edge is empty", func() bool { return testkit.Must(operator.Drain(t.Context(), "edge-2")).Empty() })
		c.expect(c.offer(door, "/whep/cup/game"), 503, signal.Draining)
		c.expect(c.do(http.MethodGet, c.nodes[5].adminURL()+"/readyz", ""), 503, "")
		c.expect(c.do(http.MethodPost, door.adminURL()+"/nodes/nobody/drain", ""), 404, signal.NotFound)
	})
}

func TestANodeThatHasLostItsFleetIsReadyOnlyOnceASenderComes(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		last := c.add("last", "origin,edge")
		path := newTap(last.self.Link)
		via := func(c *Config) { c.Via = map[string]string{"last": path.address} }
		others := []*Node{c.add("a", "origin,edge", via), c.add("b", "origin,edge", via)}
		c.eventually("all are linked", func() bool { return len(last.trees[0].Stats().Children) == 3 })
		time.Sleep(500 * time.Millisecond)
		path.cut = true
		c.eventually("it knows that it is cut off", func() bool { return !last.trees[0].TakesSenders() })
		for _, n := range others {
			n.Close()
		}
		c.nodes = c.nodes[:1]
		unfed := time.After(1500 * time.Millisecond) // the others' origins fed its edge until now, which counts for 1.25 s
		c.eventually("it may be the last", last.trees[0].TakesSenders)
		<-unfed
		c.expect(c.do(http.MethodGet, last.adminURL()+"/readyz", ""), 503, "")
		c.expect(c.offer(last, "/whep/cup/game"), 503, signal.Unfed)
		c.publish(last, "game", 0)
		c.eventually("it is ready", func() bool { return last.state() == status.Ready })
		c.watch(last, "/whep/cup/game")
	})
}
