package permit

import (
	"testing"

	"spillway.example/spillway/internal/base/testkit"
)

// See journal/bugs/unchecked-sender-is-seldom-asked.md.
func TestASenderThatStopsAnsweringChecksIsAskedInTimeForAMover(t *testing.T) {
	if testkit.ExpectFailure(t, `no request came in `+(2*Spacing).String()) {
		return
	}
	eachSeed(t, 1, func(w *world) {
		w.build(1, 0)
		s := w.connect(w.nodes[0])
		s.lone = true
		w.run(3 * Spacing)
		s.silent = true
		for range 3 {
			w.requireAsked(s, 2*Spacing)
		}
	})
}
