package recording

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

func TestAHoleThatNoSegmentFollowsIsOwedUntilItIsStored(t *testing.T) {
	for _, closes := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			dir := t.TempDir()
			record(t, dir, segmentsOf(1, time.Second, 0, 4))
			r := testkit.Must(Open(dir, slog.New(slog.DiscardHandler)))
			synctest.Wait()
			r.LoseFrame(game, Lost{Publication: 9, From: afterNoon(10), To: afterNoon(20)}, errBacklog)
			if r.Stats().Unfinished == 0 {
				t.Error("a drain would not wait for the hole")
			}
			if closes {
				r.Close()
			} else {
				defer r.Close()
				if time.Sleep(2 * stampEvery); r.Stats().Unfinished != 0 {
					t.Error("a drain would never end")
				}
			}
			if holes := testkit.Must(Read(dir, game)).Holes(); len(holes) != 1 || holes[0].Cause != errBacklog.Error() {
				t.Errorf("the holes are %v", holes)
			}
		})
	}
}
