package edge

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/transport"
)

// In a hand-over, an edge stops sending between two frames and tells a backup exactly where. The backup goes on with the next
// frame and the next packet indexes, so the viewer needs no keyframe. See journal/exact-hand-over.md.

const (
	// frameEndWait is how long a hand-over waits for a moment at which no stream is in the middle of a frame.
	frameEndWait = time.Second
	// loweringWait is how long it waits for the viewer to reach its lowest layers: until the sender can be asked again, and a round trip.
	loweringWait = 2500 * time.Millisecond
	// repairableFrames of each stream are described to the backup. At 60 frames a second, older ones are not worth repairing.
	repairableFrames = 50
	// A viewer that has missed packets has its video numbers skip more than a receiver would wait for. It then plays the next keyframe at once.
	missedSkip = 4200
)

// handOverPlan is a viewer's state while it waits to be handed to a backup.
type handOverPlan struct {
	since    mono.Time      // zero unless a hand-over is planned
	needs    backup.Outlook // with a worse one, the plan is dropped
	forLack  bool           // its only reason is that the edge lacks a stream, so it ends with that lack
	lowers   bool           // the viewer goes to its lowest layers first, since the backup has no room for more
	seamless bool           // the hand-over is due, and the viewer has been getting what it was sent
	missed   bool           // it is due, and the viewer has missed packets
}

// planHandOver has the viewer go to a backup soon, and reports false if none offers it so much.
func (v *viewer) planHandOver(now mono.Time, needs backup.Outlook) bool {
	m := &v.migration
	if m.plan.since == 0 && v.departure.leaveBy == 0 && v.shard != nil && m.cover.Outlook() >= needs {
		m.plan = handOverPlan{since: now, needs: needs}
	}
	m.plan.forLack = false
	return m.plan.since != 0
}

// handOverDue reports whether the session should go to a backup before this tick sends anything.
func (v *viewer) handOverDue(now mono.Time, conn *transport.Conn) bool {
	m := &v.migration
	m.motive = backup.Motive{Failing: v.failsViewer(now), Leaving: v.edge.draining.Load()}
	if !v.client.overlaps { // ours can open a new session, which has new places
		m.motive.Unsure = m.motive.Failing && m.unreached && !v.edge.reach.doubted(now)
		switch m.motive.Lacking = m.lacking; {
		case m.lacking && m.plan.since == 0:
			m.plan.forLack = v.planHandOver(now, backup.AllLayers)
		case !m.lacking && m.plan.forLack:
			m.plan = handOverPlan{}
		}
	}
	due := (m.motive.Failing || v.planIsReady(now)) && (m.unreached || !v.awaitsStartCheck(now, conn))
	m.plan.seamless, m.plan.missed = due && !m.unreached, due && m.unreached
	return due
}

// planIsReady reports whether a hand-over is planned, and the streams are at a good place for it.
func (v *viewer) planIsReady(now mono.Time) bool {
	m := &v.migration
	if m.plan.since == 0 {
		return false
	}
	outlook, patience := m.cover.Outlook(), frameEndWait
	if outlook < m.plan.needs || v.departure.leaveBy != 0 {
		m.plan = handOverPlan{}
		return false
	}
	if m.plan.lowers = m.plan.lowers || outlook == backup.LowestLayers; m.plan.lowers {
		patience += loweringWait
	}
	ready := m.inherited || v.progress.asked == 0 || v.main().soundOnly() // a backup would pass over the cached group with which a newcomer begins
	for i := range v.streams {
		s := &v.streams[i]
		ready = ready && s.video.Idle() && (!m.plan.lowers || s.frames.Rank() <= 0)
	}
	return ready || now.Sub(m.plan.since) > patience
}

// startCheck is an ICE check that follows the streams' first keyframes. It stands in for transport-cc feedback,
// which some clients do not send, and which an edge in the interim does not get.
type startCheck struct {
	first, last mono.Time // when it was sent; first is zero unless an answer is awaited
	answered    mono.Time // when the latest that has been answered was first sent
}

// startInDoubt reports whether a stream has been sent video, and the viewer may have had none of its keyframes. A client asks
// for no packet before the first that it has seen, so a backup must not go on with a delta frame then.
func (v *viewer) startInDoubt(s *stream) bool {
	checked := s.opening.began != 0 && s.opening.began <= v.startCheck.answered && !v.lacksStart(s)
	return s.frames.Begun() && !s.opening.arrived && !checked
}

// awaitsStartCheck checks on a viewer while one of its starts is in doubt, and reports whether the hand-over should wait for that.
func (v *viewer) awaitsStartCheck(now mono.Time, conn *transport.Conn) bool {
	c, inDoubt := &v.startCheck, false
	if c.first != 0 && !conn.Checking() {
		*c = startCheck{answered: c.first}
	}
	for i := range v.streams {
		s := &v.streams[i]
		inDoubt = inDoubt || v.startInDoubt(s) && !v.lacksStart(s)
	}
	if !inDoubt {
		return false
	}
	if c.first == 0 {
		c.first = now
		conn.ForgetCheck()
	}
	if now.Sub(c.last) >= checkEvery {
		c.last = now
		conn.Check()
	}
	return now.Sub(c.first) < unansweredDoubt
}

// continueStreams has each stream of a session that was handed to this edge go on behind its last frame, once the edge has that frame.
func (v *viewer) continueStreams(now mono.Time) {
	v.migration.continuing = false
	for i := range v.streams {
		s := &v.streams[i]
		sent, done := s.frames.Continue(now, repairableFrames)
		if len(sent) > 0 {
			s.video.Remember(sent, s.inherited)
			s.served, s.opening = now, opening{done: true, arrived: true}
		}
		if done {
			s.inherited = nil
		} else {
			v.migration.continuing = true
		}
	}
}

// lags returns the ages of the newest frames of the viewer's streams, as a backup.Proposal has them.
func (v *viewer) lags(now mono.Time) []time.Duration {
	lags := make([]time.Duration, len(v.streams))
	for i := range v.streams {
		if lags[i] = -1; v.edge.gets(now, v.streams[i].id) {
			lags[i] = v.edge.lag(now, v.streams[i].id)
		} else if m := &v.migration; m.plan.forLack && !m.motive.Failing && v.edge.lacks(now, v.streams[i].id, 0) {
			lags[i] = 0 // the session moves for this stream, so its heir must have a fresh frame of it
		}
	}
	return lags
}

// lag returns the age of a stream's newest frame, which is very great if the edge has none.
func (e *Edge) lag(now mono.Time, id media.StreamID) time.Duration {
	if p := e.Publication(id); p != nil {
		return max(now.Sub(p.LiveAt()), 0)
	}
	return time.Hour
}

// KeepsUp implements backup.Edge.
func (e *Edge) KeepsUp(d *backup.Description, lags []time.Duration) bool {
	const hidden = 300 * time.Millisecond // by a viewer's buffer
	for i, lag := range lags[:min(len(lags), len(d.Streams))] {
		if lag >= 0 && e.lag(mono.Now(), media.StreamID{Broadcast: d.Broadcast, Stream: d.Streams[i]}) > lag+hidden {
			return false
		}
	}
	return true
}
