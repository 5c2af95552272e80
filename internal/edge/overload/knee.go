package overload

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// usedShare of a measured rate is used, so that the queue stays inside the edge.
const usedShare = 0.97

// estimate is what is known of a bottleneck's rate.
type estimate struct {
	knee      float64    // what it delivered when it was last full; zero if there is no limit
	best      [2]float64 // what bursts have proved since. Without a limit, in these groups and the few before
	sustained float64    // the most that it has delivered in a whole group since
	pushed    float64    // for how many seconds since then the pace has held media back
	sure      int        // how often in a row the knee has been found again

	// The link may be measured several times while it is full. These are as they were before that.
	formerKnee       float64
	formerSure       int
	fullFrom, fullAt mono.Time
	rotatedAt        mono.Time // when best was last moved on

	// A policer passes bursts faster than it can go on. So until policedUntil, they prove little.
	policedUntil mono.Time
}

func (e *estimate) limited() bool { return e.knee > 0 }

// rate returns the most that the link is known to pass in a burst.
func (e *estimate) rate() float64 { return max(e.knee, e.best[0], e.best[1]) }

func (e *estimate) prove(passed float64) { e.best[0] = max(e.best[0], passed) }

func (e *estimate) scale(k float64) {
	e.knee, e.best, e.sustained = k*e.knee, [2]float64{k * e.best[0], k * e.best[1]}, k*e.sustained
}

// forLayers returns the rate that layers may take. They all rise at one keyframe, so they never go far beyond what has been sustained.
func (e *estimate) forLayers(now mono.Time) float64 {
	most := near * alike * max(e.knee, e.sustained)
	if now < e.policedUntil {
		if most = max(e.knee, e.sustained/alike); now.Sub(e.fullAt) >= lapse/2 {
			most *= alike
		}
	}
	return usedShare * min(e.rate(), most)
}

// probing returns the pace. As CUBIC's window does, it lingers near the knee and then leaves it ever faster.
// It lingers longer the surer that is, and never runs far ahead of what has been proved.
func (e *estimate) probing(now mono.Time) float64 {
	proved, t := e.forLayers(now), e.pushed/(lingering.Seconds()*float64(1+e.sure))
	return min(max(e.knee*(usedShare+(1-usedShare)*t*t*t), proved), near*proved)
}

// fill takes the rate that the link delivered while it was full for some time.
func (e *estimate) fill(now mono.Time, delivered float64, took time.Duration) {
	if !e.limited() || now.Sub(e.fullAt) > 3*Interval || now.Sub(e.fullFrom) > group/2 {
		e.formerKnee, e.formerSure, e.fullFrom = e.knee, e.sure, now
	}
	e.knee, e.sure = delivered, 0
	if known := e.formerKnee; delivered < known*alike && known < delivered*alike {
		e.knee, e.sure = known+(delivered-known)*min(took.Seconds()/longestSpan.Seconds()+0.25, 1), min(e.formerSure+1, 3)
	}
	e.best, e.sustained, e.pushed, e.fullAt = [2]float64{}, 0, 0, now
}

// backOff returns the pace to what has been proved, since it has run into the link.
func (e *estimate) backOff(now mono.Time) {
	e.pushed, e.fullAt = min(e.pushed, lingering.Seconds()*float64(e.sure)/2), max(e.fullAt, now.Add(-4*Interval))
}

// age takes what was delivered in the last group, and what was sent at some pace in the last Interval. It lifts a limit that has lapsed.
func (e *estimate) age(now mono.Time, delivered, sent, pace float64) {
	if !e.limited() {
		if now.Sub(e.rotatedAt) >= 2*group && e.best[0] > 0 {
			e.best, e.rotatedAt = [2]float64{1: e.best[0]}, now
		}
		return
	}
	if now.Sub(e.fullAt) > group {
		e.sustained = max(e.sustained, delivered)
	}
	if e.pushed += Interval.Seconds() / 4; sent*alike > pace {
		e.pushed += Interval.Seconds() * 3 / 4
	}
	if now >= e.policedUntil && now.Sub(e.fullAt) >= lapse {
		*e = estimate{best: [2]float64{e.rate()}, rotatedAt: now}
	}
}
