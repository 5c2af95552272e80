package bwe

import "spillway.example/spillway/internal/base/prefetch"

// Prefetch starts loading what a send or a report will touch.
func (l *Link) Prefetch() {
	g := &l.ledger
	prefetch.Until(l, &g.absences.words)
	prefetch.Value(g.train(g.oldest))
	prefetch.Value(g.train(g.newest))
}
