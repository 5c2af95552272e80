package overload

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

// policed returns a model whose crowd has come within 2 s to a policer with a share of its top layers' rate.
func policed(seed uint64, share float64) *model {
	m := newModel(seed)
	m.queueLimit, m.bucket = 0, 0.1
	m.narrow(share, false)
	m.surge(crowd/2, 2*time.Second)
	return m
}

func TestAPolicerIsMeasuredAsSoonAsACrowdOutgrowsIt(t *testing.T) {
	for seed, share := range []float64{0.35, 0.5, 0.7} {
		m := policed(uint64(seed), share)
		if m.run(2 * group); m.learnt() < 0.85*share || m.learnt() > 1.05*share || m.shed > 0 {
			t.Errorf("%v of the load is taken for %.2f, and %d were shed", share, m.learnt(), m.shed)
		}
	}
}

func TestLayersTryAPolicerAgainWithoutMuchLossAndFindItGone(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	m := policed(1, 0.5)
	m.run(2 * group)
	if dropped, _ := m.run(70 * time.Second); dropped > 0.01 || m.shed > 0 {
		t.Errorf("%.1f%% was dropped, and %d were shed", 100*dropped, m.shed)
	}
	m.narrow(100, false)
	if m.run(3 * time.Minute); m.Lowered > 0 {
		t.Errorf("%d viewers are still lowered, at %.2f of their load", m.Lowered, m.learnt())
	}
}

func TestACutForLossThatItDoesNotLessenIsTakenBack(t *testing.T) {
	m := crossed()
	m.run(10 * time.Second)
	before := m.learnt()
	m.link = func(int) link { return link{loss: 0.4} }
	if m.run(group); m.learnt() < 0.95*before || m.shed > 0 {
		t.Errorf("it was taken for %.2f of the load and now for %.2f, and %d were shed", before, m.learnt(), m.shed)
	}
}

func TestLossCountsAlikeOnceHardlyAnyReceiverIsClean(t *testing.T) {
	mixed := func(clean, cleanLost float32) float64 {
		all := report{received: lossyWeight * 500, lost: lossyWeight * 500, weight: lossyWeight}.tally()
		all.add(report{received: clean - cleanLost, lost: cleanLost, weight: 1}.tally())
		return all.loss()
	}
	if spared, lucky, struck := mixed(400, 0), mixed(30, 0), mixed(400, 40); spared > leastLoss || lucky < 0.45 || struck < 0.35 {
		t.Errorf("the loss is %.2f beside many clean receivers, %.2f beside a few, and %.2f beside many who lose some", spared, lucky, struck)
	}
}

func TestAFewViewersAreLoweredToFitTheirPathAndNobodyIsRefused(t *testing.T) {
	const few = 30
	m := newModel(1)
	m.offer(few, false)
	m.run(5 * time.Second)
	m.narrow(0.5*few/crowd, false)
	m.run(3 * group)
	if dropped, _ := m.run(5 * group); dropped > 0.01 || m.shed > 0 || m.Newcomers.Viewers < leastViewers {
		t.Errorf("%.1f%% was dropped, %d were shed, and there is room for %d", 100*dropped, m.shed, m.Newcomers.Viewers)
	}
}

func TestAPolicerThatAFewViewersShareSoonLetsACrowdFromElsewhereIn(t *testing.T) {
	const few = 20
	m := newModel(1)
	m.queueLimit, m.bucket = 0, 0.1
	m.narrow(0.6*few/crowd, false)
	m.offer(few, false)
	if m.run(10 * time.Second); m.Lowered == 0 {
		t.Fatal("nobody is lowered")
	}
	m.narrow(100, false)
	if m.surge(100, 8*time.Second); len(m.viewers) < crowd || m.shed > 0 {
		t.Errorf("it has %d viewers, and %d were shed", len(m.viewers), m.shed)
	}
}
