package egress

import (
	"math"
	"slices"
)

const (
	// paddingPercent is the share of its bytes that a session may spend on padding.
	// With all headers, 7 Mbit/s of media then takes under 1.15 times that on the wire.
	paddingPercent = 8
	// Thin layers have frames of every size, and on that share would take more sends than thick ones.
	freePaddingPercent  = 50
	mostSaved, mostOwed = 64_000, 8000
	// trainPackets of the largest size fill one segmented send.
	trainPackets = 54
	// Any session pads by leastPrice bytes to save a send, and by a share of its savings more.
	leastPrice, savingsShare = maxPadding, 16
)

// Padding says how many bytes a session may spend on saving sends.
type Padding uint8

// The choices of padding.
const (
	PadWithinBudget Padding = iota // paddingPercent
	PadFreely                      // freePaddingPercent
	PadNothing                     // only the few bytes by which nearly equal packets differ
)

// price returns how many bytes of padding the session would rather have than another send.
func (a *Account) price() int32 {
	if a.Padding == PadNothing {
		return runSpread
	}
	return leastPrice + int32(max(a.padding, 0))/savingsShare
}

func (a *Account) settle(gathered, sent int) {
	percent := paddingPercent
	if a.Padding == PadFreely {
		percent = freePaddingPercent
	}
	a.padding = min(max(a.padding+gathered*percent/100-(sent-gathered), -mostOwed), mostSaved)
}

// slot is a run's place in the order of sending.
type slot struct {
	run                  *run
	size, packets, reach int32
	// The cheapest way to send the row up to here costs so much. Its last train begins at first, and has packets of segment bytes.
	cost, first, segment int32
}

// lineUp puts the runs in the order of sending: the largest packets first, as far as each track's own order allows.
func (b *Batch) lineUp() []slot {
	row := slices.Grow(b.row[:0], len(b.runs))[:len(b.runs)]
	for i := range slices.Backward(b.runs) {
		r, at := &b.runs[i], i
		r.track.largest = max(r.track.largest, int32(r.size))
		for ; at+1 < len(row) && row[at+1].segment > r.track.largest; at++ {
			row[at] = row[at+1]
		}
		row[at] = slot{run: r, size: int32(r.size), packets: int32(r.packets()), reach: r.reach(), segment: r.track.largest}
	}
	for i := range b.runs {
		b.runs[i].track.largest = 0
	}
	b.row = row
	return row
}

// cutIntoTrains chooses the size of every packet, so that the bytes and the sends, at a price in bytes, add up to the least.
func cutIntoTrains(row []slot, price int32) {
	for end := range row {
		s := &row[end]
		// A train's last packet needs no padding, unless it is a copy.
		padded, segment, last, reach := s.packets-1, s.size, s.size, int32(anySize)
		if s.run.twice {
			padded, last = 2, 0
		}
		if padded > 0 {
			reach = s.reach
		}
		best, from, size := int32(math.MaxInt32), end, segment
		for first := end; segment <= reach; first-- {
			cost := padded*segment + last + price*(1+padded/trainPackets)
			if first > 0 {
				cost += row[first-1].cost
			}
			if cost < best {
				best, from, size = cost, first, segment
			}
			if first == 0 || end-first == trainPackets {
				break
			}
			before := &row[first-1]
			padded, segment, reach = padded+before.packets, max(segment, before.size), min(reach, before.reach)
		}
		s.cost, s.first, s.segment = best, int32(from), size
	}
	for end := len(row) - 1; end >= 0; end = int(row[end].first) - 1 {
		for _, s := range row[row[end].first : end+1] {
			s.run.padded = int(row[end].segment)
		}
		row[end].run.endsTrain = true
	}
}
