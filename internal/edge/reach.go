package edge

import (
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// lostInARow viewers, with none reached between them, are no longer chance.
	lostInARow = 5
	// A viewer that leaves with this much media unacknowledged has probably left because it heard nothing.
	unheardFor = 400 * time.Millisecond
	// doubtFor is how long an edge is then the last choice. Only new viewers can show that it is reached
	// again, so the doubt must lapse for one offer, and in time for a woken edge to serve within 10 s.
	doubtFor = 6 * time.Second
	// warnFor is how long after the last of them the operator is told of sessions that never connected.
	warnFor = 5 * time.Minute
)

// reach notices that viewers cannot reach the edge, or cannot hear it. Such an edge
// empties and still answers offers, so front doors would send it everyone.
type reach struct {
	lost        atomic.Int64 // in a row
	lostAt      atomic.Int64
	firstLostAt atomic.Int64 // of that row
	unconnected atomic.Int64 // those of that row that never connected
	offeredAt   atomic.Int64 // the latest grant in that row
}

// lose notes a viewer that has stopped answering, or left unable to hear.
func (r *reach) lose(now mono.Time) {
	r.lostAt.Store(int64(now))
	if r.lost.Load() == 0 {
		r.firstLostAt.Store(int64(now))
	}
	r.lost.Add(1)
}

// confirm notes a viewer that connects, or acknowledges media. Every shard calls it, so it seldom writes.
func (r *reach) confirm() {
	if r.lost.Load() != 0 {
		r.lost.Store(0)
		r.unconnected.Store(0)
	}
}

// unconfirmed reports whether no viewer has been heard since the last was lost.
func (r *reach) unconfirmed() bool { return r.lost.Load() > 0 }

// unconfirmedFor reports whether that has been so for a while. On a healthy edge it lasts only until the next viewer's feedback.
func (r *reach) unconfirmedFor(now mono.Time, d time.Duration) bool {
	return r.unconfirmed() && now.Sub(mono.Time(r.firstLostAt.Load())) >= d
}

func (r *reach) doubted(now mono.Time) bool {
	return r.lost.Load() >= lostInARow && now.Sub(mono.Time(r.lostAt.Load())) < doubtFor
}

// miss notes a viewer that never connected.
func (r *reach) miss(now mono.Time) {
	r.unconnected.Add(1)
	r.lose(now)
}

// try notes that an offer has been granted.
func (r *reach) try(now mono.Time) {
	if r.unconfirmed() {
		r.offeredAt.Store(int64(now))
	}
}

// lastChoice reports whether doors should prefer any other edge. Once a doubt has lapsed, one offer tests the edge, and the rest await the result.
func (r *reach) lastChoice(now mono.Time) bool {
	return r.doubted(now) || r.lost.Load() >= lostInARow && now.Sub(mono.Time(r.offeredAt.Load())) < doubtFor
}

// seemsCutOff reports whether the edge has heard nobody since it lately lost a connected viewer, or since several failed to connect.
func (r *reach) seemsCutOff(now mono.Time) bool {
	return r.missed(now) > 0 || r.lost.Load() > r.unconnected.Load() && !r.unconfirmedFor(now, warnFor)
}

// missed returns how many sessions have lately failed to connect with no viewer heard between them, if that is more than chance.
func (r *reach) missed(now mono.Time) int {
	if count := r.unconnected.Load(); count >= lostInARow && now.Sub(mono.Time(r.lostAt.Load())) < warnFor {
		return int(count)
	}
	return 0
}
