package sim

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"spillway.example/spillway/internal/control/signal"
)

// A refusal is compared with what the machines measured from so long before it, to so long after.
const evidenceBefore, evidenceAfter = 4 * time.Second, 2 * time.Second

// checkReasons holds the refusals for want of room or time to what the machines measured.
func (w *world) checkReasons() {
	wasNarrow := func(s setback) bool { return w.narrowed.holds(s.at) }
	for _, check := range []struct {
		reason   signal.Reason
		borneOut func(setback) bool
	}{
		{signal.Full, wasNarrow},
		{signal.Measuring, wasNarrow},
		{signal.Busy, w.wasBusy},
	} {
		w.expect(w.viewers, 0, fmt.Sprintf("P4: told %q although there was room", check.reason), func(v *watcher) bool {
			return slices.ContainsFunc(v.setbacks, func(s setback) bool {
				return s.reason == string(check.reason) && w.hadRoom(s.at, w.wasFullUnmeasured) && !check.borneOut(s)
			})
		})
	}
	w.checkQueues()
	w.checkTurns()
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

// declaredJoins returns how many viewers a second each edge must admit while others are queued (docs/run/capacity.md).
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

// wasBusy reports whether "busy" was true although an edge had room. With a limit, offers that never connect must have held seats
// at every such edge. Without one, it says only that the door had no time.
func (w *world) wasBusy(s setback) bool {
	if s.limit == "" {
		return w.doorWasKept(s)
	}
	lately := span{s.at - evidenceBefore, s.at + freeze}
	return !w.hadRoom(s.at, func(edge *server, at time.Duration) bool {
		return w.wasFullUnmeasured(edge, at) || slices.ContainsFunc(w.viewers, func(v *watcher) bool {
			return slices.ContainsFunc(v.unused, func(seat session) bool { return seat.edge == edge.name && lately.holds(seat.granted) })
		})
	})
}

// doorWasKept reports whether, while a door had an offer, its own node was used up or under a fault, or the offer waited for a node that was.
func (w *world) doorWasKept(s setback) bool {
	meanwhile := span{s.asked, s.at}
	return slices.ContainsFunc(w.servers(), func(node *server) bool {
		return (node == s.door || meanwhile.length() >= time.Second) &&
			(w.failedIn(node, meanwhile) || slices.Contains(w.edges, node) && w.wasUsedUp(node, s.at))
	})
}

// checkTurns bounds what a queue explains. Nobody is still "queued" once the edges, at their declared rate, could have admitted
// all who were waiting when it was first told so. It may have been told to stay away for longestTurn beyond that.
func (w *world) checkTurns() {
	const longestTurn = 6 * time.Second * 5 / 4
	w.expect(w.viewers, 0, `P4: still "queued" after its turn`, func(v *watcher) bool {
		var first time.Duration
		for _, s := range v.setbacks {
			if s.reason != string(signal.Queued) {
				first = 0
				continue
			}
			if first == 0 || len(v.framesIn(span{first, s.at})) > 0 {
				first = s.at
			}
			if overdue := s.at - first - longestTurn; overdue > 0 {
				ahead := w.viewers.count(func(other *watcher) bool { return span{other.came, other.left}.holds(first) && !other.watchesAt(first) })
				if overdue.Seconds()*w.layout.declaredJoins() > float64(ahead) {
					return true
				}
			}
		}
		return false
	})
}
