package egress

import (
	"cmp"
	"math"
	"slices"
)

const (
	// paddingPercent is the usual share of its bytes that a session may spend on padding.
	// With all headers, 7 Mbit/s of media then takes under 1.15 times that on the wire.
	paddingPercent = 8
	// Thin layers have frames of every size, and on that share would take more sends than thick ones.
	freePaddingPercent  = 50
	mostSaved, mostOwed = 64_000, 8000
	// TrainPackets of the largest size fill one segmented send.
	TrainPackets = 54
	// A session with the usual share pads by leastPrice bytes to save a send, and any by a share of its savings more.
	leastPrice, savingsShare = maxPadding, 16
)

// Padding is the percentage of its bytes that a session may spend on saving sends. Zero stands for the usual one.
type Padding int8

// Some amounts of padding.
const (
	PadWithinBudget Padding = 0 // paddingPercent
	PadFreely       Padding = freePaddingPercent
	PadNothing      Padding = -1 // only the few bytes by which nearly equal packets differ
)

func (p Padding) percent() int { return max(int(cmp.Or(p, paddingPercent)), 0) }

// price returns how many bytes of padding the session would rather have than another send.
func (a *Account) price() int32 {
	if a.Padding == PadNothing {
		return runSpread
	}
	least := leastPrice * min(a.Padding.percent(), paddingPercent) / paddingPercent
	return int32(max(least, runSpread) + max(a.padding, 0)/savingsShare)
}

func (a *Account) settle(gathered, sent int) {
	a.padding = min(max(a.padding+gathered*a.Padding.percent()/100-(sent-gathered), -mostOwed), mostSaved)
}

// slot is a run's place in the order of sending. It holds no pointer, so that moving it costs nothing during a garbage collection.
type slot struct {
	run     int32 // its index in the batch
	largest int32 // the largest packet of this run and of its track's later ones
}

// lineUp puts the runs in the order of sending: the largest packets first, as far as each track's own order allows.
func (b *Batch) lineUp() []slot {
	row := slices.Grow(b.row[:0], len(b.runs))[:len(b.runs)]
	for i := len(b.runs) - 1; i >= 0; i-- {
		r, at := &b.runs[i], i
		largest := max(r.track.largest, int32(r.size))
		for ; at+1 < len(row) && row[at+1].largest > largest; at++ {
			row[at] = row[at+1]
		}
		row[at], r.track.largest = slot{int32(i), largest}, largest
	}
	for i := range b.runs {
		b.runs[i].track.largest = 0
	}
	b.row = row
	return row
}

// cutting is the cheapest way to send a row up to one of its runs.
type cutting struct {
	size, packets, reach int32 // of that run
	costBefore           int32 // of all the runs before it
	first, segment       int32 // where the last train begins, and the size of its packets
}

// cutIntoTrains chooses the size of every packet, so that the bytes and the sends, at a price in bytes, add up to the least.
func (b *Batch) cutIntoTrains(row []slot, price int32) {
	b.cuts = slices.Grow(b.cuts[:0], len(row))[:len(row)]
	var cost int32
	for end, s := range row {
		r, c := &b.runs[s.run], &b.cuts[end]
		c.size, c.packets, c.reach, c.costBefore = int32(r.size), int32(r.packets()), r.reach(), cost
		cost = cutLastTrain(b.cuts[:end+1], r.twice, price)
	}
	for end := len(row) - 1; end >= 0; end = int(b.cuts[end].first) - 1 {
		for _, s := range row[b.cuts[end].first : end+1] {
			b.runs[s.run].padded = int(b.cuts[end].segment)
		}
		b.runs[row[end].run].endsTrain = true
	}
}

// cutLastTrain completes the last of the cuts, and returns its cost. A train's last packet needs no padding, unless it is a copy.
func cutLastTrain(cuts []cutting, endsInCopy bool, price int32) int32 {
	end := len(cuts) - 1
	c := &cuts[end]
	padded, segment, last, reach := c.packets-1, c.size, c.size, int32(anySize)
	if endsInCopy {
		padded, last = 2, 0
	}
	if padded > 0 {
		reach = c.reach
	}
	best, from, size := int32(math.MaxInt32), end, segment
	for first := end; segment <= reach; first-- {
		cost := cuts[first].costBefore + padded*segment + price*int32(uint32(padded)/TrainPackets)
		if cost < best {
			best, from, size = cost, first, segment
		}
		// A longer train saves at most one send over a cut at first.
		if first == 0 || end-first == TrainPackets || cost-price >= best {
			break
		}
		before := &cuts[first-1]
		padded, segment, reach = padded+before.packets, max(segment, before.size), min(reach, before.reach)
	}
	c.first, c.segment = int32(from), size
	return best + last + price
}
