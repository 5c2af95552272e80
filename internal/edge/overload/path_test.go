package overload

import (
	"cmp"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

const crowd = 200

// learnt returns the share of the crowd's traffic that the path is taken to carry.
func (m *model) learnt() float64 {
	if !m.path.enforced() {
		return math.Inf(1)
	}
	return 1 / layers[0].Times(crowd).share(m.path.capacity())
}

// narrow leaves the path a share of the crowd's bits, or of its packets.
func (m *model) narrow(share float64, packets bool) {
	if packets {
		m.capacity.Packets = share * crowd * layers[0].Packets
	} else {
		m.capacity.Bits = share * crowd * layers[0].Bits
	}
}

func TestAPathIsLearntAndThenNeitherDropsNorShedsNorLiesIdle(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for seed, share := range []float64{0.35, 0.35, 0.5, 0.5, 0.75, 0.75, 1.1, 1.1} {
		for _, queue := range []float64{0.02, 0.2, 0} { // the last is a policer
			m := newModel(uint64(seed))
			m.queueLimit = queue
			m.seat(crowd).run(time.Duration(seed) * 250 * time.Millisecond)
			m.narrow(share, seed%2 == 0)
			within := 2 * time.Second
			if queue == 0 || share > 1 { // bare loss must last, and bursts must come again
				within = 7 * time.Second
			}
			m.run(within)
			first := m.learnt()
			m.run(5 * time.Second)
			dropped, _ := m.run(40 * time.Second)
			if first > 2*share && share < 1 || dropped > 0.04 || m.learnt() < 0.8*share || m.shed > 0 {
				t.Errorf("seed %d: %v of the load with a queue of %v s was taken for %.2f and then %.2f; it dropped %.1f%%, and %d were shed",
					seed, share, queue, first, m.learnt(), 100*dropped, m.shed)
			}
		}
	}
}

func TestKeyframesMeasureAPathBeforeACrowdFillsIt(t *testing.T) {
	t.Parallel()
	for seed, share := range []float64{1.4, 1.4, 2.5, 2.5} {
		m := newModel(uint64(seed))
		m.queueLimit = 0.2
		m.narrow(share, seed%2 == 0)
		if m.seat(crowd); m.learnt() < 0.9*share || m.learnt() > 1.05*share || m.Lowered > 0 {
			t.Errorf("%v of the load is taken for %.2f, and %d are lowered", share, m.learnt(), m.Lowered)
		}
		for range 50 {
			m.offer(min(100, int(cmp.Or(m.Joins, 1000))/10), false)
			if dropped, _ := m.run(Interval); dropped > 0 || m.shed > 0 || m.whole() < crowd {
				t.Fatalf("%v of the load: with %d viewers it drops %.1f%%, %d were shed and %d are whole", share, len(m.viewers), 100*dropped, m.shed, m.whole())
			}
		}
	}
}

// crossed returns a model whose path has been learnt and filled, and then loses a quarter to other traffic.
func crossed() *model {
	m := newModel(1)
	m.queueLimit = 0.3
	m.narrow(1.2, true)
	m.seat(crowd).narrow(0.9, true)
	return m
}

func TestOtherTrafficOnAKnownPathIsAnsweredBeforeAnythingIsLost(t *testing.T) {
	m := crossed()
	if dropped, _ := m.run(10 * time.Second); dropped > 0 || m.learnt() > 0.93 || m.shed > 0 {
		t.Errorf("it is taken for %.2f of the load, with %.1f%% dropped and %d shed", m.learnt(), 100*dropped, m.shed)
	}
}

func TestABurstOfOtherTrafficCutsLittle(t *testing.T) {
	for length, bursts := range map[time.Duration]int{120 * time.Millisecond: 10, 350 * time.Millisecond: 1} {
		m := newModel(1)
		m.narrow(1.3, true)
		m.seat(crowd)
		for range bursts {
			m.narrow(0.2, true)
			m.run(length)
			m.narrow(1.3, true)
			m.during(2400*time.Millisecond, func() {
				if m.learnt() < 0.9 {
					t.Fatalf("after %v it is taken for %.2f of the load", length, m.learnt())
				}
			})
			m.run(slotSpan)
		}
	}
}

// The path is cut in two steps, and the 20 s of wariness count from the first.
func TestNewcomersGetLessOfAPathThatHasLatelyOverflowed(t *testing.T) {
	m := crossed()
	m.run(5 * time.Second)
	m.leave(crowd / 2)
	m.run(5 * time.Second)
	wary := float64(m.Newcomers.Viewers-crowd/2) / m.learnt()
	if m.run(12 * time.Second); wary > 0.85*float64(m.Newcomers.Viewers-crowd/2)/m.learnt() {
		t.Errorf("its room has not grown since, and is %+v", m.Newcomers)
	}
}

func TestALimitThatIsWrongRisesWithoutKeyframes(t *testing.T) {
	m := newModel(1).seat(crowd)
	m.smooth = true
	m.path.cut(layers[0].Times(1.1 * crowd))
	if m.run(4 * time.Second); m.offer(1, false) == 0 || m.Lowered > 0 {
		t.Errorf("it is taken for %.2f of the load, and %d are lowered", m.learnt(), m.Lowered)
	}
	if m.run(20 * time.Second); !math.IsInf(m.learnt(), 1) {
		t.Errorf("it is still held to %.2f of the load", m.learnt())
	}
}

func TestReadersThatStallAndLosePacketsTogetherSetNoLimit(t *testing.T) {
	t.Parallel()
	for _, stall := range []time.Duration{250 * time.Millisecond, 450 * time.Millisecond, 900 * time.Millisecond} {
		m := newModel(1).seat(crowd)
		for range 20 {
			from, wakes := m.now.Add(20*time.Millisecond), m.now.Add(stall)
			m.link = func(int) link {
				if m.now < from || m.now > wakes {
					return link{}
				}
				return link{wait: wakes.Sub(m.now) + 20*time.Millisecond, loss: 0.1}
			}
			m.during(stall+650*time.Millisecond, func() {
				if m.path.limited() || m.Path.Bits < 0.75*crowd*layers[0].Bits {
					t.Fatalf("stalls of %v: it is held to %+v", stall, m.Path)
				}
			})
		}
	}
}

func TestALimitOutlastsALullButNotForEver(t *testing.T) {
	m := crossed()
	m.leave(crowd)
	if m.run(15 * time.Second); math.IsInf(m.learnt(), 1) {
		t.Error("it has lapsed")
	}
	if m.run(7 * time.Second); !math.IsInf(m.learnt(), 1) {
		t.Errorf("an idle edge is held to %+v", m.Path)
	}
}

func TestAPathThatNarrowsAndStillFitsIsMeasuredAgain(t *testing.T) {
	m := newModel(1).seat(crowd)
	m.queueLimit = 0.3
	m.narrow(3, false)
	if m.run(12 * time.Second); m.learnt() > 3.1 {
		t.Errorf("it is taken for %.2f of the load", m.learnt())
	}
}

func TestWhatATokenBucketPassesAtOnceRaisesNoLimit(t *testing.T) {
	m := crossed()
	m.bucket = 0.012
	m.run(4 * time.Second)
	m.during(20*time.Second, func() {
		if m.learnt() > 1 {
			t.Fatalf("it is taken for %.2f of the load", m.learnt())
		}
	})
}

func TestOneShortSpanDoesNotOverstateAPath(t *testing.T) {
	var p path
	p.slot(99).sent = Rate{1000, 100}
	if r := p.rate(100, startOf(100)); r.Packets > 100/(2*leastQueue).Seconds() {
		t.Errorf("100 packets in one slot show a rate of %.0f a second", r.Packets)
	}
}

func TestAQueueIsFoundThoughReceiversTakeItForTheirOwnDelay(t *testing.T) {
	for name, misled := range map[string]func(m *model, who int) bool{
		"newcomers":        func(_ *model, who int) bool { return who >= crowd },
		"all, after a cut": func(m *model, _ int) bool { return m.path.cutAt > 0 },
	} {
		m := newModel(1).seat(crowd)
		began := m.now
		m.link = func(who int) link {
			if misled(m, who) {
				return link{wait: -time.Second}
			}
			return link{}
		}
		m.narrow(0.7, false)
		m.offer(crowd, false)
		for m.path.cutAt == 0 && m.now.Sub(began) < time.Second {
			m.run(Interval)
		}
		m.narrow(0.4, false)
		if m.run(time.Second); m.learnt() > 0.5 {
			t.Errorf("%s: it is taken for %.2f of the load", name, m.learnt())
		}
	}
}

func TestAFullQueueWhoseLossIsNotReportedRaisesNoLimit(t *testing.T) {
	m := crossed()
	m.queueLimit = 0.03
	m.run(6 * time.Second)
	m.narrow(0.5, true)
	before := m.learnt()
	m.link, m.smooth = func(int) link { return link{loss: -100} }, true
	m.run(time.Second)
	m.during(3*time.Second, func() { m.Path, m.backlog = Rate{}, m.backlog+0.05 }) // as if viewers' requests came on top
	if m.learnt() > before {
		t.Errorf("it was taken for %.2f of the load, and now for %.2f", before, m.learnt())
	}
}

func TestBurstsAreEvenedOutBeforeAnOverflowHasLastedLongEnoughForACut(t *testing.T) {
	m := newModel(1).seat(crowd)
	m.narrow(0.5, false)
	if m.run(400 * time.Millisecond); m.path.limited() || m.Path.Bits > 1.5*crowd*layers[0].Bits {
		t.Errorf("it is held to %+v", m.Path)
	}
}

func TestACutDrainsTheQueue(t *testing.T) {
	m := newModel(1).seat(crowd)
	m.queueLimit = 0.2
	for m.narrow(0.3, false); m.path.cutAt == 0; {
		m.run(Interval)
	}
	if m.run(500 * time.Millisecond); m.queue > 0.05 {
		t.Errorf("%.2f s are still queued", m.queue)
	}
}

func TestBurstsOfLargerPacketsDoNotLowerTheLimitOnPackets(t *testing.T) {
	p := path{state: limitFound, best: [4]Rate{{90, 50}, 3: {100, 100}}}
	if p.endGroup(0); p.capacity() != (Rate{90, 90}) {
		t.Errorf("the capacity is %+v", p.capacity())
	}
}

func TestACutSparesTheRateThatWasFarFromItsLimit(t *testing.T) {
	p := path{state: limitFound}
	p.best[0] = Rate{100, 100}
	if p.cut(Rate{5, 80}); p.capacity() != (Rate{40, 80}) {
		t.Errorf("the capacity is %+v", p.capacity())
	}
}

func TestADeepQueueIsLearntBeforeItDrops(t *testing.T) {
	m := newModel(1).seat(crowd)
	m.queueLimit = 2
	m.narrow(0.7, false)
	if dropped, _ := m.run(15 * time.Second); dropped > 0 || m.learnt() > 0.85 || m.queue > 0.2 {
		t.Errorf("it is taken for %.2f of the load, with %.2f s queued and %.1f%% dropped", m.learnt(), m.queue, 100*dropped)
	}
}

func TestAPathThatIsTooSlowKeepsThoseWhoFitAndNoMore(t *testing.T) {
	m := newModel(1).seat(crowd)
	m.narrow(0.12, false) // 120 on the lowest layer, or 96 if it is packets that are short, which the edge cannot tell
	if m.run(20 * time.Second); len(m.viewers) < 78 || len(m.viewers) > 120 {
		t.Errorf("%d viewers stay", len(m.viewers))
	}
}

func TestALimitRisesOnceThePathHasWidenedAndLapsesOnceItIsUnused(t *testing.T) {
	m := newModel(1).seat(crowd)
	m.narrow(0.35, true)
	m.run(10 * time.Second)
	m.narrow(100, true)
	if m.run(10 * time.Second); m.Lowered > 0 {
		t.Errorf("%d viewers are still lowered, at %.2f of their load", m.Lowered, m.learnt())
	}
	m.leave(crowd)
	if m.run(22 * time.Second); !math.IsInf(m.learnt(), 1) {
		t.Errorf("an idle edge is held to %+v", m.Path)
	}
}

func TestViewersOwnLinksSetNoLimit(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	some := func(percent int, bad, rest link) func(int) link {
		return func(who int) link {
			if who%100 < percent {
				return bad
			}
			return rest
		}
	}
	jittery := func(int) link { return link{wait: time.Duration(random.IntN(30)) * time.Millisecond} }
	full := link{loss: 0.3, wait: 80 * time.Millisecond}
	for name, c := range map[string]struct{ before, after func(int) link }{
		"all lose 5%":              {after: some(100, link{loss: 0.05}, link{})},
		"a third lose half":        {after: some(33, link{loss: 0.5}, link{})},
		"most lose 45%":            {after: some(60, link{loss: 0.45}, link{})},
		"a tenth claim anything":   {after: some(10, link{loss: 0.99, wait: time.Second}, link{})},
		"most have full links":     {after: some(85, full, link{})},
		"and the rest are far":     {some(85, link{}, link{trip: 500 * time.Millisecond}), some(85, full, link{trip: 500 * time.Millisecond})},
		"all are narrow or jitter": {jittery, some(100, link{wait: 60 * time.Millisecond}, link{})},
	} {
		m := newModel(1)
		if c.before != nil {
			m.link = c.before
		}
		m.seat(crowd).link = c.after
		if m.during(30*time.Second, func() {}); !math.IsInf(m.learnt(), 1) || m.everLimited {
			t.Errorf("%s: a limit was set, and is now %+v", name, m.Path)
		}
	}
}

func TestAFewViewersSetNoLimit(t *testing.T) {
	m := newModel(1)
	m.offer(leastViewers-1, false)
	m.run(5 * time.Second)
	m.narrow(0.1, false)
	if m.run(20 * time.Second); !math.IsInf(m.learnt(), 1) {
		t.Errorf("they are held to %+v", m.Path)
	}
}

func TestLossForEveryoneThatSlowingDoesNotEndCostsNoSeat(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for _, loss := range []float64{0.15, 0.4, 0.7, 1} {
		for _, length := range []time.Duration{300 * time.Millisecond, 2 * time.Second, 2800 * time.Millisecond, 3500 * time.Millisecond, 20 * time.Second} {
			m := newModel(1).seat(crowd)
			m.link = func(int) link { return link{loss: loss} }
			m.run(length)
			if limited := !math.IsInf(m.learnt(), 1); limited && (length <= 2*time.Second || length > 5*time.Second) {
				t.Errorf("after %v of %v loss the limit is %.2f of the load", length, loss, m.learnt())
			}
			m.link = func(int) link { return link{} }
			if m.run(3 * time.Second); m.shed+m.Lowered > 0 {
				t.Errorf("%v of %v loss: %d were shed, and %d are still lowered", length, loss, m.shed, m.Lowered)
			}
		}
	}
}

func TestStallsOfThePathCostNoLayer(t *testing.T) {
	m := newModel(1).seat(crowd)
	m.narrow(100, false)
	m.queueLimit = 0.2
	for range 20 {
		m.queue = 0.14
		if m.during(2900*time.Millisecond, func() {}); m.Lowered > 0 {
			t.Fatalf("%d viewers are lowered, at %.2f of their load", m.Lowered, m.learnt())
		}
	}
}

func TestViewersThatHiccupTogetherSetNoLimit(t *testing.T) {
	m := newModel(1).seat(crowd)
	for range 20 {
		m.link = func(int) link { return link{wait: 50 * time.Millisecond} }
		m.run(100 * time.Millisecond)
		m.link = func(int) link { return link{} }
		m.run(400 * time.Millisecond)
	}
	if m.everLimited {
		t.Errorf("a limit was set, and is now %+v", m.Path)
	}
}

func TestViewersThatStallTogetherForLongerCostNoLayer(t *testing.T) {
	t.Parallel()
	for _, stall := range []time.Duration{300 * time.Millisecond, 500 * time.Millisecond, 900 * time.Millisecond} {
		m := newModel(1).seat(crowd)
		for range 20 {
			wakes := m.now.Add(stall)
			m.link = func(int) link { return link{wait: max(wakes.Sub(m.now), 0)} }
			m.during(stall+700*time.Millisecond, func() {
				if m.Lowered > 0 {
					t.Fatalf("stalls of %v: %d viewers are lowered, at %.2f of their load", stall, m.Lowered, m.learnt())
				}
			})
		}
	}
}

func TestDelayAloneCostsNobodyASeat(t *testing.T) {
	t.Parallel()
	for _, length := range []time.Duration{300 * time.Millisecond, 700 * time.Millisecond, 10 * time.Second} {
		m := newModel(1).seat(crowd)
		for range 20 * time.Second / length {
			for _, wait := range []time.Duration{150 * time.Millisecond, 0} {
				m.link = func(int) link { return link{wait: wait} }
				m.during(length, func() {
					if m.shed > 0 || m.Newcomers.Viewers < 10*crowd || m.Joins > 0 && m.Joins < 10*crowd || m.Lowered > 0 && length < time.Second {
						t.Fatalf("delays of %v: %d were shed, and the decision is %+v", length, m.shed, m.Decision)
					}
				})
			}
		}
	}
}

func TestLinksThatJitterSetNoLimit(t *testing.T) {
	m := newModel(1)
	m.link = func(int) link { // and each queues its own keyframes
		if slotAt(m.now)%slotsIn(group) < slotsIn(400*time.Millisecond) {
			return link{wait: 80 * time.Millisecond}
		}
		return link{wait: time.Duration(m.random.IntN(20)) * time.Millisecond}
	}
	if m.seat(crowd).run(2 * time.Minute); m.everLimited {
		t.Errorf("a limit was set, and is now %+v", m.Path)
	}
}

func TestFeedbackThatIsOnlyLateLeavesNoLimit(t *testing.T) {
	m := newModel(1).seat(crowd)
	m.link = func(int) link { return link{trip: 700 * time.Millisecond} }
	m.offer(crowd, false)
	if m.run(2 * time.Second); !math.IsInf(m.learnt(), 1) {
		t.Errorf("they are held to %.2f of their load", m.learnt())
	}
}

// The keyframes of those who are seated have shown the path to carry six times their load.
func TestSilenceSetsALimitAfterACrowdButNotInAnOutage(t *testing.T) { silenceSetsALimit(t, 5*crowd) }

func TestSilenceSetsALimitAfterASmallerCrowdToo(t *testing.T) {
	if testkit.ExpectFailure(t, `with 600 newcomers the limit is \+Inf`) {
		return
	}
	silenceSetsALimit(t, 3*crowd)
}

func silenceSetsALimit(t *testing.T, coming int) {
	for _, newcomers := range []int{0, coming} {
		m := newModel(1).seat(crowd)
		m.deaf = true
		m.offer(newcomers, false)
		m.run(1500 * time.Millisecond)
		if limited := !math.IsInf(m.learnt(), 1); limited != (newcomers > 0) || m.learnt() < 1 {
			t.Errorf("with %d newcomers the limit is %.2f of the load before them", newcomers, m.learnt())
		}
	}
}

func TestAFullPathThatLetsNoFeedbackThroughIsCut(t *testing.T) {
	m := newModel(1)
	m.narrow(1.2, true)
	m.seat(crowd).deaf = true
	before := m.learnt()
	if m.run(2 * time.Second); m.learnt() > 0.9*before {
		t.Errorf("it was taken for %.2f of the load, and now for %.2f", before, m.learnt())
	}
}

func TestAShardThatIsShortOfTimeDoesNotBlameThePath(t *testing.T) {
	m := newModel(1).carrying(250).seat(crowd)
	m.core = 0.5
	m.run(300 * time.Millisecond)
	m.link = func(int) link { return link{wait: 40 * time.Millisecond, loss: 0.1} } // between a packet's stamp and its flush
	m.run(700 * time.Millisecond)
	m.core, m.link = 1, func(int) link { return link{} }
	if m.run(2 * time.Second); m.everLimited {
		t.Errorf("a limit was set, and is now %+v", m.Path)
	}
}

func TestHeartbeatsThatFillThePaceAreNoSilence(t *testing.T) {
	m := newModel(1)
	m.narrow(1.2, true)
	m.seat(crowd).heartbeats = true
	before := m.learnt()
	if m.run(2 * time.Second); m.learnt() < before {
		t.Errorf("it was taken for %.2f of the load, and now for %.2f", before, m.learnt())
	}
}

func TestAShortQueueThatSpillsSetsALimitWithoutACut(t *testing.T) {
	m := newModel(1)
	m.queueLimit, m.Bitrate = 0.02, 1.4*crowd*layers[0].Bits // bursts leave only a little too fast
	m.narrow(1.3, false)
	if m.seat(crowd); m.path.cutAt != 0 || m.learnt() < 1.15 || m.learnt() > 1.4 {
		t.Errorf("it is taken for %.2f of the load, with a cut in slot %d", m.learnt(), m.path.cutAt)
	}
}

func TestNoMediaIsHeldBackForAProbeWhileItIsBehind(t *testing.T) {
	capacity := Rate{1e6, 100}
	need := capacity.Times(0.85)
	for _, behind := range []bool{false, true} {
		p, held := pacer{ceiling: capacity, unsure: true}, false
		for range 2 * group / Interval { // a stated rate keeps every probe from going out faster
			held = need.Times(drainGain).exceeds(p.next(capacity, capacity, need, behind)) || held
		}
		if held == behind {
			t.Errorf("behind: %v, held back: %v", behind, held)
		}
	}
}

func TestAMinoritySetsNoLimitThoughItSendsNearlyAllReports(t *testing.T) {
	t.Parallel()
	for name, rest := range map[string]func(m *model) link{
		"the rest never report":    func(*model) link { return link{untimed: true} },
		"the rest are sent slides": func(m *model) link { return link{untimed: slotAt(m.now)%slotsIn(time.Second) >= tickSlots} },
	} {
		for _, few := range []int{10, 40, crowd/2 - 1} {
			for _, bad := range []link{{wait: 140 * time.Millisecond, loss: 0.25}, {wait: 90 * time.Millisecond, loss: 0.05}} {
				m, own := newModel(1), link{}
				m.link = func(who int) link {
					if who < few {
						return own
					}
					return rest(m)
				}
				m.seat(crowd)
				own = bad
				if m.run(15 * time.Second); m.everLimited || m.shed > 0 {
					t.Errorf("%s, and %d have %+v: %d were shed, and the limit is %+v", name, few, bad, m.shed, m.Path)
				}
			}
		}
	}
}

// Such a link is seldom idle, so few of its trains are timed, and a slot's only witness has met a queue of its own.
func TestAWrongLimitRisesThoughAllLinksHaveQueuesOfTheirOwn(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for seed, timed := range []float64{0.02, 0.03, 0.05, 0.1, 0.1, 0.1, 0.1} {
		m := newModel(uint64(seed))
		m.smooth = true
		m.link = func(int) link {
			idle := slotAt(m.now)%slotsIn(700*time.Millisecond) < tickSlots || m.random.Float64() < timed
			return link{wait: seconds(0.06 * m.random.ExpFloat64()), loss: 0.025, trip: 200 * time.Millisecond, busy: !idle}
		}
		m.seat(crowd).path.cut(layers[0].Times(1.2 * crowd)) // as after a stall of the machine
		if m.surge(10, time.Minute); len(m.viewers) < 2*crowd || m.shed+m.Lowered > 0 {
			t.Errorf("with %v of the trains timed it has %d viewers, of whom %d are lowered, and %d were shed", timed, len(m.viewers), m.Lowered, m.shed)
		}
	}
}

func TestALimitIsLiftedSoonAfterABriefNarrowingThoughTheRefusedKeepAsking(t *testing.T) {
	t.Parallel()
	for seed := range 4 {
		m := newModel(uint64(seed))
		m.layers, m.queueLimit = [...]Rate{layers[0], layers[0], layers[0]}, 0.2
		m.seat(crowd).narrow(0.3, seed%2 == 0)
		m.run(time.Second + time.Duration(seed)*500*time.Millisecond)
		limited := m.Measured
		m.narrow(100, seed%2 == 0)
		m.requests.Packets = 0.05 * crowd * layers[0].Packets
		if m.surge(50, 6*time.Second); !limited || m.Measured {
			t.Errorf("seed %d: limited at first: %v; and now to %.2f of the load, with %d viewers", seed, limited, m.learnt(), len(m.viewers))
		}
	}
}

func TestALimitThatIsRightIsNotLiftedForACrowd(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for seed := range 4 {
		m := newModel(uint64(seed))
		m.layers, m.queueLimit = [...]Rate{layers[0], layers[0], layers[0]}, 0.2
		m.narrow(1.5, seed%2 == 0)
		m.seat(crowd).requests = layers[0].Times(0.1 * crowd)
		m.during(time.Minute, func() {
			if m.offer(5, false); !m.Measured || m.shed > 0 {
				t.Fatalf("seed %d: with %d viewers it is held to %+v, and %d were shed", seed, len(m.viewers), m.Path, m.shed)
			}
		})
	}
}
