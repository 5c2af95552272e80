package sender

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/egress"
)

const (
	// hungryAfter keeps every picture moving on a link that cannot carry even the lowest layers.
	hungryAfter = 500 * time.Millisecond
	// If a second of all the streams takes over turnsAbove to send, the main picture would get next to nothing.
	// Then frames that have waited turnsAfter go in the order of their age. With less need, that only spreads the freezes.
	turnsAbove, turnsAfter = 1500 * time.Millisecond, 300 * time.Millisecond
	// While the edge is behind, a frame is expected to take at least this long, whatever the viewer's own link.
	frameTransitBehind = 100 * time.Millisecond
	// A delta frame that will be finishFrom late leaves in one train. If the next tick came just too soon for the wait to be a stall,
	// its end would be a second late. For that the train may be twice as long as the pacer allows, or leastOvershoot bytes longer.
	finishFrom, leastOvershoot = 620 * time.Millisecond, 8000
)

// gather fills the shard's batch, as far as the link allows. A late frame that has been begun goes first,
// then a hungry stream's, then a starved one's. Otherwise the main picture goes last,
// so that its keyframes hold up nothing else.
func (tx *Sender) gather(now mono.Time) {
	batch, limit, main := &tx.shard.batch, min(tx.link.Allowance(now), tx.receiver.member.Allowance(now)), tx.main()
	for i := range tx.streams {
		s := &tx.streams[i]
		if s.listening || s.videoRests || s.paused {
			s.frames.Resume()
		}
		if s.sound != nil {
			s.sound.gather(now, batch, s.silenced())
		}
		if !s.opening.done {
			tx.openStream(now, s, limit)
		}
		if len(s.asked) > 0 {
			tx.resendQueued(now, s, tx.repairAllowance(now))
		}
		tx.sendCopies(now, s, limit)
		tx.sendSkips(now, s)
		if s.frames.Thin(tx.shared.Decided().Thinning); limit > 0 && tx.sharesDelay() {
			s.frames.LeapIfLate(now)
		}
		if limit > 0 {
			s.frames.SkipStale(now, tx.transit)
		}
		if !s.video.Idle() && now.Sub(s.arrived) >= hungryAfter {
			s.gatherFrame(now, batch, limit)
		}
	}
	switch main.feedIfHungry(now, batch, limit); {
	case tx.progress.asked == 0:
	case main.served != 0:
		tx.shared.starts.add(now, now.Sub(tx.progress.asked))
		tx.firstFrame.Store(int64(max(now.Sub(tx.progress.asked), 1)))
		tx.progress.asked = 0
	case main.frames.Publication() == nil || main.frames.AwaitsNextKey() || main.paused:
		tx.progress.asked = now // the wait for a sender, or for its next keyframe, is not the edge's
	}
	for i := range tx.streams {
		tx.streams[i].feedIfHungry(now, batch, limit)
	}
	for s := tx.starved(now); s != nil && s.gatherFrame(now, batch, limit); {
		s = tx.starved(now)
	}
	tx.gatherVideo(now, main, limit)
	batch.Probe(&main.video, min(tx.link.ProbePadding(now, batch.Bytes()), limit-batch.Bytes()))
}

// gatherVideo gathers the frames that are due, the main picture's last, and then any packet that should be sent twice.
func (tx *Sender) gatherVideo(now mono.Time, main *stream, limit int) {
	for i := range tx.streams {
		if s := &tx.streams[i]; s != main {
			s.gather(now, tx.progress.queued, &tx.shard.batch, limit)
		}
	}
	main.gather(now, tx.progress.queued, &tx.shard.batch, limit)
	for i := range tx.streams {
		tx.finishLateFrame(now, &tx.streams[i], limit)
		tx.protect(now, &tx.streams[i])
		tx.probeTail(now, &tx.streams[i])
		tx.showRTX(&tx.streams[i])
	}
	tx.progress.ending = false
}

// finishLateFrame gathers the rest of a delta frame that cannot wait for another tick, or that a hand-over waits for. A deadline is checked only before a frame is begun.
func (tx *Sender) finishLateFrame(now mono.Time, s *stream, limit int) {
	if s.video.Idle() || limit == 0 && !tx.progress.ending {
		return
	}
	last, _ := s.video.Tail()
	if f := s.video.FrameOf(last); f != nil && !f.Key && (tx.progress.ending || tx.delivery(now, s, f).lateness >= finishFrom) {
		s.gatherFrame(now, &tx.shard.batch, limit+max(limit, leastOvershoot))
	}
}

// starved returns the stream whose next frame has waited longest, if the link is so short that the streams must take turns.
func (tx *Sender) starved(now mono.Time) (most *stream) {
	longest, rate := turnsAfter, 0
	for i := range tx.streams {
		s := &tx.streams[i]
		if layer := s.frames.Layer(); layer != nil {
			rate += layer.Rate()
		}
		if waited := s.frames.Waited(now); waited > longest {
			most, longest = s, waited
		}
	}
	if most == nil || tx.link.Transit(rate/8) < turnsAbove {
		return nil
	}
	return most
}

// transit returns how long some bytes of new frames would take to reach the viewer.
func (tx *Sender) transit(bytes int) time.Duration {
	if tx.shared.behind() {
		return max(tx.link.Transit(bytes), frameTransitBehind)
	}
	return tx.link.Transit(bytes)
}

// feedIfHungry gathers one frame of a stream that has had none yet, or none for a while.
func (s *stream) feedIfHungry(now mono.Time, batch *egress.Batch, limit int) {
	if now.Sub(s.served) > hungryAfter {
		s.gatherFrame(now, batch, limit)
	}
}

func (s *stream) gather(now mono.Time, queued time.Duration, batch *egress.Batch, limit int) {
	for more := true; more && s.hasTurn(now, queued); {
		more = s.gatherFrame(now, batch, limit)
	}
}

// gatherFrame gathers the frame in hand or the next, and reports whether it got to the end of one.
func (s *stream) gatherFrame(now mono.Time, batch *egress.Batch, limit int) bool {
	if batch.Bytes() >= limit || s.listening || s.videoRests {
		return false
	}
	if s.video.Idle() {
		waited := s.frames.Waited(now)
		f, stamp := s.frames.Next(now)
		if f == nil {
			return false
		}
		if s.beforeFrame != nil {
			s.beforeFrame(now)
		}
		batch.SpendAwaited(&s.video)
		s.video.Begin(f, stamp)
		if s.turn.take(now, f); f.Key {
			s.key, s.keyLeft = f.Position, mono.Never
		}
		s.probeAt, s.arrived = now.Add(tailWait), now.Add(-waited)
	}
	if batch.Take(&s.video, limit); s.video.Idle() {
		s.served, s.lateness = now, max(s.lateness, s.frames.Behind(now))
		s.keyLeft = min(s.keyLeft, now)
	}
	return s.video.Idle()
}
