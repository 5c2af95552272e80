package outlier

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

func firstSuffer(count, viewers int) func(int) int {
	return func(edge int) int {
		if edge < count {
			return viewers
		}
		return 0
	}
}

func TestNoEdgeIsLeftWhileTroubleIsWidespread(t *testing.T) {
	for _, test := range []struct{ edges, zones, struck, most int }{
		{3, 1, 2, 0}, {20, 1, 10, 0}, {80, 80, 20, 0}, {80, 80, 17, 16}, {80, 80, 1, 1},
	} {
		z, most := newZone(test.edges, 100), 0
		for i := range z.edges {
			z.edges[i].Zone = fmt.Sprint(i % test.zones)
		}
		for range 50 {
			_, degraded := z.step(firstSuffer(test.struck, 100))
			most = max(most, degraded)
		}
		if most != test.most {
			t.Errorf("%+v: up to %d edges were degraded", test, most)
		}
	}
}

func TestPeersThatFallSilentAilUntilTheyAreTakenForGone(t *testing.T) {
	var r Surveyor
	z := newZone(20, 100)
	for _, step := range []struct {
		at         time.Duration
		heard      int
		widespread bool
	}{{0, 1, true}, {time.Second, 20, false}, {2 * time.Second, 18, false}, {3 * time.Second, 12, true}, {10 * time.Second, 12, true}, {12 * time.Second, 12, false}} {
		if s := r.Survey(z.now.Add(step.at), z.edges[0], z.edges[:step.heard]); s.Widespread() != step.widespread {
			t.Errorf("%+v: the survey is %+v", step, s)
		}
	}
}

func TestABusyEdgeIsLeftOnlyIfItsOverloadControlFails(t *testing.T) {
	z := newZone(5, 1000)
	began := z.now
	z.step(firstSuffer(0, 0))
	for degraded := 0; degraded == 0 && z.now.Sub(began) < time.Minute; {
		z.judges[0].NoteBusy(z.now)
		_, degraded = z.step(firstSuffer(1, 1000))
	}
	if took := z.now.Sub(began); took < busyFor || took > busyFor+time.Second {
		t.Errorf("it was degraded after %v", took)
	}
}

// The loads are up to 1.4 s old, and the fault reaches the edges within 0.3 s.
func TestAFaultThatAllShareKeepsNoKeyframeBack(t *testing.T) {
	const edges, viewers, onset = 172, 930, 20
	random, z := rand.New(rand.NewPCG(3, 4)), newZone(edges, viewers)
	var past [][]Edge
	saving, begins, lags := map[int]bool{}, make([]int, edges), random.Perm(edges*edges)
	for i := range begins {
		begins[i] = onset + random.IntN(4)
	}
	for step, now := 0, mono.Start; step < onset+40; step++ {
		now, past = now.Add(loadsTakeUpTo/2), append(past, slices.Clone(z.edges))
		for i := range z.edges {
			heard, own := make([]Edge, edges), Counts{Watching: viewers}
			for other := range heard {
				heard[other] = past[max(step-lags[i*edges+other]%14, 0)][other]
			}
			if step >= begins[i] {
				own.Troubled = viewers * 9 / 10
			}
			if step >= begins[i]+6 {
				own.Suffering = own.Troubled
			}
			e := &z.edges[i]
			verdict := z.judges[i].Step(now, *e, own, heard, surveyOf(Peers(*e, heard)))
			if e.At, e.Health = now, (signal.Health{Standing: verdict.Standing, Watching: viewers, Troubled: own.Troubled}); verdict.SavesKeyframes {
				saving[i] = true
			}
		}
	}
	if len(saving) > 0 {
		t.Errorf("%d of %d edges kept keyframes back", len(saving), edges)
	}
}

func TestAHandfulOfViewersMakeAVerdictOnlyIfChanceWouldSeldomDealThemSo(t *testing.T) {
	for _, test := range []struct{ edges, suffering, degraded int }{{2, 3, 0}, {2, 4, 1}, {3, 3, 1}} {
		z, degraded := newZone(test.edges, 4), 0
		for range 20 {
			_, degraded = z.step(firstSuffer(1, test.suffering))
		}
		if degraded != test.degraded {
			t.Errorf("%+v: %d edges are degraded", test, degraded)
		}
	}
}
