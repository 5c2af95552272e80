package audience

import (
	"cmp"
	"math"
	"time"
)

// longTime is a sum of viewers' times. A time.Duration holds 292 years, which 400,000 viewers watch in under seven hours.
type longTime struct {
	wraps int64 // of 2^63 ns each
	rest  time.Duration
}

func (t longTime) plus(other longTime) longTime {
	sum := uint64(t.rest) + uint64(other.rest)
	return longTime{t.wraps + other.wraps + int64(sum>>63), time.Duration(sum & math.MaxInt64)}
}

func (t longTime) atLeast(other longTime) longTime {
	if cmp.Or(cmp.Compare(t.wraps, other.wraps), cmp.Compare(t.rest, other.rest)) < 0 {
		return other
	}
	return t
}

// seconds is rounded to whole milliseconds.
func (t longTime) seconds() float64 {
	const millisecondsPerWrap = (1 << 63) / float64(time.Millisecond)
	whole, part := t.rest/time.Millisecond, t.rest%time.Millisecond
	return seconds(int64(whole) + int64(math.Round(float64(t.wraps)*millisecondsPerWrap+float64(part)/float64(time.Millisecond))))
}
