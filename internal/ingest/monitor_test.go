package ingest

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/ingest/feed"
)

func get(handler http.Handler, path string) *httptest.ResponseRecorder {
	answer := httptest.NewRecorder()
	handler.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, path, nil))
	return answer
}

func TestAGatewayIsReadyWhileADoorCanJudgeTokens(t *testing.T) {
	for doors, want := range map[string]int{"http://dead http://door": http.StatusOK, "http://dead http://stale": http.StatusServiceUnavailable, "http://door/live": http.StatusServiceUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			monitor := newWorld(t, Config{Doors: strings.Fields(doors)}).monitor()
			if ready, healthy := get(monitor, "/readyz").Code, get(monitor, "/healthz").Code; ready != want || healthy != http.StatusOK {
				t.Errorf("with %s, /readyz says %d and /healthz %d", doors, ready, healthy)
			}
		})
	}
}

func TestMetricsFollowFeedsAndRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, Config{Doors: []string{"http://door"}, MaxFeeds: 3, Priority: 1})
		w.call("cup/game?token=bad").want(t, time.Second, "unauthorized")
		w.call("cup/old?token=good", func(c *caller) { c.tracks[0].Codec = "G.711" }).want(t, time.Second, "set the encoder to AAC")
		w.call("cup/game?token=good", edits(func(p *feed.Packet) { p.AfterLoss = p.DTS == 100*time.Millisecond }))
		w.call("cup/game?token=good&priority=2", edits(func(p *feed.Packet) {
			if p.DTS == 20*time.Millisecond {
				time.Sleep(2880 * time.Millisecond)
			}
			p.DTS = p.DTS * 5 / 2 // a backlog that drains
		}))
		time.Sleep(3010 * time.Millisecond)
		metrics := get(w.monitor(), "/metrics").Body.String()
		for _, line := range []string{
			`feeds 2`, `max_feeds 3`, `refusals_total{reason="unauthorized"} 1`, `refusals_total{reason="in-use"} 0`, `failed_feeds_total{reason="unsupported-codec"} 1`,
			`received_bytes_total{priority="1",stream="cup/game"} 450`, `losses_total{priority="1",stream="cup/game"} 1`, `silence_seconds{priority="1",stream="cup/game"} 0.01`,
			`late_frames_total{priority="1",stream="cup/game"} 0`, `late_frames_total{priority="2",stream="cup/game"} 4`, `sessions{priority="1",stream="cup/game"} 0`,
		} {
			if !strings.Contains(metrics, "\n"+metricPrefix+line+"\n") {
				t.Errorf("the metrics lack %s", line)
			}
		}
	})
}

func TestASessionIsCountedOnceAndOnlyWhileItIsOpen(t *testing.T) {
	l := &sessionLog{log: slog.New(slog.DiscardHandler), losses: rate.NewLimiter(0, 0), count: new(atomic.Int64)}
	opens, lost, ends := func() { l.Published("origin") }, func() { l.Lost(nil) }, func() { l.become(sessionEnded) }
	for i, step := range []struct {
		event func()
		want  int64
	}{{lost, 0}, {opens, 1}, {opens, 1}, {lost, 0}, {lost, 0}, {opens, 1}, {ends, 0}, {opens, 0}} {
		if step.event(); l.count.Load() != step.want {
			t.Errorf("after step %d the count is %d", i, l.count.Load())
		}
	}
}
