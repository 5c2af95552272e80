package revocation

import (
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/fleet"
)

func TestTheRollKeepsANodeThatIsCutOffForOverAWeek(t *testing.T) {
	if testkit.ExpectFailure(t, `after eight days, revoke would name \[\]`) {
		return
	}
	r, cutAt, alone := new(Roll), time.Unix(1_800_000_000, 0), &fleet.View{Alive: []fleet.Member{{Name: "voter"}}}
	r.call(cutAt, &fleet.View{Alive: []fleet.Member{{Name: "voter"}, {Name: "cut-off"}}})
	if r.call(cutAt.Add(8*24*time.Hour), alone); !slices.Equal(r.lost(alone), []string{"cut-off"}) {
		t.Errorf("after eight days, revoke would name %v", r.lost(alone))
	}
}
