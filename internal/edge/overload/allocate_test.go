package overload

import (
	"math"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

func TestLayersAreRaisedIntoHalfOfTheSpareTimeUntilTheyAreSent(t *testing.T) {
	p := prices{bit: load{processor: 0.001}}
	viewers := make([]Viewer, 400)
	for i := range viewers {
		viewers[i] = Viewer{Since: mono.Start, Steps: Bottom, Demand: [...]Rate{{Bits: 3}, {Bits: 3}, {Bits: 1}}}
	}
	lowest := load{processor: 0.4}
	sending := lowest
	for group, want := range []float64{0.66, 0.79, 0.854, 0.88} {
		lowered := 0
		for range 20 {
			var had []int
			for _, v := range viewers {
				had = append(had, v.Steps)
			}
			p.allocate(viewers, had, budget{used: lowest, raiseTo: p.raiseMark(sending, settledAfter, false), seatBits: math.Inf(1)})
			lowered = countLowered(viewers)
		}
		sending[processor] = 0.4 + 0.002*float64(len(viewers)-lowered)
		if got := sending[processor]; got > want+0.001 || got < want-0.005 {
			t.Errorf("group %d: %.3f of a core is given out, want %.3f", group, got, want)
		}
	}
}

func TestTheTrafficOfMovesTakesNoRoomThatWasKeptForThem(t *testing.T) {
	all := totals{viewers: 100, natives: 54, lowest: load{packets: 0.75}}
	for _, c := range []struct {
		overhead, reserve float64
		want              int
	}{{0, 0.5, 118}, {0.1, 0, 105}, {0.1, 0.5, 108}, {0.2, 0.5, 101}} {
		if got := all.moversRoom(load{packets: 0.75 + c.overhead}, c.reserve).Viewers; got != c.want {
			t.Errorf("%+v: there is room for %d", c, got)
		}
	}
}

func TestANewcomerThatMigratesIsPromisedOnlyItsLowestLayers(t *testing.T) {
	p := new(Controller).pathPrices(Rate{1e8, 1e5})
	viewers := []Viewer{{Moved: true, Fresh: true, Demand: layers}}
	if young, old := p.total(0, 0, viewers), p.total(mono.Time(settledAfter), 0, viewers); young.promised[bits] != young.lowest[bits] || old.promised[bits] != old.wanted[bits] {
		t.Errorf("it is promised %v, and later %v", young.promised, old.promised)
	}
}

func BenchmarkTotal(b *testing.B) {
	p, viewers := prices{seat: load{processor: 1e-4}, bit: load{bits: 1e-9}, packet: load{packets: 1e-6}}, make([]Viewer, 5000)
	for i := range viewers {
		viewers[i] = Viewer{Since: mono.Start.Add(time.Duration(i) * 12 * time.Millisecond), Playing: true, Sending: Rate{64e3, 15}}
	}
	for b.Loop() {
		p.total(mono.Start.Add(time.Minute), mono.Start.Add(time.Minute), viewers)
	}
}
