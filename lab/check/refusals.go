package check

import (
	"slices"

	"spillway.example/spillway/lab/record"
)

const (
	// recovery is how long a node that was woken or restarted may take to serve again.
	recovery = 10 * record.Second
	// newsDelay is how old a front door's knowledge of seats and senders may be.
	newsDelay = 3 * record.Second
	// hiddenSeats is the share of seats that offers still connecting may hold, unseen by the record.
	hiddenSeats = 0.02
	// saturation is the share of its cores that an edge must be using to say that it has none to spare.
	saturation = 0.9
	// linkShare is the same for its link's rate. A mean cannot come nearer, since a keyframe falls due for all viewers at once.
	linkShare = 0.75
)

// seating holds, for each edge, how many viewers sat there at some time in each second.
type seating map[string]record.Series

func seat(viewers []record.Viewer) seating {
	seats := seating{}
	for i := range viewers {
		eachStay(&viewers[i], func(s *record.Session, stay record.Span) {
			series := seats[s.Edge]
			for at := stay.From / record.Second * record.Second; at <= stay.To; at += record.Second {
				series.Add(at, 1)
			}
			seats[s.Edge] = series
		})
	}
	return seats
}

// eachStay visits the viewer's admitted sessions, the last first.
func eachStay(v *record.Viewer, visit func(*record.Session, record.Span)) {
	until := v.To
	for i := len(v.Sessions) - 1; i >= 0; i-- {
		if s := &v.Sessions[i]; s.Admitted != record.Never {
			visit(s, record.Span{From: s.Admitted, To: until})
			until = s.Admitted
		}
	}
}

// judgeRefusals holds every reason that the viewer was given to P4's demand that it be true.
func (t *trial) judgeRefusals(v *record.Viewer) {
	for i, s := range v.Sessions {
		for _, r := range s.Refusals {
			// A node under a fault may truly say that it cannot serve. That breaks
			// no promise in itself, but while others can, the viewer's clock runs on.
			localTrouble := aboutOneNode(r.Reason) &&
				t.faultDuring(r.Widen(recovery, 0), record.EdgeDead, record.EdgeDrain, record.RelayDead, record.OriginDead)
			if !localTrouble && !t.isTrue(v, i, r) {
				t.violate(FirstFrame, blame(v, r.From, "", 0, "refused as %q until %v, though its streams were live and there was room", r.Reason, r.To))
			}
		}
		for _, stream := range s.NotLive {
			if t.live(stream, s.Admitted) {
				t.violate(FirstFrame, blame(v, s.Admitted, stream, 0, "told that the stream was not live while it was"))
			}
		}
	}
}

func aboutOneNode(reason string) bool {
	return reason == "draining" || reason == "unfed" || reason == "unavailable"
}

// isTrue reports whether the record bears out a run of refusals, at both its ends.
func (t *trial) isTrue(v *record.Viewer, session int, r record.Refusal) bool {
	_, moving := edgeAt(v, v.Sessions[session].Asked)
	trueAt := func(at record.Millis) bool {
		switch {
		case r.Reason == "not-live":
			return !slices.ContainsFunc(v.Lines, func(l record.Line) bool { return t.live(l.Stream, at) })
		case r.Reason == "full" || aboutOneNode(r.Reason):
			return !t.hasRoom(at, moving, r.Limit)
		}
		return false // the lab's viewers hold valid tokens and make valid offers
	}
	return trueAt(r.From) && trueAt(r.To)
}

// live reports whether a stream had been on its way to the edges for long enough that all should know.
func (t *trial) live(stream string, at record.Millis) bool {
	// A sender takes a moment to notice that its origin is dead, and believes meanwhile that it is sending.
	return sentThroughout(t.sender(stream), record.Span{From: at - newsDelay, To: at}) &&
		t.originDeath(record.Span{From: at - newsDelay, To: at}) == nil && t.fed(at)
}

// fed reports whether a path from origins to edges stood.
func (t *trial) fed(at record.Millis) bool {
	tierStood := func(size int, effect record.Effect) bool {
		named, unnamed := t.down(at, effect)
		return size == 0 || len(named)+unnamed < size
	}
	return tierStood(t.fleet.Origins, record.OriginDead) && tierStood(t.fleet.Relays, record.RelayDead)
}

// hasRoom reports whether healthy edges had seats to spare for a newcomer, or for a moving viewer.
// The seats of an edge that has used up what the refusal names as its limit do not count.
func (t *trial) hasRoom(at record.Millis, moving bool, limit string) bool {
	if !t.fed(at) {
		return false
	}
	seats := t.seats()
	if moving && t.fleet.Seats > 0 {
		seats += seats / 4
	}
	named, unnamed := t.down(at, record.EdgeDead, record.EdgeDrain)
	healthy := max(1, t.fleet.Edges) - len(named) - unnamed
	free, lately := int64(healthy)*seats, record.Span{From: at - newsDelay, To: at + record.Second}
	for edge, series := range t.seating {
		switch {
		case named[edge]:
		case limit == "processor" && t.saturated(edge, lately), limit == "bitrate" && t.linkFull(edge, lately):
			free -= seats
		default:
			free -= min(seats, series.During(lately).Peak())
		}
	}
	return healthy > 0 && float64(free) > hiddenSeats*float64(int64(healthy)*seats)
}

// saturated reports whether the operating system charged an edge for nearly all of the cores that it had to itself, in some second of a span.
func (t *trial) saturated(edge string, span record.Span) bool {
	return slices.ContainsFunc(t.Nodes, func(n record.Node) bool {
		return n.Name == edge && n.Cores > 0 && float64(n.CPU.During(span).Peak()) >= saturation*float64(n.Cores)*float64(record.Second)
	})
}

// linkFull reports whether, in some second of a span, an edge's viewers were sent so much that one more would not have fitted its link.
func (t *trial) linkFull(edge string, span record.Span) bool {
	sent := 8 * float64(t.Tally.Traffic[edge].During(span).Peak())
	each := sent / float64(max(1, t.seating[edge].During(span).Peak()))
	return t.fleet.EdgeRate > 0 && sent+each >= linkShare*float64(t.fleet.EdgeRate)
}

// seats returns what an edge can hold: what the operator says, or else the most that one was seen to hold.
func (t *trial) seats() int64 {
	if t.fleet.Seats > 0 {
		return int64(t.fleet.Seats)
	}
	seats := int64(1)
	for _, series := range t.seating {
		seats = max(seats, series.Peak())
	}
	return seats
}

// down returns the nodes that faults with the given effects had put out of service, or that were still recovering.
func (t *trial) down(at record.Millis, effects ...record.Effect) (named map[string]bool, unnamed int) {
	named = map[string]bool{}
	for _, f := range t.Faults {
		if !slices.Contains(effects, f.Effect) || !f.Widen(0, recovery).Contains(at) {
			continue
		}
		unnamed += max(0, f.Count-len(f.Nodes))
		for _, node := range f.Nodes {
			named[node] = true
		}
	}
	return named, unnamed
}
