package sim

import (
	"cmp"
	"fmt"
	"math"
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
	w.checkQueues()
}

// checkQueues accepts "queued" only while an edge admits at its declared rate, and so does every other that has room.
func (w *world) checkQueues() {
	// Each door may send an offer at the same moment, so a rate shows only over several joins.
	window := max(time.Second/2, time.Duration(4/w.layout.declaredJoins()*float64(time.Second)))
	grants := map[string][]time.Duration{}
	for _, v := range w.viewers {
		for _, s := range slices.Concat(v.sessions, v.unused) {
			grants[s.edge] = append(grants[s.edge], s.granted)
		}
	}
	for _, times := range grants {
		slices.Sort(times)
	}
	admitting := func(edge *server, at time.Duration) bool {
		for from := at - 2*window; from <= at; from += window / 10 {
			first, _ := slices.BinarySearch(grants[edge.name], from)
			if end, _ := slices.BinarySearch(grants[edge.name], from+window); float64(end-first) >= w.layout.declaredJoins()*window.Seconds() {
				return true
			}
		}
		return false
	}
	w.expect(w.viewers, 0, `P4: told "queued" although an edge admitted too few`, func(v *watcher) bool {
		return slices.ContainsFunc(v.setbacks, func(s setback) bool {
			idle := func(edge *server) bool { return !admitting(edge, s.at) && !w.wasUsedUp(edge, s.at) }
			return s.reason == string(signal.Queued) &&
				(slices.ContainsFunc(w.edges, idle) || !slices.ContainsFunc(w.edges, func(edge *server) bool { return admitting(edge, s.at) }))
		})
	})
}

// declaredJoins returns how many viewers a second each edge must admit while others are queued (docs/operating.md).
func (l layout) declaredJoins() float64 {
	perMbit, perPacket := 0.5, 0.0015
	if l.doors > 0 {
		perMbit, perPacket = 2, 0.005
	}
	mbit, packets := cmp.Or(float64(l.maxMbit), l.path.Bitrate/1e6, math.Inf(1)), cmp.Or(float64(l.maxPackets), l.path.Packets, math.Inf(1))
	return min(perMbit*mbit, perPacket*packets, 250)
}

// wasUsedUp reports whether, around a time, an edge was out of service, had no seat, or used 90% of its core or 65% of its path.
// An edge that is full by its own count may use no more than that, since it counts each small packet as 600 bytes.
func (w *world) wasUsedUp(edge *server, at time.Duration) bool {
	around, i := span{at - evidenceAfter, at + evidenceAfter}, slices.Index(w.edges, edge)
	return w.failedIn(edge, span{at - evidenceBefore, at}) || slices.ContainsFunc(w.seconds, func(s second) bool {
		e := s.edges[i]
		return around.holds(s.at) && (e.busy > 0.9 || max(e.bits, e.packets, e.statedBits) > 0.65 || w.layout.seats > 0 && e.seated+1 >= w.layout.seats)
	})
}

func (w *world) pathHadNarrowed(at time.Duration) bool {
	return w.narrowed.length() > 0 && span{w.narrowed.from, w.narrowed.to + remeasureWithin}.holds(at)
}

// wasBusy reports whether, around a time, an edge's core was 90% used or its path three quarters, a node kept a door waiting
// because of a fault, or seats were reserved for offers that never connect.
func (w *world) wasBusy(at time.Duration) bool {
	around := span{at - evidenceBefore, at + evidenceAfter}
	loaded := func(s second) bool {
		return around.holds(s.at) && slices.ContainsFunc(s.edges, func(e edgeSecond) bool { return e.busy > 0.9 || max(e.bits, e.packets) > 0.75 || e.statedBits > 0.75 })
	}
	return slices.ContainsFunc(w.seconds, loaded) ||
		slices.ContainsFunc(w.faults, func(f fault) bool { return span{around.from, at}.overlaps(span{f.from, f.until}) }) ||
		slices.ContainsFunc(w.viewers, func(v *watcher) bool { return v.mute && v.offersIn(span{around.from, at}) > 0 })
}
