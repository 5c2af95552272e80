package election

import (
	"spillway.example/spillway/internal/base/hold"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

// Choice is an operator's wish that a stream's sender of one priority be on air whenever it can. The zero Choice leaves that to the priorities.
//
// It changes only who displaces whom. Each sender keeps its priority, by which trails are measured, and package splice still decides where it may start.
type Choice struct {
	Stands   bool
	Priority int
}

// rank returns the priority with which a sender of the given one competes.
func (c Choice) rank(priority int) int {
	if c.Stands && priority == c.Priority {
		return signal.MaxPriority + 1
	}
	return priority
}

// heed takes the stream's present Choice. A new one gives a sender that was held off another try.
func (s *Sender) heed(choice Choice) {
	if s.standing.choice != choice {
		s.standing.choice, s.standing.holdOff = choice, hold.Off{}
	}
}

// priority returns the one with which the sender competes.
func (s *Sender) priority() int { return s.standing.choice.rank(s.rank.Priority) }

// priorityOnAir returns that of the stream's last sender on air.
func (s *Sender) priorityOnAir() int { return s.standing.choice.rank(s.contest.Source.Priority) }

// overruled reports whether the chosen sender has lost the stream while it was delivering, to one whose origin does not know of the Choice.
// It is then held off, or the two would take the stream from each other without end.
func (s *Sender) overruled(now mono.Time) bool {
	return s.priority() > signal.MaxPriority && s.airing.yieldUntil != 0 && now.Sub(s.airing.yieldUntil) < s.origin.timing.YieldLife
}
