package audience

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// idleRecordLife is how long a broadcast's figures outlast its last viewer. One that begins again after that starts from zero.
	idleRecordLife = 6 * time.Hour
	// A page of records ends once it has pageWeight, which is about 300 kB.
	pageWeight = 2000
)

// Collector adds up the counts of a fleet's nodes. The zero Collector is ready for use, from any goroutine.
type Collector struct {
	mu       sync.Mutex
	tallies  map[string]*tally
	readings map[string]reading // by node
	answered int
	roundAt  time.Time
}

// tally is a broadcast's Record, and its audience in the latest round.
type tally struct {
	Record
	gauges     Gauges
	shown      Gauges    // the same, without what may only come of viewers changing edges
	doubtUntil time.Time // of a rise that is not shown yet; zero if there is none
}

func (c *Collector) tally(broadcast string, since int64) *tally {
	if c.tallies == nil {
		c.tallies = map[string]*tally{}
	}
	if c.tallies[broadcast] == nil {
		c.tallies[broadcast] = &tally{Record: newRecord(broadcast, since, since)}
	}
	return c.tallies[broadcast]
}

// Count takes one round: the counts of every node that answered, by the name that it was given. A silent node keeps its totals, and its viewers only for silentHold.
func (c *Collector) Count(now time.Time, round map[string][]Counts) {
	c.mu.Lock()
	defer c.mu.Unlock()
	step := trendStep(now.Sub(cmp.Or(c.roundAt, now)))
	at, present := now.Unix(), map[*tally]Gauges{}
	for node, all := range round {
		for _, counts := range all {
			t := c.tally(counts.Broadcast, at)
			if t.take(node, shareOf(counts)) || counts.Gauges.Viewers > 0 {
				t.UsedAt = at
			}
			for _, o := range counts.Inherited {
				t.take(o.Node, Share{Epoch: o.Epoch, Current: Totals{Sessions: o.Sessions}})
			}
			gauges := present[t]
			gauges.add(counts.Gauges)
			present[t] = gauges
		}
	}
	leeways := c.leeways(now, round)
	for _, t := range c.tallies {
		t.shown = t.steady(now, present[t], leeways[t.Broadcast])
		// A viewer who changes edge during a round can be counted at both. So an audience must last for two rounds to be a peak.
		if lasting := int32(min(t.gauges.Viewers, present[t].Viewers)); lasting > t.Peak.Viewers {
			t.Peak = Point{At: at, Viewers: lasting}
		}
		if t.gauges.Viewers > 0 || present[t].Viewers > 0 {
			t.Trend.coarsen(step)
			t.Trend.add(Point{At: at, Viewers: min(int32(present[t].Viewers), t.Peak.Viewers), Frozen: int32(present[t].Frozen)})
		}
		t.gauges = present[t]
	}
	c.answered, c.roundAt = len(round), now
	c.forget(now)
}

func (r *Record) expired(now time.Time) bool { return now.Sub(utc(r.UsedAt)) > idleRecordLife }

// forget drops the broadcasts that have long been idle, and the least important ones if there are still too many.
func (c *Collector) forget(now time.Time) {
	maps.DeleteFunc(c.tallies, func(_ string, t *tally) bool { return t.expired(now) })
	if len(c.tallies) > MaxBroadcasts {
		for _, t := range c.ranked()[MaxBroadcasts:] {
			delete(c.tallies, t.Broadcast)
		}
	}
}

// ranked returns the largest audience first, and the broadcasts that have only had refusals last.
func (c *Collector) ranked() []*tally {
	return slices.SortedFunc(maps.Values(c.tallies), func(a, b *tally) int {
		return cmp.Or(cmp.Compare(b.shown.Viewers, a.shown.Viewers), cmp.Compare(min(b.Peak.Viewers, 1), min(a.Peak.Viewers, 1)),
			cmp.Compare(b.UsedAt, a.UsedAt), cmp.Compare(a.Broadcast, b.Broadcast))
	})
}

// Page returns the next few records after a broadcast's name, for another Collector to merge. It is empty after the last.
func (c *Collector) Page(after string) (page []Record) {
	c.mu.Lock()
	defer c.mu.Unlock()
	weight := 0
	for _, broadcast := range slices.Sorted(maps.Keys(c.tallies)) {
		if t := c.tallies[broadcast]; broadcast > after && weight < pageWeight {
			page, weight = append(page, t.clone()), weight+t.Weight()
		}
	}
	return page
}

// Merge takes in the records of another Collector, or of a Register.
func (c *Collector) Merge(now time.Time, page []Record) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forget(now)
	for _, record := range page {
		if !record.expired(now) {
			c.tally(record.Broadcast, record.Since).merge(record)
		}
	}
}

// Query says what a Summary is to hold.
type Query struct {
	Broadcast string // it comes with its trend. If it is empty, all come without, the largest audience first
}

// Summary is what a Collector says of the fleet.
type Summary struct {
	Answered   int // nodes, in the latest round
	Broadcasts []Figures
	// Uncounted are the edges whose viewers that round may lack. The node that has made the round fills it in.
	Uncounted []string `codec:",omitempty"`
}

// CatchUp raises the peaks and totals to those of another collector, which may know of nodes that this one has missed.
func (s *Summary) CatchUp(other Summary) {
	places := map[string]int{}
	for place, figures := range s.Broadcasts {
		places[figures.Broadcast] = place
	}
	for _, theirs := range other.Broadcasts {
		place, known := places[theirs.Broadcast]
		if !known {
			s.Broadcasts = append(s.Broadcasts, theirs)
			continue
		}
		ours := &s.Broadcasts[place]
		ours.Since = min(ours.Since, theirs.Since)
		if ours.Totals.catchUp(theirs.Totals); theirs.Peak.Viewers > ours.Peak.Viewers {
			ours.Peak = theirs.Peak
		}
	}
	slices.SortStableFunc(s.Broadcasts, func(a, b Figures) int { return cmp.Compare(b.Gauges.Viewers, a.Gauges.Viewers) })
}

// Summarize answers a query.
func (c *Collector) Summarize(query Query) Summary {
	c.mu.Lock()
	defer c.mu.Unlock()
	summary := Summary{Answered: c.answered}
	for _, t := range c.ranked() {
		if query.Broadcast != "" && query.Broadcast != t.Broadcast {
			continue
		}
		figures := Figures{Broadcast: t.Broadcast, Since: t.Since, Peak: t.Peak, Gauges: t.shown}
		for _, share := range t.Nodes {
			figures.Totals.add(share.sum())
		}
		if query.Broadcast != "" {
			figures.Trend = t.Trend.chart(t.gauges.Viewers == 0, c.roundAt.Unix())
		}
		summary.Broadcasts = append(summary.Broadcasts, figures)
	}
	return summary
}
