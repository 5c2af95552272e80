package frontdoor

import (
	"time"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/signal"
)

// A dead edge's viewers all notice at once, and their offers would overfill the other edges' paths before any
// of those could refuse one. So each is told to wait for those before it (journal/staggered-moves.md).
//
// With longestStagger, the longest watchdog and the longest wait for a handshake, the last is still back within the 5 s that are promised.
const longestStagger = 2 * time.Second

// migrationWait keeps a viewer from asking again while a backup is taking its session over. With the clients' own 600 ms, it
// covers a backup that has given the silent edge longer than usual.
const migrationWait = 500 * time.Millisecond

// stagger returns how much longer than its watchdog a viewer should bear its edge's silence, given how many other edges there are.
func stagger(grant signal.Grant, others int) time.Duration {
	var least time.Duration
	if len(grant.Backups) > 0 {
		least = migrationWait
	}
	return least + grant.Stagger/time.Duration(max(others, 1))%(longestStagger-least)
}

// neighbours returns how many edges would share the viewers of one that died: the rest of the zone's, or else of the fleet's.
func (d *Door) neighbours() int {
	view := d.config.Members()
	if near := len(view.InZone(fleet.Edge, d.config.Zone)); near > 1 {
		return near - 1
	}
	return len(view.WithRole(fleet.Edge)) - 1
}
