package overload

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/edge/cache"
)

// An edge that keeps to its path's rate has the queue inside itself, where it can see it. A keyframe falls due for all viewers at once,
// so that queue peaks once in a group, and the peak grows with the share of the path that is in use. See journal/filling-a-stated-link.md.

const (
	// queueBudget is how long the last viewer's copy of a usual keyframe may wait for the path.
	queueBudget = 150 * time.Millisecond
	// Higher layers and seats fill a stated bitrate up to mostFill of its pace, and less if the queue would then pass its budget.
	// Below leastFill the viewers would lose more in quality than they gain in delay.
	leastFill, mostFill = 0.8, 0.96
	// On a path that is less than halfFull, the ticks spread a keyframe more than the queue does.
	halfFull = 0.5
)

// queue learns how long keyframes wait for the path.
type queue struct {
	span, peak time.Duration // of the present group
	used       float64       // seconds of the path, in that group

	// These are peaks in seconds, as they would be on a full path. A median passes over the keyframes that a failover or a burst adds.
	recent [5]float64
	usual  float64
	groups int // that have been measured
}

func (q *queue) measure(s *Sample, path Rate) {
	q.span, q.peak, q.used = q.span+s.Span, max(q.peak, s.Queued), q.used+s.Sent.share(path)
	if q.groups < len(q.recent) {
		if expected := expectedPeak(s.Viewers); q.usual == 0 {
			q.usual = expected
		} else {
			q.usual += (expected - q.usual) * weight(s.Span.Seconds())
		}
	}
	if q.span < group {
		return
	}
	if use := q.used / q.span.Seconds(); use >= halfFull {
		copy(q.recent[1:], q.recent[:])
		q.recent[0] = q.peak.Seconds() / use
		sorted := q.recent
		slices.Sort(sorted[:])
		if q.groups++; q.groups >= len(q.recent) {
			q.usual += (sorted[len(sorted)/2] - q.usual) / 2
		}
	}
	q.span, q.peak, q.used = 0, 0, 0
}

// expectedPeak stands in until the peak has been measured, since a crowd can take every seat sooner. It is too high where streams' keyframes come at different times.
func expectedPeak(viewers []Viewer) (seconds float64) {
	keyframes, rate := 0.0, 1.0
	for i := range viewers {
		keyframes, rate = keyframes+viewers[i].Keyframe, rate+viewers[i].Flow[cache.KeepAll].Bits
	}
	return keyframes / rate
}

// fill returns the share of the path at which the queue keeps to its budget.
func (q *queue) fill() float64 { return min(max(queueBudget.Seconds()/q.usual, leastFill), mostFill) }

// usualPeak returns how long a keyframe would wait on a full path.
func (q *queue) usualPeak() time.Duration { return time.Duration(q.usual * float64(time.Second)) }

// groupMean is a mean of the last group's samples, in which each keyframe counts once.
type groupMean [group / Interval]load

func (g *groupMean) add(sample load) {
	copy(g[1:], g[:])
	g[0] = sample
}

func (g *groupMean) mean() (mean load) {
	for _, sample := range g {
		mean = mean.plus(1/float64(len(g)), sample)
	}
	return mean
}
