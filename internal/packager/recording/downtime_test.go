package recording

import (
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/packager/hls"
)

func TestANewSpoolNamesWhatItsStoreLacksOfAStreamThatWasBeingRecorded(t *testing.T) {
	for stored, want := range map[string]int{"nothing": 0, "the first take": 1, "both takes": 0} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(hls.Time(noon)))
			store, s := newMemoryStore(t, 1), new(spooler)
			s.start(t, t.TempDir(), store)
			if stored != "nothing" {
				s.add(segmentsOf(1, time.Second, 0, 10))
			}
			if stored == "both takes" {
				s.add(segmentsOf(2, time.Second, 20, 40))
			}
			s.End(game, true)
			time.Sleep(time.Minute)
			s.stop()

			s.start(t, t.TempDir(), store)
			s.CheckStore(game, afterNoon(20), afterNoon(40), 0)
			time.Sleep(2 * time.Minute)
			holes := testkit.Must(ReadStore(t.Context(), store, game)).Holes()
			if len(holes) != want || int(s.Stats().Holes) != want || want > 0 && holes[0].To.Sub(holes[0].From) != 20*time.Second {
				t.Errorf("with %s in the store, the holes are %v, and the recorder says %+v", stored, holes, s.Stats())
			}
		})
	}
}
