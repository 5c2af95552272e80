package viewer

import (
	"errors"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/rtc/sdp"
)

// The viewer's wishes are kept apart from what each session has been told, and every tick closes the difference.

// A choice that could not be delivered is sent again after one to two times a pause, which doubles.
const firstChoicePause, longestChoicePause = 100 * time.Millisecond, 2 * time.Second

// ErrFixedStreams is the error of a wish for another stream, if the session cannot take one.
var ErrFixedStreams = errors.New("streams cannot be added: that needs a token for the whole broadcast, and Spillway 0.8.0 or later")

// wishing is the viewer's side of that.
type wishing struct {
	revision uint32            // of its wishes
	mayAdd   bool              // a session has allowed it to add lines
	only     signal.StreamList // that its token allows
	waiters  []waiter
}

// waiter is told how the first choice fares that has a revision.
type waiter struct {
	revision uint32
	done     func(error)
}

// settle tells those who wait for a revision, or for an earlier one.
func (w *wishing) settle(revision uint32, err error) {
	for len(w.waiters) > 0 && w.waiters[0].revision <= revision {
		w.waiters[0].done(err)
		w.waiters = w.waiters[1:]
	}
}

// lines is a session's side.
type lines struct {
	streams []int  // the places of those that it has lines for, in its own order
	offered int    // how many of them its offer named
	told    uint32 // the revision that is under way or delivered
	serial  uint32
	drops   bool // it has been told to drop a stream
	retryAt mono.Time
	pause   time.Duration

	taken   Target // the latest wishes that the edge is known to have taken
	granted int    // how many lines it had then
	adding  bool   // a choice with more lines is under way, and the next depends on how that fares
	doubted bool   // one may have been taken, although its answer was lost
}

// Target returns what the viewer watches now.
func (v *Viewer) Target() Target { return v.config.Target }

// Want replaces the viewer's wishes. Streams that they do not name are dropped, and new ones get the next places.
// They hold for all later sessions, and the present one is told until it knows. Unless done is nil, it hears how the first try has fared.
// If that is a lasting refusal, the wishes that the edge has hold again.
func (v *Viewer) Want(now mono.Time, wishes []Wish, done func(error)) error {
	was := v.config.Target
	target, err := was.With(wishes)
	if err != nil {
		return err
	}
	if target.streams > was.streams && !v.wishing.mayAdd {
		return ErrFixedStreams
	}
	for _, added := range target.wanted[was.streams:] {
		if err := v.wishing.only.Allows(added.Stream); err != nil {
			return err
		}
	}
	for stream := was.streams; stream < target.streams; stream++ {
		v.addStream(stream)
	}
	for t := range v.current.pictures() {
		if t.stream < was.streams && was.wanted[t.stream].plays(false) != target.wanted[t.stream].plays(false) {
			t.progressed, t.backlog = now, backlog{} // the pause is no stall
		}
	}
	v.config.Target, v.barred = target, nil // an offer with other wishes may be granted
	v.wishing.revision++
	if done != nil && v.current == nil {
		done(nil)
	} else if done != nil {
		v.wishing.waiters = append(v.wishing.waiters, waiter{v.wishing.revision, done})
	}
	return nil
}

// addStream makes room for one more after so many. It has audio if all of those have.
func (v *Viewer) addStream(stream int) {
	insert := func(line, like int, audio bool) {
		offered := v.config.Offer.lines
		v.config.Offer.lines = slices.Insert(slices.Clone(offered), line, offered[like])
		v.cursors, v.played = slices.Insert(v.cursors, line, cursor{}), slices.Insert(v.played, line, played{})
		for _, s := range v.sessions() {
			if s != nil {
				s.tracks = slices.Insert(s.tracks, line, receiveTrack{session: s, stream: stream, audio: audio})
				for i := range s.tracks {
					s.tracks[i].line = i
				}
			}
		}
	}
	if lines := len(v.cursors); lines == 2*stream {
		insert(lines, lines-1, true)
	}
	insert(stream, stream-1, false)
	v.received, v.listening = append(v.received, cursor{}), append(v.listening, cursor{})
}

// offeredLines returns the media lines of the streams that are watched, and those streams.
func (v *Viewer) offeredLines() (offered []dial.Line, l lines) {
	target := v.config.Target
	for i, line := range v.config.Offer.lines {
		if !target.wanted[i%target.streams].dropped {
			if offered = append(offered, line); !line.Audio {
				l.streams = append(l.streams, i)
			}
		}
	}
	l.offered, l.granted, l.taken, l.told = len(l.streams), len(l.streams), target, v.wishing.revision
	return offered, l
}

// track returns a stream's audio or video, which must have a line.
func (s *session) track(stream int, audio bool) *receiveTrack {
	if audio {
		stream += len(s.viewer.received)
	}
	return &s.tracks[stream]
}

// wanted reports whether the viewer wants anything on the track.
func (t *receiveTrack) wanted() bool {
	return t.session.viewer.config.Target.wanted[t.stream].plays(t.audio)
}

// tell sends the edge the viewer's wishes if it may not have them, and returns when to try again.
func (s *session) tell(now mono.Time) mono.Time {
	v, l := s.viewer, &s.lines
	switch {
	case l.told == v.wishing.revision, l.adding:
		return mono.Never
	case now < l.retryAt:
		return l.retryAt
	}
	for stream, w := range v.config.Target.wanted {
		if !w.dropped && !slices.Contains(l.streams, stream) && !s.addLine(stream) {
			s.handOverAt = min(s.handOverAt, now) // the next offer names the stream
		}
	}
	revision, target := v.wishing.revision, v.config.Target
	l.told = revision
	if !slices.ContainsFunc(l.streams, func(stream int) bool { return !target.wanted[stream].dropped }) {
		v.wishing.settle(revision, nil) // an edge takes no choice without a stream, and the next offer has them
		return mono.Never
	}
	l.serial++
	count := len(l.streams)
	adds := count > l.granted
	l.adding = adds
	v.driver.Patch(now, s.location, v.doors, s.choice(), func(now mono.Time, whole bool, err error) {
		l.adding = l.adding && !adds
		refusal, refused := errors.AsType[*dial.RefusedError](err)
		switch {
		case err != nil && (!refused || refusal.Temporary() || refusal.Reason == string(signal.NoSession)):
			if l.doubted = l.doubted || adds; l.told == revision {
				l.pause = min(max(2*l.pause, firstChoicePause), longestChoicePause)
				l.told, l.retryAt = revision-1, now.Add(l.pause+time.Duration(v.random.Int64N(int64(l.pause))))
			}
		case err != nil:
			s.takeBack(now, revision, adds)
		case !whole && (l.drops || len(l.streams) > l.offered):
			s.handOverAt = min(s.handOverAt, now)
		default:
			l.pause, l.taken, l.granted, l.doubted = 0, target, max(l.granted, count), l.doubted && !adds
		}
		v.wishing.settle(revision, err)
	})
	return mono.Never
}

// takeBack undoes a choice that the edge has refused, and of which it has therefore taken nothing.
func (s *session) takeBack(now mono.Time, revision uint32, adds bool) {
	v, l := s.viewer, &s.lines
	if adds {
		for i := range s.tracks {
			if t := &s.tracks[i]; slices.Contains(l.streams[l.granted:], t.stream) {
				t.formats, t.source = nil, dial.Source{}
			}
		}
		l.streams = l.streams[:l.granted]
	}
	if l.doubted || v.config.Follow { // a new session has lines that are known, and for whichever streams can be played
		s.handOverAt = min(s.handOverAt, now)
	}
	if revision == v.wishing.revision && !v.config.Follow && !slices.Equal(l.taken.Wishes(), v.config.Target.Wishes()) {
		_ = v.Want(now, l.taken.Wishes(), nil) // they have passed its checks before
	}
}

// addLine prepares the session's next line for a stream, and reports false if it can have no more.
func (s *session) addLine(stream int) bool {
	base, l := s.grant.Answer.LateBase, &s.lines
	if base == 0 || len(l.streams) == signal.MaxLines {
		return false
	}
	ssrcs := sdp.LateSSRCs(base, len(l.streams))
	for i := range s.tracks {
		t := &s.tracks[i]
		if t.stream != stream {
			continue
		}
		like := s.track(l.streams[l.offered-1], t.audio)
		if t.formats, t.red, t.source = like.formats, like.red, (dial.Source{SSRC: ssrcs.Video, RTX: ssrcs.RTX}); t.audio {
			t.source = dial.Source{SSRC: ssrcs.Audio}
		}
	}
	l.streams = append(l.streams, stream)
	return true
}

// choice returns the viewer's wishes for the session's lines.
func (s *session) choice() dial.Choice {
	v, l := s.viewer, &s.lines
	c := dial.Choice{Serial: l.serial}
	for _, stream := range l.streams {
		w := v.config.Target.wanted[stream]
		var after *uint32
		if received := v.received[stream]; received.set { // an earlier session has had the stream
			after = &received.timestamp
		}
		c.Layers, c.Heights, c.Streams, c.After = append(c.Layers, w.Layer), append(c.Heights, w.Height), append(c.Streams, w.Stream), append(c.After, after)
		c.Mute, c.Pause, c.Drop = append(c.Mute, w.Muted), append(c.Pause, w.Paused), append(c.Drop, w.dropped)
		l.drops = l.drops || w.dropped
	}
	if len(l.streams) == l.offered {
		c.Streams, c.After = nil, nil
	}
	if !l.drops {
		c.Drop = nil
	}
	return c
}
