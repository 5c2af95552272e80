package frontdoor

import (
	"time"

	"spillway.example/spillway/internal/control/fleet"
)

// A dead edge's viewers all notice at once, and their offers would overfill the other edges' paths before any
// of those could refuse one. So each is told to wait for those before it (journal/staggered-moves.md).
//
// With longestStagger, the longest watchdog and the longest wait for a handshake, the last is still back within the 5 s that are promised.
const longestStagger = 2 * time.Second

// stagger returns how much longer than others a viewer should bear its edge's silence, given what the edge says and how many others there are.
func stagger(alone time.Duration, others int) time.Duration {
	return alone / time.Duration(max(others, 1)) % longestStagger
}

// neighbours returns how many edges would share the viewers of one that died: the rest of the zone's, or else of the fleet's.
func (d *Door) neighbours() int {
	view := d.config.Members()
	if near := len(view.InZone(fleet.Edge, d.config.Zone)); near > 1 {
		return near - 1
	}
	return len(view.WithRole(fleet.Edge)) - 1
}
