package bench

import (
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/ops/launch"
	"spillway.example/spillway/lab/check"
	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/run"
)

func TestEveryRunLoadsAndHasANameOfItsOwn(t *testing.T) {
	for _, scale := range []float64{0.02, 1, 2} {
		b := &bench{Options: Options{Scale: scale, Repeat: 1, Rival: Rival{Viewers: 80}}}
		names := map[string]bool{}
		for _, r := range runsOf(slices.Concat(targets, extras)) {
			name := b.name(r, 0)
			if _, err := b.scenario(r, 0); err != nil || names[name] {
				t.Errorf("%s at scale %g: repeated %t, error %v", name, scale, names[name], err)
			}
			names[name] = true
		}
	}
}

func TestTheTargetsTakeUnderTwelveMinutes(t *testing.T) {
	const setUp = 5 * time.Second
	b := &bench{Options: Options{Scale: 1}}
	var total time.Duration
	for _, r := range runsOf(targets) {
		if s, err := b.scenario(r, 0); r.Server == spillway && err == nil {
			total += s.Duration + setUp
		}
	}
	if total < time.Minute || total > 12*time.Minute {
		t.Errorf("they take %v", total)
	}
}

func TestVoidRoundsNeitherMeetNorMiss(t *testing.T) {
	sound := func(value float64) *Trial { return &Trial{Figures: figures{"gap": value}} }
	void := func(value float64) *Trial { return &Trial{Figures: figures{"gap": value}, Void: []string{"lag"}} }
	for want, trials := range map[string][]*Trial{
		"400ms met":    {sound(900), sound(400), sound(100)},
		"600ms MISSED": {void(1), sound(600), void(1)},
		"2ms VOID":     {void(1), void(2), void(3)},
		"- MISSED":     {{}, {}, {}},
	} {
		b := &bench{Options: Options{Repeat: len(trials)}}
		c := b.sumUpCell(read("", drain, "gap", Milliseconds).atMost(500), map[runSpec][]*Trial{drain: trials})
		if got := c.figure() + " " + string(c.Verdict); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestTheSummaryFitsTheTailOfALog(t *testing.T) {
	b := &bench{Options: Options{Scale: 1, Repeat: 1, Rival: Rival{Name: "rival"}}}
	trials := map[runSpec][]*Trial{}
	for _, r := range runsOf(targets) {
		trials[r] = []*Trial{{Figures: figures{"held": 1, "frozen_viewers": 1, "packets_per_drop": 1, "viewer_cost": 1234, "lab_viewer_cost": 1234, "lab_join_cost": 1234, "joins_per_core": 1234}}}
		for _, name := range check.FigureNames() {
			trials[r][0].Figures[name] = 1234.56
		}
	}
	result := &Result{Machine: machine()}
	for _, row := range targets {
		result.Rows = append(result.Rows, b.sumUp(row, trials))
	}
	if summary := result.summary(); len(summary) > 1900 || strings.Contains(summary, " - ") {
		t.Errorf("it has %d characters, or a figure that no run gives:\n%s", len(summary), summary)
	}
}

func TestCellsAreLeftOutForServersThatWereNotGiven(t *testing.T) {
	rows, _ := choose([]string{"stream"})
	for want, options := range map[string]Options{
		"on, off": {},
		"on, baseline on, gain, off, baseline off, gain": {Baseline: "old"},
	} {
		var labels []string
		for _, c := range (&bench{Options: options}).atHand(rows)[0].cells {
			labels = append(labels, c.label)
		}
		if got := strings.Join(labels, ", "); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestJoinsAreNotChargedForViewing(t *testing.T) {
	// Watching costs 200 ms a second and 1 ms for each viewer. The joins take 700 ms more.
	seated, used := record.Series{100, 100, 200, 400, 500, 500}, record.Series{300, 300, 400 + 350, 600 + 350, 700, 700}
	seconds := func(from, to record.Millis) record.Span {
		return record.Span{From: from * record.Second, To: to * record.Second}
	}
	if got := (waveSpans{seconds(0, 2), seconds(2, 4), seconds(4, 6)}).joinTime(used, seated); got != 700 {
		t.Errorf("the joins were charged %g ms", got)
	}
}

func TestDriftIsReadFromTheEnds(t *testing.T) {
	var memory, delay record.Series
	for second := range int64(101) {
		memory, delay = append(memory, second*1e6), append(delay, 30)
	}
	delay[95] = 900
	f := figures{}
	f.measureDrift(record.Span{To: 100 * record.Second}, memory, delay)
	if f["memory_first"] != 5 || f["memory_last"] != 95 || f["worst_delay_last"] != 30 {
		t.Errorf("got %v", f)
	}
}

func TestBadOptionsAreRefusedBeforeAnyRun(t *testing.T) {
	for want, options := range map[string]Options{
		"--scale":   {Repeat: 1},
		"--list":    {Scale: 1, Repeat: 1, Only: []string{"heading"}},
		"duration":  {Scale: 1, Repeat: 1, Only: []string{"soak"}, Duration: time.Second},
		"not a URL": {Scale: 1, Repeat: 1, Rival: Rival{Foreign: run.Foreign{WHIP: "srs", PID: 1}}},
	} {
		if _, err := Measure(t.Context(), Programs{}, options, io.Discard); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestARowIsMeasuredSavedAndDrawn(t *testing.T) {
	testkit.Slow(t)
	binary, err := run.FindServer(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	program := filepath.Join(t.TempDir(), "ceiling")
	if err := os.WriteFile(program, []byte("#!/bin/sh\necho 7.5\n"), 0o755); err != nil {
		t.Fatal(err)
	}
	options := Options{
		Only: []string{"stream"}, Scale: 0.002, Repeat: 1, Duration: 4 * time.Second, Report: t.TempDir(), Ceiling: program,
	}
	result, err := Measure(t.Context(), Programs{Server: binary}, options, t.Output())
	if err == nil {
		err = result.Save(options.Report)
	}
	if err != nil {
		t.Fatal(err)
	}
	loaded, err := Load(filepath.Join(options.Report, DataName))
	if err != nil {
		t.Fatal(err)
	}
	if own := loaded.Trials[0]; own.Figures["viewers"] != 5 || own.Figures["verified_gbit"] == 0 || loaded.Trials[1].Figures["gbit_per_core"] != 7.5 {
		t.Errorf("the trials were %+v and %v", own.Figures, loaded.Trials[1])
	}

	loaded.Rows[0].Cells[1].Label = "<other> on"
	var plot bytes.Buffer
	if err := Plot(&plot, loaded); err != nil {
		t.Fatal(err)
	}
	var labels struct {
		Text []string `xml:"g>g>text"`
	}
	if err := xml.Unmarshal(plot.Bytes(), &labels); err != nil || !slices.Contains(labels.Text, "<other>, offload") {
		t.Errorf("the plot's labels are %q, error %v", labels.Text, err)
	}
	if err := Plot(io.Discard, &Result{}); !errors.Is(err, errNothingToPlot) {
		t.Errorf("an empty result gave %v", err)
	}
}

// A one-edge fleet stands in for the other server.
func TestARivalIsPlayedAgainstAndMetered(t *testing.T) {
	testkit.Slow(t)
	binary, err := run.FindServer(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	fleet, err := launch.Plan(launch.Config{Binary: binary, Origins: 1, Edges: 1, Public: true})
	if err != nil {
		t.Fatal(err)
	}
	defer fleet.Close()
	if err := fleet.Start(t.Context()); err != nil {
		t.Fatal(err)
	}
	edge := fleet.Node("edge-1")
	door, err := url.Parse(edge.HTTP)
	if err != nil {
		t.Fatal(err)
	}
	authorising := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(door)
		r.Out.Header.Set("Authorization", "Bearer "+fleet.PublishToken)
	}})
	defer authorising.Close()

	other := run.Foreign{WHIP: authorising.URL + "/whip/b/{stream}", WHEP: edge.HTTP + "/whep/b/{stream}", PID: edge.PID()}
	b := &bench{Options: Options{Scale: 1, Duration: 4 * time.Second, Report: t.TempDir(), Rival: Rival{Foreign: other, Viewers: 4}}}
	trial := b.try(t.Context(), stream.on(rival), 0)
	if trial.Figures["viewers"] != 4 || trial.Figures["gbit_per_core"] == 0 {
		t.Errorf("%v: %v", trial, trial.Figures)
	}
}
