package transport

import (
	"math"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/pressure"
)

const tenToAMillisecond = 1250 - WireOverhead // at 100 Mbit/s

func throttles(shards int, bits, packets float64) (all []*throttle) {
	e := new(Endpoint)
	e.Limit(bits, packets)
	for range shards {
		all = append(all, &newShard(e, nil).throttle)
	}
	return all
}

func (t *throttle) sendAll(now mono.Time) (sent int) {
	for t.ticking = true; t.open(now); sent++ {
		t.countSent(1, tenToAMillisecond)
	}
	return sent
}

func TestAThrottleSpreadsABurstOverTime(t *testing.T) {
	for name, th := range map[string]*throttle{"bits": throttles(1, 100e6, math.Inf(1))[0], "packets": throttles(1, 1e9, 10_000)[0]} {
		sent := 0
		for elapsed := time.Duration(0); elapsed <= 100*time.Millisecond; elapsed += nap {
			sent += th.sendAll(mono.Start.Add(elapsed))
			if want := int((elapsed+throttleBurst)/time.Millisecond)*10 + 1; sent != want {
				t.Fatalf("%s: %d datagrams had left after %v, want %d", name, sent, elapsed, want)
			}
		}
	}
}

func TestAShardThatWaitsForAThreadKeepsItsShareOfThePath(t *testing.T) {
	const passes, apart = 100, 10 * time.Millisecond
	th, sent := throttles(1, 100e6, math.Inf(1))[0], 0
	for pass := range time.Duration(passes) {
		sent += th.sendAll(mono.Start.Add(pass * apart))
		th.behind = true
	}
	if want := passes * 100; sent < want*99/100 || sent > want {
		t.Errorf("%d datagrams left, want about %d", sent, want)
	}
}

func TestBusyShardsShareThePathAndIdleOnesTakeNothing(t *testing.T) {
	for _, busy := range []int{1, 3} {
		all, sent := throttles(16, 100e6, math.Inf(1)), make([]int, busy)
		for ms := range 3000 {
			sent[ms%busy] += all[ms%busy].sendAll(mono.Start.Add(time.Duration(ms) * time.Millisecond))
		}
		for _, got := range sent {
			if want := 30_000 / busy; got < want*99/100 || got > want*101/100 {
				t.Errorf("%d busy shards sent %v datagrams, want %d each", busy, sent, want)
			}
		}
	}
}

func TestRepairsAndChecksDoNotStarveTicksThatAreOverdue(t *testing.T) {
	s, ticked, repaired := newShard(new(Endpoint), nil), 0, 0
	s.endpoint.Limit(100e6, math.Inf(1))
	th, c := &s.throttle, Conn{session: new(Session)}
	c.session.adopt(s)
	for now := mono.Start; now.Sub(mono.Start) < 10*time.Second; now = now.Add(nap) {
		for th.ticking = false; c.MayRepair(now); repaired++ {
			th.countSent(1, tenToAMillisecond)
		}
		for range 100 { // checks, and their answers
			th.countReceived()
			th.countSent(1, 100)
		}
		th.behind = true
		ticked += th.sendAll(now)
	}
	if ticked < 48_000 || repaired < 10_000 {
		t.Errorf("of the 100,000 datagrams that fitted, ticks sent %d, and %d were repairs", ticked, repaired)
	}
}

func TestOnlyTicksThatWaitForThePathAreSentInOrder(t *testing.T) {
	limited, free := throttles(1, 1e6, math.Inf(1))[0], throttles(1, math.Inf(1), math.Inf(1))[0]
	for _, th := range []*throttle{limited, free} {
		th.countSent(1, 1200)
		th.open(mono.Start)
	}
	if !limited.binding(mono.Start.Add(nap)) || limited.binding(mono.Start.Add(2*bindingFor)) || free.binding(mono.Start) {
		t.Error("lateness is put down to the wrong cause")
	}
}

func TestRepairsPassTheTicksButNotThePathsRate(t *testing.T) {
	s, repaired := newShard(new(Endpoint), nil), 0
	s.endpoint.Limit(100e6, math.Inf(1))
	c := Conn{session: new(Session)}
	c.session.adopt(s)
	for elapsed := time.Duration(0); elapsed <= 60*time.Millisecond; elapsed += nap {
		for now := mono.Start.Add(elapsed); c.MayRepair(now); repaired++ {
			s.throttle.countSent(1, tenToAMillisecond)
		}
		if want := int((elapsed+throttleBurst+repairLead)/time.Millisecond)*10 + 1; repaired != want {
			t.Fatalf("%d repairs had left after %v, want %d", repaired, elapsed, want)
		}
	}
}

func TestWhatComesInDoesNotSilenceASmallPath(t *testing.T) {
	th := throttles(1, math.Inf(1), 1000)[0]
	now, lastSent := mono.Start, mono.Start
	for ; now.Sub(mono.Start) < 6*time.Second; now = now.Add(time.Millisecond) {
		if th.ticking, th.behind = false, true; now.Sub(mono.Start) > 3*time.Second { // requests for repairs take the whole pace
			th.countReceived()
		}
		if th.sendAll(now) > 0 {
			lastSent = now
		} else if now.Sub(lastSent) > 150*time.Millisecond {
			t.Fatalf("no tick has been let through since %v", lastSent.Sub(mono.Start))
		}
	}
}

func TestMediaYieldsToOtherPacketsButNoLongerThanAQueueHoldsThem(t *testing.T) {
	for packets, want := range map[int]time.Duration{1000: 100 * time.Millisecond, 100_000: longestYield} {
		s := newShard(new(Endpoint), nil)
		s.endpoint.Limit(math.Inf(1), 10_000)
		for range packets {
			s.endpoint.Yield(mono.Start, 1)
		}
		if wait := s.throttle.settle(mono.Start); wait < want-backlogBurst || wait > want+time.Millisecond {
			t.Errorf("after %d packets it waits %v, want %v", packets, wait, want)
		}
	}
}

func TestMediaThatIsLateYieldsOnlyUntilItIsOverdue(t *testing.T) {
	const late = 200 * time.Millisecond
	s, now := newShard(new(Endpoint), nil), mono.Start.Add(time.Second)
	s.endpoint.shards = []*shard{s}
	s.endpoint.Limit(math.Inf(1), 10_000)
	s.place.keep(now, now.Add(-late))
	for range 100_000 {
		s.endpoint.Yield(now, 1)
	}
	if wait := s.throttle.settle(now); (late + wait - pressure.OverdueLag).Abs() > time.Millisecond {
		t.Errorf("it waits for %v more", wait)
	}
}

// A shard rests until freeAt. If the path were shut with that in the past, it would spin.
func TestAShutThrottleOpensInTheFuture(t *testing.T) {
	for _, rate := range []float64{0, -1, 1e-12, 1000} {
		th := throttles(1, rate, rate)[0]
		th.countSent(100, 100*tenToAMillisecond)
		if open := th.open(mono.Start); open || th.freeAt <= mono.Start {
			t.Errorf("at a rate of %v: open is %t at %d, and the path is free at %d", rate, open, mono.Start, th.freeAt)
		}
	}
}

func TestABurstOfRequestsIsCountedInFullButHoldsMediaBackOnlyBriefly(t *testing.T) {
	const batches, each = 20, 50
	for name, th := range map[string]*throttle{"bits": throttles(1, 3e6, math.Inf(1))[0], "packets": throttles(1, 1e9, 1000)[0]} {
		var held time.Duration
		for range batches {
			th.aside.Add(each)
			held = th.settle(mono.Start)
		}
		if held > longestYield || held < longestYield*9/10 || th.Packets != batches*each {
			t.Errorf("%s: %d packets hold media back for %v", name, th.Packets, held)
		}
	}
}
