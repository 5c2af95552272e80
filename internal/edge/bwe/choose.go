package bwe

import (
	"cmp"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// layerShare is the part of the capacity that layers are raised to at once. The rest
	// is for headers, padding, repairs, and catching up after a keyframe.
	layerShare = 0.75
	// snugShare is what they are raised to once they have fitted it for snugAfter, which a lucky
	// train or a lull in the picture does not outlast. Each relapse doubles that time.
	snugShare, snugAfter = 0.88, 1500 * time.Millisecond
	// snugSlack is by how much they may miss it meanwhile, as the measured rates wobble.
	snugSlack = 0.04
	// fullShare is the part that layers fill it with, by their headers.
	fullShare = 0.93
	// shortAfter is how long the capacity must be too little for the layers before they are lowered. One
	// bad measurement is corrected sooner, and a step down asks the sender for a keyframe that everybody gets.
	shortAfter = 250 * time.Millisecond
	// congestedShare is the part of what a congested link delivered that layers may
	// add up to. With Allocate's tolerance, a layer that fills four fifths of it stays.
	congestedShare = 0.6
)

// totals are the bit/s of some choices of layers.
type totals struct {
	sound     int
	playing   int // as last chosen
	wanted    int
	unlimited int // what the capacity allows, limits aside
	chosen    int
}

// Choose sets chosen[i] to the layer of streams[i] that the link carries beside some bit/s
// of sound, and returns the budget for layers. If they might be higher, it begins a probe.
func (l *Link) Choose(now mono.Time, sound int, streams []Demand, chosen []int) (budget int) {
	for i, s := range streams {
		chosen[i] = max(len(s.Rates)-1, 0)
	}
	budget = max(l.Budget(now)-sound, 0)
	layers := totals{sound: sound, wanted: total(streams, chosen)}
	if layers.wanted <= budget { // as for most viewers
		l.snugSince, l.shortSince, l.mediaRate = 0, 0, layers.wanted+sound
		l.probe.end()
		if l.delays.measured() && !l.limit.holds(now) && layers.wanted > sparseRate && float64(roomyShare*(layers.wanted+sound)) <= l.capacity.rate {
			l.roomyAt = now
		}
		return budget
	}
	allocate := func(budget int) int {
		Allocate(budget, streams, chosen)
		return total(streams, chosen)
	}
	capacity, known := l.rate(now)
	if !known {
		clear(chosen)
		l.lowestRate = total(streams, chosen) + sound
		return 0
	}
	for i, s := range streams {
		chosen[i] = min(chosen[i], s.Current)
	}
	layers.playing, layers.unlimited = total(streams, chosen), allocate(int(layerShare*capacity)-sound)
	if l.doubtsShortage(now, layers) {
		limit, _ := l.limit.at(now)
		budget = min(int(float64(layers.playing)/tolerance)+1, int(congestedShare*min(limit, maxRate)))
	}
	share := snugShare
	if l.snugSince != 0 {
		share += snugSlack
	}
	snugBudget := int(share*capacity*(1-l.detector.loss)) - sound
	snug := allocate(snugBudget)
	if layers.chosen = allocate(budget); l.staysSnug(now, layers.chosen < snug && snug <= snugBudget) {
		budget, layers.chosen = snugBudget, allocate(snugBudget)
	}
	l.mediaRate = layers.chosen + sound
	l.considerProbe(now, layers)
	return budget
}

// doubtsShortage reports whether the capacity has only just become too little for the layers that are playing.
// Once that is certain it holds them off for a while, so that a link that swings is not followed.
func (l *Link) doubtsShortage(now mono.Time, layers totals) bool {
	if layers.unlimited >= layers.playing {
		l.shortSince = 0
		return false
	}
	if l.shortSince = cmp.Or(l.shortSince, now); now.Sub(l.shortSince) < shortAfter {
		return true
	}
	l.shortSince = 0
	l.impose(now, tooThin, float64(layers.playing+layers.sound))
	return false
}

// staysSnug takes whether higher layers just fit, and reports whether they have for long enough.
func (l *Link) staysSnug(now mono.Time, fits bool) bool {
	if !fits || l.limit.holds(now) {
		l.snugSince = 0
		return false
	}
	l.snugSince = cmp.Or(l.snugSince, now)
	return now.Sub(l.snugSince) >= snugAfter<<l.limit.relapses
}

// Carries reports whether layers of some rate leave the link any room.
func (l *Link) Carries(rate int) bool {
	return float64(rate) < l.fullRate()
}

// Spare returns the bit/s that the link has beyond the layers and audio last chosen.
func (l *Link) Spare() int { return max(int(l.fullRate())-l.mediaRate, 0) }

// UseSpare says how many of those bit/s redundant audio takes, so that the pacer leaves room for them in a tick.
func (l *Link) UseSpare(rate int) { l.redundantRate = rate }

func (l *Link) fullRate() float64 {
	return fullShare * min(cmp.Or(l.capacity.rate, maxRate), l.pacer.rate)
}

// Budget returns the rate to which layers and sound may be raised at once. It is zero until the link is measured, or patience ends.
func (l *Link) Budget(now mono.Time) int {
	capacity, known := l.rate(now)
	if !known {
		return 0
	}
	delivered, _ := l.limit.at(now)
	return int(min(layerShare*capacity, congestedShare*delivered))
}

func total(streams []Demand, chosen []int) (rate int) {
	for i, s := range streams {
		if len(s.Rates) > 0 {
			rate += s.Rates[chosen[i]]
		}
	}
	return rate
}
