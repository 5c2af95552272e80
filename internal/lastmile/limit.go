package lastmile

import (
	"math"
	"math/rand/v2"
	"time"

	"spillway.example/spillway/internal/mono"
)

// holds is how long a limit lasts after each relapse in a row. With jitter and the wait
// for a keyframe, the first four end within 20 s. A link that fails four probes is
// taken to be narrow for good, and each probe costs its viewer a freeze.
var holds = [...]time.Duration{
	4 * time.Second, 8 * time.Second, 14 * time.Second, 14 * time.Second, 30 * time.Second, time.Minute,
}

const (
	// holdJitter is the most that is added to a hold at random, so that viewers
	// who were congested together do not try again together.
	holdJitter = 0.25
	// probeSpan is long enough for a higher layer to begin at its next keyframe, and fail.
	probeSpan = 3 * time.Second
	// relapseSpan is how soon after a hold new congestion counts as a relapse.
	relapseSpan = 15 * time.Second
)

// cause is the evidence that a link is congested.
type cause uint8

const (
	uncongested   cause = iota
	standingQueue       // packets wait in the network
	heavyLoss           // packets are lost without waiting
	longBacklog         // media waits at the edge, for a pace that the link sets
)

var unlimited = math.Inf(1)

// limit is the rate that a congested link delivered, held for a while. Its end is the probe.
type limit struct {
	rate     float64 // for the budget
	pace     float64 // for the pacer
	until    mono.Time
	relapses int
	random   rand.PCG
}

func newLimit(seed uint64) limit { return limit{random: *rand.NewPCG(seed, 0)} }

func (l *limit) impose(now mono.Time, why cause, delivered float64) {
	rate, pace := l.at(now)
	switch {
	case why == longBacklog:
		delivered = min(delivered, rate)
	case why == heavyLoss && rate != unlimited:
		// Slowing down did not help, so the loss is not of our making. Holding
		// the pace down as well would starve a stream that has no lower layer.
		pace = unlimited
	default:
		pace = max(delivered, openingRate)
	}
	switch since := now.Sub(l.until); {
	case since > relapseSpan:
		l.relapses = 0
	case since >= 0:
		l.relapses = min(l.relapses+1, len(holds)-1)
	}
	jitter := holdJitter * float64(l.random.Uint64()) / math.MaxUint64
	l.rate, l.pace = delivered, pace
	l.until = now.Add(time.Duration(float64(holds[l.relapses]) * (1 + jitter)))
}

// probing reports whether a hold has just ended, so that congestion is to be expected.
func (l *limit) probing(now mono.Time) bool { return now >= l.until && now.Sub(l.until) < probeSpan }

// at returns the limits in force, which are unlimited after the hold.
func (l *limit) at(now mono.Time) (rate, pace float64) {
	if now < l.until {
		return l.rate, l.pace
	}
	return unlimited, unlimited
}
