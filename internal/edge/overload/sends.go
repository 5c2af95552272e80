package overload

import (
	"math"
	"time"
)

// A send costs about the same whatever its size. An edge can save sends in two ways: with a longer tick, which costs delay,
// and with padding, which costs bits. It does either only as far as its load calls for. See journal/short-tick-and-padding.md.
const (
	// Delay grows with the tick and cost with viewers per tick, so the best tick grows as the root of a shard's viewers.
	tickScale = 2200 * time.Microsecond
	// A nearly idle shard has time to spare, and serves one viewer in every tickPerViewer.
	tickPerViewer           = 200 * time.Microsecond
	shortestTick, usualTick = 4 * time.Millisecond, 50 * time.Millisecond
	// LongestTick is reached when the processor is short, before anyone loses a layer. It lengthens between these loads.
	// Any longer, and a 6 Mbit/s viewer's media would outgrow one send, so that it took more sends and not fewer.
	LongestTick            = 66 * time.Millisecond
	stretchFrom, stretchTo = 0.5, 0.8
	// Padding begins at padFrom of the processor. It saves up to a third of that, so it ends only below padUntil.
	padFrom, padUntil = 0.5, 0.3
)

// tickFor returns how often to serve each of a shard's viewers, who take so large a share of the processor.
func tickFor(viewers int, busy float64) time.Duration {
	tick := max(min(tickScale*time.Duration(math.Sqrt(float64(viewers))), tickPerViewer*time.Duration(viewers), usualTick), shortestTick)
	stretch := min(max((busy-stretchFrom)/(stretchTo-stretchFrom), 0), 1)
	return tick + time.Duration(stretch*float64(LongestTick-tick))
}
