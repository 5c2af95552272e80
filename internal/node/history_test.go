package node

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/ops/audience"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/sim/virtual"
)

type iPhone struct{}

func (iPhone) RoundTrip(r *http.Request) (*http.Response, error) {
	r.Header.Set("User-Agent", "Mozilla/5.0 (iPhone; CPU iPhone OS 17_4 like Mac OS X)")
	return http.DefaultTransport.RoundTrip(r)
}

func TestOneQueryTellsAViewersStoryAfterItsEdgesHaveChanged(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		f := newMigratingFleet(t)
		f.web = &http.Client{Transport: iPhone{}}
		ticket := f.tokenFor("ann", token.Watch)
		report := func(url, body string) response {
			return f.do(http.MethodPost, url, body, "Authorization", "Bearer "+ticket)
		}
		f.expect(report(f.origin.self.URL+"/report/cup", `{"events":[{"kind":"no-start","ago_ms":20000,"lasted_ms":10000,"reason":"full"}]}`), 204, "")
		granted := f.ask(ticket, "?edge=near-1", dial.Options{CounterMode: true})
		conn, session := testkit.Must(granted.Connect(t.Context(), ample)), granted.Location
		time.Sleep(3 * time.Second)
		f.expect(report(session+"/report", `{"events":[{"kind":"freeze","ago_ms":700,"lasted_ms":600,"reason":"\"<i>"}]}`), 204, "")
		for body, reason := range map[string]signal.Reason{
			`{"events":[{"kind":"joined"}]}`: signal.BadRequest, `{"events":[{"kind":"freeze","reason":"\u001b[2J"}]}`: signal.BadRequest,
			`{"events":[{"kind":"freeze","lasted_ms":1}]}`: signal.BadRequest, `[]`: signal.BadRequest, strings.Repeat(" ", 5000): signal.TooLarge,
		} {
			f.expect(report(session+"/report", body), reason.Status(), reason)
		}
		f.expect(f.do(http.MethodPost, f.origin.self.URL+"/report/cup", `{"events":[{"kind":"no-start"}]}`), 401, signal.Unauthorized)
		f.drain(0)
		time.Sleep(3 * time.Second)
		var groups []string
		for _, g := range answerOf[status.Quality](f.cluster, f.origin, "GET /broadcasts/cup/quality", "").Groups {
			groups = append(groups, fmt.Sprint(g.Zone, "/", g.Device, " ", g.Viewers, g.PlayerFreezes, g.FailedStarts))
		}
		if !slices.Equal(groups, []string{"/other 0 0 1", "near/iphone 1 1 0"}) || len(f.origin.door.Refusals()) > 0 {
			t.Errorf("the groups are %q, and the door counts the refusals %v", groups, f.origin.door.Refusals())
		}
		conn.Close()
		time.Sleep(time.Second)
		for range 2 { // the second time, the drained edge has been stopped
			history := testkit.Must(status.Client{URL: f.edges[2].adminURL()}.History(t.Context(), "Ann", ""))
			var told []string
			for _, session := range history.Sessions {
				for _, e := range session.Events {
					told = append(told, strings.TrimSpace(fmt.Sprint(e.Node, " ", e.Kind, " ", e.Reason)))
				}
			}
			const want = `near-1 joined, near-1 layer, near-1 player-freeze "<i>, near-2 migrated-here handed-over, near-2 layer, near-2 ended left, origin player-no-start full`
			if s := history.Sessions[0]; strings.Join(told, ", ") != want || fmt.Sprint(s.Edges, s.Device) != "[near-1 near-2]iphone" || len(history.Unreached) > 0 {
				t.Errorf("the history has %q, and is %+v", told, history)
			}
			f.edges[0].Close()
			time.Sleep(5 * time.Second)
		}
	})
}

func TestAHistoryBlamesTheSenderForItsPause(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		n := c.add("solo", "origin,edge")
		sender := c.publishLayers(n, "cup")
		c.watchWith(n, "/whep/cup/game", c.tokenFor("ann", token.Watch))
		time.Sleep(8 * time.Second)
		pausedAt := time.Now()
		sender.SetPaused(true)
		time.Sleep(2500 * time.Millisecond)
		sender.SetPaused(false)
		time.Sleep(3 * time.Second)
		events := answerOf[status.History](c, n, "GET /history?holder=ann", "").Sessions[0].Events
		paused := slices.DeleteFunc(slices.Clone(events), func(e audience.Event) bool { return e.Kind != audience.SenderPaused && e.Kind != audience.Froze })
		if len(paused) != 1 || paused[0].Kind != audience.SenderPaused || paused[0].At.Sub(pausedAt).Abs() > 200*time.Millisecond || math.Abs(paused[0].Seconds-3) > 1 {
			t.Errorf("after a pause at %v, the events are %+v", pausedAt, events)
		}
	})
}

func TestAZonesDemandFollowsWhatItsViewersWantAndNotWhatTheyGet(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		c := newCluster(t)
		origin := c.add("origin", "origin")
		c.add("seats", "edge", func(config *Config) { config.Zone, config.ZoneOnly, config.Seats = "a", true, 10 })
		narrow := c.add("link", "edge", func(config *Config) {
			config.Zone, config.ZoneOnly, config.MaxMbit, config.WhenFull = "b", true, 4, "lower"
		})
		c.publishLayers(origin, "cup")
		demandWith := func(more int, edge string) map[string]float64 {
			for range more {
				c.watch(origin, "/whep/cup/game?edge="+edge)
				time.Sleep(time.Second)
			}
			time.Sleep(10 * time.Second)
			demands := map[string]float64{}
			for _, zone := range answerOf[struct{ Zones []status.Zone }](c, origin, "GET /zones", "").Zones {
				demands[zone.Name] = zone.Demand
			}
			return demands
		}
		if got := demandWith(3, "seats"); math.Abs(got["a"]-0.3) > 0.001 || got["b"] != 0 {
			t.Errorf("three viewers in ten seats make %v", got)
		}
		few, many := demandWith(4, "link")["b"], demandWith(12, "link")["b"]
		if lowered := narrow.edge.Stats().Lowered; lowered == 0 || few > 0.6 || many < 1.2 || math.Abs(many/few-4) > 0.6 {
			t.Errorf("4 viewers make a demand of %.2f, and 16 one of %.2f, with %d lowered", few, many, lowered)
		}
		c.wantLines(c.do(http.MethodGet, narrow.adminURL()+"/metrics", "").body, `spillway_viewers{zone="b"} 16`, `spillway_demand_ratio{zone="b"} `+fmt.Sprint(narrow.edge.Demand()))
	})
}
