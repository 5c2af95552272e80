package viewer

import (
	"cmp"
	"slices"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/assemble"
)

// Timestamps can be compared only within one publication. So an edge names the publication on each keyframe and audio frame,
// and an offer tells the next edge which frames were played last. That edge alone decides where it is safe to go on.

// played describes the last frame that a line has delivered.
type played struct {
	name media.PublicationName
	at   mono.Time
}

// names lists the publications of a track's frames that have yet to be delivered, oldest first.
type names []namedFrom

type namedFrom struct {
	name media.PublicationName
	from uint32 // the earliest timestamp that has come with it
}

// note takes a packet's name. Packets may come in any order.
func (n *names) note(name media.PublicationName, timestamp uint32) {
	i := slices.IndexFunc(*n, func(known namedFrom) bool { return known.name == name })
	if i >= 0 && !(cursor{(*n)[i].from, true}).covers(timestamp) {
		return
	}
	*n = slices.DeleteFunc(*n, func(known namedFrom) bool { return known.name == name })
	for i = len(*n); i > 0 && (cursor{(*n)[i-1].from, true}).covers(timestamp); {
		i--
	}
	*n = slices.Insert(*n, i, namedFrom{name, timestamp})
}

// at returns the name of the next frame to be delivered, or zero if the server gives none.
func (n *names) at(timestamp uint32) media.PublicationName {
	for len(*n) > 1 && int32(timestamp-(*n)[1].from) >= 0 {
		*n = (*n)[1:]
	}
	if len(*n) == 0 {
		return 0
	}
	(*n)[0].from = timestamp // or it would wrap around in a long publication
	return (*n)[0].name
}

// readCSRCs takes what an edge says in a packet's header: the publication's name, and the cursor of a drain.
func (t *receiveTrack) readCSRCs(now mono.Time, header *rtp.Header) {
	for _, csrc := range header.CSRC {
		switch s, name := t.session, media.PublicationName(csrc); {
		case s.edge == "":
		case name.Valid():
			t.names.note(name, header.Timestamp)
		default:
			s.noteDrain(now, &s.tracks[t.stream], csrc)
		}
	}
}

// sightings returns the last frame of each line.
func (v *Viewer) sightings(now mono.Time) []media.Sighting {
	list := make([]media.Sighting, len(v.played))
	for line, last := range v.played {
		list[line] = media.Sighting{Name: last.name, Timestamp: v.cursors[line].timestamp, Age: now.Sub(last.at)}
	}
	if s := v.current; s != nil && s.failure == nil && now < s.deadline() {
		for t := range s.pictures() {
			if len(t.names) > 0 && list[t.line].Name != 0 && t.wanted() { // a keyframe of the next publication may be under way
				list[t.line].Name, list[t.line].Age = t.names[len(t.names)-1].name, media.StillPlaying
			}
		}
	}
	return list
}

// mayRepeat reports whether a frame that would begin a line cannot be put in order. In a drain the old edge plays on after the offer, so the
// new one does not know the last frame. That is harmless within one publication, where timestamps decide.
// An edge sends no such video if it was told that the old session still plays. It does send such audio.
func (t *receiveTrack) mayRepeat(frame *assemble.Frame) bool {
	s := t.session
	last := s.viewer.played[t.line]
	return !t.shown && last.at > s.granted.Add(-s.offerTook) && t.names.at(frame.Timestamp) != last.name
}

// noteReceived records a whole video frame, whether or not it will be played. No later offer asks for it again.
func (t *receiveTrack) noteReceived(timestamp uint32) {
	if s := t.session; !t.audio && s.edge != "" && !s.viewer.received[t.stream].covers(timestamp) {
		s.viewer.received[t.stream] = cursor{timestamp, true}
	}
}

// overlapRefused reports whether the edge has ended a session that was to overlap another, before it could take that one's place.
func (s *session) overlapRefused() bool {
	return s != nil && s.overlaps && s.connected && s.failure != nil && (s == s.viewer.successor || !s.hadVideo)
}

// startOver ends both sessions after mayRepeat or overlapRefused. The next offer then names the very last frames, as after an edge's death.
func (v *Viewer) startOver() {
	if !v.startsOver && !cmp.Or(v.successor, v.current).overlapRefused() {
		return
	}
	v.startsOver, v.latest = false, v.earlier
	if s := cmp.Or(v.successor, v.current); s != nil {
		v.doors = v.doors.Prefer(s.door) // it has just found a seat
	}
	v.drop(v.successor)
	v.drop(v.current)
	v.policy.Granted(0) // the session has not failed, so there is no need to rest
}
