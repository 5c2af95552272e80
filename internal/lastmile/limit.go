package lastmile

import (
	"math"
	"math/rand/v2"
	"time"

	"spillway.example/spillway/internal/mono"
)

const (
	// firstHold is how long a limit lasts. It doubles with every relapse, up to longestHold,
	// which with its jitter and the wait for a keyframe still ends within 20 s.
	firstHold   = 4 * time.Second
	longestHold = 14 * time.Second
	// holdJitter is the most that is added to a hold at random, so that viewers
	// who were congested together do not try again together.
	holdJitter = 0.25
	// relapseSpan is how soon after a hold new congestion counts as a relapse.
	relapseSpan = 15 * time.Second
)

// limit is the rate that a congested link delivered, held for a while. Its end is the probe.
type limit struct {
	rate      float64
	imposedAt mono.Time
	until     mono.Time
	hold      time.Duration
	random    rand.PCG
}

func newLimit(seed uint64) limit { return limit{random: *rand.NewPCG(seed, 0)} }

func (l *limit) impose(now mono.Time, rate float64) {
	switch since := now.Sub(l.until); {
	case since > relapseSpan:
		l.hold = firstHold
	case since >= 0:
		l.hold = min(2*l.hold, longestHold)
	}
	jitter := holdJitter * float64(l.random.Uint64()) / math.MaxUint64
	l.rate, l.imposedAt = rate, now
	l.until = now.Add(time.Duration(float64(l.hold) * (1 + jitter)))
}

// at returns the limit in force, which is infinite if there is none.
func (l *limit) at(now mono.Time) float64 {
	if now < l.until {
		return l.rate
	}
	return math.Inf(1)
}
