package bwe

import "spillway.example/spillway/internal/base/prefetch"

// Prefetch starts loading what a send or a report will touch.
func (l *Link) Prefetch() {
	g := &l.ledger
	prefetch.Until(l, &g.absences.words)
	prefetch.Value(&g.trains[g.oldest%keptTrains])
	prefetch.Value(&g.trains[g.newest%keptTrains])
}
