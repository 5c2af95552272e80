package overload

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

// measured returns a model whose crowd is on its only layer, and takes half of the packets of a path that has been measured.
func measured(t *testing.T) *model {
	m := newModel(1)
	m.layers, m.queueLimit = [...]Rate{layers[0], layers[0], layers[0]}, 0.3
	m.narrow(2, true)
	if m.seat(crowd); !m.Measured {
		t.Fatal("the path has not been measured")
	}
	return m
}

func TestACrowdIsNotSeatedInTheRoomThatItsRequestsTake(t *testing.T) {
	m := measured(t)
	m.requests.Packets = 0.3 * m.capacity.Packets
	for range 100 {
		m.offer(10, false)
		if dropped, _ := m.run(Interval); dropped > 0 || m.shed > 0 || m.backlog > 0.5 {
			t.Fatalf("with %d viewers it drops %.1f%%, media is %.2f s late, and %d were shed", len(m.viewers), 100*dropped, m.backlog, m.shed)
		}
	}
	if room := m.room(false); room.Viewers >= m.Newcomers.Viewers || room.Limit != signal.Estimate {
		t.Errorf("its room is %+v", room)
	}
	m.requests = Rate{}
	if m.run(3 * time.Second); m.offer(30, false) < 30 {
		t.Errorf("after the rush it takes %d viewers", len(m.viewers))
	}
}

func TestRequestsNeverHoldMediaToLessThanItNeeds(t *testing.T) {
	m := measured(t)
	m.during(10*time.Second, func() {
		m.sample.Requests = m.capacity.atMost(layers[0].Times(2 * crowd)).Times(Interval.Seconds()) // by another path
		if m.backlog > 0.5 || m.shed > 0 {
			t.Fatalf("media is %.2f s late, and %d were shed", m.backlog, m.shed)
		}
	})
}

func TestAMomentOfGoodbyesLeavesThePathItsRate(t *testing.T) {
	m := measured(t)
	m.queueLimit, m.requests.Packets = 0.06, 2*m.capacity.Packets
	m.run(700 * time.Millisecond)
	m.requests = Rate{}
	m.during(4*time.Second, func() {
		if m.learnt() < 1.5 || m.shed > 0 {
			t.Fatalf("it is taken for %.2f of the load, and %d were shed", m.learnt(), m.shed)
		}
	})
}

func TestAFloodAtAnUnmeasuredPathIsSeatedOnlyAsFastAsItIsSeenToArrive(t *testing.T) {
	const earlier = 30
	for _, wide := range []bool{false, true} {
		m := newModel(1)
		m.layers = [...]Rate{layers[0], layers[0], layers[0]}
		if !wide {
			m.narrow(2, true)
		}
		m.offer(earlier, false)
		m.run(5 * time.Second)
		if m.surge(1000, 8*time.Second); wide && len(m.viewers) < 3000 || !wide && (len(m.viewers) > 2*crowd || m.shed > 0) {
			t.Errorf("wide: %v; %d viewers were seated, and %d shed", wide, len(m.viewers), m.shed)
		}
	}
}

func TestALimitDoesNotLapseWhileACrowdIsAsking(t *testing.T) {
	m := measured(t)
	m.leave(crowd / 2)
	m.smooth, m.requests.Packets = true, 0.2*m.capacity.Packets
	if m.run(30 * time.Second); !m.Measured {
		t.Error("it has lapsed")
	}
}

func TestRequestsKeepNewcomersOffAStatedPathOnlyWhileTheyCome(t *testing.T) {
	m := stated().seat(leastViewers)
	m.requests.Packets = 0.3 * 2 * m.Bitrate / leastCharge
	m.surge(100, time.Second)
	if room := m.room(false); room.Limit != signal.Rush || len(m.viewers) > 2*leastViewers {
		t.Errorf("it has %d viewers, and its room is %+v", len(m.viewers), room)
	}
	m.requests = Rate{}
	if m.run(1500 * time.Millisecond); m.room(false).Limit == signal.Rush {
		t.Error("the rush outlasts its requests")
	}
}

func TestAPathWithNoKnownLimitTakesAllOfADeadEdgesViewersAtOnce(t *testing.T) {
	for _, earlier := range []int{1, 3, 30, crowd} {
		m := newModel(1)
		m.offer(earlier, false)
		m.run(5 * time.Second)
		for range 10 {
			if admitted := m.offer(100, true); admitted < 100 {
				t.Fatalf("an edge that had %d viewers refuses movers at %d: %+v", earlier, len(m.viewers), m.room(true))
			}
			m.run(Interval)
		}
	}
}

func TestAShortQueueThatACrowdOverflowsIsLimitedThoughNoWaitShows(t *testing.T) {
	m := newModel(1)
	m.layers, m.smooth, m.queueLimit = [...]Rate{layers[0], layers[0], layers[0]}, true, 0.005
	m.narrow(1.5, true)
	m.seat(crowd).requests.Packets = 0.2 * m.capacity.Packets
	m.offer(crowd, true)
	if m.run(time.Second); !m.Measured {
		t.Errorf("with %d viewers it is held to %+v", len(m.viewers), m.Path)
	}
}

// The trouble that one step of growth causes is a second old just when that step's viewers begin to count for the next.
func TestAnAudienceDoesNotDoubleAgainAfterACrowdHasTroubledIt(t *testing.T) {
	const seated = 100
	for _, troubled := range []bool{false, true} {
		m := newModel(1)
		m.layers, m.smooth = [...]Rate{layers[0], layers[0], layers[0]}, true
		m.seat(seated).requests.Packets = seated * layers[0].Packets / 2
		for i := 0; troubled && i < seated; i++ {
			m.viewers[i].Troubled = m.now
		}
		m.during(2*group, func() {
			if room := m.room(false).Viewers; room <= seated || (room >= 2*seated) == troubled {
				t.Fatalf("troubled: %v; an edge with %d viewers has room for %d", troubled, seated, room)
			}
		})
	}
}

func TestAnAudienceDoesNotDoubleWhileRequestsTakeMostOfWhatWasSeen(t *testing.T) {
	const earlier, seated = 30, 100
	for _, share := range []float64{0.2, 0.7} {
		var c Controller
		now, viewers := mono.Start.Add(time.Minute), make([]Viewer, seated)
		for i := range viewers {
			viewers[i] = Viewer{Since: now.Add(-2 * joinTime), Playing: true, Timed: true, Demand: layers}
			if i < earlier {
				viewers[i].Since = mono.Start
			}
		}
		c.path.present, c.path.judged, c.path.best[0] = slotAt(now), slotAt(now), layers[Bottom].Times(3*seated)
		c.path.requests.latest = c.path.capacity().Times(share)
		c.path.requests.held = c.path.requests.latest
		if room := c.provenRoom(now, viewers); room <= seated || (room < 2*seated) != (share > crushShare) {
			t.Errorf("with requests of %v, an edge with %d viewers has room for %d", share, seated, room)
		}
	}
}

func TestRequestsThatFillThePathLeaveAnEmptyEdgeSomePace(t *testing.T) {
	pace := Rate{Bits: 8e6, Packets: 2000}
	r := requests{latest: pace.Times(1.1)}
	if left := r.makeWay(pace, Rate{}); handshake.exceeds(left) {
		t.Errorf("%+v is left, which does not carry one handshake", left)
	}
}
