package check

import (
	"cmp"
	"maps"
	"slices"

	"spillway.example/spillway/lab/record"
)

const (
	// newsDelay is how old a front door's knowledge of senders, strain and other nodes may be.
	newsDelay = 3 * record.Second
	// busyWait is how long a door keeps an offer waiting before it may call itself busy.
	busyWait = record.Second
)

// judgeRefusals holds every reason that the viewer was given to P4's demand that it be true.
func (t *trial) judgeRefusals(v *record.Viewer) {
	for i, s := range v.Sessions {
		for _, r := range s.Refusals {
			if !t.isTrue(v, i, r) && !t.isTrueOfItsDoor(v, i, r) {
				t.violate(FirstFrame, blame(v, r.From, "", 0, "refused as %q%s until %v, though %s", r.Reason, t.byWhom(r), r.To, t.rebuttal(v, i, r)))
			}
		}
		for _, stream := range s.NotLive {
			if t.live(stream, s.Admitted) {
				t.violate(FirstFrame, blame(v, s.Admitted, stream, 0, "told that the stream was not live while it was"))
			}
		}
	}
}

func (t *trial) isTrue(v *record.Viewer, session int, r record.Refusal) bool {
	return t.rebuttal(v, session, r) == ""
}

// rebuttal returns what the record holds against a refusal as a statement about all the edges that its door may use, if anything.
func (t *trial) rebuttal(v *record.Viewer, session int, r record.Refusal) string {
	for _, d := range t.demands(v, session, r) {
		switch r.Reason {
		case "not-live":
			if slices.ContainsFunc(v.Lines, func(l record.Line) bool { return t.live(l.Stream, d.To) }) {
				return "a stream of its was live"
			}
		case "full", "unavailable":
			if t.hasRoom(d, func(string) bool { return false }) {
				return "there was room"
			}
		case "measuring":
			if d.limit = unmeasured; t.hasRoom(d, func(string) bool { return false }) {
				return "an edge had room, and nothing to measure"
			}
		case "queued":
			if d.limit = queued; t.hasRoom(d, func(string) bool { return false }) {
				return "an edge with room admitted viewers below its declared rate"
			}
			if !slices.ContainsFunc(slices.Collect(maps.Keys(t.holdings.admissions)), func(edge string) bool { return t.admittingAt(edge, d.lately()) }) {
				return "no edge admitted viewers at its declared rate"
			}
			if d.To > t.turnOf(v.Sessions[session], d.To) {
				return "the queue that it had met could have been served by then"
			}
		case "busy":
			if d.limit == "joins" { // they are held back by the path as well as by the processor
				d.limit = queued
			}
			d.limit, d.reserved = cmp.Or(d.limit, "processor"), t.heldByBadViewers(d.Span)
			if door := t.nodeBehind(r.Door); t.hasRoom(d, func(string) bool { return false }) && (door == "" || !t.saturated(door, d.lately())) {
				return "there was room, and the door had time"
			}
		case "unfed", "draining":
			if healthy, _ := t.healthyEdges(d.To, d.reach); healthy > 0 {
				return "an edge was fed and in service"
			}
		default:
			return "its token and its offer were good"
		}
	}
	return ""
}

// heldByBadViewers returns how many seats misbehaving viewers, who are not in the record, may have held during a span.
// One that never connects asks again within P4's limit, and each of its seats is kept until it counts as abandoned.
func (t *trial) heldByBadViewers(span record.Span) (seats int64) {
	for _, f := range t.Faults {
		if f.Effect == record.BadViewers && f.Overlaps(span.Widen(abandoned, 0)) {
			seats += int64(f.Viewers) * int64(abandoned/firstFrameLimit+1)
		}
	}
	return seats
}

// turnOf returns until when a search may hear "queued", as of a moment. By then one edge, at its declared rate, could have admitted
// all who were asking when it first heard so, and it has come back from the longest wait that a door asks for.
func (t *trial) turnOf(s record.Session, at record.Millis) record.Millis {
	const longestWait = 6 * record.Second * 5 / 4
	first := s.Refusals[slices.IndexFunc(s.Refusals, func(r record.Refusal) bool { return r.Reason == queued })].From
	for _, r := range s.Refusals {
		if r.Reason != queued && r.From < at { // the queue did not move meanwhile
			first = max(first, r.To+longestWait)
		}
	}
	ahead := t.holdings.asking.peak(record.Span{From: first, To: first})
	return first + longestWait + record.Millis(float64(ahead)/t.declaredRate()*float64(record.Second))
}

// demands returns the request behind a refusal, or those at both ends of a run.
func (t *trial) demands(v *record.Viewer, session int, r record.Refusal) (ends []demand) {
	// A mover is a viewer that has played. One whose first session came to nothing is still a newcomer.
	moving := slices.ContainsFunc(v.Lines, func(l record.Line) bool { return !l.Start.Open && l.Start.To <= v.Sessions[session].Asked })
	for _, at := range slices.Compact([]record.Millis{r.From, r.To}) {
		ends = append(ends, demand{Span: record.Span{From: at - r.Took, To: at}, moving: moving, limit: r.Limit, reach: t.fleet.Reach[t.nodeBehind(r.Door)]})
	}
	return ends
}

// isTrueOfItsDoor reports whether a fault explains why this door could not help while others could.
// That breaks no promise in itself, but the viewer's clock runs on.
func (t *trial) isTrueOfItsDoor(v *record.Viewer, session int, r record.Refusal) bool {
	door, asked := t.nodeBehind(r.Door), r.Widen(r.Took, 0)
	for _, f := range t.Faults {
		outage := slices.Contains([]record.Effect{record.EdgeDead, record.EdgeDrain, record.RelayDead, record.OriginDead}, f.Effect) &&
			f.Overlaps(r.Widen(recovery, 0))
		struck := door == "" || len(f.Nodes) == 0 || slices.Contains(f.Nodes, door) // as far as the record can tell
		switch {
		case (r.Reason == "unavailable" || r.Reason == "busy") && outage && (struck || r.Took >= busyWait):
			return true
		case r.Reason == "unfed" && outage && struck && asked.Widen(newsDelay, 0).Contains(f.To):
			return true // it may have just started, and know of no other node yet
		}
	}
	cutOff := func(edge string) bool {
		return slices.ContainsFunc(t.Faults, func(f record.Fault) bool {
			return f.Effect == record.CallsCut && f.Widen(0, newsDelay).Overlaps(asked) &&
				(door == "" || slices.Contains(f.Nodes, door) != slices.Contains(f.Nodes, edge))
		})
	}
	return r.Reason == "unavailable" && !slices.ContainsFunc(t.demands(v, session, r), func(d demand) bool { return t.hasRoom(d, cutOff) })
}

// nodeBehind returns the name of the node that has a front door, or "" if the record does not tell.
func (t *trial) nodeBehind(door string) string {
	if i := slices.IndexFunc(t.Nodes, func(n record.Node) bool { return n.Door == door }); i >= 0 && door != "" {
		return t.Nodes[i].Name
	}
	return ""
}

func (t *trial) byWhom(r record.Refusal) string {
	if name := t.nodeBehind(r.Door); name != "" {
		return " by " + name
	}
	return ""
}

// live reports whether a stream had been on its way to the edges for long enough that all should know.
func (t *trial) live(stream string, at record.Millis) bool {
	// A sender takes a moment to notice that its origin is dead, and believes meanwhile that it is sending.
	return sentThroughout(t.sender(stream), record.Span{From: at - newsDelay, To: at}) &&
		t.originDeath(record.Span{From: at - newsDelay, To: at}) == nil && t.fed(at)
}
