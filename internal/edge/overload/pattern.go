package overload

import (
	"math"
	bitwise "math/bits"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// A pattern has patternBins, and fits one word with the low bits of its latest bin's number.
	patternBins = 24
	allBins     = 1<<patternBins - 1
	// A viewer behind a bottleneck meets struckShare of its troubles.
	struckShare = 0.75
)

// pattern says in which of the latest bins packets were reported on, and in which they met a queue or were lost.
// It goes by when they were sent, so viewers behind one bottleneck have the same, however far away they are (RFC 8382).
type pattern struct {
	heard, troubled uint32 // the lowest bit is the latest bin
	bin             uint16
}

func binAt(t mono.Time) uint16 { return uint16(time.Duration(t) / binSpan) }

func (p pattern) pack() uint64 {
	return uint64(p.bin)<<(2*patternBins) | uint64(p.heard)<<patternBins | uint64(p.troubled)
}

func unpack(word uint64) pattern {
	return pattern{uint32(word>>patternBins) & allBins, uint32(word) & allBins, uint16(word >> (2 * patternBins))}
}

// at returns the pattern as of a later bin.
func (p pattern) at(bin uint16) pattern {
	age := bin - p.bin
	return pattern{p.heard << age & allBins, p.troubled << age & allBins, bin}
}

// note takes packets that were sent at some time.
func (p *pattern) note(sentAt mono.Time, troubled bool) {
	if p.bin-binAt(sentAt) >= patternBins {
		*p = p.at(binAt(sentAt))
	}
	bit := uint32(1) << (p.bin - binAt(sentAt))
	if p.heard |= bit; troubled {
		p.troubled |= bit
	}
}

// without returns the pattern without some bins.
func (p pattern) without(bins uint32) pattern {
	return pattern{p.heard &^ bins, p.troubled &^ bins, p.bin}
}

func count(bins uint32) int { return bitwise.OnesCount32(bins) }

// census counts some bins as if each were a train.
func (p pattern) census(bins uint32) census {
	return census{count(p.heard & bins), count(p.troubled & bins)}
}

// ownTrouble returns the share of bins in which a viewer has trouble while a bottleneck has none.
func (p pattern) ownTrouble(of pattern) float64 {
	calm := of.heard &^ of.troubled & p.heard
	return (float64(count(p.troubled&calm)) + 0.3) / (float64(count(calm)) + 2)
}

// evidence returns the logarithm of how much likelier a viewer's pattern in some bins is behind a bottleneck than elsewhere,
// if it would meet some share of that one's troubles.
func (p pattern) evidence(of pattern, bins uint32, struckShare float64) float64 {
	bins &= of.troubled & p.heard
	if bins == 0 {
		return 0
	}
	own, struck := min(max(p.ownTrouble(of), 0.05), struckShare), count(p.troubled&bins)
	return float64(struck)*math.Log(struckShare/own) + float64(count(bins)-struck)*math.Log((1-struckShare)/(1-own))
}

// consensus returns the pattern that most of some viewers have.
func consensus(patterns []pattern) (most pattern) {
	for bit := uint32(1); bit < allBins; bit <<= 1 {
		heard, troubled := 0, 0
		for _, p := range patterns {
			heard, troubled = heard+count(p.heard&bit), troubled+count(p.troubled&bit)
		}
		if heard >= leastWitnesses/2 {
			if most.heard |= bit; 2*troubled > heard {
				most.troubled |= bit
			}
		}
	}
	return most
}
