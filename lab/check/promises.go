package check

import (
	"fmt"
	"slices"

	"spillway.example/spillway/lab/record"
)

const (
	firstFrameLimit = 3 * record.Second // P4
	resumeLimit     = 5 * record.Second // P5
	stallLimit      = 3 * record.Second // P6

	// keyframeTrip is how long a keyframe that was waited for may take to be shown.
	keyframeTrip = record.Second
	// steadyPlay is how long a picture must have been back for a failover to be over.
	steadyPlay = record.Second
	// inFlight is how far a fault's moment and the last frame before it can lie apart.
	inFlight = record.Second / 2
)

// wait is a time without a picture, and the promise that limits it.
type wait struct {
	promise PromiseID
	viewer  *record.Viewer
	stream  string
	stall   record.Stall
	from    record.Millis // when the promise's clock started
	since   string        // what happened then
	limit   record.Millis
	joining bool // it can start from a cached keyframe, so it needs no new one
}

func (t *trial) judgeViewer(v *record.Viewer) {
	t.judgeFlaws(v)
	t.judgeRefusals(v)
	for i := range v.Lines {
		line := &v.Lines[i]
		t.judgeStart(v, line)
		if !line.Start.Open {
			t.promise(NoStall).Checked++
		}
		for _, gap := range line.Gaps {
			t.judgeGap(v, line.Stream, gap)
		}
		for _, late := range line.Late {
			t.judgeLateness(v, line, late)
		}
	}
	if v.Witness {
		t.judgeWitness(v)
	}
}

// judgeFlaws holds the viewer's frames to P1 and P2.
func (t *trial) judgeFlaws(v *record.Viewer) {
	id, unsorted := WholeChains, v.FlawCount
	for _, f := range v.Flaws {
		id = WholeChains
		if f.Kind == record.Repeat || f.Kind == record.Reorder {
			id = SenderOrder
		}
		t.violate(id, blame(v, f.At, f.Stream, f.Frame, "%s: %s", f.Class(), f.Detail))
		t.promise(id).Broken += f.More
		t.countFlaws(f.Class(), 1+f.More)
		unsorted -= 1 + f.More
	}
	if unsorted > 0 { // an older record has the kinds of only its first three
		t.promise(id).Broken += unsorted
		t.countFlaws("of no recorded kind", unsorted)
	}
}

func (t *trial) countFlaws(class string, count int) {
	if t.flaws == nil {
		t.flaws = map[string]int{}
	}
	t.flaws[class] += count
}

// judgeStart holds a line's first frame to P4.
func (t *trial) judgeStart(v *record.Viewer, line *record.Line) {
	t.promise(FirstFrame).Checked++
	t.holdUnlessTold(wait{
		promise: FirstFrame, viewer: v, stream: line.Stream, stall: line.Start,
		from: v.From, since: "its first request", limit: firstFrameLimit, joining: true,
	})
}

// judgeGap holds a gap to P5 if it was a failover, and otherwise to P6.
func (t *trial) judgeGap(v *record.Viewer, stream string, gap record.Stall) {
	w := wait{promise: NoStall, viewer: v, stream: stream, stall: gap, from: gap.From, since: "its last frame", limit: stallLimit}
	search := searchDuring(v, gap.Span)
	if search == nil && gap.Length() <= stallLimit {
		return
	}
	death, origin := t.edgeDeath(v, gap.Span), t.originDeath(gap.Span)
	switch {
	case death != nil:
		w.promise, w.from, w.since, w.limit = Resume, death.From, fmt.Sprintf("%q", death.Name), resumeLimit
	case origin != nil:
		w.from, w.since, w.limit = origin.From, fmt.Sprintf("%q", origin.Name), resumeLimit
	case askedDuring(v, gap.Span): // a migration is the fleet's own choice, and buys it no time
		w.promise, w.limit = Resume, resumeLimit
	}
	if w.promise == Resume {
		t.promise(Resume).Checked++
	}
	if death != nil {
		t.holdFailover(w, death)
	} else {
		t.holdUnlessTold(w)
	}

	if search != nil {
		t.promise(FirstFrame).Checked++
		w.promise, w.from, w.since, w.limit = FirstFrame, max(search.Asked, gap.From), "it asked to move", firstFrameLimit
		t.holdUnlessTold(w)
	}
}

// holdUnlessTold lets a true refusal end a wait, and the next request begin a new one.
func (t *trial) holdUnlessTold(w wait) {
	t.hold(t.afterOwnReason(t.afterTrueRefusals(t.afterOwnReason(w))))
}

// afterTrueRefusals moves the start of a wait to the request that followed each true refusal within its limit.
func (t *trial) afterTrueRefusals(w wait) wait {
	for i := range w.viewer.Sessions {
		session := &w.viewer.Sessions[i]
		for j, refusal := range session.Refusals {
			if refusal.To < w.from || refusal.From > min(w.stall.To, w.from+w.limit) || !t.isTrue(w.viewer, i, refusal) {
				continue
			}
			switch {
			case j+1 < len(session.Refusals):
				w.from = max(refusal.To, session.Refusals[j+1].From-session.Refusals[j+1].Took)
			case session.Retried >= refusal.To:
				w.from = session.Retried
			case session.Admitted != record.Never:
				w.from = refusal.To // another request was already under way
			default:
				w.from = record.Never // it never asked again
			}
			w.since = "it asked again"
		}
	}
	return w
}

// hold finds a wait within its limit, excused, or in breach.
func (t *trial) hold(w wait) {
	sender, end := t.sender(w.stream), w.stall.To
	deaf := !w.joining && slices.ContainsFunc(sender.Deaf, w.stall.Overlaps)
	whileSending := sendingTime(sender, record.Span{From: w.from, To: end})
	switch {
	case end <= w.from+w.limit:
	case whileSending <= w.limit:
		t.excuse(w.promise, SenderDown)
	case deaf && end <= nextKeyframe(sender, w.stall.From)+keyframeTrip:
		t.excuse(w.promise, NoKeyframe)
	case whileSending <= w.limit+t.explainedTime(w.viewer, w.stream, w.stall, record.Span{From: w.from, To: end}):
		t.excuse(w.promise, OwnLink)
	default:
		t.violate(w.promise, blame(w.viewer, w.from, w.stream, w.stall.Frame, "%s", w.describe()))
	}
}

func (w wait) describe() string {
	text := "no picture until"
	if w.stall.Open {
		text = "still no picture when it left,"
	}
	text += fmt.Sprintf(" %v after %s; the limit is %v", w.stall.To-w.from, w.since, w.limit)
	for _, s := range w.viewer.Sessions {
		if !w.stall.Contains(s.Asked) {
			continue
		}
		text += fmt.Sprintf("; asked at %v", s.Asked)
		for _, r := range s.Refusals {
			text += fmt.Sprintf(", refused %d times as %s", r.Count, r.Reason)
		}
		if s.Admitted != record.Never {
			text += fmt.Sprintf(", admitted to %q at %v", s.Edge, s.Admitted)
		}
		if s.Error != "" {
			text += " (" + s.Error + ")"
		}
	}
	return text
}

// judgeLateness allows a stale picture only while it catches up: after a join, a move or a stall.
func (t *trial) judgeLateness(v *record.Viewer, line *record.Line, late record.Stall) {
	catchingUp := late.From == line.Start.To ||
		slices.ContainsFunc(line.Gaps, func(gap record.Stall) bool { return gap.To == late.From }) ||
		slices.ContainsFunc(v.Sessions, func(s record.Session) bool { return settling(s).Contains(late.To) })
	switch {
	case catchingUp && late.Length() <= settleTime:
	case late.Length() < t.explainedTime(v, line.Stream, late, late.Widen(late.Behind, 0)):
		t.excuse(NoStall, OwnLink)
	default:
		t.violate(NoStall, blame(v, late.From, line.Stream, late.Frame, "up to %v behind live for %v; the limit is %v", late.Behind, late.Length(), liveLimit))
	}
}

// judgeWitness holds a witness to P7: it has nothing to ask for, and others' troubles do not freeze it.
func (t *trial) judgeWitness(v *record.Viewer) {
	t.promise(LossStays).Checked++
	if v.NACKed > 0 {
		t.violate(LossStays, blame(v, v.FirstNACK, "", 0, "it had to ask for %d packets, though its link lost none", v.NACKed))
	}
	for _, line := range v.Lines {
		for _, gap := range line.Gaps {
			disturbed := gap.Length() > freezeLimit && t.faultDuring(gap.Span, record.ViewerLoss, record.BadViewers)
			explained := !sentThroughout(t.sender(line.Stream), gap.Span) || t.senderStopped(line.Stream, gap.From) ||
				t.faultDuring(gap.Widen(inFlight, 0), record.EdgeDead, record.EdgeDrain, record.RelayDead, record.OriginDead, record.LinkLoss)
			if disturbed && !explained {
				t.violate(LossStays, blame(v, gap.From, line.Stream, gap.Frame, "frozen for %v by other viewers' troubles", gap.Length()))
			}
		}
	}
}

// senderStopped reports whether a stream's sender was told to stop at about a moment. A standby sends on, but takes a while to come on air.
func (t *trial) senderStopped(stream string, at record.Millis) bool {
	return slices.ContainsFunc(t.Faults, func(f record.Fault) bool {
		return f.Effect == record.SenderIdle && (f.Stream == "" || f.Stream == stream) && f.From-inFlight <= at && at <= f.From+inFlight
	})
}

// edgeDeath returns the latest fault that struck the viewer's edge during its stay there, and can have caused the gap.
func (t *trial) edgeDeath(v *record.Viewer, gap record.Span) (death *record.Fault) {
	for i := range t.Faults {
		f := &t.Faults[i]
		if f.Effect == record.EdgeDead && f.Widen(inFlight, inFlight).Overlaps(gap) && f.From < gap.To && Struck(f, v) && !outlived(f, v, gap) {
			death = f
		}
	}
	return death
}

// outlived reports whether the viewer had resumed at another edge since the death, and every picture
// had played there for a while, so that the gap is a new one. A frame or two is no resumption.
func outlived(death *record.Fault, v *record.Viewer, gap record.Span) bool {
	move := slices.IndexFunc(v.Sessions, func(s record.Session) bool {
		return death.From < s.Admitted && s.Admitted < gap.From && !slices.Contains(death.Nodes, s.Edge)
	})
	return move >= 0 && !slices.ContainsFunc(v.Lines, func(line record.Line) bool {
		since := record.Span{From: v.Sessions[move].Admitted, To: gap.From}
		played := since.Length()
		for _, earlier := range line.Gaps {
			played -= earlier.Within(since).Length()
		}
		return played < steadyPlay
	})
}

// originDeath returns the latest death of an origin that can have caused the gap.
func (t *trial) originDeath(gap record.Span) (death *record.Fault) {
	for i := range t.Faults {
		if f := &t.Faults[i]; f.Effect == record.OriginDead && gap.Widen(inFlight, 0).Contains(f.From) {
			death = f
		}
	}
	return death
}

// Struck reports whether a fault on edges hit the one that the viewer was on.
// If the lab does not know which were hit, it takes the viewer's move for a sign.
func Struck(f *record.Fault, v *record.Viewer) bool {
	edge, admitted := edgeAt(v, f.From)
	if !admitted || !v.Contains(f.From) {
		return false
	}
	if len(f.Nodes) == 0 {
		return searchDuring(v, aftermath(f)) != nil
	}
	return slices.Contains(f.Nodes, edge)
}

func (t *trial) faultDuring(span record.Span, effects ...record.Effect) bool {
	return slices.ContainsFunc(t.Faults, func(f record.Fault) bool {
		return slices.Contains(effects, f.Effect) && f.Overlaps(span)
	})
}

// searchDuring returns the first search for another edge that overlaps the span, or nil.
func searchDuring(v *record.Viewer, span record.Span) *record.Session {
	for i := 1; i < len(v.Sessions); i++ {
		if s := &v.Sessions[i]; span.Contains(s.Asked) || span.Contains(s.Admitted) {
			return s
		}
	}
	return nil
}

// edgeAt returns the edge that had last admitted the viewer at the given moment.
func edgeAt(v *record.Viewer, at record.Millis) (edge string, admitted bool) {
	for _, s := range v.Sessions {
		if s.Admitted <= at {
			edge, admitted = s.Edge, true
		}
	}
	return edge, admitted
}

// settling returns the time after a join or a move in which little is asked of a picture.
func settling(s record.Session) record.Span {
	if s.Admitted == record.Never {
		return record.Span{From: s.Asked, To: s.Asked + settleTime}
	}
	return record.Span{From: s.Asked, To: s.Admitted + settleTime}
}

func blame(v *record.Viewer, at record.Millis, stream string, frame int64, format string, args ...any) Violation {
	edge, _ := edgeAt(v, at)
	return Violation{
		At: at, Who: fmt.Sprintf("viewer %d (%s)", v.ID, v.Group), Edge: edge,
		Stream: stream, Frame: frame, What: fmt.Sprintf(format, args...),
	}
}
