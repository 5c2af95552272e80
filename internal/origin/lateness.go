package origin

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/election"
)

// A late sender that gains less than leastGain in lateFor is not catching up, so waiting would bring no fresher frames.
const lateFor, leastGain = 4 * time.Second, 500 * time.Millisecond

// lateness tells a sender that stays over election.LongestLag late from one whose backlog is draining.
type lateness struct {
	since mono.Time     // when it last gained, or zero if it is not late
	age   time.Duration // of its frames then
	lasts bool
}

func (l *lateness) note(now mono.Time, age time.Duration) {
	switch {
	case age <= election.LongestLag:
		*l = lateness{}
	case l.since == 0 || age < l.age-leastGain:
		*l = lateness{since: now, age: age}
	default:
		l.lasts = now.Sub(l.since) >= lateFor
	}
}
