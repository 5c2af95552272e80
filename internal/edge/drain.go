package edge

import (
	"context"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup"
)

const (
	// drainGap spaces the viewers out, if there is time, so that the other edges see a stream of joins and not a wall.
	drainGap = 3 * time.Millisecond
	// A viewer's session ends soon after its last frame, which may still need one repair.
	// A stock client moves only then, so all of this adds to its gap.
	drainLinger = 100 * time.Millisecond
	// drainSpread is how long a stream that has ended waits for the others: one usual group.
	drainSpread = 2100 * time.Millisecond
	// drainOverlap is how long a viewer that moves by itself keeps its sound at least. It is the longest that a move may take.
	drainOverlap = 5 * time.Second
	// soundPause is longer than the 400 ms between the packets of Opus that is silent.
	soundPause = 600 * time.Millisecond
	// picturePause is longer than the time between the frames of slides.
	picturePause = 1500 * time.Millisecond
	// drainLimit is the longest group that we carry.
	drainLimit = 11 * time.Second
	// handOverWithin is how long a hand-over waits for a picture to carry it. The room elsewhere that it counted on may then be gone.
	handOverWithin = time.Second
	// silentWait is how long a drain goes on for viewers who are silent, and so have no seat.
	silentWait = backup.UnheardWait + time.Second
	// stayFor is how long evening out passes over a stock client whose backups had no room, so that others get their turn.
	stayFor = 10 * time.Second
)

// departure is a viewer's state while it is told to move to another edge by itself.
type departure struct {
	leaveBy    mono.Time // zero until it has been told
	soundUntil mono.Time // its session then lasts this long for the audio, even if the video has ended
	seekFrom   mono.Time // it is not handed over for a stream that it lacks any earlier
	drained    bool      // it is to be told with its next picture
	hadRoom    bool      // other edges had some when it was told
	seeking    bool      // it is one of the edge's seekers
}

// Drain refuses newcomers, hands every viewer over to another edge, and returns when none is left.
// However many they are, all are told within half the time that ctx leaves.
func (e *Edge) Drain(ctx context.Context) error {
	e.draining.Store(true)
	began, gap := time.Now(), drainGap
	if deadline, ok := ctx.Deadline(); ok {
		gap = min(gap, deadline.Sub(began)/time.Duration(2*max(e.roster.len(), 1)))
	}
	pace := time.NewTicker(drainGap)
	defer pace.Stop()
	seatedAt := began
	for waiting, next := e.roster.all(), began; e.hasOrExpectsViewers() || time.Since(seatedAt) < silentWait && slices.ContainsFunc(e.roster.all(), (*viewer).awaitsHeir); {
		if e.roster.len() > 0 {
			seatedAt = time.Now()
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-pace.C:
		}
		if len(waiting) == 0 {
			waiting, gap = e.roster.all(), drainGap // an offer may have been on its way in
		}
		for ; len(waiting) > 0 && time.Since(next) >= 0; waiting, next = waiting[1:], next.Add(gap) {
			waiting[0].session.Do(waiting[0].drain)
		}
	}
	for _, v := range e.roster.all() {
		v.session.Close() // it has no seat, and would take one again if it were heard
	}
	return nil
}

// hasOrExpectsViewers reports whether a draining edge has seats that are taken or promised.
// It asks in the order in which a session arrives, so that none slips between the two questions.
func (e *Edge) hasOrExpectsViewers() bool {
	return e.backups != nil && e.backups.Drain() || e.roster.len() > 0
}

// awaitsHeir reports whether the viewer has connected, and a backup may yet take it. Any goroutine may call it.
func (v *viewer) awaitsHeir() bool { return v.demand.connected.Load() && v.migration.cover.HasPlaces() }

// drain has the viewer migrate, or else depart.
func (v *viewer) drain(now mono.Time) {
	v.followPartner(now)
	if !v.planHandOver(now, backup.LowestLayers) && !v.awaitsBackup(now) {
		v.departSoon(now)
	}
}

// departSoon has the viewer depart. If only a picture can carry the news, that is with the next one: it might
// otherwise be the keyframe at which the edge stops, and the viewer would ask for it elsewhere too late.
func (v *viewer) departSoon(now mono.Time) {
	if !v.awaitsPicture(now) {
		v.depart(now)
	} else if !v.departure.drained {
		v.departure.drained = true
		for i := range v.streams {
			v.streams[i].beforeFrame = v.depart
		}
	}
}

// awaitsPicture reports whether the viewer heeds news of a drain, and has pictures but no sound to get it from.
func (v *viewer) awaitsPicture(now mono.Time) bool {
	for i := range v.streams {
		if s := &v.streams[i]; s.served != 0 && now.Sub(s.served) < picturePause {
			return v.client.overlaps && !v.hearsSound(now)
		}
	}
	return false
}

// handOver asks the viewer to leave for an edge with room, and reports false if it is about to already, or has lately had to stay.
func (d *demand) handOver(now mono.Time) bool {
	until := d.leaving.Load()
	again := mono.Time(until)
	if d.stays && again != 0 && again != mono.Never {
		again = again.Add(stayFor)
	}
	return again <= now && d.leaving.CompareAndSwap(until, int64(now.Add(handOverWithin)))
}

// relieveEdge plans a hand-over for the sake of the edge's load, and counts it.
func (v *viewer) relieveEdge(now mono.Time, needs backup.Outlook) {
	if planned := v.migration.plan.since != 0; v.planHandOver(now, needs) && !planned {
		v.edge.control.handedOver.Add(1)
	}
}

// evacuate has a viewer for whom the edge has no processor time go to a backup, if one has room.
func (v *viewer) evacuate(now mono.Time) { v.relieveEdge(now, backup.LowestLayers) }

// departIfDue carries out a hand-over if one of the viewer's pictures has just moved. Only that can carry the news in time.
// It also ends a drain's wait for a picture that does not come.
func (v *viewer) departIfDue(now mono.Time) {
	if v.departure.drained {
		v.drain(now)
	}
	if v.departure.leaveBy != 0 || mono.Time(v.demand.leaving.Load()) <= now {
		return
	}
	v.relieveEdge(now, backup.AllLayers)
	if v.migration.plan.since != 0 || v.demand.stays || v.mayBeLockedOut(now) {
		return
	}
	for i := range v.streams {
		if v.streams[i].served == now {
			v.demand.leaving.Store(int64(mono.Never))
			v.edge.control.handedOver.Add(1)
			v.depart(now)
			return
		}
	}
}

// depart tells the viewer, on each line, the timestamp after which another edge is to take over the picture.
// The sound goes on until the session ends. It carries the news too, since the picture may have no frame to carry it.
func (v *viewer) depart(now mono.Time) {
	if v.departure.leaveBy != 0 {
		return
	}
	v.departure.leaveBy, v.departure.hadRoom = now.Add(drainLimit), v.edge.seekers.room.Load() > 0
	v.migration.cover.Dismiss() // a backup would go on past the timestamp, and repeat what the next session brings
	v.noteLeaving()
	for i := range v.streams {
		s := &v.streams[i]
		after, playing := s.frames.HandOver()
		if playing {
			s.video.Hint(uint32(after))
		}
		if s.sound != nil {
			s.sound.track.Hint(uint32(after))
			if v.client.overlaps {
				v.departure.soundUntil = now.Add(drainOverlap)
			}
		}
	}
}

// hasLeft reports whether a departing viewer has had all that is ours to send.
func (v *viewer) hasLeft(now mono.Time, fed bool) bool {
	if v.departure.leaveBy == 0 {
		return false
	}
	done := true
	for i := range v.streams {
		if s := &v.streams[i]; !s.frames.Done() || !s.video.Idle() {
			done = false
		} else if s.served != 0 {
			v.departure.leaveBy = min(v.departure.leaveBy, now.Add(drainSpread))
		}
	}
	if done || !fed {
		v.departure.leaveBy = min(v.departure.leaveBy, now.Add(drainLinger))
	}
	return now >= v.departure.leaveBy && (now >= v.departure.soundUntil || !fed || !v.hearsSound(now) && !v.awaitsSound(now))
}

// awaitsSound reports whether audio is about to begin. It will tell the viewer of the drain, which the session's end could not: see mustStartOver.
func (v *viewer) awaitsSound(now mono.Time) bool {
	for i := range v.streams {
		if s := &v.streams[i]; s.sound != nil && s.sound.served == 0 && !s.muted && s.sound.frames.CameSince(now.Add(-soundPause)) {
			return true
		}
	}
	return false
}

// mustStartOver reports whether the session cannot overlap the viewer's last one. Its end tells the client to stop that and ask again.
func (v *viewer) mustStartOver() bool {
	for i := 0; !v.progress.started && i < len(v.streams); i++ {
		if s := &v.streams[i]; !s.listening && s.frames.Unordered() {
			return true
		}
	}
	return false
}

// hearsSound reports whether any flows. Without it, only the session's end can tell a viewer whose pictures have ended to move.
func (v *viewer) hearsSound(now mono.Time) bool {
	for i := range v.streams {
		if s := v.streams[i].sound; s != nil && s.served != 0 && now.Sub(s.served) < soundPause {
			return true
		}
	}
	return false
}
