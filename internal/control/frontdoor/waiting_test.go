package frontdoor

import (
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

func TestAKickoffIsSpreadOverTheTimeThatItsCrowdNeeds(t *testing.T) {
	w, now := newWaiting(2), mono.Start
	for range 3 { // the same pages report in every period
		for range 1500 {
			now = now.Add(countPeriod / 1500)
			w.count(now, "cup")
		}
		if spread := w.spread(now, "cup"); spread < 4500*time.Millisecond || spread > 5*time.Second {
			t.Errorf("1,500 pages at 300 a second are spread over %v", spread)
		}
	}
	if other, later := w.spread(now, "other"), w.spread(now.Add(countPeriod), "cup"); other != 0 || later != 0 {
		t.Errorf("another broadcast's pages are spread over %v, and a crowd that has gone over %v", other, later)
	}
	for i := range 100_000 {
		w.count(now, "cup")
		w.count(now, strconv.Itoa(i))
	}
	if spread := w.spread(now, "cup"); spread != longestSpread || len(w.crowds) > maxCrowds {
		t.Errorf("a flood leaves a spread of %v, and %d counts", spread, len(w.crowds))
	}
	if w.count(now.Add(countPeriod), "next"); len(w.crowds) != 1 {
		t.Errorf("%d counts are kept after their crowds have gone", len(w.crowds))
	}
}

func TestPagesThatNoCacheAnswersLookNoMoreOftenThanADoorCanBear(t *testing.T) {
	for pages, slowed := range map[int]bool{500: false, 10_000: true} {
		synctest.Test(t, func(t *testing.T) {
			w, began := newWaiting(1), time.Now()
			var looks, putOff atomic.Int64
			var crowd sync.WaitGroup
			for range pages {
				crowd.Go(func() {
					for time.Sleep(rand.N(4 * time.Second)); time.Since(began) < time.Minute; {
						wait := w.nextLook()
						if time.Since(began) > 30*time.Second {
							looks.Add(1)
							putOff.Add(int64(wait))
						}
						time.Sleep(max(wait, 2*time.Second+rand.N(2*time.Second)))
					}
				})
			}
			crowd.Wait()
			if rate := looks.Load() / 30; rate > looksPerCore+1 || putOff.Load() > 0 != slowed {
				t.Errorf("%d pages look %d times a second, and are put off for %v in all", pages, rate, time.Duration(putOff.Load()))
			}
		})
	}
}
