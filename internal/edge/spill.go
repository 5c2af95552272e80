package edge

import (
	"sync/atomic"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup"
	"spillway.example/spillway/internal/edge/balance"
)

// spillTries is how many viewers are tried for each that is to go, since only a viewer's shard knows whether its backup has room.
const spillTries = 16

// spiller passes sessions that an edge's link has no room for on to their backups.
type spiller struct {
	left atomic.Int64 // of those that are to go
	next int          // how many of the newest viewers have been tried
}

// pass tries the next few viewers for so many hand-overs, or as many as the budget allows. It first returns those that the last call could not make.
func (s *spiller) pass(viewers []*viewer, wanted int, budget *balance.Budget) {
	budget.Refund(int(max(s.left.Swap(0), 0)))
	count := budget.Take(wanted)
	s.left.Store(int64(count))
	for range min(spillTries*count, len(viewers)) {
		v := viewers[len(viewers)-1-s.next%len(viewers)]
		s.next++
		v.session.Do(func(now mono.Time) {
			if s.left.Load() > 0 && v.state == serving && !v.cover.HandOverPlanned() {
				if v.relieveEdge(now, backup.AllLayers); v.cover.HandOverPlanned() {
					s.left.Add(-1)
				}
			}
		})
	}
}
