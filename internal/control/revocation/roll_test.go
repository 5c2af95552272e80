package revocation

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/control/fleet"
)

func TestTheRollKeepsALostNodeForAWeekAndNoDrainedOne(t *testing.T) {
	r, now, alone := new(Roll), time.Now(), &fleet.View{Alive: []fleet.Member{{Name: "voter"}}}
	r.call(now, &fleet.View{Alive: []fleet.Member{{Name: "voter"}, {Name: "lost"}, {Name: "drained"}}})
	r.call(now, &fleet.View{Alive: alone.Alive, Absent: []fleet.Member{{Name: "lost"}, {Name: "drained", Drained: true}}})
	if r.call(now.Add(6*24*time.Hour), alone); !slices.Equal(r.lost(alone), []string{"lost"}) {
		t.Errorf("after six days, the lost are %v", r.lost(alone))
	}
	if r.call(now.Add(8*24*time.Hour), alone); len(r.lost(alone)) > 0 {
		t.Errorf("after eight days, the lost are %v", r.lost(alone))
	}
}

func TestTheRollKeepsOnlyTheLatestOfManyLostNodes(t *testing.T) {
	r, now, many := new(Roll), time.Now(), new(fleet.View)
	for i := range 2 * maxLost {
		many.Alive = append(many.Alive, fleet.Member{Name: fmt.Sprint("edge-", i)})
	}
	r.call(now, many)
	r.call(now.Add(2*time.Hour), &fleet.View{Alive: []fleet.Member{{Name: "latest"}}})
	r.call(now.Add(3*time.Hour), new(fleet.View))
	if lost := r.lost(new(fleet.View)); len(lost) != maxLost || !slices.Contains(lost, "latest") {
		t.Errorf("the lost are %v", lost)
	}
}

func TestAVoterThatStopsWithTheFleetStoresWhoWasDrained(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, stopAt := filepath.Join(t.TempDir(), "members.json"), time.Now().Add(followInterval*3/2)
		s := &Service{config: Config{Roll: testkit.Must(OpenRoll(path)), Voters: func() fleet.Voters { return fleet.Voters{{Self: true}} }}}
		s.config.Members = func() *fleet.View {
			return &fleet.View{Alive: []fleet.Member{{Name: "drained", Drained: !time.Now().Before(stopAt)}, {Name: "running"}}}
		}
		ctx, cancel := context.WithDeadline(t.Context(), stopAt)
		defer cancel()
		s.KeepRoll(ctx)
		if lost := testkit.Must(OpenRoll(path)).lost(new(fleet.View)); !slices.Equal(lost, []string{"running"}) {
			t.Errorf("the next start has %v", lost)
		}
	})
}
