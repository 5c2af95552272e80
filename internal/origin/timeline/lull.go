package timeline

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// A sender that falls silent, and goes on with the next timestamp, has either stopped its clock or had its frames held up. Frames that
// catch up keep their positions. If they run steadily behind, the timeline skips the silence, as browsers play jerkily for a long time otherwise.
// The frames wait for that verdict, unless they are plainly a backlog: a browser takes a leap in mid-flow for early frames, and freezes for as long.
//
// The verdict is only a guess, since a backlog may drain as slowly as it likes. So order never rests on it. The sender counts as late
// by the skipped time until it has caught up by that much, and Slower reports this.

const (
	// steadyFor is how much of its clock a sender must send without catching up, before its silence is skipped. A report comes within it.
	steadyFor = media.Position(reportWait) * media.Second / media.Position(time.Second)
	// bunchTime is the start of such a run, whose quickest frame the rest is measured against. Frames come in bunches, and a bunch's first is its latest.
	bunchTime = steadyFor / 6
	// longQueue is more than the reports of a clear path are ever late by.
	longQueue = jumpLate / 2
	// longestWait is how long frames wait for a silence to be explained. It is over before another silence can end.
	longestWait = time.Duration(jumpLate/media.Second) * time.Second
	// backlogGain is more than an encoder's own buffers let it catch up by.
	backlogGain = media.Second / 2
	// queueMemory is how long the quickest report is remembered, at least. A step of the sender's wall clock passes for a queue that long.
	queueMemory = 15 * time.Second
)

// lull follows the silences of all the layers together, or those of the sound.
type lull struct {
	heardAt  mono.Time // when the latest frame began to arrive
	stops    bool      // the clock has been shown to stop
	rare     bool      // one silence has followed another on a clear path, so the frames are simply that far apart
	oneSided bool      // the other kind of media went on through the latest silence
	cutAt    mono.Time // when a frame last ended that had a silence within it

	endedAt mono.Time      // of the latest silence; zero unless that is yet to be explained
	silent  media.Position // how long the unexplained silences were
	late    media.Position // how late the frames were when that last changed
	since   media.Position // and when, on our clock, they were due

	firstLate media.Position // how late the first frame after the latest silence was
	backlog   bool           // the frames since then have caught up on that, or come through a queue
}

func (l *lull) open() bool { return l.endedAt != 0 }

func (l *lull) waiting(now mono.Time) bool {
	return l.open() && !l.backlog && now.Sub(l.endedAt) < longestWait || l.cut(now)
}

// Ended says that the frame which is added next has only just had its last packet. If a silence fell within it, its arrival
// shows nothing of that. So it waits for the next frame, which does.
func (t *Timeline) Ended(now mono.Time, slot media.TrackID, arrived mono.Time) {
	if l, _ := t.lullOf(&t.tracks[slot]); media.Ticks(now.Sub(max(l.heardAt, arrived))) > jumpLate {
		l.cutAt = now
	}
}

// cut reports whether a silence fell within the latest frame, and the next may be about to come.
func (l *lull) cut(now mono.Time) bool {
	return media.Ticks(l.cutAt.Sub(l.heardAt)) > jumpLate && media.Ticks(now.Sub(l.cutAt)) < bunchTime
}

func (l *lull) close() { l.endedAt, l.silent = 0, 0 }

// uplink is what is known of the sender's path, whatever its RTP clocks do.
type uplink struct {
	queue          media.Position // how much later than the quickest the latest report came
	since, clearAt mono.Time      // the first and the last of an unbroken run of things that came on time

	slower  media.Position // how much of a queue has outlasted queueMemory, and passes for the path
	quicker media.Position // a report's transit before that
	skipped media.Position // the longest silence since the latest report that was taken for a stopped clock
}

// settle takes a report's transit. The quickest, which was before, may have been forgotten, with a rise that the frames show too.
// Those then pass for live, which is right only if both of the sender's clocks stood still.
func (u *uplink) settle(transit, before, rise media.Position) {
	rise, u.skipped = max(rise, min(u.queue, u.skipped)), 0 // a queue that only this report shows has passed for live too
	if rise > longQueue {
		if u.slower == 0 {
			u.quicker = before
		}
		u.slower += rise
	}
	if u.slower = min(u.slower, transit-u.quicker); u.slower <= paceTolerance {
		u.slower = 0
	}
}

// lateness returns the most that a track's latest frame was late by.
func (t *Timeline) lateness() (late media.Position) {
	for i := range t.tracks {
		if k := &t.tracks[i]; k.emitted {
			late = max(late, k.lateness())
		}
	}
	return late
}

// Slower returns how much later than at first the sender's frames may have become, by a longer path or a stall that it has not made up.
// Neither DueAt nor HeldUp need show that.
func (t *Timeline) Slower() time.Duration { return max(t.uplink.slower, t.stall()).Duration() }

// stall returns how much of the skipped silences may still be a backlog.
func (t *Timeline) stall() media.Position {
	if !t.stalled {
		return 0
	}
	return max(t.liveMargin-t.lead.margin(), 0)
}

func (u *uplink) note(now mono.Time, late media.Position) {
	if late > longQueue {
		return
	}
	if !u.clear(u.since, now) {
		u.since = now
	}
	u.clearAt = max(u.clearAt, now)
}

func (u *uplink) queued() bool { return u.queue > longQueue }

// clear reports whether nothing can have been held up for long between two times.
func (u *uplink) clear(from, to mono.Time) bool {
	return u.clearAt != 0 && media.Ticks(max(u.since.Sub(from), to.Sub(u.clearAt))) < jumpLate
}

// lullOf returns a track's lull, and the tracks that share it.
func (t *Timeline) lullOf(k *rtpClock) (*lull, []rtpClock) {
	if k.audio {
		return &t.sound, t.tracks[media.Audio:]
	}
	return &t.video, t.tracks[:media.VideoTracks]
}

// stoppedFor takes a track's latest frame, and returns how long its clock has now been shown to have stood still, if at all.
// A layer that stands still while another runs shows nothing: it may only be late.
func (t *Timeline) stoppedFor(k *rtpClock) media.Position {
	l, tracks := t.lullOf(k)
	before, late := l.heardAt, k.lateness()
	if l.heardAt = max(before, k.arrived); k.began == k.arrived {
		return 0
	}
	silence := media.Ticks(k.arrived.Sub(before))
	if min(k.stood, silence) > jumpLate {
		// Pictures that are always this rare never run steadily. Sound that pauses beside a live picture was muted.
		other := &t.sound
		if k.audio {
			other = &t.video
		}
		l.oneSided = !other.open() && media.Ticks(k.arrived.Sub(other.heardAt)) < jumpLate
		known := t.uplink.clear(before, k.arrived) && (l.stops || l.open() || k.audio && l.oneSided)
		l.rare = l.rare || known && l.open()
		l.endedAt, l.silent, l.late, l.since = k.arrived, l.silent+silence, late, k.due()
		l.firstLate, l.backlog = late, false
		if known {
			return min(late, l.silent)
		}
		for i := range tracks {
			tracks[i].report = report{}
		}
	}
	if !l.open() {
		return 0
	}
	for i := range tracks {
		if other := &tracks[i]; other.arrived >= l.endedAt {
			late = min(late, other.lateness())
		}
	}
	l.backlog = l.backlog || late < l.firstLate-backlogGain || t.uplink.queued()
	switch {
	case late <= jumpLate:
		l.close()
	case late < l.late-paceTolerance || late > l.late+longQueue || silence > jumpLate || t.uplink.queued():
		l.late, l.since = late, k.due()
	case k.due()-l.since < bunchTime:
		l.late = min(l.late, late)
	case k.due()-l.since >= steadyFor:
		return min(late, l.late, l.silent)
	}
	return 0
}

// skipPause moves a track on by the time that its clock stood still. All the layers move by one amount, and from one picture.
func (t *Timeline) skipPause(stopped *rtpClock, length media.Position) {
	l, tracks := t.lullOf(stopped)
	var from media.Position
	for i := range tracks {
		k := &tracks[i]
		if k.arrived >= l.endedAt {
			k.time, k.stood = k.time+length, 0
		}
		from, k.shift, k.report, k.heldUp = max(from, k.last), k.shift+length, report{}, false
		for i := range k.held {
			k.held[i].time += length
		}
	}
	if !stopped.audio {
		t.pause = pause{from, length}
	}
	if stopped.audio == t.lead.audio && !l.oneSided && !l.rare {
		t.liveMargin, t.stalled = t.lead.margin()+t.stall()+length, true
	}
	l.stops, t.uplink.skipped = true, max(t.uplink.skipped, length)
	l.close()
	t.tracks[media.Audio].unsettle()
}

// HeldUp returns how long the frame that a track emits was under way beyond the usual, if it followed a silence or the reports show
// a queue. Any other lateness may be that of an encoder that is slower than real time.
func (t *Timeline) HeldUp(slot media.TrackID) time.Duration {
	k := &t.tracks[slot]
	if k.heldUp || t.uplink.queued() {
		return max(k.overdue, k.lateness()).Duration()
	}
	return k.overdue.Duration()
}

// Queue returns how late the latest sender report came, with all that Slower counts.
func (t *Timeline) Queue() time.Duration {
	return max(t.uplink.queue+t.uplink.slower, t.stall()).Duration()
}
