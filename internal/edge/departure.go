package edge

import (
	"cmp"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/liveness"
)

const (
	// A viewer's session ends soon after its last frame, which may still need one repair.
	// A stock client moves only then, so all of this adds to its gap.
	drainLinger = 100 * time.Millisecond
	// drainSpread is how long a stream that has ended waits for the others: one usual group.
	drainSpread = 2100 * time.Millisecond
	// drainOverlap is how long a viewer that moves by itself keeps its sound at least. It is the longest that a move may take.
	drainOverlap = 5 * time.Second
	// drainLimit is the longest group that we carry.
	drainLimit = 11 * time.Second
	// optionalExtra is how much longer a move that need not be made waits for a keyframe.
	optionalExtra = 30 * time.Second
	// A viewer who need not move is taken to have found no other edge if it is still here strandedAfter the end of its last picture.
	// It then has answerWithin to show that it is.
	strandedAfter, answerWithin = 1200 * time.Millisecond, 2 * time.Second
)

// departureStage is how far a viewer is in moving to another edge by itself. It falls only if an optional move is called off.
type departureStage uint8

const (
	staying         departureStage = iota
	dismissing                     // its backups have yet to confirm that they will not take it over
	awaitingPicture                // it is to be told with its next picture
	told
)

// departure is a viewer's state for moving to another edge by itself, with a new session.
type departure struct {
	leaveBy    mono.Time    // once it has been told
	soundUntil mono.Time    // its session then lasts this long for the audio, even if the video has ended
	seekFrom   mono.Time    // it is not handed over for a stream that it lacks any earlier
	fledAt     mono.Time    // when it was first to leave a degraded edge
	stoppedAt  mono.Time    // when the last picture of an optional move ended
	checkedAt  mono.Time    // when the viewer was last checked on since
	askedUntil atomic.Int64 // until when the control loop wants it handed over, or mono.Never once it has been
	stage      departureStage
	optional   bool        // this edge can go on serving it, so only the viewer ends the session
	stranded   atomic.Bool // such a move has been called off, so it is asked to make no other
	hadRoom    bool        // other edges had some when it was told
	anew       bool        // it is to open a new session, although a backup might take this one
	routed     bool        // a drain has decided that
	seeking    bool        // it is one of the edge's seekers
}

// departSoon has the viewer depart. If it heeds the news and only a picture can carry that, it is told with the next one:
// that might otherwise be the keyframe at which the edge stops, and the viewer would ask for it elsewhere too late.
func (v *viewer) departSoon(now mono.Time) {
	if !v.client.overlaps || !v.sender.SendsVideo(now) || v.sender.SendsAudio(now) {
		v.depart(now)
	} else if v.departure.stage < awaitingPicture && v.dismissBackups() {
		v.departure.stage = awaitingPicture
		v.sender.BeforeEachFrame(v.depart)
	}
}

// departAnew is departSoon for a viewer who is better off in a new session than at a backup.
func (v *viewer) departAnew(now mono.Time) {
	v.departure.anew = true
	v.departSoon(now)
}

// depart tells the viewer where another edge is to take over.
func (v *viewer) depart(now mono.Time) {
	d := &v.departure
	if d.stage == told || !v.dismissBackups() {
		return
	}
	d.stage, d.leaveBy, d.hadRoom = told, now.Add(drainLimit), v.edge.seekers.room.Load() > 0
	if hasAudio := v.sender.StopAtKeyframe(v.client.overlaps); hasAudio && v.client.overlaps {
		d.soundUntil = now.Add(drainOverlap)
	}
}

// dismissBackups reports whether the viewer may be told where this session ends. A backup would go on past that point, and repeat
// what the next session brings. So a viewer whose sessions overlap is told only once no backup can take this one over.
func (v *viewer) dismissBackups() bool {
	v.departure.stage = max(v.departure.stage, dismissing)
	v.cover.Dismiss()
	return !v.client.overlaps || !v.cover.MayMigrate()
}

// hasLeft reports whether a departing viewer has had all that is ours to send.
func (v *viewer) hasLeft(now mono.Time, fed bool) bool {
	d := &v.departure
	if d.stage != told {
		return false
	}
	if d.optional && fed && !v.edge.draining.Load() {
		return v.hasLeftByChoice(now)
	}
	switch all, some := v.sender.Stopped(); {
	case all || !fed:
		d.leaveBy = min(d.leaveBy, now.Add(drainLinger))
	case some:
		d.leaveBy = min(d.leaveBy, now.Add(drainSpread))
	}
	return now >= d.leaveBy && (now >= d.soundUntil || !fed || !v.sender.SendsAudio(now) && !v.sender.AwaitsAudio(now))
}

// hasLeftByChoice is hasLeft for an optional move. Each picture goes on to its own keyframe, even if that is far off. A viewer who
// has its next session then ends this one. One who stays has reached no door, or has been refused, and gets its pictures back.
func (v *viewer) hasLeftByChoice(now mono.Time) bool {
	d := &v.departure
	if all, _ := v.sender.Stopped(); !all && now < d.leaveBy.Add(optionalExtra) {
		return false
	}
	d.stoppedAt = cmp.Or(d.stoppedAt, now)
	switch due := d.stoppedAt.Add(strandedAfter); {
	case now < due:
	case v.conn.CheckAnswered() > due:
		d.stage, d.optional, d.anew, d.hadRoom, d.soundUntil = staying, false, false, false, 0
		d.stranded.Store(true)
		v.edge.standing.budget.NoteStranded()
		v.sender.PlayOn()
	case now.Sub(due) > answerWithin: // its goodbye was lost
		return true
	case now.Sub(d.checkedAt) >= liveness.CheckEvery:
		d.checkedAt = now
		v.conn.Check()
	}
	return false
}
