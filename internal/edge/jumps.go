package edge

import "spillway.example/spillway/internal/base/mono"

// Each takeover from a failed edge makes a session's packet indexes jump. Jumps add up on an SSRC that carries nothing, and a viewer
// can follow only lease.MaxJumps of them. Before a session gets there, each of its SSRCs is therefore given a packet or put to rest.
//
// The edge uses no index of a track that rests, so a backup need not make that track jump. It wakes the track only once its backups know.

// relieveSSRCs does that for a session whose jumps have added up. RTX carries nothing on a clean path,
// so each stream's last packet is sent once more, a few times over.
func (v *viewer) relieveSSRCs(now mono.Time) {
	const rounds = 4 // they outlast a burst of loss
	m := &v.migration
	if !m.cover.JumpsAddUp() || m.unreached || m.continuing || v.receiver.conn.Heard() <= m.connectedAt {
		return
	}
	if m.exercises == rounds {
		m.cover.ForgetJumps(now)
		return
	}
	ready := true
	for i := range v.streams {
		s := &v.streams[i]
		if m.cover.MayRest(now) && s.restIdleTracks(now, v.demand.came) {
			m.cover.Changed()
		}
		tail, _ := s.video.Tail()
		ready = ready && (s.sound == nil || s.sound.rests || s.sound.served != 0) &&
			(s.listening || s.videoRests || s.served != 0 && v.repairable(now, s, tail) != nil)
	}
	if !ready {
		return
	}
	for i := range v.streams {
		if s := &v.streams[i]; !s.listening && !s.videoRests {
			tail, _ := s.video.Tail()
			s.asked.Add(tail)
		}
	}
	m.exercises++
}

// restIdleTracks reports whether it has put a track to rest. Video that has played at this edge cannot rest, since it may yet be repaired.
func (s *stream) restIdleTracks(now, came mono.Time) (changed bool) {
	if s.sound != nil && !s.sound.rests && now.Sub(max(s.sound.served, came)) >= soundPause && !s.hasSound(now) {
		s.sound.rests, changed = true, true
	}
	if !s.videoRests && !s.frames.Begun() && !s.hasPicture() {
		s.videoRests, changed = true, true
	}
	return changed
}

func (s *stream) hasSound(now mono.Time) bool {
	return !s.muted && s.sound.frames.CameSince(now.Add(-soundPause))
}

func (s *stream) hasPicture() bool { return s.frames.Publication() != nil && !s.soundOnly() }

// numbersRest reports whether no track can use a transport-wide number. Their jumps would add up too.
func (v *viewer) numbersRest() bool {
	for i := range v.streams {
		if s := &v.streams[i]; !s.videoRests && s.video.Numbered() || s.sound != nil && !s.sound.rests && s.sound.track.Numbered() {
			return false
		}
	}
	return true
}

// wakeTracks wakes those that have something to carry. Call it before the Cover's step, which holds the session up until the backups know.
func (v *viewer) wakeTracks(now mono.Time) {
	for i := range v.streams {
		s := &v.streams[i]
		if s.sound != nil && s.sound.rests && s.hasSound(now) {
			s.sound.rests = false
			v.noteWaking(now)
		}
		if s.videoRests && s.hasPicture() {
			s.videoRests = false
			v.noteWaking(now)
		}
	}
}

func (v *viewer) noteWaking(now mono.Time) {
	v.migration.exercises = 0
	v.migration.cover.RecallJumps(now) // the track has yet to follow those from before its rest
	v.migration.cover.Outdated()
}
