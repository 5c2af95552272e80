package viewer

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/assemble"
	"spillway.example/spillway/internal/media/codec"
)

const (
	// A silent session is given up only when the next has connected, and on a short path that is put off until wakeGrace
	// after the watchdog. So an edge that stood still for as long as the watchdog, between two sends, keeps its viewers.
	wakeGrace = 150 * time.Millisecond
	// lastHope is how long a silent session is kept when the viewer can have no other. An edge gives a viewer up sooner.
	lastHope = 10 * time.Second
	// foreignWatchdog is for other servers, which send no heartbeat and cannot resume a viewer.
	foreignWatchdog = 5 * time.Second
	// connectSilence is the longest that a new session may hear nothing. It doubles from the
	// second failure in a row, so that a very long path still works.
	connectSilence = time.Second
	// The very first answer has firstAnswer, which allows for TCP's late start, and answerTrips times
	// what the offer took, up to longestTrips, since a busy door is slow too.
	// Two edges that are cut from their viewers then still leave time for a third.
	firstAnswer  = 500 * time.Millisecond
	answerTrips  = 3
	longestTrips = 1250 * time.Millisecond
	// browserSilence is connectSilence after an answer for a browser, whose checks are then over a second apart: one has gone unanswered.
	browserSilence = 1500 * time.Millisecond
	// checkOverdue is the part of that which follows the moment when the answer to its next check is due.
	checkOverdue = 250 * time.Millisecond
	// handshakeLimit gives up a server that answers checks and never finishes the handshake.
	handshakeLimit = 5 * time.Second
	// stockHandshakeLimit is when Chromium gives up an edge that answers nothing.
	stockHandshakeLimit = 15 * time.Second
	// maxStumbles is how many sessions may fail to connect before an impatient viewer gives up.
	maxStumbles = 3
	// drainWait is how long a drain's cursors are collected, from the first line that shows one. A line's
	// comes with its next frame, which a keyframe may hold up. The rest of the edge's lead is for the join.
	drainWait = 250 * time.Millisecond
	// repeatSpan is how far behind the cursor a frame counts as a repeat. One that is
	// farther back belongs to a new timeline, as after a restart of the whole fleet.
	repeatSpan = 60 * int32(media.Second)
)

var (
	errNoConnection = errors.New("the media port could not be reached")
	errOverlap      = errors.New("the edge has sent what the next was asked for")
	errNoCodec      = errors.New("the server's answer has no line of H.264, VP8 or Opus")
)

// cursor is how far a line has been shown, or where a draining edge will stop it.
type cursor struct {
	timestamp uint32
	set       bool
}

// covers reports whether a frame is at or behind the cursor.
func (c cursor) covers(timestamp uint32) bool {
	behind := int32(c.timestamp - timestamp)
	return c.set && 0 <= behind && behind < repeatSpan
}

// supervise drops the sessions that are over, and starts or ends the search for
// another. It returns when the verdict could next change.
func (v *Viewer) supervise(now mono.Time) mono.Time {
	v.startOver()
	v.settle(now)
	v.reap(now, v.successor)
	v.reap(now, v.current)
	if v.successor != nil && v.successor.replaces(v.current) {
		v.drop(v.current)
	}
	if v.closed {
		return mono.Never
	}
	spare, spareAt := v.spare()
	if now >= spareAt {
		v.drop(spare)
	}
	if v.successor != nil && v.successor.tentative != nil {
		return v.successor.deadline()
	}
	if v.successor != nil {
		return min(v.current.deadline(), v.successor.deadline(), spareAt)
	}
	moveAt := v.moveAt()
	if now < moveAt {
		v.stay()
		return moveAt
	}
	if v.barred != nil {
		if v.current != nil && now < v.current.deadline().Add(lastHope) {
			return v.current.deadline().Add(lastHope)
		}
		v.end(now, v.barred)
	} else if !v.policy.Searching() {
		v.policy.Begin(v.stumbles)
	}
	return mono.Never
}

// spare returns which session makes room for a third, and when, if the successor's edge drains too.
// That edge will begin no more pictures, and both would keep their sessions open for the sound.
func (v *Viewer) spare() (*session, mono.Time) {
	s := v.successor
	if s == nil {
		return nil, mono.Never
	}
	if !slices.ContainsFunc(s.tracks, func(t receiveTrack) bool { return t.shown && !t.audio }) {
		return s, s.handOverAt
	}
	at := s.handOverAt
	for old := range v.current.pictures() {
		if !s.tracks[old.line].shown { // only the old edge brings it, so it plays to its end
			at = max(at, old.progressed.Add(overtakeWait))
		}
	}
	return v.current, at
}

// stay calls the search off, if there is one: the edge has come back to life.
func (v *Viewer) stay() {
	if v.policy.Searching() || v.barred != nil {
		v.policy.End()
		v.resume()
	}
}

// resume forgets that the viewer meant to leave its session.
func (v *Viewer) resume() {
	v.latest, v.wait, v.barred = v.current, wait{}, nil
	v.current.forgetNext()
}

// forgetNext has the session play on past where the next was told to begin, since there will be no such session.
func (s *session) forgetNext() {
	for i := range s.tracks {
		s.tracks[i].told = nil
	}
}

// settle decides between a silent session and a tentative one, if either has spoken or failed.
func (v *Viewer) settle(now mono.Time) {
	s := v.successor
	switch {
	case s == nil || s.tentative == nil:
	case v.current.failure == nil && now < v.current.deadline(), s.unneeded:
		v.drop(s)
		v.resume()
	case v.current.failure != nil || s.failure != nil || now >= s.deadline():
		v.choose(now, s)
	}
}

// choose gives up the silent session for a tentative one, and reports whether it did: the silent one may just have spoken.
func (v *Viewer) choose(now mono.Time, s *session) bool {
	if s.unneeded = v.current.failure == nil && now < v.current.deadline(); s.unneeded {
		return false
	}
	v.drop(v.current)
	v.announce(s)
	return true
}

func (v *Viewer) announce(s *session) {
	grant := s.tentative
	s.number, s.tentative = v.admitted, nil
	v.admitted++
	v.observer.Admitted(s.granted, s.number, grant)
}

// moveAt returns when another edge should be sought, unless something is heard before.
func (v *Viewer) moveAt() mono.Time {
	if v.current == nil {
		return 0
	}
	return min(v.current.deadline().Add(-v.current.searchLead()), v.current.handOverAt)
}

// reap drops a session that has failed. A silent one stays while it is the only
// one, because a paused edge may wake before another is found.
func (v *Viewer) reap(now mono.Time, s *session) {
	switch {
	case s == nil || s.failure == nil && now < s.deadline():
	case !s.connected:
		v.stumble(now, s)
	case s.failure != nil || v.successor != nil && v.successor.tentative == nil:
		v.drop(s)
	}
}

// stumble gives up a session that never connected.
func (v *Viewer) stumble(now mono.Time, s *session) {
	v.drop(s)
	v.stumbles++
	if !v.policy.Searching() {
		if _, answered := s.peer.Path(); !answered { // otherwise its edge has just fallen silent, and its door may be the same node
			v.doors = v.doors.Prefer(s.door) // it answered a moment ago, which is more than is known of the others
		}
		if s.failure == nil {
			v.policy.Granted(0) // the wait was rest enough
		}
	}
	v.setback(now, cmp.Or(s.failure, errNoConnection), v.stumbles >= maxStumbles)
}

// admit takes up a granted session, unless the old one has come back to life.
func (v *Viewer) admit(now mono.Time, asked offered, grant *dial.Grant) {
	if now < v.moveAt() {
		v.stay()
		v.driver.Leave(grant.Location)
		return
	}
	if v.current != nil && !v.current.connected {
		if v.stumble(now, v.current); v.closed {
			v.driver.Leave(grant.Location)
			return
		}
	}
	v.policy.Granted(now)
	if v.current != nil && v.current.failure != nil {
		v.drop(v.current)
	}
	if !playable(grant.Answer) {
		v.driver.Leave(grant.Location)
		v.end(now, errNoCodec)
		return
	}
	v.lastWord, v.lastRefusal = lastWord{}, nil
	v.wait.granted = v.wait.granted || now.Sub(v.wait.since) < explainAfter/2
	if v.doors, v.policy.Shared = v.doors.Learn(grant.Doors), ""; len(grant.Doors) > 0 && len(v.doors.All) > 1 && v.doors.All[0] == asked.Door {
		v.policy.Shared = asked.Door
	}
	startAt, silent := now, v.current != nil && now >= v.current.deadline()
	if silent { // connecting takes at least as long as the offer did
		startAt = max(now, v.current.deadline().Add(wakeGrace-now.Sub(asked.At)))
	}
	s := newSession(now, startAt, v, asked, grant)
	v.earlier, v.latest = v.latest, s
	if v.current == nil {
		v.current = s
	} else {
		v.successor = s
	}
	if !silent {
		v.announce(s)
	}
}

// resumeAfter returns where a new session should take up each stream.
func (v *Viewer) resumeAfter(now mono.Time) []cursor {
	after := make([]cursor, v.config.Target.streams)
	for stream := range after {
		// Sound that leaves the encoder late may have yet to reach the last picture.
		if after[stream] = v.cursors[stream]; !after[stream].covers(v.listening[stream].timestamp) {
			after[stream] = cmp.Or(v.listening[stream], v.cursors[stream])
		}
		if received := v.received[stream]; received.set && !after[stream].covers(received.timestamp) && !v.cursors[stream].covers(received.timestamp) {
			after[stream] = received
		}
	}
	if v.current == nil {
		return after
	}
	for line := range after {
		t, shown := &v.current.tracks[line], &after[line]
		switch {
		case t.assembler == nil || now >= v.current.deadline():
		case !t.handOver.set:
			shown.timestamp += uint32(media.GuessedLead)
		case v.cursors[line].covers(t.handOver.timestamp):
			*shown = v.cursors[line]
		default:
			*shown = t.handOver
		}
		if t.told == nil || t.told.covers(shown.timestamp) {
			t.told = new(*shown)
		}
	}
	return after
}

// overlaps reports whether a draining edge's frame may also come from the next edge, which was
// told to start earlier than this one ends. It would be stamped as live there, and pass for new.
func (t *receiveTrack) overlaps(timestamp uint32) bool {
	if t.told == nil || t.session.handOverAt == mono.Never {
		return false
	}
	return !t.told.covers(timestamp) && (!t.handOver.set || !t.told.covers(t.handOver.timestamp))
}

// avoidOverlap takes a packet of such a frame, and leaves the viewer with one session to send what follows. That is the next, which begins at
// a keyframe, and this one ends. Only if it has just begun that very keyframe does the viewer play on, and ask anew for what follows that.
func (t *receiveTrack) avoidOverlap(payload []byte) {
	s, v := t.session, t.session.viewer
	switch {
	case s != v.current || s.failure != nil && !errors.Is(s.failure, errOverlap):
	case codec.FormatOf(t.codec).BeginsKey(payload) && (v.successor == nil || !v.successor.connected):
		s.failure = nil // the frames before may have come in the same burst
		v.drop(v.successor)
		v.policy.End()
		if v.resume(); !t.handOver.set { // the drain may have been called off. If not, its next packet says so again
			s.handOverAt = mono.Never
		}
	default:
		s.failure = errOverlap
	}
}

// deliver passes on a track's frame unless the viewer is already past it, and reports whether it did.
func (v *Viewer) deliver(now mono.Time, t *receiveTrack, frame *assemble.Frame) bool {
	s := t.session
	if now >= s.deadline() {
		return false // it lay behind a hole. The next edge has been given a cursor before it, and may send it too.
	}
	if s == v.current && v.successor != nil && v.successor.tracks[t.line].shown {
		return false
	}
	if t.overlaps(frame.Timestamp) {
		return false
	}
	if s.edge != "" { // only Spillway's timestamps mean the same in every session
		if v.cursors[t.line].covers(frame.Timestamp) {
			return false
		}
		v.cursors[t.line], v.played[t.line] = cursor{frame.Timestamp, true}, played{t.names.at(frame.Timestamp), now}
		if !t.shown && !t.audio { // what earlier sessions brought may lie on another timeline
			v.received[t.stream] = cursor{t.timestamp, true}
		}
		if heard := t.heardAlone(now, frame.Timestamp); heard.set || !t.audio {
			v.listening[t.stream] = heard
		}
	}
	if v.hasPlayed = true; !t.shown {
		v.wait = wait{}
	}
	v.observer.Frame(now, t.stream, t.codec, frame)
	return true
}

// deadline returns when the session counts as dead, unless something is heard before.
func (s *session) deadline() mono.Time {
	switch {
	case !s.connected && s.viewer.config.Stock:
		return s.granted.Add(stockHandshakeLimit)
	case !s.connected:
		silence := connectSilence
		switch _, answered := s.peer.Path(); {
		case s.viewer.config.Options.Browser && answered:
			silence = browserSilence
		case !s.viewer.config.Options.Browser && !answered:
			silence = s.firstSilence()
		}
		return min(s.peer.Heard().Add(silence<<min(max(s.viewer.stumbles-1, 0), maxStumbles)), s.granted.Add(handshakeLimit))
	case s.edge == "":
		return s.peer.Heard().Add(foreignWatchdog)
	default:
		// Answered checks do not count: an edge that has lost its feed goes on answering them.
		return max(s.played, s.beaten).Add(s.watchdog.Silence())
	}
}

// searchLead returns how long before its deadline the next session is sought, if a browser's handshake has fallen silent.
// That is what an offer takes at a door that is new to the viewer, so the answer comes as this session is given up.
// The offer never leaves before the next check, so an edge that is alive answers first, and keeps the viewer.
func (s *session) searchLead() time.Duration {
	if _, answered := s.peer.Path(); s.connected || !answered || !s.viewer.config.Options.Browser || s.viewer.config.Stock {
		return 0
	}
	return min(answerTrips*s.peer.RTT(), checkOverdue+s.peer.RTT())
}

// firstSilence returns how long the edge has for its very first answer. The time for which the door
// held the offer says nothing of the path, so it lengthens the wait only up to connectSilence.
func (s *session) firstSilence() time.Duration {
	after := func(took time.Duration) time.Duration { return firstAnswer + min(answerTrips*took, longestTrips) }
	return max(after(s.offerTook-s.grant.Held), min(after(s.offerTook), connectSilence))
}

// noteDrain takes the cursor that a draining edge puts on a stream's picture and sound. A picture that has not begun has none.
func (s *session) noteDrain(now mono.Time, picture *receiveTrack, timestamp uint32) {
	if picture.assembler != nil {
		picture.handOver = cursor{timestamp, true}
	}
	s.handOverAt = min(s.handOverAt, now.Add(drainWait))
	for other := range s.pictures() {
		if !other.handOver.set && other.wanted() {
			return
		}
	}
	s.handOverAt = min(s.handOverAt, now)
}

// outlivesDrain reports whether a packet lies past a drain's cursor, and does not carry it. It is then from a backup
// that has taken the session over without hearing of the drain, and that will not stop where the next edge begins.
func (t *receiveTrack) outlivesDrain(header *rtp.Header) bool {
	return t.handOver.set && !t.handOver.covers(header.Timestamp) && !slices.Contains(header.CSRC, t.handOver.timestamp)
}

// forgetDrain keeps the viewer at such a backup. If its next session is under way already, this one ends where that was told to begin.
func (s *session) forgetDrain() {
	for t := range s.pictures() {
		t.handOver = cursor{}
	}
	if next := s.viewer.successor; next == nil || next == s {
		s.handOverAt = mono.Never
	}
}

// replaces reports whether s has taken over every line that old has shown.
func (s *session) replaces(old *session) bool {
	for i := range s.tracks {
		if old.tracks[i].shown && !s.tracks[i].shown && s.tracks[i].wanted() {
			return false
		}
	}
	return s.connected
}
