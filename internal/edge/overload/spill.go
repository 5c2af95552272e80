package overload

import (
	"math"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// Front doors balance edges only to within some percent, and viewers differ in what they take. So in a fleet whose links are nearly full,
// one edge lowers layers while the next has room. It then passes just its excess on to backups that have room for all of those viewers' layers.

// A session takes up to spillTakes to leave, and until then it still counts.
const spillTakes = time.Second

// wholeRoom returns how many more viewers like its own a path carries on the layers that they want. It is negative if they are too many.
// That takes a stated bitrate, or else the share of a learnt path that layers may fill.
func (t *totals) wholeRoom(overhead, learnt load) int {
	mark, room := load{bits: t.prices.fill}, float64(math.MaxInt32)
	if t.prices.fill == 0 {
		mark = learnt
	}
	for r := range mark {
		if mark[r] > 0 && t.wanted[r] > 0 {
			room = min(room, math.Floor((mark[r]-t.wanted[r]-overhead[r])*float64(t.viewers)/t.wanted[r]))
		}
	}
	return int(room)
}

// spill returns how many sessions to pass on, once viewers have been lowered for a group.
func (c *Controller) spill(now mono.Time, wholeRoom int) int {
	if now.Sub(c.wholeAt) < group || wholeRoom >= 0 || now.Sub(c.spilledAt) < spillTakes {
		return 0
	}
	c.spilledAt = now
	return -wholeRoom
}
