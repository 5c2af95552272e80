package sim

import (
	"fmt"
	"slices"
	"time"

	"spillway.example/spillway/internal/control/signal"
)

const (
	// remeasureWithin is how long an edge may take to find that its path has widened again.
	remeasureWithin = 10 * time.Second
	// A refusal is compared with what the machines measured from so long before it, to so long after.
	evidenceBefore, evidenceAfter = 4 * time.Second, 2 * time.Second
)

// checkReasons holds the refusals for want of room or time to what the machines measured.
func (w *world) checkReasons() {
	for _, check := range []struct {
		reason   signal.Reason
		borneOut func(at time.Duration) bool
	}{
		{signal.Full, w.narrowed.holds},
		{signal.Measuring, w.pathHadNarrowed},
		{signal.Busy, w.wasBusy},
	} {
		w.expect(w.viewers, 0, fmt.Sprintf("P4: told %q although there was room", check.reason), func(v *watcher) bool {
			return slices.ContainsFunc(v.setbacks, func(s setback) bool {
				return s.reason == string(check.reason) && w.hadRoom(s.at, w.wasFullUnmeasured) && !check.borneOut(s.at)
			})
		})
	}
}

func (w *world) pathHadNarrowed(at time.Duration) bool {
	return w.narrowed.length() > 0 && span{w.narrowed.from, w.narrowed.to + remeasureWithin}.holds(at)
}

// wasBusy reports whether, around a time, an edge's core was over half used, a node kept a door waiting
// because of a fault, or seats were reserved for offers that never connect.
func (w *world) wasBusy(at time.Duration) bool {
	around := span{at - evidenceBefore, at + evidenceAfter}
	loaded := func(s second) bool {
		return around.holds(s.at) && slices.ContainsFunc(s.edges, func(e edgeSecond) bool { return e.busy > 0.5 })
	}
	return slices.ContainsFunc(w.seconds, loaded) ||
		slices.ContainsFunc(w.faults, func(f fault) bool { return span{around.from, at}.overlaps(span{f.from, f.until}) }) ||
		slices.ContainsFunc(w.viewers, func(v *watcher) bool { return v.mute && v.offersIn(span{around.from, at}) > 0 })
}
