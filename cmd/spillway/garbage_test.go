package main

import (
	"testing"
	"time"
)

func TestTheCollectorIsHeldBackInARushAndOnlyThen(t *testing.T) {
	watch := rushWatch{cores: 8}
	movers := 0
	for range 1000 { // a drain: 400 a second
		if movers += 20; watch.rushing(movers) {
			t.Fatalf("a drain is taken for a rush at %d movers", movers)
		}
	}
	looks := 0
	for movers += 1000; watch.rushing(movers) && looks < 1000; {
		looks++
	}
	if least := int(rushLasts / lookEvery); looks < least || looks > least+rushLooks {
		t.Errorf("the collector is held back for %d looks, want about %d", looks, least)
	}
}

// When one of five edges dies, a quarter of a core's viewers come to each core of the others.
func TestARushIsInProportionToTheCores(t *testing.T) {
	watch := rushWatch{cores: 1}
	if watch.rushing(20) {
		t.Error("20 movers are a rush")
	}
	if !watch.rushing(250) {
		t.Error("250 movers are none")
	}
}

func TestAFillingEdgeTakesNoMoreMemoryThanAFullOne(t *testing.T) {
	const frames, seats = 20 << 20, 2000
	goal := func(viewers, percent int) int { return (frames + viewers*viewerHeap) / 100 * (100 + percent) }
	full := goal(seats, garbagePercent)
	for viewers := 0; viewers <= seats; viewers += 50 {
		if got := goal(viewers, fillingPercent(frames+viewers*viewerHeap, seats-viewers)); got > full || got < full*3/4 {
			t.Errorf("with %d viewers the heap may reach %d bytes; a full edge's reaches %d", viewers, got, full)
		}
	}
	if got := fillingPercent(frames, -500); got != garbagePercent {
		t.Errorf("with movers beyond the seats: %d%%", got)
	}
}

func TestABusyEdgesSmallHeapGrowsToTheSizeOfALargerOne(t *testing.T) {
	for live, want := range map[int]int{1 << 20: rushPercent, 64 << 20: 250, 112 << 20: 100, smallHeap: garbagePercent, 400 << 20: garbagePercent} {
		if got := reservePercent(live); got != want {
			t.Errorf("a heap of %d MB may grow by %d%%, want %d%%", live>>20, got, want)
		}
	}
}

func TestOnlyASmallEdgeThatWasLatelyBusyKeepsAReserve(t *testing.T) {
	small, calm, large := keepsReserve(90<<20, time.Second), keepsReserve(90<<20, 2*time.Minute), keepsReserve(150<<20, time.Second)
	if !small || calm || large {
		t.Errorf("a small one: %v; once it is calm: %v; a large one: %v", small, calm, large)
	}
}

func TestOnlyAnAudienceThatCanBringARushEarnsAReserve(t *testing.T) {
	for _, c := range []struct {
		busy           float64
		viewers, cores int
		want           bool
	}{
		{0.6, 600, 1, true}, {0.6, 200, 1, true}, {0.6, 3000, 32, true}, {0.3, 600, 1, true}, {0.2, 600, 1, false},
		{1, 0, 1, false}, {1, 100, 1, false}, {1, 600, 8, false}, // flooded, or short of its cores
	} {
		if got := needsReserve(c.busy, c.viewers, c.cores); got != c.want {
			t.Errorf("%+v: %v", c, got)
		}
	}
}

func TestTheReserveIsBackedBeforeTheRushThatNeedsIt(t *testing.T) {
	for live := 20 << 20; live < smallHeap*4/5; live += 1 << 20 {
		later := live + live/4
		if backed, needed := rushHeap(live), later/100*(100+reservePercent(later)); backed < needed || backed > busyHeap {
			t.Errorf("with %d MB live, %d MB are backed, and a rush needs %d", live>>20, backed>>20, needed>>20)
		}
	}
}
