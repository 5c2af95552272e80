package origin

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// dismissalMemory is how long the operator is told of a closed standby. The alert on it looks as far back.
const dismissalMemory = 15 * time.Minute

// Dismissal is a standby that was closed because it is another encoder than the sender on air, and states no trail.
type Dismissal struct {
	Stream   media.StreamID
	Priority int
	at       mono.Time
}

// dismissals keeps the latest Dismissal of each stream and priority.
type dismissals struct {
	list  []Dismissal // oldest first
	total uint64
}

func (d *dismissals) note(now mono.Time, s *sender) {
	d.forget(s)
	d.list = append(d.list[max(len(d.list)-MaxSenders+1, 0):], Dismissal{s.stream, s.rank.Priority, now})
	d.total++
}

func (d *dismissals) forget(s *sender) {
	d.list = slices.DeleteFunc(d.list, func(old Dismissal) bool { return old.Stream == s.stream && old.Priority == s.rank.Priority })
}

func (d *dismissals) recent(now mono.Time) []Dismissal {
	d.list = slices.DeleteFunc(d.list, func(old Dismissal) bool { return now.Sub(old.at) > dismissalMemory })
	return slices.Clone(d.list)
}
