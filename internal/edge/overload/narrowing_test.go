package overload

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// newTimedPath returns a path on which most viewers are in trouble, and whose slots a test fills in.
func newTimedPath(present int64) *path {
	return &path{history: history{present: present, calmAt: mono.Never}, vote: vote{standing: true}, best: [4]Rate{{100e6, 10e3}}}
}

// time enters a slot of so many trains of 100 kbit. The first waited for some time, and each further one for a step more.
func (p *path) time(n int64, trains int, wait, step time.Duration) {
	p.slot(n).sent = Rate{100e3, 10}.Times(float64(trains))
	for i := range trains {
		p.enter(report{sentAt: startOf(n), wait: wait + time.Duration(i)*step, received: 10}, 0)
	}
}

func TestABacklogThatBeginsWithAKeyframeIsCutAndDrainedWhole(t *testing.T) {
	const step = 5 * time.Millisecond // 20 Mbit/s
	p := newTimedPath(170)
	p.time(100, 100, 0, step)
	p.time(110, 8, 400*time.Millisecond, step)
	p.slot(150).sent = Rate{17.2e6, 1720}
	p.boundBacklog()
	if c := p.capacity(); c.Bits > near*20e6 || c.Bits < 20e6/near || p.pacer.queued < 550*time.Millisecond {
		t.Errorf("the limit is %+v, and %v of a queue of 700 ms are drained", c, p.pacer.queued)
	}
}

func TestReceiversThatOverlookTheQueueOfACutCauseNoSecondCut(t *testing.T) {
	p := newTimedPath(230)
	p.state, p.cutAt = limitEnforced, 10
	for i := range 8 {
		p.time(int64(180+i), 4, time.Duration(i+1)*50*time.Millisecond, 0)
	}
	if p.boundBacklog(); p.cutAt != 10 {
		t.Errorf("the limit was cut to %+v", p.capacity())
	}
}

func TestHigherLayersLeaveANarrowedPathRoomForKeyframes(t *testing.T) {
	m := newModel(1).seat(crowd)
	m.queueLimit = 1
	m.narrow(0.5, true)
	m.run(10 * time.Second)
	var sending Rate
	for _, v := range m.viewers {
		sending = sending.Plus(v.Sending)
	}
	if share := sending.share(m.capacity); share < 0.6 || share > 0.78 {
		t.Errorf("the layers take %.2f of the path", share)
	}
}

func TestMediaPausesToMeasureANarrowedPathThatIsNoLongerFull(t *testing.T) {
	m := newModel(1).seat(crowd)
	wide := m.capacity
	m.queueLimit, m.smooth = 1, true
	m.narrow(0.3, true)
	m.run(2 * group)
	m.leave(crowd * 5 / 6)
	m.capacity = wide
	for _, offers := range []float64{0, 2 * leastOffers} {
		paused := false
		m.during(2*group, func() { m.offers, paused = offers, paused || m.Pause > 0 })
		if paused != (offers > 0) {
			t.Errorf("with %v offers a second, media paused: %v", offers, paused)
		}
	}
}

func TestTheFewWhoAreLeftGetALimitAgainAfterItWasLifted(t *testing.T) {
	for _, left := range []int{15, 25, 40, leastViewers - 1} {
		m := newModel(1).seat(crowd)
		wide := m.capacity
		m.narrow(0.5, false)
		m.run(3 * group)
		m.leave(crowd - left)
		m.capacity = wide
		if m.run(30 * time.Second); m.Measured {
			t.Fatal("the limit was not lifted")
		}
		m.narrow(0.5*float64(left)/crowd, false)
		m.run(4 * group)
		if dropped, _ := m.run(5 * group); dropped > leastLoss || m.shed > 0 {
			t.Errorf("%d viewers lose %.2f of their packets, and %d were shed", left, dropped, m.shed)
		}
	}
}

func TestAFewWhoCameAfterALimitedAudienceSetNoLimit(t *testing.T) {
	m := newModel(1).seat(crowd)
	m.narrow(0.5, false)
	m.run(3 * group)
	m.leave(crowd - 1)
	m.run(30 * time.Second)
	m.offer(leastViewers-2, false)
	m.run(5 * time.Second)
	m.narrow(0.1, false)
	if m.run(20 * time.Second); m.Measured || len(m.viewers) != leastViewers-1 {
		t.Errorf("%d viewers are held to %+v", len(m.viewers), m.Path)
	}
}
