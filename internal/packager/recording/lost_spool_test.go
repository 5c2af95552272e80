package recording

import (
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

func TestAStreamIsAnnouncedAlthoughItsSpoolIsLostBeforeTheStoreHasAnyOfIt(t *testing.T) {
	if testkit.ExpectFailure(t, `no event tells of the recording`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		store, s := newMemoryStore(t, 1), new(spooler)
		store.fail(1)
		s.start(t, t.TempDir(), store)
		s.add(segmentsOf(1, time.Second, 0, 10))
		s.End(game, true)
		time.Sleep(time.Minute)
		s.stop()
		store.fail(0)
		s.start(t, t.TempDir(), store)
		if time.Sleep(time.Hour); len(s.events(false)) == 0 {
			t.Error("no event tells of the recording")
		}
	})
}
