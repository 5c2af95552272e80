package bwe

import (
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media/repair"
	"spillway.example/spillway/lab/link"
)

const seeds = 4

// eachRun checks every trial with every seed.
func eachRun(t *testing.T, trials []namedTrial, check func(t *testing.T, o outcome)) {
	for _, trial := range trials {
		eachRunOf(t, trial, seeds, check)
	}
}

func eachRunOf(t *testing.T, trial namedTrial, runs uint64, check func(t *testing.T, o outcome)) {
	t.Run(trial.name, func(t *testing.T) {
		t.Parallel()
		for seed := range runs {
			o := trial.run(seed)
			if check(t, o); t.Failed() {
				t.Fatalf("seed %d: %+v", seed, o)
			}
		}
	})
}

func other(names ...string) []namedTrial {
	var trials []namedTrial
	for _, name := range names {
		trials = append(trials, otherTrials[slices.IndexFunc(otherTrials, func(t namedTrial) bool { return t.name == name })])
	}
	return trials
}

// wantSettled checks that layer is chosen by a time and never left.
func wantSettled(t *testing.T, o outcome, layer int, by time.Duration) {
	t.Helper()
	if last := len(o.choices) - 1; o.chosenAt(by) != layer || (last >= 0 && o.choices[last].at > by) {
		t.Errorf("want layer %d from %v on", layer, by)
	}
}

func wantFrozenUnder(t *testing.T, o outcome, most time.Duration) {
	t.Helper()
	if o.frozen > most {
		t.Errorf("frozen for %v, want at most %v", o.frozen, most)
	}
}

func TestFastLinksGetTheWantedLayerAtOnceAndKeepIt(t *testing.T) {
	testkit.Slow(t)
	eachRun(t, fastTrials, func(t *testing.T, o outcome) { wantSettled(t, o, 2, 300*ms) })
}

func TestNoisyLinksReachTheWantedLayer(t *testing.T) {
	testkit.Slow(t)
	eachRun(t, noisyTrials, func(t *testing.T, o outcome) {
		wantSettled(t, o, 2, 5*second)
		wantFrozenUnder(t, o, 0)
	})
}

func TestThinLinksSettleWithoutTryingTheTopLayer(t *testing.T) {
	eachRun(t, thinTrials, func(t *testing.T, o outcome) {
		wantSettled(t, o, 1, 10*second)
		wantFrozenUnder(t, o, 600*ms)
		if len(o.switches) != 1 {
			t.Error("want one switch")
		}
	})
}

func TestLayersFollowASqueeze(t *testing.T) {
	testkit.Slow(t)
	eachRun(t, squeezedTrials, func(t *testing.T, o outcome) {
		if o.chosenAt(10*second) != 2 || o.chosenAt(12*second) == 2 {
			t.Error("want the top layer left within 2 s of the squeeze")
		}
		wantSettled(t, o, 2, 50*second)
		if probes := (len(o.switches) - 3) / 2; probes > 3 {
			t.Errorf("%d probes in 20 s", probes)
		}
	})
}

func TestBurstyLossFreezesUnderHalfAPercent(t *testing.T) {
	lossy := steady(gameMix, fast.losing(0.02, 4))
	var frozen time.Duration
	for seed := range uint64(seeds) {
		frozen += lossy.run(seed).frozen
	}
	if share := frozen.Seconds() / (seeds * lossy.length.Seconds()); share >= 0.005 {
		t.Errorf("frozen %.2f%% of the time", 100*share)
	}
}

func TestNeitherStartsNorKeyframesOverflowAQueue(t *testing.T) {
	trials := append(other("1 Mbit/s", "2.2 Mbit/s, 4 streams", "huge keyframes", "huge keyframes, slight jitter"), thinTrials[:2]...)
	eachRun(t, trials, func(t *testing.T, o outcome) {
		if o.overflowed > 0 || o.firstPicture > 500*ms {
			t.Error("want no overflow, and a picture within 500 ms")
		}
	})
}

func TestClientsWithoutTransportCCGetTheWantedLayer(t *testing.T) {
	eachRun(t, other("no feedback", "reports only, 2% bursty"), func(t *testing.T, o outcome) {
		wantSettled(t, o, 2, 550*ms)
		if o.chosenAt(400*ms) != 0 {
			t.Error("want the lowest layer first")
		}
	})
}

func TestLossThatIsNotOursStarvesNoStream(t *testing.T) {
	eachRun(t, other("one layer, 20% loss"), func(t *testing.T, o outcome) {
		if o.rate < 5.7e6 {
			t.Error("want all of the stream")
		}
	})
}

func TestALowFirstMeasurementIsOutgrown(t *testing.T) {
	eachRun(t, other("unlucky start"), func(t *testing.T, o outcome) { wantSettled(t, o, 2, 2*second) })
}

func TestASwingingLinkIsNotFollowed(t *testing.T) {
	eachRun(t, other("swinging"), func(t *testing.T, o outcome) {
		if len(o.switches) > 10 {
			t.Error("want at most half of the link's 20 changes followed")
		}
	})
}

func TestALongerRouteIsForgiven(t *testing.T) {
	eachRun(t, other("route 150 ms longer"), func(t *testing.T, o outcome) { wantSettled(t, o, 2, 20*second) })
}

func TestAJitteryLinkIsTriedWithoutKeyframesToMeasureBy(t *testing.T) {
	eachRun(t, other("rare keyframes, jitter"), func(t *testing.T, o outcome) { wantSettled(t, o, 2, 25*second) })
}

func TestAViewerThatStallsHasItsLayerBackSoonAfter(t *testing.T) {
	testkit.Slow(t)
	for _, trial := range stallingTrials {
		by := trial.stalls.till + trial.stalls.stall + 2*second
		eachRunOf(t, trial, 5*seeds, func(t *testing.T, o outcome) { wantSettled(t, o, 2, by) })
	}
}

func TestAViewerThatStallsIsNotPacedAsIfOnWiFi(t *testing.T) {
	eachRun(t, other("huge keyframes, stalling viewer"), func(t *testing.T, o outcome) {
		if o.overflowed > 250 {
			t.Error("want no more overflow than one of the 30 keyframes has packets")
		}
	})
}

func TestAPolicerIsProbedWithoutChangingLayersUntilItGoes(t *testing.T) {
	eachRun(t, other("policed for 70 s"), func(t *testing.T, o outcome) {
		wantSettled(t, o, 2, 90*second-keyPeriod)
		wantFrozenUnder(t, o, 3*second)
		if len(o.switches) > 3 {
			t.Error("want the top layer tried only at the start")
		}
	})
}

// measured returns the link of a viewer that has watched over p for three seconds, and the time.
func measured(p path) (*Link, mono.Time) {
	l, watching := NewLink(mono.Start, 1, true), trial{sources: gameMix, path: p, length: 3 * second}
	watching.runWith(1, l)
	return l, mono.Start.Add(watching.length + rigTick)
}

func TestAFastLinkTakesATickAtOnceAndAKeyframeSoon(t *testing.T) {
	const tick = 50 * ms
	l, start := measured(pathOf(link.Gbit, 50*ms))
	now := start
	for left := 180_000; left > 0; now = now.Add(l.Interval(tick)) {
		burst := l.Allowance(now)
		if burst > maxBurst || (now == start && burst < 60_000) {
			t.Fatalf("a burst of %d bytes after %v", burst, now.Sub(start))
		}
		l.Sent(now, 0, 0, min(burst, left))
		if left -= burst; left > 0 && now.Sub(start) > 60*ms {
			t.Fatalf("%d bytes left after %v", left, now.Sub(start))
		}
	}
	if got := l.Interval(tick); got != tick {
		t.Errorf("interval without a backlog = %v", got)
	}
}

func TestCapacityIsMeasuredWithinATenth(t *testing.T) {
	for _, rate := range []link.Rate{2500 * link.Kbit, 5 * link.Mbit, 10 * link.Mbit, 25 * link.Mbit} {
		l, _ := measured(pathOf(rate, 200*ms))
		if ratio := l.capacity.rate / float64(rate); ratio < 0.9 || ratio > 1.05 {
			t.Errorf("%v measured as %.0f", rate, l.capacity.rate)
		}
	}
}

func TestHoldsGrowAndDifferBetweenViewers(t *testing.T) {
	ends := make(map[mono.Time]bool)
	for seed := range uint64(50) {
		l, now := newLimit(seed), mono.Start
		for relapse, least := range holds {
			l.impose(now, heavyLoss, 1e6)
			if held := l.until.Sub(now); held < least || (relapse < 4 && held > 20*second-keyPeriod) {
				t.Fatalf("relapse %d is held for %v", relapse, held)
			}
			now = l.until.Add(second)
		}
		now = now.Add(relapseSpan)
		l.impose(now, heavyLoss, 1e6)
		if held := l.until.Sub(now); held > 5*second {
			t.Fatalf("held for %v after a calm spell", held)
		}
		ends[l.until/mono.Time(100*ms)] = true
	}
	if len(ends) < 40 {
		t.Errorf("50 viewers probe at only %d different times", len(ends))
	}
}

func TestReceiverReportsSteerOnlyWithoutTransportCC(t *testing.T) {
	l, now := measured(fast)
	ample := l.Budget(now)
	if l.ReceiverReport(now.Add(second), 128, 0); l.Budget(now.Add(second)) != ample {
		t.Error("a report overruled transport-cc")
	}
	for at := 2 * second; at <= 3*second; at += second {
		l.Sent(now.Add(at), 0, 0, 500_000)
		l.ReceiverReport(now.Add(at), 128, 0)
	}
	if got := l.Budget(now.Add(3 * second)); got > 2e6 {
		t.Errorf("budget = %d after half of 4 Mbit/s was lost", got)
	}
}

func TestWaitingForAKeyframeProvesNothing(t *testing.T) {
	silent, hearing := NewLink(mono.Start, 1, true), NewLink(mono.Start, 1, true)
	now := mono.Start
	for seq := repair.Seq(1); now.Sub(mono.Start) < 20*second; seq, now = seq+1, now.Add(20*ms) {
		hearing.Sent(now, seq, 1, 280)
		hearing.TransportFeedback(now, reportOf(t, 0, seq))
	}
	for _, l := range []*Link{silent, hearing} {
		if budget, burst := l.Budget(now), l.Allowance(now); budget > openingRate || burst > minBurst {
			t.Errorf("budget %d and allowance %d before any video", budget, burst)
		}
	}
}

func TestFirstKeyframesLeaveBeforeTheFirstFeedbackCanCome(t *testing.T) {
	firstKeyframesLeaveWithin(t, 90*ms)
}

func TestFirstKeyframesLeaveWithin75Milliseconds(t *testing.T) {
	if testkit.ExpectFailure(t, `300000\] took`) {
		return
	}
	firstKeyframesLeaveWithin(t, 75*ms)
}

func firstKeyframesLeaveWithin(t *testing.T, limit time.Duration) {
	const keyframe = 250 * ms // of the stream's rate: a large one
	for _, lowest := range [][]int{{600e3}, {600e3, 300e3, 300e3, 300e3}} {
		l, now, demands, left := NewLink(mono.Start, 1, true), mono.Start, []Demand{}, 0
		for _, rate := range lowest {
			demands, left = append(demands, Demand{Rates: []int{rate, 6e6}}), left+int(bytesIn(keyframe, float64(rate)))
		}
		l.Choose(now, 96e3, demands, make([]int, len(demands)))
		for seq := repair.Seq(1); left > 0; seq++ {
			bytes := l.Allowance(now)
			l.Sent(now, seq, 1, bytes)
			if left -= bytes; left > 0 {
				now = now.Add(l.Interval(rigTick))
			}
		}
		if took := now.Sub(mono.Start); took > limit {
			t.Errorf("those of %v took %v", lowest, took)
		}
	}
}

func TestPromisedFeedbackThatNeverComes(t *testing.T) {
	l := NewLink(mono.Start, 1, true)
	l.Sent(mono.Start, 1, 8, 8*packetSize)
	if early, late := l.Budget(mono.Start.Add(900*ms)), l.Budget(mono.Start.Add(second)); early != 0 || late < 30e6 {
		t.Errorf("budget %d, then %d", early, late)
	}
}

func TestALinkDoesNotAllocate(t *testing.T) {
	l, now, seq := NewLink(mono.Start, 1, true), mono.Start, repair.Seq(1)
	report := reportOf(t, 1, 1, 2, 4)
	demands, chosen := []Demand{{Rates: game.rates, Main: true}}, make([]int, 1)
	allocations := testing.AllocsPerRun(100, func() {
		l.Sent(now, seq, 4, min(l.Allowance(now), 4*packetSize))
		report[12], report[13] = byte(seq>>8), byte(seq)
		l.TransportFeedback(now, report)
		l.ReceiverReport(now, 0, 40*ms)
		Allocate(l.Budget(now), demands, chosen)
		now, seq = now.Add(l.Interval(rigTick)), seq+4
	})
	if allocations > 0 || !l.Missing(seq-2) {
		t.Errorf("%v allocations; last report read: %v", allocations, l.Missing(seq-2))
	}
}

func TestAnEdgeThatComesBackLateStillFillsANarrowLink(t *testing.T) {
	const late, ticks = 60 * time.Millisecond, 10
	now, sent := mono.Start, 0
	l := NewLink(now, 1, true)
	for range ticks {
		bytes := l.Allowance(now)
		l.Sent(now, 0, 0, bytes)
		sent += bytes
		now = now.Add(l.Interval(rigTick) + late)
	}
	if got := rateOf(sent, now.Sub(mono.Start)); got < 0.8*openingRate || got > openingRate {
		t.Errorf("sent %.0f bit/s at a pace of %.0f", got, openingRate)
	}
}

func TestALinkThatLosesItsFeedbackTooIsSoonOnTheLowestLayer(t *testing.T) {
	lossy := steady(gameOnly, fast).with(func(t *trial) { t.changes = map[time.Duration]path{5 * second: fast.losing(0.45, 1)} })
	eachRunOf(t, namedTrial{"45% loss", lossy}, 10, func(t *testing.T, o outcome) {
		if layer := o.chosenAt(10 * second); layer != 0 {
			t.Errorf("after 5 s of loss it is on layer %d", layer)
		}
	})
}
