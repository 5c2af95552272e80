package placement

import (
	"slices"
	"strconv"
	"testing"
	"time"
)

func TestEveryEdgeIsInAboutAsManySubsets(t *testing.T) {
	for _, edges := range []int{1, leastSubset, leastSubset + 1, 333, 1000} {
		for _, doors := range []int{1, 2, 9, 50, 333} {
			counts := make([]int, edges)
			for edge := range counts {
				for door := range doors {
					if (Subset{door, doors}).Has(edge, edges) {
						counts[edge]++
					}
				}
			}
			if least := slices.Min(counts); least < min(doors, doorsPerEdge-1) || slices.Max(counts) > least+1 || edges <= leastSubset && least < doors {
				t.Errorf("%d edges are in %d to %d of %d subsets", edges, least, slices.Max(counts), doors)
			}
		}
	}
}

// surgeBySubsets sends viewers to the first of some doors, and returns how many were refused and the most doors that called one edge.
func (w *world) surgeBySubsets(doors, used, viewers int) (refused, mostDoors int) {
	var pools []*Pool
	for door := range used {
		pool := w.door()
		pool.config.Candidates = func() []Candidate {
			candidates := w.candidates()
			for i := range candidates {
				candidates[i].Outside = !Subset{door, doors}.Has(i, len(candidates))
			}
			return candidates
		}
		pools = append(pools, pool)
	}
	outcomes := make(chan string)
	for i := range viewers {
		if i%1000 == 0 {
			w.refreshHints()
		}
		go func() {
			outcome, _ := w.join(pools[i%used], Offer{})
			outcomes <- outcome
		}()
		time.Sleep(time.Millisecond)
	}
	for range viewers {
		if _, err := strconv.Atoi(<-outcomes); err != nil {
			refused++
		}
	}
	for _, e := range w.edges {
		callers := slices.DeleteFunc(slices.Clone(pools), func(p *Pool) bool { return !p.ledger.heardSince(e.name, 0) })
		mostDoors = max(mostDoors, len(callers))
	}
	return refused, mostDoors
}

func TestAnEdgeHearsFromFewOfManyDoorsAndAllFillAlike(t *testing.T) {
	const edges, doors, seats, viewers = 200, 50, 500, 20_000
	for used, mostDoors := range map[int]int{doors: doorsPerEdge + 1, 1: 1} {
		simulate(t, edges, seats, func(t *testing.T, w *world) {
			refused, callers := w.surgeBySubsets(doors, used, viewers)
			busiest := slices.MaxFunc(w.edges, func(a, b *edge) int { return a.load.Viewers - b.load.Viewers }).load.Viewers
			t.Logf("through %d doors: the busiest edge has %d viewers of a mean %d, and up to %d doors call one", used, busiest, viewers/edges, callers)
			if refused > 0 || callers > 2*mostDoors || float64(busiest-viewers/edges) > 3*outsideMargin*seats {
				t.Errorf("%d were refused, or those figures are too high", refused)
			}
		})
	}
}

func TestOneDoorFindsEverySeatOutsideItsSubset(t *testing.T) {
	simulate(t, 100, 10, func(t *testing.T, w *world) {
		for _, e := range w.edges[:10] {
			e.delay = paused
		}
		if refused, _ := w.surgeBySubsets(50, 1, 900); refused > 0 {
			t.Errorf("%d were refused, with seats for all", refused)
		}
	})
}
