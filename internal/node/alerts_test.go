package node

import (
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/origin"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/senders"
)

// An alert on a metric that has been renamed would never fire, and its own tests would still pass.
func TestTheAlertsAndTheDashboardNameOnlyMetricsThatNodesExport(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("solo", "origin,edge,packager", func(config *Config) { config.Record, config.Webhook = t.TempDir(), "http://127.0.0.1/" })
		c.publish(n, "game", 0)
		ended := c.publish(n, "ended", 0)
		time.Sleep(time.Second)
		ended.Close()
		c.watch(n, "/whep/cup/game")
		c.offer(n, "/whep/cup/missing")
		rules := string(testkit.Must(os.ReadFile("../../deploy/alerts.yml"))) + string(testkit.Must(os.ReadFile("../../deploy/grafana.json")))
		for _, name := range regexp.MustCompile(`spillway_\w+`).FindAllString(rules, -1) {
			if name == "spillway_sender_warnings" {
				continue // a healthy sender has no such series
			}
			c.eventually(name+" is exported", func() bool {
				return strings.Contains(c.do(http.MethodGet, n.adminURL()+"/metrics", "").body, "# TYPE "+strings.TrimSuffix(name, "_bucket")+" ")
			})
		}
	})
}

// Prometheus sees no rise in a counter whose first sample has risen already.
func TestRefusalsAreCountedFromZero(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		metrics := c.do(http.MethodGet, c.add("solo", "origin,edge").adminURL()+"/metrics", "").body
		for _, reason := range []string{"full", "unfed", "draining", "unavailable"} {
			if !strings.Contains(metrics, `spillway_refusals_total{reason="`+reason+`"} 0`) {
				t.Errorf("%s has no series", reason)
			}
		}
	})
}

func TestARefusedSenderIsNotCountedAsAViewer(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("solo", "origin,edge")
		c.expect(c.do(http.MethodPost, n.self.URL+"/whip/cup/game", viewerOffer, "Content-Type", "application/sdp"), 401, signal.Unauthorized)
		metrics := c.do(http.MethodGet, n.adminURL()+"/metrics", "").body
		if strings.Contains(metrics, `spillway_refusals_total{reason="unauthorized"}`) || !strings.Contains(metrics, `spillway_sender_refusals_total{reason="unauthorized"} 1`) {
			t.Error(regexp.MustCompile(`spillway_\w*refusals_total.*`).FindAllString(metrics, -1))
		}
	})
}

func TestOnlyAStandbyThatCanTakeOverInTimeIsCounted(t *testing.T) {
	game := media.StreamID{Broadcast: "cup", Stream: "game"}
	for problem, want := range map[origin.Problem]int{origin.NoRepair: 1, origin.NoKeyframes: 0, origin.IgnoresRequests: 0} {
		sender := origin.SenderStats{Stream: game, State: signal.StandingBy, Warnings: []origin.Warning{{Problem: problem}}}
		if got := (origin.Stats{Senders: []origin.SenderStats{sender}}).Standbys(game); got != want {
			t.Errorf("with %s, %d stand by", problem, got)
		}
	}
}

func TestTheWarningsOfEverySenderOfAStreamAreCounted(t *testing.T) {
	game, out := media.StreamID{Broadcast: "cup", Stream: "game"}, make(chan prometheus.Metric, 100)
	series{out: out}.origin(origin.Stats{Senders: []origin.SenderStats{
		{Stream: game, State: signal.OnAir},
		{Stream: game, State: signal.StandingBy, Warnings: []origin.Warning{{Problem: origin.PixelFormat}}},
		{Stream: game, State: signal.StandingBy, Warnings: []origin.Warning{{Problem: origin.PixelFormat}}},
	}})
	close(out)
	found := 0
	for metric := range out {
		found += strings.Count(metric.Desc().String(), `"spillway_sender_warnings"`)
	}
	if found != 1 {
		t.Errorf("there are %d series of warnings", found)
	}
}

// In the primary's series, a standby's count of its whole life would pass for losses as it takes over.
func TestAStandbyAtThePrimarysOriginHasSeriesOfItsOwn(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("origin", "origin,edge")
		c.publish(n, "cam", 0)
		for i, priority := range []int{2, 1} {
			c.Cleanup(testkit.Must(senders.Start(c.Context(),
				senders.Options{Doors: []string{n.self.URL}, Broadcast: "cup", Token: c.token(token.Publish, "cup")},
				senders.Config{Stream: "game", Priority: &priority, Layers: []senders.Layer{{Rate: 200 * link.Kbit}}})).Close)
			c.eventually("it has the sender", func() bool { return len(n.report().Senders) == 2+i })
		}
		for _, want := range []string{
			`on_air{stream="cup/cam"} 1`, `on_air{priority="2",stream="cup/game"} 1`, `on_air{priority="1",stream="cup/game"} 0`,
			`skipped_frames_total{layer="0",priority="1",stream="cup/game"} 0`,
		} {
			c.eventually("it exports "+want, func() bool {
				return strings.Contains(c.do(http.MethodGet, n.adminURL()+"/metrics", "").body, "spillway_sender_"+want)
			})
		}
	})
}
