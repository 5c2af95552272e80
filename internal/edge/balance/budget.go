package balance

import (
	"math"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/outlier"
)

const (
	// An edge may move movesShare of its viewers in a second, and leastMoves if that is more. It saves up for savesFor.
	movesShare, leastMoves, savesFor = 0.025, 2, 2 * time.Second
	// leastFlight is the moves a second that even the smallest fleet allows the edges which cannot keep their viewers.
	leastFlight = 333
	// reopensAfter is how long trouble must have ceased to be widespread. A fleet that has just recovered is still catching up.
	reopensAfter = 3 * time.Second
	// Once strandedInARow viewers have found no other edge, the doors may be down, which no load shows. One alone may only be slow.
	// Each try costs some viewers a second of video, so nobody is then moved without need for strandedRest.
	strandedInARow, strandedRest = 2, 30 * time.Second
)

// Budget bounds all the moves that an edge chooses to make: to even out, spill, evacuate, balance or go home, and for a verdict.
// Each edge's is a share of its viewers, so together they bound the fleet's, and need no agreement. A drain and a lost feed
// leave no choice, and are outside it. See journal/one-budget-for-moves.md.
//
// The zero Budget allows no move until its first Step.
type Budget struct {
	left     atomic.Int64
	stranded atomic.Int64 // movers in a row

	// The rest belongs to the goroutine that calls Step.
	owed        float64 // the fraction of a move that the last step left over
	steppedAt   mono.Time
	closedUntil mono.Time
	fleeing     int // the most viewers that the edge has had since it began to flee
}

// Step refills the budget of an edge with so many viewers. While trouble is widespread it is empty.
//
// An edge flees if it cannot keep its viewers. It then draws on the whole fleet's budget, which it shares with all peers that are not well.
// That is at least what one edge needs to be left within outlier.LeaveWithin, since a fleet must bear the death of one anyway.
func (b *Budget) Step(now mono.Time, viewers int, peers outlier.Survey, flees bool) {
	elapsed := min(now.Sub(b.steppedAt), outlier.Stall).Seconds()
	if b.steppedAt, b.fleeing = now, max(b.fleeing, viewers); !flees {
		b.fleeing = 0
	}
	if b.stranded.Load() >= strandedInARow {
		b.stranded.Store(0)
		b.closedUntil = now.Add(strandedRest)
	}
	if peers.Widespread() {
		b.closedUntil = max(b.closedUntil, now.Add(reopensAfter))
	}
	rate := max(movesShare*float64(viewers), leastMoves)
	most := rate * savesFor.Seconds()
	switch {
	case flees && !peers.Widespread():
		own := max(float64(b.fleeing)/outlier.LeaveWithin.Seconds(), leastFlight)
		rate = max(rate, min(own, max(own, movesShare*float64(peers.Viewers))/float64(1+peers.Ailing+peers.Short)))
		most = max(most, rate*elapsed)
	case now < b.closedUntil:
		rate, most = 0, 0
	}
	whole, rest := math.Modf(b.owed + rate*elapsed)
	b.owed = rest
	b.left.Store(min(b.left.Load()+int64(whole), int64(math.Ceil(most))))
}

// NoteStranded says that a viewer who was asked to move has found no other edge in time. Any goroutine may call it.
func (b *Budget) NoteStranded() { b.stranded.Add(1) }

// NoteArrived says that one has. Any goroutine may call it.
func (b *Budget) NoteArrived() { b.stranded.Store(0) }

// Take returns how many of some moves may be made, and counts them. Only the goroutine that calls Step may call it.
func (b *Budget) Take(wanted int) int {
	granted := min(int64(wanted), b.left.Load())
	b.left.Add(-granted)
	return int(granted)
}

// Refund takes back moves that were not made after all. Any goroutine may call it.
func (b *Budget) Refund(moves int) { b.left.Add(int64(moves)) }
