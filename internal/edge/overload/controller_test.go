package overload

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/pressure"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/signal"
)

func TestAFullCoreTakesABurstOfMoversAndHandshakesWithoutLoweringAnyone(t *testing.T) {
	m := newModel(1).carrying(1450).seat(600)
	check := func() {
		if m.Lowered > 0 || m.Newcomers.Viewers <= len(m.viewers) {
			t.Fatalf("with %d viewers, %d are lowered and there is room for %d", len(m.viewers), m.Lowered, m.Newcomers.Viewers)
		}
	}
	for step := range 100 {
		if m.offer(4, false); step == 60 {
			m.offer(250, true)
			m.core = 0.45
		} else if step == 63 {
			m.core = 1
		}
		m.during(Interval, check)
	}
	if m.during(20*time.Second, check); len(m.viewers) != 1250 {
		t.Errorf("%d viewers were admitted", len(m.viewers))
	}
}

func TestTheTickLengthensBeforeAnyoneIsLowered(t *testing.T) {
	easy, hard := newModel(1).carrying(1000).seat(500), newModel(1).carrying(570).seat(500)
	if hard.run(10 * time.Second); hard.Tick < easy.Tick+3*time.Millisecond || hard.Lowered > 0 {
		t.Errorf("the tick is %v at ease and %v under pressure, with %d lowered", easy.Tick, hard.Tick, hard.Lowered)
	}
}

func TestASurgeIsLoweredAndThenRefusedAtNoCostToThoseWhoWatch(t *testing.T) {
	testkit.Slow(t)
	for _, carries := range []float64{300, 1000, 3000} { // no cost is built in
		first := int(carries) / 2
		m := newModel(1).carrying(carries).seat(first)
		for range 200 {
			if m.surge(first, Interval); m.whole() < first || m.shed > 0 {
				t.Fatalf("of %d, %d keep their layers and %d were shed", first, m.whole(), m.shed)
			}
		}
		_, busy := m.run(10 * time.Second)
		if busy < 0.86 || busy > 0.97 || m.Lowered == 0 || m.offer(1, false) > 0 || m.Newcomers.Limit != signal.Processor {
			t.Errorf("a core for %v is %.0f%% busy with %d viewers, of whom %d are lowered; its room is %+v", carries, 100*busy, len(m.viewers), m.Lowered, m.Newcomers)
		}
		m.leave(len(m.viewers) - first)
		if m.run(3 * time.Second); m.offer(1, false) == 0 {
			t.Error("it does not admit again")
		}
	}
}

func TestTimeThatComesFreeAfterASurgeLetsNewcomersInBeforeItRaisesTheCrowd(t *testing.T) {
	m := newModel(1).carrying(1000).seat(500)
	m.surge(500, 3*time.Second)
	m.run(2 * settledAfter)
	m.carrying(1100).run(3 * group)
	if m.Lowered == 0 || m.offer(1000, false) < 20 {
		t.Errorf("%d viewers are lowered, and its room is %+v", m.Lowered, m.Newcomers)
	}
	if m.run(2 * settledAfter); m.whole() < 500 {
		t.Errorf("%d of the first viewers keep their layers", m.whole())
	}
}

func TestASlowerCoreLowersAboutAsFewAsItMustAndOnlyWhileItMust(t *testing.T) {
	m := newModel(1).carrying(1000).seat(800)
	m.core = 0.7
	m.run(15 * time.Second)
	// A lowered viewer costs 0.6 of a whole one, so 250 must be.
	if _, busy := m.run(10 * time.Second); m.loweredFully() < 250 || m.loweredFully() > 480 || busy > 0.97 || m.shed > 0 {
		t.Errorf("%d are lowered and %d shed, and the core is %.0f%% busy", m.loweredFully(), m.shed, 100*busy)
	}
	m.core = 1
	if m.run(8 * time.Second); m.Lowered > 0 {
		t.Errorf("%d are still lowered", m.Lowered)
	}
}

func TestTheNewestWaitAtOnceAndAreShedOnlyAfterAWhile(t *testing.T) {
	m := newModel(1).carrying(1000).seat(800)
	m.core = 0.35 // for 580 on the lowest layer
	m.run(time.Second)
	if !m.viewers[799].Surplus || m.viewers[300].Surplus || m.shed > 0 || m.Pressure < pressure.Late || m.offer(1, false) > 0 {
		t.Errorf("after a second: %+v, with %d shed", m.Decision, m.shed)
	}
	if m.run(30 * time.Second); len(m.viewers) < 480 || len(m.viewers) > 620 {
		t.Errorf("%d viewers stay", len(m.viewers))
	}
}

// feed gives the controller samples of a shard whose viewers take 0.3 of its core, and others the rest of the given share.
func (m *model) feed(d time.Duration, busy float64, lag time.Duration) {
	for range d / Interval {
		m.now = m.now.Add(Interval)
		m.sample = Sample{
			Span: Interval, Ticks: 2 * len(m.viewers), Sent: layers[0].Times(float64(len(m.viewers)) * Interval.Seconds()),
			Shards: []Shard{{Thread: seconds(0.3 * Interval.Seconds()), Busy: seconds(busy * Interval.Seconds()), Lag: lag}},
		}
		m.decide()
	}
}

func TestAShardThatStaysLateRefusesNewcomersWhateverThePricesSay(t *testing.T) {
	m := newModel(1).carrying(1000).seat(300)
	if m.feed(1500*time.Millisecond, 0.9, pressure.OverdueLag); m.offer(1, false) == 0 {
		t.Error("a short rush closed the door")
	}
	if m.feed(time.Second, 0.9, pressure.OverdueLag); m.offer(1, false) > 0 || m.offer(1, true) == 0 {
		t.Errorf("%+v", m.Decision)
	}
}

func TestTimeThatIsTakenFromAShardCountsSlowlyWhileItKeepsUp(t *testing.T) {
	punctual, late := newModel(1).carrying(1000).seat(300), newModel(1).carrying(1000).seat(300)
	before := punctual.Movers.Viewers
	punctual.feed(time.Second, 0.85, 0)
	late.feed(time.Second, 0.85, pressure.OverdueLag)
	if punctual.Movers.Viewers < before*9/10 || late.Movers.Viewers > before*85/100 {
		t.Errorf("its room went from %d to %d, and to %d if it was late", before, punctual.Movers.Viewers, late.Movers.Viewers)
	}
}

func TestASurgeIsGivenNoLayersThatItsOwnTailWillNeed(t *testing.T) {
	m := stated()
	if m.surge(50, 1500*time.Millisecond); m.Lowered == 0 {
		t.Errorf("all %d are on their top layer", len(m.viewers))
	}
	if m.run(2 * group); m.Lowered > 0 {
		t.Errorf("%d are still lowered after the surge", m.Lowered)
	}
}

func TestAProcessThatStoodStillChangesNothing(t *testing.T) {
	m := newModel(1).carrying(1000).seat(850)
	m.now = m.now.Add(3 * time.Second)
	m.sample = Sample{Span: 3 * time.Second, Shards: []Shard{{Busy: 3 * time.Second, Lag: 3 * time.Second}}}
	m.decide()
	m.during(5*time.Second, func() {
		if m.Lowered+m.shed > 0 || m.Newcomers.Viewers < 850 {
			t.Fatalf("%+v", m.Decision)
		}
	})
}

// loweredFully returns how many viewers would have to be on their lowest layer, to save as much as all the lowered ones do.
func (m *model) loweredFully() int {
	saved := 0.0
	for _, v := range m.viewers {
		saved += (v.Demand[0].Bits - v.Demand[v.Steps].Bits) / (v.Demand[0].Bits - v.Demand[Bottom].Bits)
	}
	return int(saved)
}

// stated returns a model whose path is known to carry 442 viewers on their lowest layer, or 88 on their top one.
func stated() *model {
	m := newModel(1)
	m.Bitrate, m.capacity.Bits = 177e6, 177e6
	return m
}

func TestASurgeOntoAStatedPathFillsItAndIsNeverLate(t *testing.T) {
	m := stated()
	for range 200 {
		if m.surge(50, Interval); m.backlog > 0.3 {
			t.Fatalf("with %d viewers, media is %.2f s late", len(m.viewers), m.backlog)
		}
	}
	if len(m.viewers) < 375 || len(m.viewers) > 410 || m.Newcomers.Limit != signal.Bitrate || m.shed > 0 {
		t.Errorf("%d viewers watch and %d were shed; its room is %+v", len(m.viewers), m.shed, m.Newcomers)
	}
	if m.Joins == 0 || m.Joins > 400 {
		t.Errorf("it has room for %+v joins a second", m.Joins)
	}
}

func TestMoversTakeSettledViewersLayersButNobodysSeat(t *testing.T) {
	m := stated().seat(50)
	newcomers := stated().seat(50)
	newcomers.offer(1000, false)
	newcomers.run(Interval)
	movers := m.offer(1000, true)
	if m.run(Interval); movers < 320 || movers > 370 || m.whole() > 20 || newcomers.whole() < 50 {
		t.Errorf("%d movers fit; %d viewers stay whole beside them, and %d beside newcomers", movers, m.whole(), newcomers.whole())
	}
	if m.run(20 * time.Second); m.shed > 0 {
		t.Errorf("%d were shed", m.shed)
	}
}

func TestTrafficBeyondTheLayersCountsAgainstThePath(t *testing.T) {
	m := stated().seat(50)
	m.during(10*time.Second, func() { m.sample.Sent.Bits += 100e6 * Interval.Seconds() })
	if m.Lowered < 20 {
		t.Errorf("%d viewers are lowered", m.Lowered)
	}
}

func TestLoadEvensOutSlowlyAndOnlyIfOthersHaveRoom(t *testing.T) {
	m := stated()
	m.offer(200, true)
	if m.run(20 * time.Second); m.handedOver > 0 {
		t.Errorf("%d were handed over with no room elsewhere", m.handedOver)
	}
	m.elsewhere = 500
	if m.run(time.Second); m.handedOver > 6 {
		t.Errorf("%d were handed over in a second", m.handedOver)
	}
	if m.run(54 * time.Second); m.Lowered > 0 || len(m.viewers) < 70 {
		t.Errorf("%d viewers stay, and %d are lowered", len(m.viewers), m.Lowered)
	}
}

func TestACrowdsLayersPayForASlowerCoreBeforeThoseOfEarlierViewers(t *testing.T) {
	m := newModel(1).carrying(1000).seat(400)
	m.surge(200, 2*settledAfter)
	m.core = 0.9
	m.during(settledAfter, func() {
		if m.whole() < 400 || m.shed > 0 {
			t.Fatalf("%d of the first viewers keep their layers, and %d were shed", m.whole(), m.shed)
		}
	})
}

func TestADoorThatStaysShutHasAFullCoreBehindIt(t *testing.T) {
	m := newModel(1).carrying(1000)
	m.layers, m.smooth = [...]Rate{layers[0], layers[0], layers[0]}, true // no layer can be raised into idle time
	m.seat(700).surge(100, 2*settledAfter)
	if _, busy := m.run(2 * group); m.offer(1, false) == 0 && busy < 0.9 {
		t.Errorf("it refuses with the core %.1f%% busy", 100*busy)
	}
}

func TestTheSendersTimeIsNotChargedToTheFirstViewers(t *testing.T) {
	m := newModel(1).carrying(1000)
	m.senderCost = 0.3
	m.run(5 * time.Second)
	if m.surge(100, 3*time.Second); len(m.viewers) < 300 {
		t.Errorf("%d of 300 were admitted", len(m.viewers))
	}
	m.surge(200, 2*settledAfter)
	if _, busy := m.run(2 * group); busy < 0.86 || busy > 0.97 || m.shed > 0 {
		t.Errorf("a crowd leaves the core %.0f%% busy, and %d were shed", 100*busy, m.shed)
	}
}

func TestACrowdThatComesAtOnceLeavesHeadroomToo(t *testing.T) {
	sudden, gradual := newModel(1).carrying(1000).seat(300), newModel(1).carrying(1000).seat(300)
	gradual.surge(500, 3*time.Second)
	if room := sudden.Newcomers.Viewers; room > len(gradual.viewers)*11/10 {
		t.Errorf("it would seat %d at once, and %d by degrees", room, len(gradual.viewers))
	}
}

func TestASettledAudienceSharesTheDelayOfACoreThatLosesAThird(t *testing.T) {
	m := newModel(1).carrying(1000).seat(850)
	m.core = 2.0 / 3
	m.run(500 * time.Millisecond)
	m.during(time.Second, func() {
		if !m.Recovering || m.viewers[849].Surplus {
			t.Fatalf("recovering: %v; the newest viewer waits: %v", m.Recovering, m.viewers[849].Surplus)
		}
	})
	// A lowered viewer costs 0.6 of a whole one, so 460 must be in the end.
	if m.loweredFully() < 400 {
		t.Errorf("only %d are lowered in time for the next keyframe", m.loweredFully())
	}
	m.core = 2
	if m.run(10 * time.Second); m.Recovering || m.shed > 0 {
		t.Errorf("still recovering: %v; %d were shed", m.Recovering, m.shed)
	}
}

func TestViewersWhoFailOverInASurgeShareTheDelay(t *testing.T) {
	for _, moved := range []bool{true, false} {
		m := newModel(1).carrying(1000).seat(500)
		m.surge(50, 3*time.Second)
		if admitted := m.offer(200, moved); admitted != 200 {
			t.Fatalf("%d of 200 were admitted", admitted)
		}
		m.run(group) // they rise to their highest layers
		m.core = 2.0 / 3
		m.run(500 * time.Millisecond)
		m.during(time.Second, func() {
			if newest := m.viewers[len(m.viewers)-1]; m.Recovering != moved || moved && newest.Surplus {
				t.Fatalf("the newest failed over: %v; the delay is shared: %v; the last of them waits: %v", moved, m.Recovering, newest.Surplus)
			}
		})
	}
}
