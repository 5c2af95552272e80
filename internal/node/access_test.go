package node

import (
	"context"
	"errors"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/secret"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/senders"
)

func (c *cluster) tokenFor(holder string, action token.Action) string {
	scope := token.Scope{Action: action, Broadcast: token.AnyBroadcast}
	return testkit.Must(token.SignFor(testkit.Must(secret.Load(c.secretFile)), holder, scope, time.Now().Add(time.Hour)))
}

// revokedFile returns an empty file of revocations, and the change that gives it to a node.
func (c *cluster) revokedFile() (string, func(*Config)) {
	path := filepath.Join(c.TempDir(), "revoked")
	c.write(path, "")
	return path, func(config *Config) { config.RevokedFile = path }
}

func (c *cluster) survey(n *Node) status.Fleet {
	return testkit.Must(status.Client{URL: n.adminURL()}.Fleet(c.Context()))
}

func TestRevokingAHolderEndsItsSessionsAndNoOthers(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		path, withFile := c.revokedFile()
		origin, edge := c.add("origin", "origin", withFile), c.add("edge", "edge", withFile)
		c.publish(origin, "game", 0)
		caster := testkit.Must(senders.Start(c.Context(),
			senders.Options{Doors: []string{edge.self.URL}, Broadcast: "cup", Token: c.tokenFor("ann", token.Publish)},
			senders.Config{Stream: "cam1", FrameRate: 15, Layers: []senders.Layer{{Rate: 200 * link.Kbit}}}))
		defer caster.Close()
		revoked := testkit.Must(client.Watch(c.Context(), origin.self.URL+"/whep/cup/game", client.WatchOptions{Token: c.tokenFor("ann", token.Watch)}))
		defer revoked.Close()
		c.play(revoked, 0)
		bystander := c.watch(origin, "/whep/cup/game")

		c.eventually("both senders are shown", func() bool { return len(c.survey(edge).Senders) == 2 })
		shown := c.survey(edge).Senders
		if shown[0].Holder != "ann" || !strings.HasPrefix(shown[0].Address, "127.0.0.1:") || !strings.HasPrefix(shown[1].Holder, "token-") {
			t.Errorf("the senders are %+v", shown)
		}

		c.write(path, "ann\n")
		ctx, cancel := context.WithTimeout(c.Context(), ample)
		defer cancel()
		var err error
		for err == nil {
			_, err = revoked.Next(ctx)
		}
		if refused, ok := errors.AsType[*client.RefusedError](err); !ok || refused.Reason != string(signal.Revoked) {
			t.Errorf("the viewer ended with %v", err)
		}
		c.eventually("only the others are left", func() bool {
			fleet := c.survey(edge)
			return fleet.Totals.Viewers == 1 && len(fleet.Senders) == 1 && fleet.Senders[0].Stream == "game"
		})
		c.play(bystander, 200*time.Millisecond)

		fresh := c.add("fresh", "origin", withFile)
		c.expect(c.do(http.MethodPost, fresh.self.URL+"/whip/cup/cam1", "", "Authorization", "Bearer "+c.tokenFor("ann", token.Publish)),
			http.StatusForbidden, signal.Revoked)
	})
}

func TestADoorWithoutTheLatestFileLetsNobodyInAndIsPointedOut(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		path, withFile := c.revokedFile()
		behind, edge := c.add("behind", "origin"), c.add("edge", "edge", withFile)
		c.write(path, "ann\nand a slip\n")
		c.eventually("the file is read", func() bool { return edge.warnsOf("line 2") })
		c.publish(behind, "game", 0)
		c.expect(c.do(http.MethodPost, behind.self.URL+"/whep/cup?streams=game,cam1", viewerOffer,
			"Content-Type", "application/sdp", "Authorization", "Bearer "+c.tokenFor("ann", token.Watch)), http.StatusForbidden, signal.Revoked)
		c.eventually("the seat is free", func() bool { return edge.edge.Stats().Viewers == 0 })

		nodes := c.survey(edge).Nodes
		for i, want := range []string{"revocations differ from those of edge", "line 2"} {
			if !slices.ContainsFunc(nodes[i].Warnings, func(warning string) bool { return strings.Contains(warning, want) }) {
				t.Errorf("%s warns of %q, not of %q", nodes[i].Name, nodes[i].Warnings, want)
			}
		}
	})
}

func TestAMetricsTokenReadsMetricsAndHealthAndNothingElse(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		path, withFile := c.revokedFile()
		c.write(path, "former-operator")
		n := c.add("solo", "origin,edge", withFile)
		ask := func(method, path, holder string, action token.Action) response {
			return c.do(method, n.adminURL()+path, "", "Host", "solo.example", "Authorization", "Bearer "+c.tokenFor(holder, action))
		}
		for _, path := range []string{"/metrics", "/healthz", "/readyz"} {
			c.expect(ask(http.MethodGet, path, "prometheus", token.Metrics), http.StatusOK, "")
			c.expect(ask(http.MethodGet, path, "operator", token.Admin), http.StatusOK, "")
		}
		for _, path := range []string{"/", "/fleet.json", "/nodes/solo", "/debug/pprof/"} {
			c.expect(ask(http.MethodGet, path, "prometheus", token.Metrics), http.StatusForbidden, signal.Forbidden)
		}
		c.expect(ask(http.MethodPost, "/nodes/solo/drain", "prometheus", token.Metrics), http.StatusForbidden, signal.Forbidden)
		c.expect(ask(http.MethodPost, "/nodes/solo/drain", "former-operator", token.Admin), http.StatusForbidden, signal.Revoked)
		if n.state() != status.Ready {
			t.Errorf("the node is %s", n.state())
		}
	})
}

func TestTheFleetCountsOnlySeatsInService(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		tenSeats := func(config *Config) { config.Seats = 10 }
		origin := c.add("origin", "origin")
		c.add("kept", "edge", tenSeats)
		<-c.add("drained", "edge", tenSeats).Drain()
		if fleet := c.survey(origin); fleet.Totals.Seats != 10 || fleet.Nodes[1].Drained || !fleet.Nodes[2].Drained {
			t.Errorf("%d seats, of %+v", fleet.Totals.Seats, fleet.Nodes)
		}
	})
}
