package node

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"spillway.example/spillway/client"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/ops/audience"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/sim/virtual"
	"spillway.example/spillway/lab/link"
	"spillway.example/spillway/lab/senders"
)

func (c *cluster) publishLayers(door *Node, broadcast string) *senders.Sender {
	sender := testkit.Must(senders.Start(c.Context(),
		senders.Options{Doors: []string{door.self.URL}, Broadcast: broadcast, Token: c.tokenFor("truck", token.Publish)},
		senders.Config{Stream: "game", FrameRate: 15, Layers: []senders.Layer{{Rate: 100 * link.Kbit}, {Rate: 300 * link.Kbit}}, Keyframes: senders.Keyframes{Every: time.Second}}))
	c.Cleanup(sender.Close)
	time.Sleep(time.Second)
	return sender
}

func (c *cluster) watchWith(door *Node, path, viewerToken string) *client.Viewer {
	viewer := testkit.Must(client.Watch(c.Context(), door.self.URL+path, client.WatchOptions{Token: viewerToken}))
	c.Cleanup(viewer.Close)
	c.play(viewer, 0)
	return viewer
}

func (c *cluster) wantLines(text string, wanted ...string) {
	c.Helper()
	for _, want := range wanted {
		if !strings.Contains(strings.Join(strings.Fields(text), " ")+" ", want+" ") {
			c.Errorf("%q is not in\n%.3000s", want, text)
		}
	}
}

func TestEachBroadcastHasItsOwnFigures(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("all", "origin,edge", func(c *Config) { c.Seats = 3 })
		cup, _ := c.publishLayers(n, "cup"), c.publishLayers(n, "semi")
		c.expect(c.offer(n, "/whep/final/game"), 409, signal.NotLive)
		c.expect(c.do(http.MethodPost, n.self.URL+"/whep/made-up/game", viewerOffer), 401, signal.Unauthorized)
		for _, path := range []string{"/whep/cup/game", "/whep/cup/game?layer=0", "/whep/semi/game"} {
			c.watchWith(n, path, c.tokenFor("ann", token.Watch))
		}
		c.expect(c.offer(n, "/whep/semi/game"), 503, signal.Full)
		for i := range time.Duration(16) { // a sender's pauses are no freezes
			cup.SetPaused(true)
			time.Sleep(2*time.Second + i*70*time.Millisecond)
			cup.SetPaused(false)
			time.Sleep(3 * time.Second)
		}
		metrics := c.do(http.MethodGet, n.adminURL()+"/metrics", "").body
		c.wantLines(metrics,
			`spillway_broadcast_viewers{broadcast="cup"} 2`, `spillway_broadcast_viewers{broadcast="semi"} 1`, `spillway_broadcast_peak_viewers{broadcast="cup"} 2`,
			`spillway_broadcast_layer_viewers{broadcast="cup",layer="0"} 1`, `spillway_broadcast_first_frame_seconds_count{broadcast="cup"} 2`,
			`spillway_broadcast_freezes_total{broadcast="cup"} 0`,
			`spillway_broadcast_refusals_total{broadcast="semi",reason="full"} 1`, `spillway_broadcast_refusals_total{broadcast="final",reason="not-live"} 1`)
		var table strings.Builder
		fleet := c.survey(n)
		if err := fleet.WriteTable(&table); err != nil || len(fleet.Broadcasts) != 3 || fleet.CountedBy != "all" {
			t.Errorf("%v: %+v", err, fleet.Broadcasts)
		}
		c.wantLines(table.String(), "cup 2 2 2", "[1 1 0] - semi 1 1 1", "[0 1 0] 1 full final 0 0 0")
	})
}

func TestTheSeriesOfBroadcastsAreBounded(t *testing.T) {
	all := make([]audience.Counts, audience.MaxBroadcasts)
	for i := range all {
		all[i] = audience.Counts{Broadcast: fmt.Sprint("match-", i), Gauges: audience.Gauges{Viewers: 1}, Totals: audience.Totals{Refusals: map[signal.Reason]int64{signal.Full: 1}}}
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) { series{out: out}.broadcasts(all, true) }))
	var metrics, viewers float64
	for _, family := range testkit.Must(registry.Gather()) {
		for _, metric := range family.GetMetric() {
			if metrics++; family.GetName() == "spillway_broadcast_viewers" {
				viewers += metric.GetGauge().GetValue()
			}
		}
	}
	if metrics > 1100 || viewers != audience.MaxBroadcasts {
		t.Errorf("%v metrics have %v viewers", metrics, viewers)
	}
}

func TestSessionsAreLookedUpByHolder(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin, _, two := c.add("origin", "origin"), c.add("one", "edge"), c.add("two", "edge")
		c.publishLayers(origin, "cup")
		nameless := c.token(token.Watch, "cup")
		c.watchWith(origin, "/whep/cup/game?edge=one", c.tokenFor("Ann@example.com", token.Watch))
		c.watchWith(origin, "/whep/cup?streams=game,bench&layer=0&edge=two", c.tokenFor("ann@example.com", token.Watch))
		c.watchWith(origin, "/whep/cup/game?edge=one", nameless)
		time.Sleep(8 * time.Second)
		find := func(holder, broadcast string) (found []string) {
			sessions := testkit.Must(status.Client{URL: origin.adminURL()}.Sessions(c.Context(), holder, broadcast))
			for _, s := range sessions.Sessions {
				if found = append(found, fmt.Sprint(s.Edge, s.Streams)); s.Address == "" || s.WatchSeconds < 7 || s.Capacity == 0 {
					t.Errorf("%+v", s)
				}
			}
			return append(found, sessions.Unreached...)
		}
		best, chosen := "one[{game 1 2 best}]", "two[{game 0 2 chosen} {bench -1 0 not-live}]"
		for _, test := range [][]string{{"ANN@example.com", "", best, chosen}, {nameless, "", best}, {"", "cup", best, chosen, best}, {"ann@example.com", "semi"}, {"bob", ""}} {
			if got := find(test[0], test[1]); !slices.Equal(got, test[2:]) {
				t.Errorf("%.20q finds %q", test, got)
			}
		}
		for _, query := range []string{"", "holder=two+words", "broadcast=a/b"} {
			c.expect(c.do(http.MethodGet, origin.adminURL()+"/sessions?"+query, ""), 400, signal.BadRequest)
		}
		if two.Close(); !slices.Equal(find("bob", ""), []string{"two"}) {
			t.Error("a silent edge is not named")
		}
	})
}

func TestTheSessionLogSaysHowEachSessionEnded(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c, folder := newCluster(t), t.TempDir()
		log := filepath.Join(folder, "sessions")
		n := c.add("all", "origin,edge", func(c *Config) { c.SessionLog, c.StateDir = log, folder })
		c.eventually("the node knows that its fleet is new", func() bool { return n.verifier().Doubt() == nil })
		c.publishLayers(n, "cup")
		viewers := map[string]*client.Viewer{}
		for _, holder := range []string{"ann", "bob", "eve", "joe"} {
			viewers[holder] = c.watchWith(n, "/whep/cup/game", c.tokenFor(holder, token.Watch))
		}
		c.expect(c.offer(n, "/whep/cup/game"), 201, "") // it never connects
		ends := func() (found []string) {
			time.Sleep(time.Second)
			for line := range bytes.Lines(testkit.Must(os.ReadFile(log))) {
				var s audience.Session
				testkit.Must(0, json.Unmarshal(line, &s))
				found = append(found, fmt.Sprint(s.Holder, " ", s.End))
			}
			return testkit.Must(found, os.Remove(log))
		}
		viewers["ann"].Close()
		time.Sleep(time.Second)
		c.expect(c.do(http.MethodPost, n.adminURL()+"/revocations", `{"holders": ["eve"]}`), 200, "")
		if got := ends(); !slices.Equal(got, []string{"ann left", "eve revoked"}) {
			t.Errorf("the log has %q", got)
		}
		testkit.Must(0, os.Mkdir(log, 0o700))
		viewers["joe"].Close()
		c.eventually("it warns of the lost line", func() bool {
			return strings.Contains(fmt.Sprint(n.report().Warnings), "1 lines of its session log were lost")
		})
		testkit.Must(0, os.Remove(log))
		n.Close()
		if got := ends(); !slices.Equal(got, []string{"bob closed"}) {
			t.Errorf("the next log has %q", got)
		}
	})
}
