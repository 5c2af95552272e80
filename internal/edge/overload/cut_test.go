package overload

import (
	"testing"
	"time"
)

func TestACutAmongLargePacketsLeavesRoomForTheLowestLayersSmallOnes(t *testing.T) {
	m := newModel(1)
	m.layers[Bottom].Packets = 100
	m.seat(crowd).narrow(0.3, false)
	if m.run(15 * time.Second); m.shed > 0 || !m.Measured {
		t.Errorf("%d were shed, and the pace is %+v", m.shed, m.Path)
	}
}

func TestACutAmongSmallPacketsCutsThePackets(t *testing.T) {
	p := path{state: limitFound, earlier: Rate{100, 100}}
	p.best[0] = Rate{100, 100}
	if p.cut(Rate{90, 90}); p.capacity() != (Rate{90, 90}) {
		t.Errorf("the capacity is %+v", p.capacity())
	}
}

func TestMorePacketsInTheSameBitsDoNotShowThatAPathHasWidened(t *testing.T) {
	d, ceiling := doubt{former: Rate{1000, 1000}, brim: Rate{100, 100}, passed: Rate{115, 140}}, Rate{100, 100}
	if d.disproves(ceiling, Rate{115, 140}, slotsIn(group)) || !d.disproves(ceiling, Rate{130, 140}, slotsIn(group)) {
		t.Error("only a quarter more bits should lift the limit")
	}
}

func TestAPathThatHasJustCarriedFarMoreIsNotTakenForShaped(t *testing.T) {
	var s shaper
	for _, carried := range []float64{60, 60, 9, 10} {
		s.endGroup(carried)
	}
	at := slotsIn(time.Hour)
	if s.overflowed(at, Rate{12, 12}, Rate{17, 17}); s.holds(at) {
		t.Error("its rate is held")
	}
}
