package edge

import (
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/liveness"
)

// seat is a viewer's place at the edge. A session shares it with the one that replaces it.
// It is taken while either holds it, and a session holds it unless an answer is overdue: its handshake, or else see keepSeat.
type seat struct {
	holders   atomic.Int32
	connected atomic.Int32 // those of them that have connected
	sessions  []*viewer    // all that have connected on it, silent ones too; some may have ended
}

// seating is one session's hold on its seat.
type seating struct {
	seat       *seat
	number     int       // of the seat, which is its turn to move if the edge dies
	claimUntil mono.Time // while it is awaitingSeat
	seeksAt    mono.Time // while it is withheld, when its backups are next asked to take it
	hearing    hearing
	seated     atomic.Bool // it is one of the seat's holders
	confirmed  atomic.Bool // it is one of the seat's connected holders
	played     atomic.Bool // here or, by its ticket, elsewhere
	connected  atomic.Bool // its state is no longer offered
	withheld   atomic.Bool // it was shed, and is sent nothing until it has a seat again
	displaced  atomic.Bool // it is silent, and the control loop has found that others need what it was being sent
}

// keepSeat frees the seat of a viewer that has answered neither media nor checks for too long,
// and takes one again once it is heard. It reports false if none is left for a viewer of its standing.
func (v *viewer) keepSeat(now mono.Time, conn liveness.Checkable) bool {
	acks := v.sender.Acks()
	owesFeedback := acks.Count > 0 && conn.Heard() < acks.Unanswered
	ignoresMedia := owesFeedback && now.Sub(acks.Unanswered) > liveness.UnansweredSilence
	if v.checks.Overdue(now, conn, owesFeedback && (v.client.overlaps || !ignoresMedia)) || ignoresMedia {
		v.edge.roster.release(v)
		return true
	}
	if v.seating.withheld.Load() {
		v.regainSeat(now)
		return true
	}
	if !v.edge.roster.hold(v, v.edge.limit(v.seating.played.Load())) {
		return false
	}
	if !v.seating.played.Load() {
		v.seating.played.Store(true)
	}
	return true
}

// withhold takes the seat of a viewer that may never ask again, and leaves it its session. The shortage may be a wrong estimate, or pass.
func (v *viewer) withhold(mono.Time) {
	v.seating.withheld.Store(true)
	v.edge.roster.release(v)
	v.sender.Withhold(true)
}

// regainSeat lets a withheld viewer go on once there is room for one who fails over. Until then it goes to a backup if it can.
func (v *viewer) regainSeat(now mono.Time) {
	const seekEvery = 2 * time.Second
	e := v.edge
	if e.roster.hold(v, v.arrivalLimit(true)) {
		v.seating.withheld.Store(false)
		v.sender.Withhold(false)
	} else if now >= v.seating.seeksAt && e.control.elsewhere.Load() > 0 {
		v.seating.seeksAt = now.Add(seekEvery)
		v.evacuate(now)
	}
}
