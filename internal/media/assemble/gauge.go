package assemble

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media/repair"
)

const (
	// gaugeRound requests are enough to time the uplink. It is timed by gaugeRepairs of them, or by no fewer than leastRepairs.
	gaugeRound, gaugeRepairs, leastRepairs = 20, 14, 4
	// gaugeSilence ends a round's repairs: any later ones answer another request.
	gaugeSilence = 50 * time.Millisecond
	// usableShare of the measured rate is counted on. The rest allows for error, and for the sender's other tracks.
	usableShare = 0.8
	// clockStep allows for packets that are read in a batch, and so seem to have come together.
	clockStep = time.Millisecond
)

// gauge times a sender's uplink. The repairs of one round leave back to back, so they arrive as fast as it can carry them.
type gauge struct {
	each       time.Duration // that a packet takes
	roundTrip  time.Duration // from the round's first request to its first repair
	measuredAt mono.Time     // zero if it never was

	askedAt         mono.Time // zero unless a round is being timed
	beganAt         mono.Time // of its first request
	lowest, highest repair.Seq
	arrived         int
	first, latest   mono.Time
}

// asked notes a round of requests.
func (g *gauge) asked(now mono.Time, holes []repair.Seq) {
	switch {
	case len(holes) < gaugeRound:
	case g.askedAt == 0 || now.Sub(g.askedAt) >= roundTime:
		g.beganAt, g.askedAt, g.lowest, g.highest, g.arrived = now, now, holes[0], holes[len(holes)-1], 0
	case g.arrived == 0:
		g.askedAt, g.lowest, g.highest = now, min(g.lowest, holes[0]), max(g.highest, holes[len(holes)-1])
	}
}

// filled notes a packet for a hole.
func (g *gauge) filled(now mono.Time, hole repair.Seq) {
	if g.settle(now); g.askedAt == 0 || hole < g.lowest || hole > g.highest {
		return
	}
	if g.arrived == 0 {
		g.first = now
	}
	g.arrived, g.latest = g.arrived+1, now
	g.settle(now)
}

// settle takes the measure, if the round is over.
func (g *gauge) settle(now mono.Time) {
	if g.askedAt == 0 || g.arrived == 0 || g.arrived < gaugeRepairs && now.Sub(g.latest) < gaugeSilence {
		return
	}
	if g.measuredAt == 0 || g.beganAt.Sub(g.measuredAt) >= roundTime { // or the first repair may answer an earlier round
		g.roundTrip = g.first.Sub(g.beganAt)
	}
	g.each, g.measuredAt, g.askedAt = gaugeSilence, now, 0
	if g.arrived >= leastRepairs {
		g.each = (g.latest.Sub(g.first) + clockStep) / time.Duration(g.arrived-1)
	}
}

// spareTime returns how long the uplink needs for some repairs beside a packet each interval. That is at most an hour.
func (g *gauge) spareTime(repairs int, interval time.Duration) time.Duration {
	spare := usableShare / float64(g.each) // packets in a nanosecond
	if interval > 0 {
		spare -= 1 / float64(interval)
	}
	if spare <= 0 {
		return time.Hour
	}
	return time.Duration(min(float64(repairs)/spare, float64(time.Hour)))
}
