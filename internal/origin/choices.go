package origin

import (
	"sync/atomic"

	"spillway.example/spillway/internal/cascade/election"
	"spillway.example/spillway/internal/media"
)

// choices has the priority of the sender that an operator wants on air, for some streams. Any goroutine may use it.
type choices struct {
	priorities atomic.Pointer[map[media.StreamID]int]
}

func (c *choices) of(stream media.StreamID) (choice election.Choice) {
	if c == nil {
		return choice
	}
	if priorities := c.priorities.Load(); priorities != nil {
		choice.Priority, choice.Stands = (*priorities)[stream]
	}
	return choice
}

// Choose replaces the priorities of the senders that are to be on air whenever they can. Nobody may change the map afterwards.
func (o *Origin) Choose(priorities map[media.StreamID]int) { o.choices.priorities.Store(&priorities) }

// Chosen reports whether a sender is one of those.
func (o *Origin) Chosen(sender SenderStats) bool {
	return o.choices.of(sender.Stream) == election.Choice{Stands: true, Priority: sender.Rank.Priority}
}
