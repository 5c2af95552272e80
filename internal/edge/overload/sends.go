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
	tickPerViewer = 200 * time.Microsecond
	shortestTick  = 4 * time.Millisecond
	// UsualTick is the longest while the processor has time to spare.
	UsualTick = 50 * time.Millisecond
	// LongestTick is reached when the processor is short, before anyone loses a layer. It lengthens between these loads.
	// Any longer, and a 6 Mbit/s viewer's media would outgrow one send, so that it took more sends and not fewer.
	LongestTick            = 66 * time.Millisecond
	stretchFrom, stretchTo = 0.5, 0.8
	// Padding begins at padFrom of the processor. It saves up to a third of that, so it ends only below padUntil.
	padFrom, padUntil = 0.5, 0.3
	// The first percent of padding saves a third of the sends, and the last of mostPadding a twentieth. So between these loads a shard
	// takes up padding by degrees, on links that have room for it, and its tick grows as if each viewer were still to get tickPerViewer.
	thriftFrom, thriftTo = 0.2, 0.4
	mostPadding          = 8 // percent
	// With fewer viewers, a shard's time goes on short ticks, which hold too few frames for padding to join.
	thriftViewers = int(UsualTick / tickPerViewer / 2)
)

// thriftFor returns how far a shard should go to save sends before it is short of time, from 0 to 1.
func thriftFor(viewers int, busy float64) float64 {
	if viewers < thriftViewers {
		return 0
	}
	return progress(busy, thriftFrom, thriftTo)
}

// tickFor returns how often to serve each of a shard's viewers, who take so large a share of the processor.
func tickFor(viewers int, busy, thrift float64) time.Duration {
	thrifty := max(min(tickPerViewer*time.Duration(viewers), UsualTick), shortestTick)
	tick := max(min(tickScale*time.Duration(math.Sqrt(float64(viewers))), thrifty), shortestTick)
	tick += time.Duration(thrift * float64(thrifty-tick))
	return tick + time.Duration(progress(busy, stretchFrom, stretchTo)*float64(LongestTick-tick))
}

// progress returns how far a value has come between two others, from 0 to 1.
func progress(value, from, to float64) float64 { return min(max((value-from)/(to-from), 0), 1) }

// saveSends decides the tick and the padding, for so many viewers on each shard. An edge whose bits are short spends none on that.
func (c *Controller) saveSends(d *Decision, viewers int, bitsToSpare bool) {
	thrift := 0.0
	if bitsToSpare {
		thrift = thriftFor(viewers, d.ProcessorBusy)
	}
	c.tick = tickFor(viewers, d.ProcessorBusy, thrift)
	c.savingSends = d.ProcessorBusy >= padFrom || c.savingSends && d.ProcessorBusy >= padUntil
	d.Tick, d.Pad, d.Thrift = c.tick, c.savingSends && bitsToSpare, int(math.Ceil(thrift*mostPadding))
}
