package sender

import (
	"math/rand/v2"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/pressure"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/lab/link"
)

// A busy edge's ticks run late from busyFrom until busyUntil.
const busyFrom, busyUntil = 12 * time.Second, 20 * time.Second

// busyEdge describes an edge that is short of processor time for a while. It still reads feedback and sends repairs at once, as a shard does.
type busyEdge struct {
	leastLag, mostLag time.Duration // of a tick
	recovering        bool          // lower layers will end the shortage
}

// nextLag returns how late the next tick runs, and sets what the overload controller would say.
func (b busyEdge) nextLag(r *theatre) (lag time.Duration) {
	if b.mostLag == 0 {
		return 0
	}
	since, decision := r.now.Sub(mono.Start), r.edge.shared.Decided()
	if decision.Pressure = pressure.OnTime; busyFrom <= since && since < busyUntil {
		lag = b.leastLag + time.Duration(r.random.Int64N(int64(b.mostLag-b.leastLag)+1))
		decision.Pressure = pressure.Of((b.leastLag + b.mostLag) / 2)
	}
	decision.Recovering = b.recovering && busyFrom <= since && since < busyUntil+2*time.Second
	return lag
}

// onBusyEdge draws the viewers of one link in the loss burst and keyframe storm of scenarios/scale/event.yaml.
// Their ticks run late by a mean that is drawn up to worstLag.
func onBusyEdge(settings link.Settings, worstLag time.Duration, rates ...int) population {
	return func(seed uint64) sitting {
		random := rand.New(rand.NewPCG(seed, 2))
		s := always(busyUntil+3*time.Second, settings, camera{fps: 60, rates: rates, sound: 96e3, stormed: true})(seed)
		lag, spread := float64(worstLag)*(0.2+0.8*random.Float64()), 0.7*random.Float64()
		s.tick = 66 * ms
		s.busy = busyEdge{time.Duration(lag * (1 - spread)), time.Duration(lag * (1 + spread)), seed%4 != 0}
		return s
	}
}

var thinInABurst = link.Settings{Delay: 20 * ms, Rate: 3500 * link.Kbit, Queue: 200 * ms, Loss: 0.02, Burst: 4}

func TestOnABusyEdgeMovingVideoStaysWithinASecondOfLive(t *testing.T) {
	t.Parallel()
	shortQueue, snug := thinInABurst, thinInABurst
	shortQueue.Queue = 60 * ms
	snug.Rate, snug.Loss = 1300*link.Kbit, 0.04
	for name, viewers := range map[string]population{
		"thin":        populations["swamped-thin"],
		"short queue": onBusyEdge(shortQueue, 250*ms, 600e3, 2e6),
		"snug":        onBusyEdge(snug, 400*ms, 250e3, 800e3),
	} {
		for seed := range uint64(testkit.Seeds(60)) {
			if p := &viewers(seed).play(seed, nil).screens[0].playback; p.late > 0 {
				t.Errorf("%s, seed %d: the video ran %v behind", name, seed, p.furthest)
			}
		}
	}
}

func TestLateTicksKeepUpWithAThinLinksLayer(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		s := populations["busy-thin"](seed)
		s.link.Loss, s.busy.leastLag, s.busy.mostLag = 0, 100*ms, 120*ms
		if r := s.play(seed, nil); r.skips > 0 || r.overflowed > 0 || r.screens[0].playback.furthest > 600*ms {
			t.Errorf("seed %d: %+v", seed, r.seen)
		}
	}
}
