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

// readingBudget bounds the time that a layer's slices are read for.
type readingBudget struct {
	paidAt mono.Time
}

// spend returns what read reports, or false without calling it if the budget is spent.
func (b *readingBudget) spend(now mono.Time, read func() bool) bool {
	if b.paidAt.Sub(now) > readingLead {
		return false
	}
	began := mono.Now()
	result := read()
	b.paidAt = max(b.paidAt, now).Add(readingShare * mono.Now().Sub(began))
	return result
}
