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

const look = 150 * time.Millisecond

func TestAViewerSuffersOnlyFromLastingTrouble(t *testing.T) {
	clean := func(time.Duration) Look { return Look{Reported: true} }
	lossy := func(share float64) func(time.Duration) Look {
		return func(time.Duration) Look { return Look{Loss: share, Reported: true} }
	}
	for _, test := range []struct {
		name    string
		stalls  []time.Duration // when the edge stands still for 0.7 s
		looks   func(at time.Duration) Look
		suffers time.Duration // by when, or zero for never
	}{
		{"a clean link", nil, clean, 0},
		{"a loss that repairs hide", nil, lossy(0.03), 0},
		{"one hiccup", []time.Duration{time.Second}, clean, 0},
		{"a hiccup every 20 s", []time.Duration{time.Second, 21 * time.Second, 41 * time.Second}, clean, 0},
		{"a stutter", []time.Duration{time.Second, 2 * time.Second}, clean, 3 * time.Second},
		{"heavy loss", nil, lossy(0.13), 1500 * time.Millisecond},
		{"no video at all", nil, func(at time.Duration) Look { return Look{Waited: at} }, time.Second},
	} {
		var m Meter
		var first time.Duration
		for at, stalls := time.Duration(0), test.stalls; at < time.Minute && first == 0; at += look {
			if len(stalls) > 0 && at >= stalls[0] {
				at, stalls = at+700*time.Millisecond, stalls[1:]
			}
			var counts Counts
			m.Note(mono.Start.Add(at), test.looks(at))
			if m.Count(mono.Start.Add(at), &counts); counts.Suffering > 0 {
				first = at
			}
		}
		if (first == 0) != (test.suffers == 0) || first > test.suffers {
			t.Errorf("with %s the viewer suffers from %v, and not by %v", test.name, first, test.suffers)
		}
	}
}

// zone is edges whose loads reach each other a step late.
type zone struct {
	now    mono.Time
	edges  []Edge
	judges []Judge
}

func newZone(edges, viewers int) *zone {
	z := &zone{now: mono.Start.Add(time.Second), judges: make([]Judge, edges)}
	for i := range edges {
		z.edges = append(z.edges, Edge{Name: fmt.Sprint("edge-", i), Load: signal.Load{Seats: 10 * viewers, Viewers: viewers, Health: signal.Health{Watching: viewers}}})
	}
	return z
}

// step takes how many of each edge's viewers suffer.
func (z *zone) step(suffering func(edge int) int) (verdicts []Verdict, degraded int) {
	z.now = z.now.Add(loadsTakeUpTo / 2)
	heard := append([]Edge(nil), z.edges...)
	for i := range z.edges {
		e, bad := &z.edges[i], suffering(i)
		verdict := z.judges[i].Step(z.now, *e, Counts{Watching: e.Viewers, Troubled: bad, Suffering: bad}, heard, surveyOf(Peers(*e, heard)))
		e.At, e.Health = z.now, signal.Health{Standing: verdict.Standing, Watching: e.Viewers, Troubled: bad}
		if verdicts = append(verdicts, verdict); verdict.Standing == signal.Degraded {
			degraded++
		}
	}
	return verdicts, degraded
}

// In a large fleet each load comes late, by up to 1.4 s. A fault begins at each of the edges that it strikes within 0.3 s of the first.
func TestOldLoadsSingleNoEdgeOut(t *testing.T) {
	const viewers, onset = 1000, 20
	for _, test := range []struct{ edges, zones, struck, least, most int }{
		{100, 1, 100, 0, 0}, {100, 50, 100, 0, 0}, {100, 1, 1, 1, 1}, {100, 50, 1, 1, 1}, {100, 1, 50, 1, 25},
	} {
		random, z := rand.New(rand.NewPCG(3, 4)), newZone(test.edges, viewers)
		var past [][]Edge
		degraded, begins := map[int]bool{}, make([]int, test.edges)
		for i := range z.edges {
			z.edges[i].Zone, begins[i] = fmt.Sprint(i%test.zones), onset+random.IntN(4)
		}
		lags := random.Perm(test.edges * test.edges)
		for step := range onset + 40 {
			z.now, past = z.now.Add(loadsTakeUpTo/2), append(past, slices.Clone(z.edges))
			for i := range z.edges {
				heard, own := make([]Edge, test.edges), Counts{Watching: viewers}
				for other := range heard {
					heard[other] = past[max(step-lags[i*test.edges+other]%14, 0)][other]
				}
				if i < test.struck && step >= begins[i] {
					own.Troubled = viewers
				}
				if i < test.struck && step >= begins[i]+4 {
					own.Suffering = viewers
				}
				e := &z.edges[i]
				verdict := z.judges[i].Step(z.now, *e, own, heard, surveyOf(Peers(*e, heard)))
				e.At, e.Health = z.now, signal.Health{Standing: verdict.Standing, Watching: viewers, Troubled: own.Troubled}
				if verdict.Standing == signal.Degraded {
					degraded[i] = true
				}
			}
		}
		if len(degraded) < test.least || len(degraded) > test.most {
			t.Errorf("%+v: %d edges were degraded", test, len(degraded))
		}
	}
}

func TestACrowdedEdgeIsLeftOnlyForFreeSeats(t *testing.T) {
	for _, test := range []struct {
		busy            float64
		seats, degraded int
	}{{0.9, 1200, 0}, {0.9, 2000, 1}, {0.5, 1200, 1}} {
		z, degraded := newZone(4, 1000), 0
		for i := range z.edges {
			z.edges[i].Seats, z.edges[i].ProcessorBusy = test.seats, test.busy
		}
		for range 20 {
			_, degraded = z.step(func(edge int) int { return max(1-edge, 0) * 1000 })
		}
		if degraded != test.degraded {
			t.Errorf("%+v: %d edges are degraded", test, degraded)
		}
	}
}

func TestAFifthOfAZoneIsLeftAtMost(t *testing.T) {
	for edges, want := range map[int]int{2: 1, 5: 1, 9: 1, 10: 2, 20: 4} {
		z, most := newZone(edges, 100), 0
		unwell := min(want+1, edges/2) // any more, and the trouble is widespread
		for step := range 300 {
			_, degraded := z.step(func(edge int) int {
				if edge < unwell && step >= unwell-edge { // those that sort last come first
					return 100
				}
				return 0
			})
			most = max(most, degraded)
		}
		if most != want {
			t.Errorf("up to %d of %d edges were degraded, and not %d", most, edges, want)
		}
	}
}

// Each edge suffers for a while, as soon as the last has been left.
func TestEdgesOnTrialCountTowardsTheFifth(t *testing.T) {
	const edges, fifth = 20, 4
	z, emptied, most := newZone(edges, 100), map[int]bool{}, 0
	for range 500 {
		verdicts, _ := z.step(func(edge int) int {
			if edge == len(emptied) {
				return 100
			}
			return 0
		})
		atOnce := 0
		for edge, verdict := range verdicts {
			if verdict.Standing != signal.Well && verdict.Standing != signal.Suspect {
				emptied[edge], atOnce = true, atOnce+1
			}
		}
		most = max(most, atOnce)
	}
	if most != fifth {
		t.Errorf("up to %d of %d edges were degraded or on trial", most, edges)
	}
}

func TestViewersWhoAreDealtAtRandomSingleNoEdgeOut(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		z, share := newZone(5, 10+random.IntN(200)), 0.2+0.8*random.Float64()
		bad := make([]int, len(z.edges))
		for i := range bad {
			for range z.edges[i].Viewers {
				if random.Float64() < share {
					bad[i]++
				}
			}
		}
		for range 20 {
			if _, degraded := z.step(func(edge int) int { return bad[edge] }); degraded > 0 {
				t.Fatalf("an edge was degraded with %v of %d viewers each", bad, z.edges[0].Viewers)
			}
		}
	}
}

func TestAnEdgeIsTakenBackByDegreesAndHeldLongerEachTime(t *testing.T) {
	z, unwell := newZone(3, 100), true
	var holds []time.Duration
	var allowances []int
	var since mono.Time
	for range 2000 {
		was := z.edges[0].Health.Standing
		verdicts, _ := z.step(func(edge int) int {
			if edge == 0 && unwell {
				return z.edges[0].Viewers
			}
			return 0
		})
		switch v := verdicts[0]; {
		case v.Standing == signal.Degraded && was != signal.Degraded:
			since, z.edges[0].Viewers, allowances = z.now, 0, nil
		case v.Standing == signal.Recovering && was == signal.Degraded:
			holds = append(holds, z.now.Sub(since))
			unwell = len(holds) < 3
		case v.Standing >= signal.Recovering && v.Allowance != z.edges[0].Viewers:
			z.edges[0].Viewers, allowances = v.Allowance, append(allowances, v.Allowance)
		}
	}
	if got := fmt.Sprint(holds, allowances, z.edges[0].Health.Standing); got != "[8s 16s 32s] [2 4 8 16 32 64] well" {
		t.Errorf("the holds, the allowances and the last standing are %s", got)
	}
}

func TestAViewerMayLeaveOnlyAnEdgeThatIsWorse(t *testing.T) {
	for _, test := range []struct {
		troubled []int // of 200 at each edge; the viewer is at the first
		may      bool
	}{
		{[]int{1, 0, 0}, true},
		{[]int{60, 10, 12}, true},
		{[]int{0, 0, 0}, false},
		{[]int{14, 10, 12}, false},
		{[]int{200, 200, 200}, false},
		{[]int{150, 160, 0, 0, 0}, false}, // another is being left
		{[]int{200}, false},
	} {
		z := newZone(len(test.troubled), 200)
		for i, troubled := range test.troubled {
			z.edges[i].Health.Troubled = troubled
		}
		if may := MayLeave(z.edges[0], z.edges); may != test.may {
			t.Errorf("with %v troubled, MayLeave is %v", test.troubled, may)
		}
	}
}
