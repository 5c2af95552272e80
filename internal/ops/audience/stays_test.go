package audience

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

// scriptedViewer is seen as its test says.
type scriptedViewer struct{ Observation }

func (s *scriptedViewer) Observe(now mono.Time) Observation {
	s.Connected, s.ServedAt = true, now
	return s.Observation
}

func (*scriptedViewer) Inspect(answer func(Detail)) { answer(Detail{}) }

var ann = Identity{Broadcast: "cup", Device: "iphone", Holder: signal.Holder{Name: "ann", Token: "token-1"}}

// bubbleNow is the time in a synctest bubble, which begins before the process did.
func bubbleNow() mono.Time {
	return mono.Start.Add(time.Since(time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)))
}

func anybody(Identity) bool { return true }

// watchFor lets a viewer be observed twice a second, and gets 100 packets to it each time, of which it loses some.
func watchFor(r *Register, viewer *scriptedViewer, d time.Duration, lost int64) {
	for range d / (500 * time.Millisecond) {
		time.Sleep(500 * time.Millisecond)
		viewer.Quality.Packets, viewer.Quality.Lost = viewer.Quality.Packets+100, viewer.Quality.Lost+lost
		r.Observe(bubbleNow())
	}
}

func TestAStayHasItsLayersAndFreezesWithTheirTimesAndCauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, viewer, began := &Register{Node: "edge"}, &scriptedViewer{Observation{Layer: 2, OnBest: true, Limit: -1}}, time.Now()
		r.Observe(bubbleNow())
		r.Add(NewVisit(viewer, ann, History{}), "session")
		watchFor(r, viewer, 10*time.Second, 0)
		for range 3 { // short ones, which pass between two observations
			viewer.Quality.Freezes, viewer.Quality.FrozenTime = viewer.Quality.Freezes+1, viewer.Quality.FrozenTime+200*time.Millisecond
			watchFor(r, viewer, time.Second, 10)
		}
		watchFor(r, viewer, 7*time.Second, 0)
		viewer.Layer, viewer.OnBest, viewer.Limit, viewer.FrozenSince = 0, false, 0, bubbleNow()
		watchFor(r, viewer, 2*time.Second, 0)
		viewer.FrozenSince = 0
		watchFor(r, viewer, 8*time.Second, 0)
		viewer.Layer, viewer.OnBest, viewer.Limit = 2, true, -1
		watchFor(r, viewer, 5*time.Second, 0)
		viewer.Final = &Detail{End: Left}
		watchFor(r, viewer, time.Hour, 0)
		if err := r.TakeReport("session", Report{Events: []Reported{{Kind: "freeze", AgoMS: 3_615_000, LastedMS: 2100, Reason: "<b>"}}}); err != nil {
			t.Fatal(err)
		}
		var told []string
		for _, e := range Tell(r.Stays(t.Context(), anybody))[0].Events {
			told = append(told, strings.Join(strings.Fields(fmt.Sprintln(e.At.Sub(began), e.Kind, e.Why, e.Count, e.Seconds, e.Reason)), " "))
		}
		const want = "0s joined 0 0, 500ms layer best 0 0, 10.3s freeze loss 3 0.6, 20s freeze link 1 2, 20s player-freeze 0 2.1 <b>, 20.5s layer link 0 0, 30.5s layer best 0 0, 35.5s ended 0 0 left"
		if got := strings.Join(told, ", "); got != want {
			t.Errorf("the events are %s", got)
		}
		if got := r.Groups("cup"); len(got) != 1 || got[0] != (Group{Device: "iphone", WatchMS: 35_000, LimitedMS: 10_000, Freezes: 4, FrozenMS: 2600, PlayerFreezes: 1}) {
			t.Errorf("the groups are %+v", got)
		}
		if time.Sleep(stayLife); len(r.Stays(t.Context(), anybody)) > 0 {
			t.Error("the stay is kept for ever")
		}
	})
}

func TestNoViewerAndNoPlayerFillsANodesMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, viewer, report := new(Register), &scriptedViewer{Observation{Limit: -1}}, Report{Events: make([]Reported, maxReportEvents)}
		for i := range report.Events {
			report.Events[i].Kind = "freeze"
		}
		r.Add(NewVisit(viewer, ann, History{}), "session")
		taken, lone := 0, 0
		for i := range 200 {
			viewer.Layer = i % 2
			if watchFor(r, viewer, 500*time.Millisecond, 0); r.TakeReport("session", report) == nil {
				taken++
			}
			if r.TakeLoneReport(ann, report) == nil {
				lone++
			}
		}
		if stay := r.Stays(t.Context(), anybody)[0]; taken != 13 || lone != 12 || len(stay.Events) != 2*maxEvents || stay.Events[0].Kind != Joined || stay.Dropped == 0 {
			t.Errorf("in 100 s, %d and %d reports were taken, and %d events are kept", taken, lone, len(stay.Events))
		}
		for i := range 30_000 {
			r.Add(NewVisit(&scriptedViewer{Observation{Limit: -1, Final: &Detail{End: Left}}}, ann, History{}), fmt.Sprint(i))
		}
		if r.Observe(bubbleNow()); r.past.weight > mostStayWeight || len(r.past.all) < 15_000 || r.past.all[len(r.past.all)-1].ID != PublicID("29999") {
			t.Errorf("%d stays weigh %d", len(r.past.all), r.past.weight)
		}
	})
}

func TestDevicesAreToldApart(t *testing.T) {
	for agent, want := range map[string]string{
		"Mozilla/5.0 (iPhone; CPU iPhone OS 17_4 like Mac OS X) AppleWebKit/605.1.15 Version/17.4 Mobile/15E148 Safari/604.1": "iphone",
		"Mozilla/5.0 (Linux; Android 10; K) AppleWebKit/537.36 Chrome/124.0.0.0 Mobile Safari/537.36":                         "android",
		"Mozilla/5.0 (SMART-TV; Linux; Tizen 6.0) AppleWebKit/537.36 Version/6.0 TV Safari/537.36":                            "tv",
		"Mozilla/5.0 (Windows NT 10.0; Win64; x64; rv:125.0) Gecko/20100101 Firefox/125.0":                                    "windows",
		"Go-http-client/1.1": "",
	} {
		if got := DeviceOf(agent); got != want {
			t.Errorf("%s is %q", agent, got)
		}
	}
}
