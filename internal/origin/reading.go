package origin

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// readingShare is the part of a core that one layer's slices may take to read. All senders share that core,
	// and a slice costs by its macroblocks, of which a few bytes can stand for thousands.
	readingShare = 10
	// readingLead is how far ahead of that pace it may get, as for a large keyframe.
	readingLead = time.Second
)

// readingBudget bounds the reading of a layer's slices. It goes by their cost and not by the clock, or a stall would let a damaged picture pass.
type readingBudget struct {
	paidAt mono.Time
}

// spend returns what read reports, or false without calling it if the budget is spent.
func (b *readingBudget) spend(now mono.Time, read func() (bool, time.Duration)) bool {
	if b.paidAt.Sub(now) > readingLead {
		return false
	}
	result, cost := read()
	b.paidAt = max(b.paidAt, now).Add(readingShare * cost)
	return result
}
