package check

import (
	"slices"

	"spillway.example/spillway/lab/record"
)

// P5 has two exceptions besides the excuses: time in which the surviving edges have no room,
// and a client that never asks again whose session no backup covers. See journal/strict-failover.md.

// holdFailover holds the wait of a dead edge's viewer to P5.
func (t *trial) holdFailover(w wait, death *record.Fault) {
	if w.stall.To <= w.from+w.limit {
		return
	}
	if w.viewer.NeverAsks && !t.covered(w.viewer, death) {
		t.excuse(Resume, Uncovered)
		return
	}
	// The clock stands still only while the viewer has a true reason and there is no room. Neither is enough alone.
	edge, _ := edgeAt(w.viewer, death.From)
	if from := min(t.afterTrueRefusals(w).from, t.roomFrom(edge, w)); from > w.from {
		if w.from, w.since = from, "the surviving edges had room for it"; w.stall.To <= w.from+w.limit {
			t.excuse(Resume, NoRoom)
		}
	}
	t.hold(w)
}

// longestRestart is how long an edge may stay away, and still be expected to stand by again for its sessions.
const longestRestart = 15 * record.Second

// covered reports whether the session that a viewer had at a death was on UDP, and had a backup that survived.
func (t *trial) covered(v *record.Viewer, death *record.Fault) bool {
	var session *record.Session
	var granted record.Millis // when its backups got its keys
	for i := range v.Sessions {
		if s := &v.Sessions[i]; s.Admitted <= death.From {
			if session = s; !s.Migrated {
				granted = s.Admitted
			}
		}
	}
	if session == nil || v.TCP || t.wasAborted(v) {
		return false
	}
	return slices.ContainsFunc(session.Backups, func(backup string) bool {
		return !slices.ContainsFunc(t.Faults, func(f record.Fault) bool {
			out := f.Widen(0, recovery).Overlaps(aftermath(death)) || f.EndsProcess && f.Length() > longestRestart && granted <= f.From && f.From <= death.From
			return out && (f.Effect == record.EdgeDead || f.Effect == record.EdgeDrain) && slices.Contains(f.Nodes, backup)
		})
	})
}

// roomQuestion asks whether there was room for the viewers of a dead edge, throughout the second that ends at a moment.
type roomQuestion struct {
	deadEdge string
	at       record.Millis
}

// roomFrom returns the first moment of a wait after which the surviving edges had room until the wait ended or passed its limit.
func (t *trial) roomFrom(deadEdge string, w wait) record.Millis {
	if t.roomAnswers == nil {
		t.roomAnswers, t.lowestCost = map[roomQuestion]bool{}, t.meanLowestCost()
	}
	for at := (w.from/record.Second + 1) * record.Second; at <= min(w.stall.To, w.from+w.limit); at += record.Second {
		room, known := t.roomAnswers[roomQuestion{deadEdge, at}]
		if !known {
			d := demand{Span: record.Span{From: at - record.Second, To: at}, moving: true, limit: lowestLayers, reach: t.fleet.Reach[deadEdge]}
			room = t.hasRoom(d, func(string) bool { return false })
			t.roomAnswers[roomQuestion{deadEdge, at}] = room
		}
		if !room {
			w.from = at
		}
	}
	return w.from
}

// fullAtLowestLayers reports whether an edge lacked the bits, packets or processor time for one more viewer's lowest layers.
// Handshakes and catch-ups fill a core or a path too, so an edge that later held many more viewers was only slow to admit them.
func (t *trial) fullAtLowestLayers(edge string, span record.Span) bool {
	seated := float64(t.seating[edge].During(span).Peak())
	if seated < seenShare*float64(t.seating[edge].During(record.Span{From: span.From, To: record.Never}).Peak()) {
		return false
	}
	lowestFillLink := (seated+1)*t.lowestCost >= linkShare*float64(t.fleet.EdgeRate)
	return lowestFillLink && t.linkFull(edge, span) || t.pathFull(edge, span) || t.saturated(edge, span)
}

// meanLowestCost returns what a viewer's lowest layers and audio count against --max-mbit, in bit/s, averaged over the audience.
func (t *trial) meanLowestCost() float64 {
	const audioPacketRate = 50
	cost := func(rate int, packets int64) float64 {
		return max(wireOverhead*float64(rate), float64(8*leastDatagram*packets))
	}
	byStream := map[string]float64{}
	for stream, s := range t.senders {
		if len(s.Layers) > 0 {
			byStream[stream] = cost(s.Layers[0].Rate, s.Layers[0].Frames.During(record.Span{From: record.Second, To: record.Never}).Peak())
		}
		if s.Audio > 0 {
			byStream[stream] += cost(s.Audio, audioPacketRate)
		}
	}
	var sum float64
	for i := range t.Viewers {
		for _, line := range t.Viewers[i].Lines {
			sum += byStream[line.Stream]
		}
	}
	return sum / float64(max(1, len(t.Viewers)))
}

// measureCoverage counts the viewers of dead edges whose sessions no backup covered.
// One who never asks again always needs a backup. In a fleet that migrates so do the others, unless they are on TCP or every edge has died.
// A viewer whose handshake was aborted is uncovered, but is left out of the share, since it had no session to cover.
func (t *trial) measureCoverage(r readings) {
	var needing, covered, uncovered float64
	for i := range t.Faults {
		death := &t.Faults[i]
		total := t.allEdgesDie(death)
		for j := range t.Viewers {
			if v := &t.Viewers[j]; death.Effect == record.EdgeDead && (t.fleet.Migrates || v.NeverAsks) && Struck(death, v) {
				is := t.covered(v, death)
				needing += oneIf(is || (v.NeverAsks || !v.TCP && !total) && !t.wasAborted(v))
				covered, uncovered = covered+oneIf(is), uncovered+oneIf(!is)
			}
		}
	}
	if needing > 0 {
		r["covered"] = covered / needing
	}
	if covered+uncovered > 0 {
		r["uncovered"] = uncovered
	}
}

// allEdgesDie reports whether every edge dies within a second of a death.
func (t *trial) allEdgesDie(death *record.Fault) bool {
	dead := map[string]bool{}
	for i := range t.Faults {
		if f := &t.Faults[i]; f.Effect == record.EdgeDead && max(f.From-death.From, death.From-f.From) <= record.Second {
			for _, node := range f.Nodes {
				dead[node] = true
			}
		}
	}
	return len(dead) == t.fleet.Edges
}

// askedDuring reports whether the viewer sent an offer for another session, or had one granted, within a span.
func askedDuring(v *record.Viewer, span record.Span) bool {
	return slices.ContainsFunc(v.Sessions[1:], func(s record.Session) bool {
		return !s.Migrated && (span.Contains(s.Asked) || span.Contains(s.Admitted))
	})
}

// longestSilence returns the longest gap in the viewer's audio that overlaps a span, and whether it has had any audio.
// A wait for its first audio counts from the start of the span.
func longestSilence(v *record.Viewer, span record.Span) (longest record.Millis, hasAudio bool) {
	for _, line := range v.Lines {
		longest, hasAudio = max(longest, line.FirstAudio-span.From), hasAudio || line.FirstAudio != 0
		for _, silence := range line.Silences {
			if silence.Overlaps(span) {
				longest = max(longest, silence.Length())
			}
		}
	}
	return longest, hasAudio
}
