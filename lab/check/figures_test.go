package check_test

import (
	"go/build"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/lab/check"
	"spillway.example/spillway/lab/record"
	"spillway.example/spillway/lab/synth"
)

func TestCleanViewersAreCountedAgainstTheLinksThatSurvive(t *testing.T) {
	const rate = 1_000_000
	w := newWorld()
	w.fleet.Edges, w.fleet.Seats, w.fleet.LinkRate = 3, 3, rate
	w.kill("edge-1", 150)
	for name, bytes := range map[string]int64{"edge-1": rate / 8, "edge-2": rate / 8, "edge-3": rate / 16} {
		w.nodes = append(w.nodes, record.Node{Name: name, Role: "edge", LinkSent: slices.Repeat(record.Series{bytes}, 30), LinkOverflows: 2})
	}
	w.seat().play(high, 0, 150).move(156, "edge-2").play(high, 160, lastFrame)
	w.join(0, check.Profile{}).move(0, "edge-3").play(low, 0, lastFrame)
	v := w.judge()

	for name, want := range map[string]float64{"clean_per_gbit": 500, "link_in_use": 0.75, "link_overflows": 6} {
		if got := figure(t, v, name); math.Abs(got-want) > 1e-6 {
			t.Errorf("%s is %v, want %v", name, got, want)
		}
	}
}

func TestFigures(t *testing.T) {
	w := newWorld()
	w.fleet.EdgeCores = 1
	w.kill("edge-1", 150)
	w.seat().play(high, 0, 150).move(156, "edge-2").play(high, 160, lastFrame)
	w.join(18, check.Profile{}).move(19, "edge-2").play(high, 20, lastFrame)
	w.join(0, check.Profile{}).move(0, "edge-2").play(low, 0, lastFrame)
	w.join(0, check.Profile{})
	v := w.judge()

	for name, want := range map[string]float64{
		"viewers": 4, "seated": 3, "needless_moves": 0, "behind_max": 0, "clean": 0.5, "clean_per_core": 1, "no_picture": 1, "full_bitrate": 0.5,
		"first_frame_p50": 10, "first_frame_max": 30_000, "waits_over_3s": 1, "waits_over_5s": 1, "moves": 1, "moved": 1, "edge_gap_p99": 1100,
		"witness_frames_lost": 10, "delay_p99": 10, "keyframe_delay_p99": 10,
		"frozen": 1 / (29.99 + 27.99 + 29.99),
	} {
		if got := figure(t, v, name); math.Abs(got-want) > 1e-6 {
			t.Errorf("%s is %v, want %v", name, got, want)
		}
	}
	if v.Unclean[check.LowBitrate] != 1 || v.Unclean[check.NoPicture] != 1 || v.Edges[0].Name != "edge-2" {
		t.Errorf("unclean %v; the worst edge is %s", v.Unclean, v.Edges[0].Name)
	}
}

func TestThoseWhoCameBeforeTheSurgeAreCountedApart(t *testing.T) {
	w := newWorld()
	w.seat().play(high, 0, lastFrame)
	w.seat().play(high, 0, 99).play(high, 120, lastFrame)
	for range 3 {
		w.join(158, check.Profile{}).move(159, "edge-2").play(high, 160, lastFrame)
	}
	if v := w.judge(); figure(t, v, "clean_before_surge") != 0.5 || figure(t, v, "clean") != 0.8 {
		t.Errorf("%v of the earlier viewers are clean, and %v of all", figure(t, v, "clean_before_surge"), figure(t, v, "clean"))
	}
}

func TestAMoveIsNeedlessIfOnlyAnotherEdgeDied(t *testing.T) {
	w := newWorld()
	w.kill("edge-3", 150)
	w.seat().play(high, 0, 150).move(156, "edge-2").play(high, 160, lastFrame)
	w.seat().move(10, "edge-2").play(high, 20, lastFrame) // a second try at joining
	if moves := figure(t, w.judge(), "needless_moves"); moves != 1 {
		t.Errorf("%v moves are needless, want 1", moves)
	}
}

func TestOnlyAMigrationIsNeededWhenAnEdgesCallsAreCut(t *testing.T) {
	for cut, want := range map[string]float64{"edge-1": 1, "edge-3": 2} {
		w := newWorld()
		w.faults = append(w.faults, record.Fault{Span: span(150, 200), Effect: record.CallsCut, Nodes: []string{cut}, Count: 1})
		w.seat().play(high, 0, 150).move(156, "edge-2").play(high, 160, lastFrame)
		w.seat().play(high, 0, 150).migrate(156, "edge-2").play(high, 160, lastFrame)
		if moves := figure(t, w.judge(), "needless_moves"); moves != want {
			t.Errorf("with %s cut off, %v moves are needless, want %v", cut, moves, want)
		}
	}
}

func TestAMoveIsNotNeedlessIfItEvensOutTheLoadAndLeavesNoGap(t *testing.T) {
	for name, c := range map[string]struct {
		layer, resumes int
		to             string
		needless       float64
	}{
		"a hand-over":              {low, 160, "edge-2", 0},
		"it had its layer already": {high, 160, "edge-2", 1},
		"its picture stood":        {low, 180, "edge-2", 1},
		"the other edge is fuller": {low, 160, "edge-3", 1},
	} {
		w := newWorld()
		for _, edge := range []string{"edge-1", "edge-1", "edge-3", "edge-3", "edge-3", "edge-3"} {
			w.stay(edge, 0, lastFrame)
		}
		w.seat().play(c.layer, 0, 160).move(c.resumes-1, c.to).play(high, c.resumes, lastFrame)
		if moves := figure(t, w.judge(), "needless_moves"); moves != c.needless {
			t.Errorf("%s: %v moves are needless, want %v", name, moves, c.needless)
		}
	}
}

func TestAStaleStartShowsThoughCatchingUpIsAllowed(t *testing.T) {
	w := newWorld()
	g := w.join(90, check.Profile{}).move(90, "edge-1")
	g.delay = 9 * time.Second
	g.play(high, 0, 3).delay = trip
	g.play(high, 100, lastFrame)
	if behind := figure(t, w.judge(), "behind_max"); behind != 9000 {
		t.Errorf("the picture was %v ms behind, want 9000", behind)
	}
}

func TestWhatRetriesCostWithEveryOriginDown(t *testing.T) {
	w := newWorld()
	w.faults = []record.Fault{{Span: span(100, 200), Effect: record.OriginDead, Count: 1}}
	w.nodes = []record.Node{{Role: "edge", CPU: slices.Concat(slices.Repeat(record.Series{200}, 10), slices.Repeat(record.Series{300}, 10))}}
	w.seat()
	g := w.seat()
	for at := 100; at < 200; at += 2 {
		g.Asking(when(at))
	}
	v := w.judge()
	if offers, cpu := figure(t, v, "outage_offers"), figure(t, v, "outage_cpu"); offers != 2.5 || math.Abs(cpu-1.5) > 1e-6 {
		t.Errorf("%v offers a second at %v times the CPU, want 2.5 and 1.5", offers, cpu)
	}
}

func TestHowSoonAnEdgeServesAgain(t *testing.T) {
	w := newWorld()
	w.faults = []record.Fault{{Span: span(50, 100), Effect: record.EdgeDead, Nodes: []string{"edge-1"}, Count: 1}}
	w.join(105, check.Profile{}).move(105, "edge-2").play(high, 110, lastFrame)
	w.join(108, check.Profile{}).move(108, "edge-1").move(115, "edge-2").play(high, 120, lastFrame)
	w.join(125, check.Profile{}).move(125, "edge-1").play(high, 140, lastFrame)
	if took := figure(t, w.judge(), "edge_return_max"); took != 4010 {
		t.Errorf("it took %v ms, want 4010", took)
	}
}

func TestWhatAFloodCostsInMemory(t *testing.T) {
	w := newWorld()
	w.faults = []record.Fault{{Span: span(20, 40), Effect: record.BadViewers}}
	w.nodes = []record.Node{{Role: "edge", Memory: record.Series{40, 30, 45, 50, 45, 90}}, {Role: "relay", Memory: record.Series{1, 1, 9}}}
	w.seat()
	if growth := figure(t, w.judge(), "flood_memory"); growth != 1.25 {
		t.Errorf("the memory grew %v times, want 1.25", growth)
	}
}

func TestASenderThatIsKeptOutShowsThoughEveryWaitIsExcused(t *testing.T) {
	for name, c := range map[string]struct {
		sending []record.Span
		paused  record.Span
		want    float64
	}{
		"never away":        {sending: []record.Span{span(-10, lastFrame+10)}},
		"back after 7 s":    {sending: []record.Span{span(-10, 100), span(170, lastFrame+10)}, want: 7000},
		"paused for 6 of 7": {sending: []record.Span{span(-10, 100), span(170, lastFrame+10)}, paused: span(100, 160), want: 1000},
		"never back":        {sending: []record.Span{span(-10, 100)}, want: 20_000},
	} {
		w := newWorld()
		w.sender.Sending = c.sending
		w.faults = []record.Fault{{Span: c.paused, Name: "pause-sender", Effect: record.SenderIdle}}
		w.seat().play(high, 0, 100)
		if got := figure(t, w.judge(), "sender_outage_max"); got != c.want {
			t.Errorf("%s: the outage is %v ms, want %v", name, got, c.want)
		}
	}
}

func TestOnlyALeapFromTheCachedGroupLosesNoFrames(t *testing.T) {
	w := newWorld()
	g := w.join(15, check.Profile{Witness: true}).move(15, "edge-1")
	g.delay = 16 * frameTime
	g.play(high, 0, 3).delay = trip
	g.play(high, 20, 35).play(high, 40, lastFrame)
	if lost := figure(t, w.judge(), "witness_frames_lost"); lost != 5 {
		t.Errorf("%v frames are counted as lost, want 5", lost)
	}
}

func TestThePlayoutBufferHidesOnlyShortDelays(t *testing.T) {
	for held, frozen := range map[time.Duration]time.Duration{190 * time.Millisecond: 0, 500 * time.Millisecond: 300 * time.Millisecond} {
		w := newWorld()
		g := w.seat().play(high, 0, 100)
		for n := 100; n < lastFrame; n++ { // frame 100 is held up, and those behind it come with it
			g.delay = trip + max(0, held-time.Duration(n-100)*frameTime)
			g.play(high, n, n+1)
		}
		if got := w.judge().Timeline.Groups["all"].Frozen; got != frozen {
			t.Errorf("a frame held for %v freezes the picture for %v, want %v", held, got, frozen)
		}
	}
}

func TestAPictureWithoutItsSoundFails(t *testing.T) {
	for heardUntil, want := range map[int]string{0: "sound", lastFrame * 9 / 10: "sound", lastFrame: ""} {
		w := newWorld()
		w.sender.Audio = 1000
		g := w.seat()
		for n := range lastFrame {
			if n < heardUntil {
				g.Audio(when(n), 0, synth.AppendAudio(nil, synth.Truth{Stream: synth.TagOf(stream), Publication: 1, Frame: uint32(n), Sent: when(n)}, 100))
			}
			g.play(high, n, n+1)
		}
		if got := broken(w.judge()); got != want {
			t.Errorf("with sound until frame %d, it missed %q", heardUntil, got)
		}
	}
}

func TestAPauseOfBothPictureAndSoundIsNoSilence(t *testing.T) {
	w := newWorld()
	w.sender.Audio = 1000
	g := w.seat()
	for n := range lastFrame {
		if n%groupFrames < groupFrames-8 {
			g.play(high, n, n+1)
			g.Audio(when(n).Add(trip), 0, synth.AppendAudio(nil, synth.Truth{Stream: synth.TagOf(stream), Publication: 1, Frame: uint32(n), Sent: when(n)}, 100))
		}
	}
	if got := figure(t, w.judge(), "sound"); got != 1 {
		t.Errorf("it is said to have had %v of its sound", got)
	}
}

func TestThresholds(t *testing.T) {
	w := newWorld()
	w.seat().play(high, 0, lastFrame)
	for name, limit := range map[string]string{"delay_p99": "9ms", "first_frame_max": "10ms", "viewers": "2", "drain_gap_p99": "1s", "clean": "none"} {
		if err := w.thresholds.Set(name, limit); err != nil {
			t.Fatal(err)
		}
	}
	if got, want := broken(w.judge()), "viewers drain_gap_p99 delay_p99"; got != want {
		t.Errorf("missed %q, want %q", got, want)
	}
	for name, limit := range map[string]string{"clen": "99%", "clean": "0.99", "delay_p99": "100", "moves": "NaN", "wire_ratio": "15%"} {
		if w.thresholds.Set(name, limit) == nil {
			t.Errorf("%s: %s was accepted", name, limit)
		}
	}
}

func TestAStatedThresholdMustBeMeasuredEvenIfItEqualsTheDefault(t *testing.T) {
	w := newWorld()
	w.seat().play(high, 0, lastFrame)
	if err := w.thresholds.Set("unasked_wait_p50", "1s"); err != nil {
		t.Fatal(err)
	}
	if got := broken(w.judge()); got != "unasked_wait_p50" {
		t.Errorf("missed %q", got)
	}
}

func TestSoundFramesAllocateNothing(t *testing.T) {
	w := newWorld()
	w.seat().play(high, 0, lastFrame) // grows the series that the recorder's viewers share
	g := w.seat().play(high, 0, 1)
	n := 1
	if allocations := testing.AllocsPerRun(1, func() { g.play(high, n, n+100); n += 100 }); allocations != 0 {
		t.Errorf("100 frames allocate %v times", allocations)
	}
}

func BenchmarkVideo(b *testing.B) {
	w := newWorld()
	b.SetBytes(int64(frameBytes[high]))
	var g *testViewer
	for n := 0; b.Loop(); n = (n + 1) % lastFrame {
		if n == 0 {
			g = w.join(0, check.Profile{})
		}
		g.Video(when(n), 0, footage[high][n])
	}
}

// The checker must not be able to repeat a mistake of the server's.
func TestTheCheckerImportsNoServerCode(t *testing.T) {
	for _, dir := range []string{".", "../record", "../synth"} {
		p, err := build.ImportDir(dir, 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, path := range p.Imports {
			if name, ours := strings.CutPrefix(path, "spillway.example/spillway/"); ours && name != "lab/record" && name != "lab/synth" {
				t.Errorf("%s imports %s", dir, path)
			}
		}
	}
}
