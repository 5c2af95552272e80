package edge

import "spillway.example/spillway/internal/base/mono"

// state is where a session stands at its edge. Only its shard changes it, and only through the functions below.
//
//	offered ──────────────▶ serving ──▶ closed
//	   └──▶ awaitingSeat ──────┘
//	             └──▶ refused ────────▶ closed
//
// A session can close in any state. Whether it is leaving for another edge is a matter apart, since a drain
// also tells those that have yet to connect: see departure.
type state uint8

const (
	offered      state = iota // it has been answered or taken over, and its client has not connected
	awaitingSeat              // it has connected without a reservation, claims the next seat that comes free, and is sent only heartbeats
	serving                   // it is sent media, and holds a seat unless it is silent
	refused                   // it has connected, and no seat will come free for it
	closed
)

// becomeAwaitingSeat makes a claim, and returns how many the edge then has.
func (v *viewer) becomeAwaitingSeat(now mono.Time) (claims int) {
	v.state, v.seating.claimUntil = awaitingSeat, now.Add(claimLimit)
	return int(v.edge.reservations.claims.Add(1))
}

func (v *viewer) becomeServing() {
	v.endClaim()
	v.state = serving
}

func (v *viewer) becomeRefused() {
	v.endClaim()
	v.state = refused
}

func (v *viewer) becomeClosed() {
	v.endClaim()
	v.state = closed
}

// endClaim ends the viewer's claim, if it has one. If that brought no seat, its ticket gives it no seat of a moved viewer either.
func (v *viewer) endClaim() {
	if v.state == awaitingSeat {
		v.edge.reservations.claims.Add(-1)
		v.edge.serials.update(v.entry.serial, v.seating.seated.Load)
	}
}
