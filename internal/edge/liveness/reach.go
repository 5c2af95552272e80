package liveness

import (
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// lostInARow viewers, with none reached between them, are no longer chance.
	lostInARow = 5
	// doubtFor is how long an edge is then the last choice. Only new viewers can show that it is reached
	// again, so the doubt must lapse for one offer, and in time for a woken edge to serve within 10 s.
	doubtFor = 6 * time.Second
	// warnFor is how long after the last of them the operator is told of sessions that never connected.
	warnFor = 5 * time.Minute
)

// Reach notices that viewers cannot reach the edge, or cannot hear it. Such an edge
// empties and still answers offers, so front doors would send it everyone.
type Reach struct {
	lost        atomic.Int64 // in a row
	lostAt      atomic.Int64
	firstLostAt atomic.Int64 // of that row
	unconnected atomic.Int64 // those of that row that never connected
	offeredAt   atomic.Int64 // the latest grant in that row
}

// Lose notes a viewer that has stopped answering, or left unable to hear.
func (r *Reach) Lose(now mono.Time) {
	r.lostAt.Store(int64(now))
	if r.lost.Load() == 0 {
		r.firstLostAt.Store(int64(now))
	}
	r.lost.Add(1)
}

// Confirm notes a viewer that connects, or acknowledges media. Every shard calls it, so it seldom writes.
func (r *Reach) Confirm() {
	if r.lost.Load() != 0 {
		r.lost.Store(0)
		r.unconnected.Store(0)
	}
}

// Unconfirmed reports whether no viewer has been heard since the last was lost.
func (r *Reach) Unconfirmed() bool { return r.lost.Load() > 0 }

// UnconfirmedFor reports whether that has been so for a while. On a healthy edge it lasts only until the next viewer's feedback.
func (r *Reach) UnconfirmedFor(now mono.Time, d time.Duration) bool {
	return r.Unconfirmed() && now.Sub(mono.Time(r.firstLostAt.Load())) >= d
}

// Doubted reports whether so many viewers have just been lost that the fault is probably the edge's.
func (r *Reach) Doubted(now mono.Time) bool {
	return r.lost.Load() >= lostInARow && now.Sub(mono.Time(r.lostAt.Load())) < doubtFor
}

// Miss notes a viewer that never connected.
func (r *Reach) Miss(now mono.Time) {
	r.unconnected.Add(1)
	r.Lose(now)
}

// OnlyMissed reports whether none of the viewers who have been lost in a row had connected.
func (r *Reach) OnlyMissed() bool { return r.unconnected.Load() >= r.lost.Load() }

// Try notes that an offer has been granted.
func (r *Reach) Try(now mono.Time) {
	if r.Unconfirmed() {
		r.offeredAt.Store(int64(now))
	}
}

// LastChoice reports whether doors should prefer any other edge. Once a doubt has lapsed, one offer tests the edge, and the rest await the result.
func (r *Reach) LastChoice(now mono.Time) bool {
	return r.Doubted(now) || r.lost.Load() >= lostInARow && now.Sub(mono.Time(r.offeredAt.Load())) < doubtFor
}

// SeemsCutOff reports whether the edge has heard nobody since it lately lost a connected viewer, or since several failed to connect.
func (r *Reach) SeemsCutOff(now mono.Time) bool {
	return r.Missed(now) > 0 || r.lost.Load() > r.unconnected.Load() && !r.UnconfirmedFor(now, warnFor)
}

// Missed returns how many sessions have lately failed to connect with no viewer heard between them, if those and the viewers that were lost are more than chance.
func (r *Reach) Missed(now mono.Time) int {
	if count := r.unconnected.Load(); count > 0 && r.lost.Load() >= lostInARow && now.Sub(mono.Time(r.lostAt.Load())) < warnFor {
		return int(count)
	}
	return 0
}
