package sender

import (
	"slices"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/backup"
	"spillway.example/spillway/internal/edge/cache"
	"spillway.example/spillway/internal/media/repair"
)

// A snapshot is the sender's part of the backup.State from which another edge can go on with a session.

const (
	// repairableFrames of each stream are described to the backup. At 60 frames a second, older ones are not worth repairing.
	repairableFrames = 50
	// A viewer that has missed packets has its video numbers skip more than a receiver would wait for. It then plays the next keyframe at once.
	missedSkip = 4200
)

// Cut says whether a snapshot is the last that this edge takes of a session.
type Cut uint8

// The cuts.
const (
	NoCut     Cut = iota // the edge goes on sending
	CleanCut             // a hand-over is due, and the viewer has been getting what it was sent
	MissedCut            // a hand-over is due, and the viewer has missed packets
)

// Snapshot returns where the media stands. Streams that began by checkedAt are known to have reached the viewer.
func (tx *Sender) Snapshot(cut Cut, limits Limits, checkedAt mono.Time) backup.State {
	state := backup.State{Numbered: tx.account.Numbered(), Capacity: tx.link.Capacity(), Choice: tx.choice, KeepsLines: tx.news.wanted, Generation: tx.witness.generation}
	if state.Terms = tx.Terms(); !limits.Blind {
		state.Unmeasured = tx.link.Unmeasured(mono.Now())
	}
	state.Added, state.Dropped = tx.changedLines()
	state.Streams = make([]backup.Stream, 0, tx.lines.offered)
	for i := range tx.streams {
		s := &tx.streams[i]
		stream := backup.Stream{Layer: s.wanted, Muted: s.muted, Video: s.video.Numbers(), Carried: max(s.rank, 0) + 1, VideoRests: s.videoRests, VideoJumps: s.videoJumps}
		stream.Height, stream.Paused, stream.Dropped, stream.Held = s.height, s.hidden, s.dropped, s.hold == awaitsRoom
		if limits.Blind {
			stream.Carried = s.carried
		}
		if s.sound != nil {
			stream.Place, stream.Audio, stream.AudioRests = s.frames.Place(&s.sound.frames), s.sound.track.Numbers(), s.sound.rests
			stream.AudioJumps = s.sound.jumps
		} else {
			stream.Place = s.frames.Place(nil)
		}
		if cut == CleanCut && s.video.Idle() && !tx.startInDoubt(s, checkedAt) {
			recent := s.inherited
			if s.frames.Begun() {
				recent = s.frames.Describe(s.video.Latest(repairableFrames))
			}
			stream.Timestamps, stream.Earlier = recent.Timestamps, recent.Earlier
		} else {
			stream.Place.ForgetLast()
		}
		if cut == MissedCut && s.served != 0 { // skips would add up on a line that carries nothing
			stream.Video.Next += missedSkip
		}
		if s.late {
			stream.Name = s.id.Stream
			state.Late = append(state.Late, stream)
		} else {
			state.Streams = append(state.Streams, stream)
		}
	}
	return state
}

// changedLines returns the streams that the viewer has added since its offer, and the lines that it has dropped.
func (tx *Sender) changedLines() (added []string, dropped []int) {
	for i := range tx.streams {
		if tx.streams[i].late {
			added = append(added, tx.streams[i].id.Stream)
		}
		if tx.streams[i].dropped {
			dropped = append(dropped, i)
		}
	}
	return added, dropped
}

// Proposal describes the viewer's streams to a backup that may be handed the session. ForLack is as in Lags.
func (tx *Sender) Proposal(now mono.Time, forLack bool) backup.Proposal {
	added, dropped := tx.changedLines()
	return backup.Proposal{Lags: tx.Lags(now, forLack), Added: added, Dropped: dropped}
}

// Restore has a new sender go on above every index, and after every frame, that the last edge can have sent. Call it between Init and Open.
func (tx *Sender) Restore(m backup.Migration) {
	tx.choice = m.Choice
	tx.SetTerms(m.Terms)
	tx.witness = witness{generation: m.Generation, probation: m.OnProbation}
	tx.demand.migrating.Store(true)
	if m.HandedOver || m.Appealed { // after a failure, all begin at once, and so on the lowest layers
		tx.capacity, tx.unmeasured = m.Capacity, m.Unmeasured
	}
	tx.playout.Inherit()
	tx.askForDelay(tx.playout.Delay())
	if !m.KeepsLines { // an edge that has forgotten the late lines may have had it, and their SSRCs must never be used again
		tx.lines.offer, tx.news.wanted = nil, false
	}
	for _, was := range m.Late {
		tx.addLateLine(signal.Subscription{Stream: was.Name})
	}
	for i, was := range slices.Concat(m.Streams, m.Late) {
		stream := &tx.streams[i]
		stream.wanted, stream.muted, stream.jumped = was.Layer, was.Muted, !m.HandedOver
		stream.inherited = cache.Recent{Timestamps: was.Timestamps, Earlier: was.Earlier}
		stream.jumpUnreported, stream.carried = stream.jumped, was.Carried
		decoder := stream.frames.Decoder()
		stream.frames = cache.MigratedCursor(m.StoppedAt, &tx.shared.Source.Store, stream.id, was.Place, m.HandedOver)
		stream.frames.SetDecoder(decoder)
		stream.height = was.Height
		if stream.suspend(was.Paused, was.Dropped); was.Held {
			tx.Hold(i)
		}
		stream.videoRests, stream.videoJumps = was.VideoRests, jumpsAfter(m, was.VideoRests, was.VideoJumps)
		stream.video.Continue(was.Video, trackJump(m, was.VideoRests))
		stream.protection.next = uint16(stream.video.Numbers().Next)
		if stream.sound != nil {
			stream.sound.rests, stream.sound.jumps = was.AudioRests, jumpsAfter(m, was.AudioRests, was.AudioJumps)
			stream.sound.track.Continue(was.Audio, trackJump(m, was.AudioRests))
		}
	}
	tx.account.Continue(m.Numbered + trackJump(m, tx.numbersRest()))
}

// trackJump is the jump of one track. The last edge used no index of a track that rests.
func trackJump(m backup.Migration, rests bool) repair.Seq {
	if rests {
		return 0
	}
	return m.Jump()
}

// ContinueStreams has each stream of a session that was handed to this edge go on behind its last frame, once the edge has that frame.
// It reports whether some stream has yet to find its own.
func (tx *Sender) ContinueStreams(now mono.Time) (pending bool) {
	for i := range tx.streams {
		s := &tx.streams[i]
		begun := s.frames.Begun()
		sent, timestamps, done := s.frames.Continue(now, s.inherited)
		if !begun && s.frames.Begun() {
			s.video.Remember(sent, timestamps)
			for _, f := range sent { // the viewer has earned repairs with them, and may have lost them all
				tx.repairs.budget.earn(len(f.Payloads), mostRepairs)
			}
			s.served, s.opening = now, opening{done: true, arrived: true}
		}
		if done {
			s.inherited = cache.Recent{}
		} else {
			pending = true
		}
	}
	return pending
}

// MissedKeyframe reports whether the last edge may have sent a stream's only keyframe for a long time.
func (tx *Sender) MissedKeyframe() bool {
	for i := range tx.streams {
		if s := &tx.streams[i]; !s.listening && s.frames.MissedKeyframe() {
			return true
		}
	}
	return false
}

// AwaitsFirstFrame reports whether the main picture's first frame at this edge has yet to leave.
func (tx *Sender) AwaitsFirstFrame() bool { return tx.progress.asked != 0 && !tx.main().soundOnly() }

// FirstFrameComing reports that too, but only while the picture has a sender.
func (tx *Sender) FirstFrameComing() bool {
	return tx.AwaitsFirstFrame() && tx.main().frames.Publication() != nil
}

// BetweenFrames reports whether no stream is in the middle of a frame, nor on a layer that the limits forbid.
func (tx *Sender) BetweenFrames(limits Limits) bool {
	for i := range tx.streams {
		if s := &tx.streams[i]; !s.video.Idle() || limits.Lowest && s.frames.Rank() > 0 {
			return false
		}
	}
	return true
}

// EndFrames has this tick finish the delta frames in hand. On a full link a tick seldom ends where a frame does, and without feedback the pacer stops in mid-frame.
func (tx *Sender) EndFrames() { tx.progress.ending = true }

// Measured reports whether the viewer's link has been.
func (tx *Sender) Measured() bool { return tx.link.Capacity() != 0 }

// startInDoubt reports whether a stream has been sent video, and the viewer may have had none of its keyframes. A client asks
// for no packet before the first that it has seen, so a backup must not go on with a delta frame then.
func (tx *Sender) startInDoubt(s *stream, checkedAt mono.Time) bool {
	checked := s.opening.began != 0 && s.opening.began <= checkedAt && !tx.lacksStart(s)
	return s.frames.Begun() && !s.opening.arrived && !checked
}

// StartNeedsCheck reports whether the answer to an ICE check could settle such a doubt. The latest that was answered left at checkedAt.
func (tx *Sender) StartNeedsCheck(checkedAt mono.Time) bool {
	for i := range tx.streams {
		if s := &tx.streams[i]; tx.startInDoubt(s, checkedAt) && !tx.lacksStart(s) {
			return true
		}
	}
	return false
}
