package audience

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mailbox"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

const (
	// MaxBroadcasts is how many broadcasts a node tells apart. Their counts fit in one call between nodes.
	MaxBroadcasts = 3000
	// A refusal adds a broadcast only while there are fewer than maxRefusedBroadcasts, since a client can make names up.
	maxRefusedBroadcasts = MaxBroadcasts / 3
	// RestAfter is how long a broadcast goes without viewers and refusals before it rests. Rounds and scrapes then leave it out, and only Records has it.
	RestAfter = 10 * time.Minute
	// A viewer counts as watching for servedLife after its edge last looked after it, which an overloaded edge may do a second late.
	servedLife = 1500 * time.Millisecond
	// observeInterval is the time between two looks at the viewers, each of which costs a few cache misses for every viewer.
	observeInterval = 450 * time.Millisecond
	// A process that has made no observation for pauseThreshold has stood still, and its viewers may have migrated meanwhile.
	pauseThreshold = 1500 * time.Millisecond
)

// Register keeps one node's sessions, and its counts for each broadcast. The zero Register is ready for use, from any goroutine.
type Register struct {
	// Node is the node's name. Ended, if it is set, is given each session that ends, and must not wait. Set both before the first use.
	Node  string
	Ended func(Session)
	// Revoked, if it is set, says whether a session that was closed was so because of its holder.
	Revoked func(signal.Holder) bool
	// Announced, if it is set, is called when TakeAnnounced has or is about to have something new, and must not wait.
	Announced func()

	arrivals mailbox.Box[*Visit] // so that a join never waits for an observation

	mu         sync.Mutex
	visits     []*Visit
	departures []departure
	inherited  ordinals
	past       pastStays
	observedAt mono.Time
	resumedAt  mono.Time // after the latest pause

	// These maps have a lock of their own, which is taken last, so that Number never waits for an observation.
	entriesMu        sync.Mutex
	entries, resting map[string]*entry
	announced        []*entry
}

type entry struct {
	Counts
	groups   map[string]*Group // by device
	usedAt   mono.Time
	numbered atomic.Int64 // its sessions, with those that have an Ordinal and are yet to be counted
}

// Add begins to count a visit, whose session has just been given an ID.
func (r *Register) Add(visit *Visit, session string) {
	visit.mu.Lock()
	visit.identity.Session = session
	visit.mu.Unlock()
	r.arrivals.Put(visit)
}

// AddEnded is Add for a session that another edge has counted, and that only needs its line.
func (r *Register) AddEnded(visit *Visit, session string) {
	visit.counted = true
	r.Add(visit, session)
}

// ObserveIfDue is for a caller that comes by ten times a second.
func (r *Register) ObserveIfDue(now mono.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now.Sub(r.observedAt) >= observeInterval {
		r.observe(now)
	}
}

// Observe looks at every viewer, and counts the time since the last call.
func (r *Register) Observe(now mono.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.observe(max(now, r.observedAt))
}

func (r *Register) observe(now mono.Time) {
	span := now.Sub(0).Truncate(time.Millisecond) - r.observedAt.Sub(0).Truncate(time.Millisecond)
	if r.observedAt = now; span > pauseThreshold {
		span, r.resumedAt = 0, now
	}
	r.entriesMu.Lock()
	for _, counts := range r.entries {
		counts.Gauges, counts.Passing = Gauges{}, 0
		for _, group := range counts.groups {
			group.Viewers, group.Frozen, group.OnBest = 0, 0, 0
		}
	}
	r.entriesMu.Unlock()
	r.forgetDepartures(now)
	r.visits = slices.DeleteFunc(append(r.visits, r.arrivals.Take()...), func(visit *Visit) bool {
		seen := visit.viewer.Observe(now)
		if visit.counts == nil && (seen.Connected || seen.Final != nil) { // even a session that cannot go on here brings its number
			r.noteOrdinal(now, visit)
		}
		if seen.Connected {
			if visit.counts == nil {
				r.Number(visit)
				visit.counts = r.entry(visit.whose().Broadcast, MaxBroadcasts)
				visit.begin()
			}
			visit.counts.usedAt = now
			watching := seen.Final == nil && seen.ServedAt > max(r.resumedAt, now.Add(-servedLife))
			if visit.count(now, seen, watching, span); seen.Final == nil && !seen.Idle && !watching && (seen.Passing || now.Sub(r.resumedAt) < servedLife) {
				visit.counts.Passing++
			}
		}
		if seen.Final != nil {
			r.end(visit, *seen.Final)
			r.noteDeparture(now, visit, seen.Final.End)
		}
		if seen.Final != nil && !visit.counted {
			visit.returnNumber()
		}
		return seen.Final != nil
	})
	for _, d := range r.departures {
		if d.migrated && d.counts != nil && now.Sub(d.at) < servedLife {
			d.counts.Passing++
		}
	}
}

// entry returns a broadcast's, or that of Other if the broadcast has none and there are too many.
func (r *Register) entry(broadcast string, limit int) *entry {
	r.entriesMu.Lock()
	defer r.entriesMu.Unlock()
	if r.entries[broadcast] == nil && len(r.entries) >= limit {
		broadcast = Other
	}
	if r.entries == nil {
		r.entries, r.resting = map[string]*entry{}, map[string]*entry{}
	}
	if rested := r.resting[broadcast]; rested != nil {
		r.entries[rested.Broadcast] = rested
		delete(r.resting, broadcast)
	}
	if r.entries[broadcast] == nil {
		broadcast = strings.Clone(broadcast) // it may be a part of a long request
		r.entries[broadcast] = &entry{Counts: Counts{Broadcast: broadcast, Epoch: time.Now().UnixMicro()}, usedAt: mono.Now()}
	}
	return r.entries[broadcast]
}

// Refuse counts an offer that the node's front door has refused.
func (r *Register) Refuse(now mono.Time, broadcast string, reason signal.Reason) {
	r.mu.Lock()
	defer r.mu.Unlock()
	counts := r.entry(broadcast, maxRefusedBroadcasts)
	if counts.usedAt = now; counts.Totals.Refusals == nil {
		counts.Totals.Refusals = map[signal.Reason]int64{}
	}
	counts.Totals.Refusals[reason]++
}

// Counts returns the node's counts, the largest audience first, and lets the broadcasts rest that have long been idle.
func (r *Register) Counts(now mono.Time) []Counts {
	r.mu.Lock()
	r.entriesMu.Lock()
	inherited := r.inherited.byBroadcast(now)
	all, paused := make([]Counts, 0, len(r.entries)), len(r.visits) > 0 && now.Sub(r.observedAt) > pauseThreshold
	for broadcast, kept := range r.entries {
		counts := kept.Counts
		counts.Inherited = inherited[broadcast]
		if counts.Totals.Refusals = maps.Clone(counts.Totals.Refusals); paused {
			counts.Gauges, counts.Passing = Gauges{}, counts.Passing+counts.Gauges.Viewers
		} else if now.Sub(kept.usedAt) > RestAfter {
			r.resting[broadcast] = kept
			delete(r.entries, broadcast)
		}
		all = append(all, counts)
	}
	r.forget(now)
	r.entriesMu.Unlock()
	r.mu.Unlock()
	slices.SortFunc(all, largestFirst)
	return all
}

// forget drops resting broadcasts as a Collector would: those that have expired, and then the unwatched and the oldest if there are too many.
func (r *Register) forget(now mono.Time) {
	maps.DeleteFunc(r.resting, func(_ string, e *entry) bool { return now.Sub(e.usedAt) > idleRecordLife })
	if excess := len(r.resting) - MaxBroadcasts; excess > 0 {
		for _, e := range slices.SortedFunc(maps.Values(r.resting), func(a, b *entry) int {
			return cmp.Or(cmp.Compare(min(a.Totals.WatchTime, 1), min(b.Totals.WatchTime, 1)), cmp.Compare(a.usedAt, b.usedAt))
		})[:excess] {
			delete(r.resting, e.Broadcast)
		}
	}
}

// Records returns all that the node has counted, also of resting broadcasts, for a Collector to merge.
func (r *Register) Records(now mono.Time, clock time.Time) (records []Record) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.entriesMu.Lock()
	defer r.entriesMu.Unlock()
	for _, kept := range slices.AppendSeq(slices.Collect(maps.Values(r.entries)), maps.Values(r.resting)) {
		record, share := newRecord(kept.Broadcast, time.UnixMicro(kept.Epoch).Unix(), clock.Add(kept.usedAt.Sub(now)).Unix()), shareOf(kept.Counts)
		share.Current.Refusals = maps.Clone(share.Current.Refusals)
		record.take(r.Node, share)
		records = append(records, record)
	}
	return records
}
