package edge

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/liveness"
)

// ignoredFor returns how long a viewer that acknowledges media has failed to.
func (v *viewer) ignoredFor(now, heard mono.Time) time.Duration {
	peer := liveness.Peer{Came: v.sender.Arrival().At, Heard: heard, Numbered: v.sender.Numbered(), Reliable: v.sender.Browser() || v.client.overlaps}
	return v.sender.Acks().IgnoredFor(now, peer, &v.edge.reach)
}

// noteSilence counts a viewer that has ignored its media for so long against the edge's reach and its path.
func (v *viewer) noteSilence(now mono.Time, ignored time.Duration) {
	if ignored > liveness.UnansweredDoubt && !v.lost {
		v.lost = true
		v.edge.reach.Lose(now)
	}
	v.sender.NoteOverdue(now)
}

// givenUp reports whether the viewer has ignored its media for so long that it is sent no more. Silence makes only our own clients move.
// It leaves others nothing to answer, so they are served for as long as that takes nobody's room.
func (v *viewer) givenUp(now mono.Time, ignored time.Duration) bool {
	if ignored <= liveness.UnansweredDoubt || !v.client.overlaps && v.edge.hasRoomToSpare() {
		return false
	}
	return ignored > v.sender.Acks().Patience() || v.edge.reach.Doubted(now) || ignored > liveness.UnansweredAlone && v.edge.reach.Unconfirmed()
}

// hasRoomToSpare reports whether the edge has lowered no layer, and could carry a newcomer.
func (e *Edge) hasRoomToSpare() bool {
	return e.control.decided().Lowered == 0 && e.shortWith(e.roster.seated(), 0, false, average) == nil
}
