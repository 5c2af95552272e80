package node

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/ops/webhook"
	"spillway.example/spillway/internal/sim/virtual"
)

// reportFeed does what a gateway does. The name is empty for a new connection.
func (c *cluster) reportFeed(door *Node, shown, name string, report status.FeedReport) response {
	report.Gateway = "truck:1935"
	return c.do(http.MethodPost, door.self.URL+"/report/cup/game?feed="+name, string(testkit.Must(json.Marshal(report))), "Authorization", "Bearer "+shown)
}

func (c *cluster) wantFeeds(n *Node, want ...string) {
	c.Helper()
	time.Sleep(2 * time.Second) // a node keeps its view for a moment
	var got []string
	for _, feed := range c.survey(n).Feeds {
		got = append(got, fmt.Sprint(feed.Stream, " ", feed.State, " ", feed.Times))
	}
	if !slices.Equal(got, want) {
		c.Errorf("the fleet lists %q, not %q", got, want)
	}
}

func TestAGatewaysTroublesReachStatusMetricsAndWebhooksOnce(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		var got []string
		var latest webhook.Payload // as a receiver that knows only streams' events keeps it
		server := http.Server{ReadTimeout: ample, Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			var event webhook.Payload
			testkit.Must(0, json.NewDecoder(r.Body).Decode(&event))
			if got = append(got, string(event.Type)); !event.Timestamp.Before(latest.Timestamp) {
				latest = event
			}
		})}
		go func() {
			_ = server.Serve(testkit.Must(virtual.Machine().Listen(netip.MustParseAddrPort("127.0.0.1:80"))))
		}()
		defer server.Close()
		hook := func(c *Config) { c.Webhook = "http://127.0.0.1/" }
		first, second, door := c.add("origin-1", "origin", hook), c.add("origin-2", "origin", hook), c.add("edge", "edge")
		good := c.token(token.Publish, "cup")

		for range 10 { // as OBS reconnects
			c.expect(c.reportFeed(door, good, "", status.FeedReport{State: status.FeedRefused, Reason: signal.UnsupportedCodec, Detail: "set \x1b[2JB-frames to 0"}), 204, "")
			time.Sleep(4 * time.Second)
		}
		c.wantFeeds(door, "game refused 10")
		var table strings.Builder
		testkit.Must(0, c.survey(door).WriteTable(&table))
		if !strings.Contains(table.String(), "refused, 10 times") || !strings.Contains(table.String(), "[2JB-frames to 0") || strings.Contains(table.String(), "\x1b") {
			t.Errorf("status says %q", table.String())
		}
		if metrics := c.do(http.MethodGet, second.adminURL()+"/metrics", "").body; !strings.Contains(metrics, `spillway_gateway_feeds{state="refused"} 1`) {
			t.Error("the metrics lack the refusal")
		}

		c.publishAt(door, "origin-2", "game", 0)
		name := c.expect(c.reportFeed(door, good, "", status.FeedReport{State: status.FeedConverting}), 204, "").header.Get("Spillway-Feed")
		for range 15 { // its token has expired
			time.Sleep(2 * time.Second)
			c.expect(c.reportFeed(door, "expired", name, status.FeedReport{State: status.FeedConverting}), 204, "")
		}
		c.wantFeeds(door, "game converting 0")
		first.Close()
		time.Sleep(time.Minute)
		c.wantFeeds(door, "game lost 0")
		if want := []string{"feed.refused", "stream.started", "feed.lost"}; !slices.Equal(got, want) || !latest.Data.Live {
			t.Errorf("the receiver has %q, and the latest is %+v", got, latest)
		}

		for _, state := range []status.FeedState{status.FeedEnded, status.FeedPassing} { // the second was held up
			c.expect(c.reportFeed(door, good, name, status.FeedReport{State: state}), 204, "")
		}
		c.wantFeeds(door)
	})
}

func TestOnlyASenderCanReportAFeed(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n, passing := c.add("solo", "origin,edge"), status.FeedReport{State: status.FeedPassing}
		c.expect(c.reportFeed(n, "", "", passing), 401, signal.Unauthorized)
		c.expect(c.reportFeed(n, c.token(token.Watch, "cup"), "", passing), 403, signal.Forbidden)
		c.expect(c.reportFeed(n, "", token.NewSessionID(n.ring), passing), 401, signal.Unauthorized) // as any viewer has
		c.expect(c.reportFeed(n, c.token(token.Publish, "cup"), "", status.FeedReport{State: status.FeedLost}), 400, signal.BadRequest)
		c.wantFeeds(n)
		for i := range 20 {
			c.expect(c.do(http.MethodGet, fmt.Sprintf("%s/whip/cup/s%d?check", n.self.URL, i), "", "Authorization", "Bearer mistyped"), 401, signal.Unauthorized)
		}
		time.Sleep(2 * time.Second)
		if feeds := c.survey(n).Feeds; len(feeds) != 8 || feeds[7].State != status.FeedBadToken || feeds[7].Stream != "s19" || len(n.feeds.Troubles(time.Now())) > 0 {
			t.Errorf("the fleet lists %+v", feeds)
		}
	})
}

func TestAFeedIsReportedThroughARotationOfTheSecret(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n, passing := c.add("solo", "origin,edge"), status.FeedReport{State: status.FeedPassing}
		shown, name := c.token(token.Publish, "cup"), ""
		report := func() { name = c.expect(c.reportFeed(n, shown, name, passing), 204, "").header.Get("Spillway-Feed") }
		report()
		for range 2 {
			c.rotateSecret() // with no report between its steps
			for range 100 {  // more than a door passes on from strangers
				report()
			}
			c.wantFeeds(n, "game passing 0")
		}
		c.expect(c.reportFeed(n, shown, "made-up", passing), 401, signal.Unauthorized)
	})
}
