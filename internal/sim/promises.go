package sim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/overload"
)

// The promises' limits (docs/start/promises.md). P1 to P3 are checked as frames and requests arrive.
const (
	startWithin  = 3 * time.Second // P4
	resumeWithin = 5 * time.Second // P5
	longestStall = 3 * time.Second // P6
	furthestLag  = time.Second     // P6
	// silentSeat is how long a viewer that has gone may keep its seat.
	silentSeat = 2 * time.Second
	// statedConnections is the new HTTPS connections a second up to which a door of one core answers each.
	statedConnections = 300
	// catchUp is how long a viewer may take to reach live after a start or a stall.
	catchUp = 5 * time.Second
)

// checkPromises holds the whole run to P4, P5 and P6.
func (w *world) checkPromises() {
	w.expect(w.viewers, 0, "P4: neither a picture nor a reason in 3 s", func(v *watcher) bool {
		wait := span{v.came, v.came + startWithin}
		return wait.to < min(v.left, now()) && len(v.framesIn(wait)) == 0 && !v.toldWhyIn(wait) && !w.feedFailedIn(wait) && !w.knewItsEdgeFailedIn(v, wait)
	})
	w.expect(w.viewers, 0, "P4: neither a picture nor a reason in 3 s of asking again", func(v *watcher) bool {
		wait := span{v.came, min(v.left, now())}
		if len(v.frames) > 0 {
			wait.to = v.frames[0].at
		}
		return v.toldWhyIn(span{v.came, v.came + startWithin}) && !w.reasonsCover(v, wait, v.came+startWithin, w.stopsTheClock)
	})
	w.checkReasons()
	w.expect(w.viewers, 0, "P5 or P6: a long gap without a reason", func(v *watcher) bool {
		for gap := range v.gaps() {
			if gap.length() <= longestStall {
				continue
			}
			if !w.reasonsCover(v, gap, w.resumeBy(v, gap), w.stopsTheClock) {
				return true
			}
		}
		return false
	})
	w.checkFailovers()
	w.expect(w.viewers, 0, "P6: over 1 s behind live", w.drifts)
}

// checkFailovers lets a refusal excuse a failover only if no edge had room. Each reason is a failure of its own, so that a known issue can name it.
func (w *world) checkFailovers() {
	told := map[*watcher]string{}
	for _, v := range w.viewers {
		for gap := range v.gaps() {
			if gap.length() <= longestStall || !w.failedIn(w.edge(v.edgeAt(gap.from)), span{gap.from - freeze, gap.from + freeze}) {
				continue
			}
			if due := w.resumeBy(v, gap); w.reasonsCover(v, gap, due, w.stopsTheClock) && !w.reasonsCover(v, gap, due, w.excusesAFailover) {
				told[v] = v.setbacks[slices.IndexFunc(v.setbacks, func(s setback) bool { return gap.holds(s.at) && !w.excusesAFailover(s) })].reason
			}
		}
	}
	for _, reason := range slices.Compact(slices.Sorted(maps.Values(told))) {
		w.expect(w.viewers, 0, fmt.Sprintf("P5: refused in a failover as %q although there was room", reason), func(v *watcher) bool { return told[v] == reason })
	}
}

// reasonsCover reports whether a wait ended when it was due. Each reason that counts, and comes in time, puts that off until 3 s
// after the viewer's next offer. So a refusal explains the wait that it asks for, and no more.
func (w *world) reasonsCover(v *watcher, wait span, due time.Duration, counts func(setback) bool) bool {
	first := due
	for _, s := range v.setbacks {
		if due >= wait.to || s.at > due {
			break
		}
		if s.at < wait.from || s.reason == "" || !counts(s) {
			continue
		}
		if s.door == nil {
			return true // a client gives its own reason once for each wait
		}
		if next, _ := slices.BinarySearch(v.offers, s.at); next < len(v.offers) {
			due = max(due, v.offers[next]+startWithin)
		} else if i := slices.IndexFunc(v.sessions, func(seat session) bool { return seat.granted >= s.at }); i >= 0 {
			due = max(due, v.sessions[i].granted+startWithin) // an earlier offer was granted before the next was due
		} else {
			return true // it has not asked again, and no other offer was under way
		}
		due = max(due, s.at+startWithin)
	}
	last := span{due - startWithin, due}
	return wait.to <= due || due > first && (w.feedFailedIn(last) || w.knewItsEdgeFailedIn(v, last))
}

// stopsTheClock reports whether a reason is about the fleet. A door that has no time leaves the viewer free to ask another.
func (w *world) stopsTheClock(s setback) bool {
	return s.reason != string(signal.Busy) || s.limit != "" || !w.hadRoom(s.at, w.wasFullUnmeasured)
}

// excusesAFailover reports whether a viewer whose edge has failed could not have been served when it was refused.
func (w *world) excusesAFailover(s setback) bool {
	return s.door == nil || w.feedFailedIn(span{s.at - evidenceBefore, s.at}) ||
		!slices.ContainsFunc(w.edges, func(edge *server) bool { return !w.wasUsedUp(edge, s.at) })
}

// knewItsEdgeFailedIn reports whether a viewer said "no-connection" in a span, while the edge of its last session was under a fault
// and no other had ample room, as hadRoom has it. If one had, it was owed a picture, as it is when it is told "full".
func (w *world) knewItsEdgeFailedIn(v *watcher, wait span) bool {
	return slices.ContainsFunc(v.setbacks, func(s setback) bool {
		refusal, ok := errors.AsType[*dial.RefusedError](s.err)
		if !ok || refusal.Reason != dial.NoConnection || !wait.holds(s.at) {
			return false
		}
		seat := v.sessions[0]
		for _, later := range v.sessions {
			if later.granted <= s.at {
				seat = later
			}
		}
		return w.failedIn(w.edge(seat.edge), span{seat.granted, s.at}) && !w.hadRoom(s.at, nil)
	})
}

// hadRoom reports whether, for some seconds around a time, an edge was in service, used under half of all that it has,
// and had two seats free. A hedged offer may hold one for a moment. Edges of which except holds are left out, if it is given.
func (w *world) hadRoom(at time.Duration, except func(*server, time.Duration) bool) bool {
	const before, after = 4, 2
	n := int(at / time.Second)
	around := w.seconds[max(n-before, 0):min(n+after, len(w.seconds))]
	for i, edge := range w.edges {
		if !w.failedIn(edge, span{around[0].at, around[len(around)-1].at}) && !slices.ContainsFunc(around, func(s second) bool {
			e := s.edges[i]
			return e.down || max(e.busy, e.bits, e.packets) > 0.5 || w.layout.seats > 0 && e.seated+1 >= w.layout.seats
		}) && (except == nil || !except(edge, at)) {
			return !w.joinsMayFillPath(at)
		}
	}
	return false
}

// wasFullUnmeasured reports whether those who played on an edge at a moment had its seats, or need over half its processor even on the lowest layer,
// and no whole second could show it, because some of them left or the run ended first.
func (w *world) wasFullUnmeasured(edge *server, at time.Duration) bool {
	playing := w.viewers.where(func(v *watcher) bool {
		return v.left > at && v.edgeAt(at) == edge.name && len(v.framesIn(span{at - freeze, at + freeze})) > 0
	})
	measuredBy := at.Truncate(time.Second) + time.Second
	if now() >= measuredBy && !slices.ContainsFunc(playing, func(v *watcher) bool { return v.left < at+time.Second }) {
		return false
	}
	l := w.layout
	if seated := func(v *watcher) bool { return v.left > at && v.edgeAt(at) == edge.name }; l.seats > 0 && w.viewers.count(seated)+1 >= l.seats {
		return true
	}
	sends := 1 / max(l.stream.interval(), overload.LongestTick).Seconds()
	each := w.network.Thinning * (sends*l.costs.Send.Seconds() + float64(l.stream.bitrates[0])/8000*l.costs.Kilobyte.Seconds())
	return each*float64(len(playing)) > 0.5
}

// joinsMayFillPath reports whether offers had lately come to edges with a limited path. A refusal cannot be
// judged then: here their packets are thinned, but an edge must price them at their real size.
func (w *world) joinsMayFillPath(at time.Duration) bool {
	const few = 4 // for each edge
	offers := 0
	for _, v := range w.viewers {
		offers += v.offersIn(span{at - 2*time.Second, at})
	}
	return w.layout.path.Bitrate+w.layout.path.Packets > 0 && offers > few*len(w.edges)
}

// doorsAreSwamped reports whether the doors have lately had more new HTTPS connections than they promise to answer.
// Only then is a reason of the client's own a true one, since no viewer's link is thin here.
func (w *world) doorsAreSwamped() bool {
	lately := span{now() - startWithin - time.Second, now()}
	return w.layout.https && w.viewers.count(func(v *watcher) bool { return lately.holds(v.came) }) > statedConnections*len(w.edges)
}

// resumeBy returns when a gap must end: 3 s after it began, or 5 s after a fault that caused it.
func (w *world) resumeBy(v *watcher, gap span) time.Duration {
	due := gap.from + longestStall
	for _, f := range w.faults {
		its := f.server.role != "edge" || f.server.name == v.edgeAt(f.from)
		if its && (span{f.from, f.until}).overlaps(span{gap.from - freeze, due}) {
			due = max(due, f.from+resumeWithin)
			if f.total {
				due = max(due, f.until+resumeWithin)
			}
		}
	}
	return due + w.skipped
}

// feedFailedIn reports whether nothing could have been served at some time in the span.
func (w *world) feedFailedIn(s span) bool {
	return slices.ContainsFunc(w.faults, func(f fault) bool { return f.total && s.overlaps(span{f.from, f.until}) })
}

// drifts reports whether a viewer stayed behind live for longer than catching up takes.
func (w *world) drifts(v *watcher) bool {
	var liveAt time.Duration
	for i, frame := range v.frames {
		lag := frame.at - time.Duration(frame.number)*w.layout.stream.interval()
		if i == 0 || lag <= furthestLag || frame.at-v.frames[i-1].at > freeze {
			liveAt = frame.at
		}
		if frame.at-liveAt > catchUp {
			return true
		}
	}
	return false
}
