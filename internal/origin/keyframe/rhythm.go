package keyframe

import (
	"cmp"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/recent"
)

const (
	// soon is how near a periodic keyframe must be to be waited for. A requested one would be little sooner.
	soon = 400 * time.Millisecond
	// soonForMovers takes its place for a failed edge's viewers, who have waited for a long term already.
	soonForMovers = 150 * time.Millisecond
	// slack is how far a periodic keyframe may miss its time.
	slack = 100 * time.Millisecond
	// An uplink is tight if a keyframe takes it tightAfter. It may lose one, so its beat outlasts missedBeats.
	tightAfter, missedBeats = 200 * time.Millisecond, 3
	// answerTime is how long after a request a keyframe counts as its answer.
	answerTime = time.Second
	// pauseAfter is a silence longer than the slowest frame rate explains.
	pauseAfter = 1500 * time.Millisecond
	// transitMemory is how long a frame's quick passage is remembered, at least. A path may return to it at any moment.
	transitMemory = 30 * time.Second
)

// rhythm learns when one layer's keyframes come.
type rhythm struct {
	heard    mono.Time     // its latest packet
	asked    mono.Time     // the request that awaits an answer; zero if none does
	lost     bool          // packets have been lost since
	last     mono.Time     // when its latest keyframe began to arrive, less its wait on the way
	coming   mono.Time     // the same of one that is about to be noted; zero if none is
	took     time.Duration // from then until it was whole, or nearly that of a recent one if more
	quickest recent.Least[time.Duration]
	interval time.Duration
	periodic bool // the last two intervals agreed, and not because we asked at that pace

	// Many encoders keep their beat through a requested keyframe, so it holds until one is missed.
	beat   mono.Time     // the latest periodic keyframe
	period time.Duration // zero if there is no beat
	recent [5]mono.Time  // keyframes, the latest first

	own       mono.Time // the latest keyframe that answered no request
	restsTill mono.Time // no request is made for this layer's sake before
}

// unasked notes a keyframe that the sender made by itself. While the audience keeps asking, that counts as an answer. Otherwise
// a long period's keyframes would come on top of one in every window, some right behind another, which no snug link takes.
// With a short period, requests still halve the wait of those who move.
func (r *rhythm) unasked(now mono.Time, askedLately bool) {
	if askedLately && r.own != 0 && now.Sub(r.own) > Window+slack {
		r.restsTill = now.Add(Window - 2*slack)
	}
	r.own = now
}

// hear notes a packet. A layer that stands still is neither ignoring a request nor stretching its interval.
func (r *rhythm) hear(now mono.Time) {
	silence := now.Sub(r.heard)
	if r.asked != 0 && silence > senderSilence {
		r.asked = min(r.asked.Add(silence-senderSilence), now)
	}
	if r.last != 0 && silence > pauseAfter {
		r.last, r.asked, r.own = r.last.Add(silence), 0, 0
	}
	r.heard = now
}

// keyframe reports whether the keyframe answers a request.
func (r *rhythm) keyframe(now mono.Time) (answer bool) {
	// On a tight uplink keyframes are whole at uneven times, and only their timestamps keep the beat.
	began := min(cmp.Or(r.coming, now), now)
	var interval time.Duration
	if r.last != 0 {
		interval = began.Sub(r.last)
	}
	regular := r.interval != 0 && (interval-r.interval).Abs() <= slack
	answer = r.asked != 0 && (!regular || !r.periodic)
	r.periodic = regular && !answer
	switch since := began.Sub(r.beat); {
	case r.periodic:
		r.beat, r.period = began, interval
	case r.period == 0:
		if r.took > tightAfter {
			r.beat, r.period = began, r.hiddenPeriod(began)
		}
	case since > slack && (since+slack)%r.period <= 2*slack:
		r.beat = began
	case since > r.period && (r.took <= tightAfter || since > missedBeats*r.period):
		r.period = 0
	}
	copy(r.recent[1:], r.recent[:])
	r.recent[0] = began
	r.asked, r.last, r.coming, r.took, r.interval = 0, began, 0, max(min(now.Sub(began), answerTime), r.took*3/4), interval
	return answer
}

// hiddenPeriod returns the period that a keyframe continues, with requested ones in between, or zero. Requests come further apart.
func (r *rhythm) hiddenPeriod(began mono.Time) time.Duration {
	for i, middle := range r.recent {
		period := began.Sub(middle)
		for _, first := range r.recent[i+1:] {
			if first != 0 && period >= answerTime && period < Window-slack && (middle.Sub(first)-period).Abs() <= slack/2 {
				return period
			}
		}
	}
	return 0
}

// ignored reports, once, that the layer has run on past the time for an answer, and has lost none.
func (r *rhythm) ignored() bool {
	if r.asked == 0 || r.heard.Sub(r.asked) <= answerTime {
		return false
	}
	r.asked = 0
	return !r.lost
}

// awaitsBeat reports whether the periodic keyframe is better waited for than another asked for. If keyframes take the uplink
// long, a requested one would queue with it, and every viewer would fall behind. Then more would ask, for good.
func (r *rhythm) awaitsBeat(now mono.Time, took, near time.Duration) bool {
	since := now.Sub(r.beat)
	switch {
	case r.period == 0:
		return false
	case took > tightAfter && r.period <= Window:
		return since < missedBeats*r.period
	}
	return since < min(3*took, answerTime) || r.period-near-took <= since && since <= r.period+slack+2*took
}
