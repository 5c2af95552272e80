package recording

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

// leave returns how long the spool is needed after Leave, up to a minute.
func (s *spooler) leave(t *testing.T) time.Duration {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	start := time.Now()
	s.Leave()
	s.AwaitFinished(ctx)
	return time.Since(start)
}

func TestASpoolThatLeavesFinishesAnEndedRecordingAtOnce(t *testing.T) {
	for _, after := range []time.Duration{0, 3 * time.Second, 12 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			store, s, segments := newMemoryStore(t, 1), new(spooler), segmentsOf(1, time.Second, 0, 10)
			s.start(t, t.TempDir(), store)
			s.add(segments)
			s.End(game, true)
			time.Sleep(after)
			if took := s.leave(t); took > 2*time.Second || len(s.events(false)) != 1 || !testkit.Must(store.Has(t.Context(), "cup/game/"+indexName)) {
				t.Errorf("%v after the end, it leaves in %v with the events %v", after, took, s.events(false))
			}
			wantFrames(t, testkit.Must(ReadStore(t.Context(), store, game)), segments)
		})
	}
}

func TestASpoolIsNeededWhileItsStoreOrReceiverIsDown(t *testing.T) {
	for _, c := range []struct{ storeDown, receiverDown, ends, needed bool }{{true, false, true, true}, {true, false, false, true}, {false, true, true, true}, {false, true, false, false}} {
		synctest.Test(t, func(t *testing.T) {
			store, s := newMemoryStore(t, 1), new(spooler)
			s.start(t, t.TempDir(), store)
			s.events(c.receiverDown)
			if s.add(segmentsOf(1, time.Second, 0, 10)); c.storeDown {
				store.fail(1)
			}
			if s.Add(game, segmentsOf(1, time.Second, 10, 12)[0]); c.ends {
				s.End(game, true)
			}
			if took := s.leave(t); took >= time.Minute != c.needed || s.Stats().Unfinished > 0 != c.needed {
				t.Errorf("%+v: after %v it has %+v", c, took, s.Stats())
			}
			store.fail(0)
			s.events(false)
			time.Sleep(2 * time.Second)
			if s.Stats().Unfinished > 0 || len(s.events(false)) > 0 != c.ends {
				t.Errorf("%+v: after the repair it has %+v and the events %v", c, s.Stats(), s.events(false))
			}
		})
	}
}

func TestARecordingIsAnnouncedAlthoughTheSpoolIsLostJustAfterItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, s := newMemoryStore(t, 1), new(spooler)
		s.start(t, t.TempDir(), store)
		s.add(segmentsOf(1, time.Second, 0, 10))
		s.End(game, true)
		time.Sleep(2 * copyEvery)
		s.stop()
		s.start(t, t.TempDir(), store)
		if time.Sleep(time.Hour); len(s.events(false)) == 0 {
			t.Error("it is never announced")
		}
	})
}
