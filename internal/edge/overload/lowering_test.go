package overload

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

// A lowered viewer costs 0.6 of a whole one, so the core carries its audience once 460 are. See journal/bugs/loosened-checks.md.
func TestACoreThatLosesAThirdLowersEnoughViewersForTheNextKeyframe(t *testing.T) {
	if testkit.ExpectFailure(t, `only 4\d\d are lowered`) {
		return
	}
	m := newModel(1).carrying(1000).seat(850)
	m.core = 2.0 / 3
	if m.run(1500 * time.Millisecond); m.loweredFully() < 460 {
		t.Errorf("only %d are lowered in time for the next keyframe", m.loweredFully())
	}
}
