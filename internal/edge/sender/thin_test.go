package sender

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/lab/link"
)

var (
	thinGame  = camera{fps: 30, rates: []int{330e3, 1e6}}
	thinCam   = camera{fps: 15, rates: []int{150e3, 450e3}}
	askedCam  = camera{fps: 10, rates: []int{80e3, 300e3}, onlyAsked: true}
	fullGame  = camera{fps: 60, rates: []int{600e3, 2e6, 6e6}}
	clearLink = link.Settings{Delay: 20 * ms}
)

func thinLink(kbit link.Rate) link.Settings {
	return link.Settings{Delay: 20 * ms, Rate: kbit * link.Kbit, Queue: 200 * ms}
}

func eachSitting(t *testing.T, sittings map[string]sitting, seeds uint64, fine func(seen) bool) {
	for name, s := range sittings {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if all := s.runs(seeds); !fine(all) {
				t.Errorf("in %d runs: %+v", seeds, all)
			}
		})
	}
}

func TestOnALinkThatIsTooThinPicturesSkipAndStayLive(t *testing.T) {
	eachSitting(t, map[string]sitting{
		"one stream":    {cameras: []camera{fullGame}, link: thinLink(600)},
		"two":           {cameras: []camera{thinGame, thinCam}, link: thinLink(550)},
		"three":         {cameras: []camera{thinGame, thinCam, askedCam}, link: thinLink(550)},
		"at 200 kbit/s": {cameras: []camera{thinCam}, link: thinLink(200)},
	}, 10, func(s seen) bool { return s.late == 0 && s.gap < 2*time.Second })
}

func TestWhenALinkNarrowsNoMovingPictureFallsBehind(t *testing.T) {
	eachSitting(t, map[string]sitting{
		"to its lowest layer": {cameras: []camera{thinGame}, link: clearLink, later: thinLink(330)},
		"under two streams":   {cameras: []camera{thinCam, askedCam}, link: clearLink, later: thinLink(350)},
		"to 200 kbit/s":       {cameras: []camera{thinCam}, link: clearLink, later: thinLink(200)},
	}, 20, func(s seen) bool { return s.drifts == 0 && s.stalls == 0 && s.behind < 1300*ms })
}

// hugeKeyframes sends keyframes of 300 kB and deltas of 1 kB over a short queue, from an edge that stops for so long now and then.
func hugeKeyframes(stop time.Duration) sitting {
	return sitting{
		cameras: []camera{{fps: 30, rates: []int{1436e3}, keyRatio: 300}}, stop: stop,
		link: link.Settings{Delay: 20 * ms, Rate: 10 * link.Mbit, Queue: 30 * ms},
	}
}

func TestHugeKeyframesArePacedOverAShortQueue(t *testing.T) {
	testkit.Slow(t)
	eachSitting(t, map[string]sitting{"on time": hugeKeyframes(0), "50 ms late": hugeKeyframes(50 * ms)},
		50, func(s seen) bool { return s.overflowed == 0 && s.skips == 0 && s.gap < time.Second })
}

func TestAnEdgeThatStopsForAMomentOverflowsNoShortQueue(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for stop := 100 * ms; stop <= 300*ms; stop += 25 * ms {
		if s := hugeKeyframes(stop).runs(50); s.overflowed > 0 {
			t.Fatalf("with stops of %v, %d packets overflowed", stop, s.overflowed)
		}
	}
}

func TestALinkThatCarriesTheStreamLosesNoGroupBehindASlowKeyframe(t *testing.T) {
	const seeds, frames = 10, 10 * 24 * 30
	withKeys := func(ratio float64) []camera { return []camera{{fps: 30, rates: []int{1436e3}, keyRatio: ratio}} }
	eachSitting(t, map[string]sitting{
		"180 kB at 1.7 Mbit/s": {cameras: withKeys(60), link: thinLink(1700)},
		"300 kB at 3 Mbit/s":   {cameras: withKeys(300), link: thinLink(3000)},
	}, seeds, func(s seen) bool { return s.frames > frames*99/100 && s.late == 0 })
}

func TestKeyframesComeThroughWhenNearlyHalfIsLost(t *testing.T) {
	testkit.Slow(t)
	lossy := link.Settings{Delay: 20 * ms, Loss: 0.45}
	eachSitting(t, map[string]sitting{
		"one stream": {cameras: []camera{thinGame}, link: clearLink, later: lossy},
		"two":        {cameras: []camera{thinGame, thinCam}, link: clearLink, later: lossy},
	}, 20, func(s seen) bool { return s.stalls <= 2 && s.gap < 5*time.Second })
}

func TestABurstOfLossOnASparseStreamIsNoSilence(t *testing.T) {
	const watchdog = 600 * ms
	bursty := link.Settings{Delay: 20 * ms, Loss: 0.02, Burst: 4}
	eachSitting(t, map[string]sitting{
		"a packet a frame": {cameras: []camera{{fps: 10, rates: []int{80e3}}}, link: bursty},
		"few reports":      {cameras: []camera{{fps: 10, rates: []int{300e3}}}, link: bursty, reportEvery: 250 * ms},
	}, 50, func(s seen) bool { return s.silence < watchdog })
}

func TestAViewerThatReportsSeldomGetsNoHeartbeatsForIt(t *testing.T) {
	often := sitting{cameras: []camera{{fps: 10, rates: []int{80e3}}}, link: clearLink}
	usual := often.runs(5).bytes
	for _, every := range []time.Duration{250 * ms, time.Second} {
		seldom := often
		if seldom.reportEvery = every; seldom.runs(5).bytes > usual+usual/500 {
			t.Errorf("with a report every %v it was sent %d bytes, not %d", every, seldom.runs(5).bytes, usual)
		}
	}
}

func TestAFastLinkThatFallsToItsLowestLayerStandsForUnderThreeSeconds(t *testing.T) {
	t.Parallel()
	game := camera{fps: 30, rates: []int{300e3, 1e6}, sound: 32e3, crowded: true}
	s := sitting{cameras: []camera{game}, link: clearLink, later: thinLink(350), skimming: true}
	for seed := uint64(685); seed < 715; seed++ {
		if r := s.run(seed); r.stalls > 0 {
			t.Errorf("seed %d: the picture stood for %v", seed, r.gap)
		}
	}
}

func TestALinkIsMeasuredBehindAQueueThatIsAlreadyFull(t *testing.T) {
	t.Parallel()
	const within = 2 * time.Second
	s := sitting{cameras: []camera{thinCam, askedCam}, link: clearLink, later: thinLink(350), tick: 5 * ms, skimming: true, browser: true}
	for _, seed := range []uint64{151, 337, 382, 562} { // in these, the queue fills before a spell is long enough to measure
		var overflowedAt mono.Time
		s.play(seed, func(r *theatre) {
			if overflowedAt == 0 && r.down.model.Counters().Overflowed > 0 {
				overflowedAt = r.now
			}
			if overflowedAt != 0 && r.now.Sub(overflowedAt) == within && r.v.link.Capacity() > 700e3 {
				t.Errorf("seed %d: the link is still taken to carry %.0f bit/s", seed, r.v.link.Capacity())
			}
		})
		if overflowedAt == 0 {
			t.Errorf("seed %d: the queue never filled", seed)
		}
	}
}
