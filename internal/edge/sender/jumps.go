package sender

import (
	"cmp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup"
	"spillway.example/spillway/internal/edge/lease"
)

// Each takeover from a failed edge makes a session's packet indexes jump. Jumps add up on an SSRC that carries nothing, and a viewer
// can follow only lease.MaxJumps of them. Before a session gets there, each of its SSRCs is therefore given a packet or put to rest.
//
// The edge uses no index of a track that rests, so a backup need not make that track jump. It wakes the track only once its backups know.
// A track keeps its own count of jumps through a rest. If a takeover would give it one too many, the session is ended instead.

// jumpsAfter returns a track's count once a migration has been made. Release 0.7.1 tells only of the session's, with which it puts tracks to rest.
func jumpsAfter(m backup.Migration, rests bool, jumps uint8) uint8 {
	if rests {
		return cmp.Or(jumps, lease.MaxJumps-1)
	}
	return max(jumps+m.Jumps(), uint8(m.Failures))
}

// Jumps returns the highest count of the tracks that do not rest.
func (tx *Sender) Jumps() (most uint8) {
	for jumps := range tx.wakefulCounts {
		most = max(most, *jumps)
	}
	return most
}

// ForgetJumps notes that the viewer has had packets on each of those.
func (tx *Sender) ForgetJumps() {
	for jumps := range tx.wakefulCounts {
		*jumps = 0
	}
}

func (tx *Sender) wakefulCounts(yield func(jumps *uint8) bool) {
	for i := range tx.streams {
		s := &tx.streams[i]
		if !s.videoRests && !yield(&s.videoJumps) || s.sound != nil && !s.sound.rests && !yield(&s.sound.jumps) {
			return
		}
	}
}

// restIdleTracks reports whether it has put a track to rest. Video that has played at this edge cannot rest while it may yet be repaired.
func (s *stream) restIdleTracks(now, came mono.Time) (changed bool) {
	if s.sound != nil && !s.sound.rests && now.Sub(max(s.sound.served, came)) >= soundPause && !s.hasSound(now) {
		s.sound.rests, changed = true, true
	}
	if !s.videoRests && (!s.frames.Begun() && !s.hasPicture() || s.quiesce(now)) {
		s.videoRests, changed = true, true
	}
	return changed
}

// restIfMuted puts audio that is short of jumps to rest as it is muted. The backups then learn of both at once, and none makes it jump in vain.
func (s *stream) restIfMuted() {
	if s.muted && s.sound != nil && s.sound.jumps >= lease.MaxJumps-1 {
		s.sound.rests = true
	}
}

func (s *stream) hasSound(now mono.Time) bool {
	return !s.silenced() && s.sound.frames.CameSince(now.Add(-soundPause))
}

func (s *stream) hasPicture() bool { return s.frames.Publication() != nil && !s.soundOnly() }

// numbersRest reports whether no track can use a transport-wide number. Their jumps would add up too.
func (tx *Sender) numbersRest() bool {
	for i := range tx.streams {
		if s := &tx.streams[i]; !s.videoRests && s.video.Numbered() || s.sound != nil && !s.sound.rests && s.sound.track.Numbered() {
			return false
		}
	}
	return true
}

// RestIdleTracks puts those to rest that have nothing to carry.
func (tx *Sender) RestIdleTracks(now mono.Time) (change Change) {
	for i := range tx.streams {
		if tx.streams[i].restIdleTracks(now, tx.arrival.At) {
			change = Changed
		}
	}
	return change
}

// ExerciseSSRCs gives a packet to every SSRC that does not rest, and reports false if it cannot yet.
// RTX carries nothing on a clean path, so it gets an empty packet. A track without RTX repeats its last packet, which SRTP drops if the viewer has it.
func (tx *Sender) ExerciseSSRCs(now mono.Time) bool {
	for i := range tx.streams {
		s := &tx.streams[i]
		tail, _ := s.video.Tail()
		audioReady := s.sound == nil || s.sound.rests || s.sound.served != 0
		if !audioReady || !s.listening && !s.videoRests && (s.served == 0 || tx.repairable(now, s, tail) == nil) {
			return false
		}
	}
	for i := range tx.streams {
		switch s := &tx.streams[i]; {
		case s.listening || s.videoRests:
		case s.video.HasRTX():
			s.showsRTX = true
		default:
			tail, _ := s.video.Tail()
			s.asked.Add(tail)
		}
	}
	return true
}

// showRTX gathers that empty packet.
func (tx *Sender) showRTX(s *stream) {
	if s.showsRTX {
		s.showsRTX = false
		tx.shard.batch.ShowRTX(&s.video)
	}
}

// WakeTracks wakes those that have something to carry, and reports whether there were any. Nothing may then be sent until the backups know.
func (tx *Sender) WakeTracks(now mono.Time) (woke bool) {
	for i := range tx.streams {
		s := &tx.streams[i]
		if s.sound != nil && s.sound.rests && s.hasSound(now) {
			s.sound.rests, woke = false, true
		}
		if s.videoRests && s.hasPicture() {
			s.videoRests, woke = false, true
		}
	}
	return woke
}
