// Package timeline puts a sender's tracks, each with its own RTP clock, on one timeline.
//
// The first video frame is placed on arrival, and its track leads. Every other
// track is aligned to the lead by the best evidence that the sender gives, so
// that one captured instant has one position. On each track positions only rise.
package timeline

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

const (
	// reportWait is how long a new track waits for sender reports. Browsers send video's once a second.
	reportWait = 1500 * time.Millisecond
	// leadSilence is how long the lead may be silent before another layer takes over.
	leadSilence = 3 * time.Second

	// settling is how long the timeline's lead over our clock is learnt, not
	// corrected: a first keyframe is slow, and some encoders open with a burst.
	settling = 10 * time.Second
	// paceTolerance is wider than a change of route, so that only a drifting clock is corrected.
	paceTolerance = 100 * media.Second / 1000
	// paceStep is how often a tick is added or taken: 500 parts per million. That is ten times
	// a poor crystal, yet moves layers that arrive a second apart by only half a millisecond.
	paceStep = time.Second * 2000 / time.Duration(media.Second)
)

// Timeline belongs to one publication and one goroutine.
type Timeline struct {
	// Trail is the sender's. It bounds how late a layer can be when nothing ties it to the others.
	Trail signal.Trail

	start func() media.Position
	emit  func(*media.Frame)

	tracks    [media.Tracks]rtpClock
	lead      *rtpClock // nil until the first video frame
	jump      jump      // the latest, on any track
	soundOnly bool
	keyframes keyframes

	video, sound lull
	uplink       uplink
	pause        pause // the latest

	began   mono.Time
	margin  media.Position // how far the timeline should run from our clock
	pacedAt mono.Time
	slewed  media.Position // the sum of what keepPace has added

	stalled    bool           // a silence has been skipped that may have been a backlog
	liveMargin media.Position // the lead's margin once that has drained
}

// pause is a stretch of the timeline that was left out, because all the layers stood still.
type pause struct{ from, length media.Position }

// New returns a timeline that calls start once, at the first video frame, to
// learn where it begins. It hands each frame to emit once it has a position.
func New(start func() media.Position, emit func(*media.Frame)) *Timeline {
	t := &Timeline{start: start, emit: emit}
	for slot := range media.TrackID(media.Tracks) {
		t.tracks[slot].slot, t.tracks[slot].audio = slot, slot == media.Audio
	}
	return t
}

// SoundOnly lets the audio lead until the first video frame, unless that has come.
func (t *Timeline) SoundOnly() { t.soundOnly = t.soundOnly || t.lead == nil }

// Add takes a track's next frame, with its RTP timestamp and the time when it began to arrive.
// Frames may be held for a while. Audio that cannot be placed yet is dropped: late sound is of no use.
func (t *Timeline) Add(now mono.Time, frame *media.Frame, timestamp uint32, arrived mono.Time) {
	k := &t.tracks[frame.Track]
	if k.audio && t.lead == nil && !t.soundOnly {
		return
	}
	if shift := k.shift; k.advance(timestamp, arrived, t.gainedSince(k), &t.jump) {
		if k == t.lead {
			t.liveMargin -= max(shift-k.shift, 0) // it has dropped that much of a backlog
		}
		for i := range t.tracks {
			t.tracks[i].unsettle()
		}
	}
	if length := t.stoppedFor(k); length > 0 {
		t.skipPause(k, t.jump.match(arrived, length))
	}
	l, _ := t.lullOf(k)
	k.note(l.open() || t.uplink.queued())
	for i := range t.tracks {
		k.transits[i] = t.tracks[i].transit.Value()
	}
	t.uplink.note(arrived, k.lateness())
	k.held = append(k.held, pending{frame, k.time, l.waiting(now)})
	switch {
	case t.lead == nil:
		k.offset, k.evidence = t.start()-k.time, byArrival
		t.lead, t.began = k, now
	case t.soundOnly && !k.audio:
		k.offset, k.evidence = k.estimates(t.lead).arrival, byArrival
		t.lead, t.began, t.soundOnly = k, now, false
	case !k.audio && k.placed() && (arrived.Sub(t.lead.arrived) > leadSilence || k.outran(t.lead)):
		t.follow(k)
	}
	if k == t.lead {
		t.keepPace(now)
	}
	t.release(now, k)
	if k.audio && !k.placed() {
		k.dropHeld()
	}
}

// gainedSince returns how much quicker the other tracks have shown the path to be, since a track's latest frame.
func (t *Timeline) gainedSince(k *rtpClock) (gained media.Position) {
	for i := range t.tracks {
		if other := &t.tracks[i]; other.began != 0 && other.began < k.arrived {
			gained = max(gained, k.transits[i]-other.transit.Value())
		}
	}
	return gained
}

// follow makes another layer the lead.
func (t *Timeline) follow(k *rtpClock) {
	t.lead, t.margin = k, k.margin()
	k.said, k.madeUp = estimates{}, 0
}

// DueAt returns when the picture at a position would have begun to arrive on the quickest layer, had nothing held it up.
func (t *Timeline) DueAt(position media.Position) mono.Time {
	margin := t.margin
	for i := range t.tracks {
		if k := &t.tracks[i]; k.placed() && (!k.audio || t.soundOnly) {
			margin = max(margin, k.margin())
		}
	}
	return mono.Start.Add((position - margin).Duration())
}

// Transit returns when a track's latest frame began to arrive, less its time on the sender's clock. Only its changes mean anything.
func (t *Timeline) Transit(slot media.TrackID) time.Duration {
	k := &t.tracks[slot]
	return k.arrived.Sub(mono.Start) - k.time.Duration()
}

// Report takes the NTP time and RTP timestamp of a track's sender report.
func (t *Timeline) Report(now mono.Time, slot media.TrackID, ntp uint64, timestamp uint32) {
	seconds, fraction := media.Position(ntp>>32), media.Position(uint32(ntp))
	k, wall := &t.tracks[slot], seconds*media.Second+fraction*media.Second>>32
	if transit := media.Ticks(now.Sub(mono.Start)) - wall; ntp != 0 { // or else the sender has no wall clock
		before := k.reportTransit.Value()
		if k.reportTransit.Add(now, queueMemory, transit); k.reportTransit.Young() {
			before = k.reportTransit.Value() // nothing has been forgotten
		}
		t.uplink.queue = transit - k.reportTransit.Value()
		t.uplink.settle(transit, before, min(k.reportTransit.Value()-before, t.lateness()))
	}
	t.uplink.note(now, t.uplink.queue)
	// Until a silence is explained, a report could have the track moved for it twice.
	if l, _ := t.lullOf(k); !l.open() {
		k.report, k.sprang = report{true, wall, timestamp}, 0
	}
}

// Tick releases held frames that need wait no longer.
func (t *Timeline) Tick(now mono.Time) {
	for i := range t.tracks {
		if k := &t.tracks[i]; len(k.held) > 0 {
			t.release(now, k)
		}
	}
}

// Discard drops the held frames. Each track must go on with a keyframe.
func (t *Timeline) Discard() {
	for i := range t.tracks {
		t.tracks[i].dropHeld()
	}
}

// Guessed reports whether a track is aligned by nothing better than its arrival.
func (t *Timeline) Guessed(slot media.TrackID) bool {
	k := &t.tracks[slot]
	return k != t.lead && k.evidence == byArrival
}

func (t *Timeline) release(now mono.Time, k *rtpClock) {
	if k.audio && k != t.lead {
		k.align(now, t.lead)
	} else if !k.audio {
		t.alignLayers(now, k)
	}
	if l, _ := t.lullOf(k); !k.placed() || l.waiting(now) {
		return
	}
	// Audio that came out of a silence ahead of its video would be dropped, if the silence has cost its sender the air.
	if k.audio && len(k.held) > 0 && k.held[0].waits && t.video.waiting(now) {
		return
	}
	for _, p := range k.held {
		if p.waits {
			k.overdue = media.Ticks(now.Sub(mono.Start)) - p.time - k.transit.Value()
		}
		if k.audio {
			p.frame.Position = k.position(p.time)
		} else {
			t.place(now, k, p)
		}
		t.emit(p.frame)
		k.overdue = 0
	}
	k.dropHeld()
}

// alignLayers weighs the evidence on a layer that has a frame to place, and on all the others that run. The frame's skew depends on them all.
func (t *Timeline) alignLayers(now mono.Time, placing *rtpClock) {
	for layer := range media.TrackID(media.VideoTracks) {
		k := &t.tracks[layer]
		if k == t.lead || k != placing && !k.running(now) {
			continue
		}
		before := k.offset
		if k.align(now, t.lead); k.emitted && k.offset != before {
			t.keyframes.moved(layer, k.offset-before)
			k.owed, k.madeUp = max(k.owed+before-k.offset, 0), k.madeUp+k.offset-before
		}
		k.madeUp = max(min(k.madeUp, k.lateness()), 0)
	}
}

func (t *Timeline) place(now mono.Time, k *rtpClock, p pending) {
	// A late layer brings pictures after a pause that another had placed before it.
	if !max(k.last, p.time+k.offset-t.pause.length).After(t.pause.from) {
		p.time -= t.pause.length
	}
	if p.frame.Position = k.position(p.time); p.frame.Key {
		t.keyframes.add(k.slot, p.frame.Position)
	}
	p.frame.Skew, p.frame.Slip = t.skewOf(now, k)
}

// keepPace slews the video layers together when the sender's clock has drifted
// from ours. Audio follows in rare steps, since decoders conceal any uneven spacing.
func (t *Timeline) keepPace(now mono.Time) {
	margin := t.lead.margin()
	if now.Sub(t.began) < settling || t.stalled {
		t.margin, t.stalled = margin, t.stalled && margin < t.liveMargin-paceTolerance
	}
	ahead := margin - t.margin
	if abs(ahead) <= paceTolerance {
		t.pacedAt = now
		return
	}
	steps := now.Sub(t.pacedAt) / paceStep
	t.pacedAt = t.pacedAt.Add(steps * paceStep)
	change := min(media.Position(steps), media.SameInstant/4)
	if ahead > 0 {
		change = -change
	}
	before := t.lead.offset
	for layer := range media.VideoTracks {
		t.tracks[layer].offset += change
	}
	if t.soundOnly && abs(ahead) > paceTolerance+driftTolerance {
		t.lead.offset -= max(min(ahead, driftTolerance), -driftTolerance)
	}
	t.slewed = max(t.slewed+t.lead.offset-before, 0)
}

// Slewed returns how much lateness has been put down to a slow clock, and is hidden from DueAt. A path that has become slower looks the same.
func (t *Timeline) Slewed() time.Duration { return t.slewed.Duration() }

func abs(p media.Position) media.Position { return max(p, -p) }
