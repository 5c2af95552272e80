package frontdoor

import (
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// arrivalsPerCore is how many waiting pages a door's core takes in a second, each perhaps on a new connection.
	// It is half of the handshakes that a core can make, which leaves the rest to newcomers.
	arrivalsPerCore = 150
	// looksPerCore is the same for looks at a shared list. A door keeps the connections of as many pages as make that rate.
	looksPerCore = 4 * arrivalsPerCore
	// longestSpread bounds how long a page is put off, whatever the door has counted.
	longestSpread = 30 * time.Second
	// A waiting page reports once in each countPeriod, so the reports of one period are the crowd. The pages have the same number.
	countPeriod, countSlices = 2 * time.Minute, 12
	// maxCrowds bounds the broadcasts whose crowds are counted.
	maxCrowds = 4096
)

// waiting paces the pages that wait for a broadcast. A balancer gives each door its share of their reports, even if a cache answers
// all their other requests. So the time that a door needs for its own count is the time that all doors need for the whole crowd.
type waiting struct {
	cores int
	looks *rate.Limiter

	mu      sync.Mutex
	crowds  map[string]*crowd
	sweptIn int64
}

// crowd counts the reports in each of the latest slices of time.
type crowd [countSlices]struct{ slice, pages int64 }

func sliceOf(now mono.Time) int64 { return int64(now.Sub(0) / (countPeriod / countSlices)) }

func (c *crowd) size(now mono.Time) (pages int64) {
	for _, count := range c {
		if sliceOf(now)-count.slice < countSlices {
			pages += count.pages
		}
	}
	return pages
}

func newWaiting(cores int) *waiting {
	cores = max(cores, 1)
	return &waiting{cores: cores, looks: rate.NewLimiter(rate.Limit(cores*looksPerCore), cores*looksPerCore), crowds: map[string]*crowd{}}
}

// count takes a page's report that it waits.
func (w *waiting) count(now mono.Time, broadcast string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	slice := sliceOf(now)
	if w.sweptIn != slice {
		w.sweptIn = slice
		maps.DeleteFunc(w.crowds, func(_ string, c *crowd) bool { return c.size(now) == 0 })
	}
	if w.crowds[broadcast] == nil {
		if len(w.crowds) == maxCrowds {
			return
		}
		w.crowds[broadcast] = new(crowd)
	}
	count := &w.crowds[broadcast][slice%countSlices]
	if count.slice != slice {
		count.slice, count.pages = slice, 0
	}
	count.pages++
}

// spread returns how long the door needs to let in the pages that wait for a broadcast.
func (w *waiting) spread(now mono.Time, broadcast string) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if c := w.crowds[broadcast]; c != nil {
		return min(time.Duration(c.size(now))*time.Second/time.Duration(w.cores*arrivalsPerCore), longestSpread)
	}
	return 0
}

// nextLook books a page's next look, and returns how far off that is. It is zero unless pages that no cache answers are too many for the door.
func (w *waiting) nextLook() time.Duration {
	now := time.Now()
	if w.looks.TokensAt(now) <= -float64(w.looks.Limit())*longestSpread.Seconds() {
		return longestSpread
	}
	return w.looks.ReserveN(now, 1).DelayFrom(now)
}
