package check

import (
	"math"
	"slices"
	"time"
)

// Frame is the size of one, and when it came. Only the differences between those times matter.
type Frame struct {
	At    time.Duration
	Bytes int
}

const (
	// step is about a frame at the highest usual rates.
	step = 20 * time.Millisecond
	// usualSpan is the time for which leastAgreement holds. Chance agreement falls with the root of the time.
	shortestSpan, usualSpan = 4 * time.Second, 20 * time.Second
	// stillBytes is more than most frames of a still picture take. Their sizes follow only the encoder's own keyframes.
	stillBytes = 100
	// A lag counts only if the sizes have leastAgreement there, and leastLead times as much as at any lag over peakWidth away.
	// Whatever repeats, such as the dip after each keyframe, agrees equally well at several lags, and so fails that.
	leastAgreement, leastLead, peakWidth = 0.45, 1.6, 400 * time.Millisecond
)

// band is a pace of changes in the sizes: the mean over fine steps on either side, less that over coarse ones.
type band struct{ fine, coarse int }

// The slower band is blind to temporal levels, which two encoders do not share. The faster is what strict rate control leaves of the scene.
var bands = []band{{3, 25}, {1, 10}}

// Lag returns how much later one encoder's frames come than another's of the same source, which is negative if they come sooner.
// It looks within a third of the time that both cover. It reports false if their sizes do not show one lag clearly, as for other scenes or a still one.
func Lag(first, second []Frame) (lag time.Duration, found bool) {
	if !moves(first) || !moves(second) {
		return 0, false
	}
	from, to := max(first[0].At, second[0].At), min(first[len(first)-1].At, second[len(second)-1].At)
	if to-from < shortestSpan {
		return 0, false
	}
	for _, b := range bands {
		if own, plain := bestLag(b.changes(first, from, to), b.changes(second, from, to)); plain && found && (own-lag).Abs() > peakWidth {
			return 0, false
		} else if plain {
			lag, found = own, true
		}
	}
	return lag, found
}

func moves(frames []Frame) bool {
	return 2*len(slices.DeleteFunc(slices.Clone(frames), func(f Frame) bool { return f.Bytes < stillBytes })) > len(frames)
}

func bestLag(first, second []float64) (_ time.Duration, found bool) {
	most := len(first) / 3
	agreements := make([]float64, 2*most+1)
	for i := range agreements {
		agreements[i] = agreement(first[max(most-i, 0):], second[max(i-most, 0):])
	}
	best := slices.Index(agreements, slices.Max(agreements))
	for i, other := range agreements {
		if (time.Duration(i-best)*step).Abs() > peakWidth && other*leastLead > agreements[best] {
			return 0, false
		}
	}
	return time.Duration(best-most) * step, agreements[best] >= leastAgreement*math.Sqrt(float64(usualSpan/step)/float64(len(first)))
}

// changes returns the band's part of the logarithm of the latest frame's size, for each step.
// It is clipped, since one cut in each encoder's frames could otherwise line up by chance.
func (b band) changes(frames []Frame, from, to time.Duration) []float64 {
	sums := []float64{0}
	for at := from; at <= to; at += step {
		for len(frames) > 1 && frames[1].At <= at {
			frames = frames[1:]
		}
		sums = append(sums, sums[len(sums)-1]+math.Log1p(float64(frames[0].Bytes)))
	}
	mean := func(i, around int) float64 {
		first, last := max(i-around, 0), min(i+around+1, len(sums)-1)
		return (sums[last] - sums[first]) / float64(last-first)
	}
	series, most := make([]float64, len(sums)-1), 0.0
	for i := range series {
		series[i] = mean(i, b.fine) - mean(i, b.coarse)
		most += 2 * math.Abs(series[i]) / float64(len(series))
	}
	for i := range series {
		series[i] = min(max(series[i], -most), most)
	}
	return series
}

// agreement is the correlation of two series, as far as both go. It is zero if one hardly changes.
func agreement(a, b []float64) float64 {
	const leastChange = 0.001
	var ab, aa, bb float64
	n := min(len(a), len(b))
	for i := range n {
		ab, aa, bb = ab+a[i]*b[i], aa+a[i]*a[i], bb+b[i]*b[i]
	}
	if min(aa, bb) < float64(n)*leastChange*leastChange {
		return 0
	}
	return ab / math.Sqrt(aa*bb)
}
