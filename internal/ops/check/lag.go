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
	// step is finer than any frame rate.
	step = 10 * time.Millisecond
	// trendSpan is the time over which rate control evens the sizes out. What changes more slowly says more of the encoder than of the scene.
	trendSpan = 1000 * time.Millisecond
	// A lag counts if the sizes agree at least leastAgreement there, and leastLead times as well as at any lag over peakWidth away.
	// Whatever repeats, such as the dip after each keyframe, agrees equally well at several lags, and so fails that.
	leastAgreement, leastLead = 0.45, 1.6
	peakWidth                 = 400 * time.Millisecond
)

// Lag returns how much later one encoder's frames come than another's of the same source, which is negative if they come sooner.
// It looks within a third of the time that both cover. It reports false if their sizes do not show one lag clearly, as for other scenes or a still one.
func Lag(first, second []Frame) (lag time.Duration, clear bool) {
	if len(first) == 0 || len(second) == 0 {
		return 0, false
	}
	from, to := max(first[0].At, second[0].At), min(first[len(first)-1].At, second[len(second)-1].At)
	if to-from < 4*trendSpan {
		return 0, false
	}
	a, b := changes(first, from, to), changes(second, from, to)
	most := len(a) / 3
	agreements := make([]float64, 2*most+1)
	for i := range agreements {
		// One cut in each encoder's frames can line up by chance, so both halves of the time must agree.
		x, y := a[max(most-i, 0):], b[max(i-most, 0):]
		half := min(len(x), len(y)) / 2
		agreements[i] = min(agreement(x[:half], y[:half]), agreement(x[half:], y[half:]))
	}
	best := slices.Index(agreements, slices.Max(agreements))
	for i, other := range agreements {
		if (time.Duration(i-best)*step).Abs() > peakWidth && other*leastLead > agreements[best] {
			return 0, false
		}
	}
	return time.Duration(best-most) * step, agreements[best] >= leastAgreement
}

// changes returns, for each step, by how much the logarithm of the latest frame's size differs from the mean around it.
func changes(frames []Frame, from, to time.Duration) []float64 {
	sums := []float64{0}
	for at := from; at <= to; at += step {
		for len(frames) > 1 && frames[1].At <= at {
			frames = frames[1:]
		}
		sums = append(sums, sums[len(sums)-1]+math.Log1p(float64(frames[0].Bytes)))
	}
	mean := func(i int, span time.Duration) float64 {
		first, last := max(i-int(span/step/2), 0), min(i+int(span/step/2)+1, len(sums)-1)
		return (sums[last] - sums[first]) / float64(last-first)
	}
	// Neighbouring frames differ by their temporal levels, which two encoders do not share.
	const levelsSpan = 120 * time.Millisecond
	series := make([]float64, len(sums)-1)
	for i := range series {
		series[i] = mean(i, levelsSpan) - mean(i, trendSpan)
	}
	return series
}

// agreement is the correlation of two series, as far as both go. It is zero if one hardly changes.
func agreement(a, b []float64) float64 {
	const leastChange = 0.005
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
