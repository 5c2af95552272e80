package permit

import (
	"testing"

	"spillway.example/spillway/internal/base/testkit"
)

// See journal/bugs/lone-sender-needs-voters.md.
func TestALoneSenderIsAskedWhileMostVotersAreSilent(t *testing.T) {
	if testkit.ExpectFailure(t, "the lone sender was never asked") {
		return
	}
	eachSeed(t, 1, func(w *world) {
		w.build(3, 0)
		w.nodes[0].side = 1
		s := w.connect(w.nodes[0])
		s.lone = true
		w.run(4 * Lapse)
		w.require(s.requests > 0, "the lone sender was never asked")
	})
}
