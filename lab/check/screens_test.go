package check_test

import (
	"math"
	"testing"
	"time"

	"spillway.example/spillway/lab/check"
	"spillway.example/spillway/lab/synth"
)

// wishing seats a viewer at the start who wants the stream in some other way than whole.
func (w *world) wishing(want check.Want) *testViewer {
	w.viewers++
	w.fleet.Seats, want.Stream, want.Layer = w.viewers, stream, high
	v := &testViewer{Viewer: w.recorder.Join(when(0), check.Profile{ID: w.viewers, Group: "all", Streams: []check.Want{want}}), delay: trip}
	return v.move(0, "edge-1")
}

// listen delivers the audio from one frame's time up to another's.
func (g *testViewer) listen(first, end int) *testViewer {
	for at := when(first); at.Before(when(end)); at = at.Add(synth.AudioFrame) {
		truth := synth.Truth{Stream: synth.TagOf(stream), Publication: 1, Frame: uint32(at.Sub(epoch) / synth.AudioFrame), Sent: at}
		g.Audio(at.Add(g.delay), 0, synth.AppendAudio(nil, truth, 100))
	}
	return g
}

func TestASmallPlayerIsDueOnlyItsSize(t *testing.T) {
	for layer, want := range map[int]float64{low: 0.2, high: 1} {
		w := newWorld()
		w.wishing(check.Want{Height: 90, Spared: 1}).play(layer, 0, lastFrame)
		v := w.judge()
		if got := figure(t, v, "bytes_of_full"); broken(v) != "" || math.Abs(got-want) > 0.02 {
			t.Errorf("on layer %d it took %.2f of the bytes, want %.2f; broken: %s", layer, got, want, broken(v))
		}
	}
}

func TestAHiddenPlayersAudioIsHeldToThePromises(t *testing.T) {
	for want, hear := range map[string]func(*testViewer){
		"":         func(v *testViewer) { v.listen(0, lastFrame) },
		"P4 clean": func(v *testViewer) { v.play(high, 0, lastFrame) },
		"P6 clean": func(v *testViewer) { v.listen(0, 100).listen(140, lastFrame) },
	} {
		w := newWorld()
		hear(w.wishing(check.Want{Paused: true}))
		if got := broken(w.judge()); got != want {
			t.Errorf("broken: %q, want %q", got, want)
		}
	}
}

func TestTheWaitForAKickoffCountsFromTheSendersStart(t *testing.T) {
	w := newWorld()
	w.sender.Sending[0].From = millis(50)
	viewer := w.join(80, check.Profile{})
	viewer.Waited(when(80), 8*time.Second, 4)
	viewer.move(80, "edge-1").play(high, 80, lastFrame)
	v := w.judge()
	if wait, requests := figure(t, v, "kickoff_wait_max"), figure(t, v, "waiting_requests"); wait != 3010 || requests != 0.5 {
		t.Errorf("it waited %v ms, with %v requests a second", wait, requests)
	}
}
