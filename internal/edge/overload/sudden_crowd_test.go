package overload

import (
	"testing"
	"time"
)

func TestANearlyIdleEdgeOffersACrowdNoMoreThanItCarries(t *testing.T) {
	for _, seated := range []int{55, 70, 100, 150, 200} {
		m := newModel(1).carrying(1000)
		m.layers = [...]Rate{layers[0], layers[0], layers[0]}
		m.offer(seated, false)
		m.run(settledAfter + 2*group)
		if room := m.Newcomers.Viewers; room > 1000 || room < 500 {
			t.Errorf("with %d viewers, an edge that carries 1,000 has room for %d", seated, room)
		}
	}
}

func TestACrowdGetsNoMoreRoomUntilItHasBeenMeasured(t *testing.T) {
	m := newModel(1).carrying(1000).seat(300)
	m.Bitrate = 1e12 // so that the path sets no bound of its own
	m.run(Interval)
	filled := 300 + m.offer(100_000, false)
	m.carrying(5000)
	for range group/Interval - 1 {
		if m.run(Interval); m.Newcomers.Viewers > filled {
			t.Fatalf("its room has grown from %d to %d", filled, m.Newcomers.Viewers)
		}
	}
	if m.run(time.Second); m.Newcomers.Viewers <= filled {
		t.Errorf("its viewers have proved cheap, and it has room for only %d", m.Newcomers.Viewers)
	}
}

func TestMoversDoNotOpenAFullEdgeToNewcomers(t *testing.T) {
	for _, movers := range []int{1, 50, 300} {
		m := newModel(1).carrying(1000).seat(800)
		m.surge(100, 2*settledAfter)
		m.offer(movers, true)
		seated := len(m.viewers)
		if m.surge(1000, 2*pricedAfter); len(m.viewers) > seated+seated/50 {
			t.Errorf("after %d movers, %d newcomers joined %d viewers", movers, len(m.viewers)-seated, seated)
		}
	}
}

func TestASurgeIsNotRefusedBecauseOthersHaveTheCoreForAMoment(t *testing.T) {
	for phase := range 5 {
		m := newModel(1).carrying(2500)
		m.Bitrate = 1e12
		m.seat(1000).surge(20, time.Duration(phase)*group/5)
		m.core = 0.38
		for i := range 2 * group / Interval {
			if i == 15 {
				m.core = 1
			}
			if m.run(Interval); m.offer(2, false) < 2 {
				t.Fatalf("phase %d: after %d samples, an edge of %d viewers has room for %+v", phase, i, len(m.viewers), m.Newcomers)
			}
		}
	}
}

func TestACoreThatOthersKeepSoonTakesNoMoreViewers(t *testing.T) {
	m := newModel(1).carrying(2500)
	m.Bitrate = 1e12
	m.seat(1000).core = 0.38
	if m.surge(20, 30*time.Second); len(m.viewers) > 1200 || m.shed > 0 {
		t.Errorf("it has %d viewers, and has shed %d", len(m.viewers), m.shed)
	}
}
