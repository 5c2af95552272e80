package check_test

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"spillway.example/spillway/lab/check"
)

func TestEveryFlawIsCountedByItsKind(t *testing.T) {
	w := newWorld()
	g := w.seat().play(high, 0, 10)
	for n := 10; n < 20; n++ {
		g.sequence++
		g.play(high, n, n+1)
	}
	for range 5 {
		g.Video(when(20), 0, footage[high][19])
	}
	g.ReusedIndex(when(20), errors.New("twice"))
	g.play(high, 20, lastFrame)
	v := w.judge()
	want := map[string]int{"hole on the wire": 10, "repeat at the decoder": 5, "reused-index on the wire": 1}
	if !maps.Equal(v.Flaws, want) || v.Promises[0].Broken != 11 || v.Promises[1].Broken != 5 {
		t.Errorf("the flaws are %v, and break P1 %d times and P2 %d times", v.Flaws, v.Promises[0].Broken, v.Promises[1].Broken)
	}
}

func TestTheBusiestBackupIsReported(t *testing.T) {
	w := newWorld()
	w.fleet.Edges = 4
	for _, backups := range [][]string{{"edge-2", "edge-3"}, {"edge-2", "edge-4"}, {"edge-3", "edge-2"}} {
		w.seat().BackedUp(when(0), backups)
	}
	w.kill("edge-3", 50)
	w.join(60, check.Profile{}).move(60, "edge-1").BackedUp(when(60), []string{"edge-2"})
	figures := w.judge().Figures
	for name, want := range map[string]float64{"backed_up_max": 3, "backup_imbalance": 2} {
		if i := slices.IndexFunc(figures, func(f check.Figure) bool { return f.Name == name }); i < 0 || figures[i].Value == nil || *figures[i].Value != want {
			t.Errorf("%s is not %v among %v", name, want, figures)
		}
	}
}
