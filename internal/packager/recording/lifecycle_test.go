package recording

import (
	"context"
	"io"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

// agingStore knows when each object was last put, as a bucket's lifecycle rule does.
type agingStore struct {
	*memoryStore
	putAt map[string]time.Time
}

func (a agingStore) Put(ctx context.Context, name string, data []byte) error {
	a.mu.Lock()
	a.putAt[name] = time.Now()
	a.mu.Unlock()
	return a.memoryStore.Put(ctx, name, data)
}

// recordPastARule records a stream for a little longer than one journal holds. Then a rule deletes what was put in its first half minute.
func recordPastARule(t *testing.T) Store {
	store, s, cutoff := agingStore{newMemoryStore(t, 1), map[string]time.Time{}}, new(spooler), time.Now().Add(30*time.Second)
	segments := segmentsOf(1, time.Second, 0, spooledJournalLength/media.Second+60)
	s.start(t, t.TempDir(), store)
	for _, segment := range segments {
		s.Add(game, segment)
		time.Sleep(100 * time.Millisecond)
	}
	s.stop()
	maps.DeleteFunc(store.objects, func(name string, _ []byte) bool { return store.putAt[name].Before(cutoff) })
	return store
}

func TestALifecycleRuleLeavesTheNewerPartOfALongStreamUsable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := recordPastARule(t)
		newer := testkit.Must(ReadStore(t.Context(), store, game)).Between(hls.Time(noon+spooledJournalLength+20*media.Second), time.Time{})
		if frames := len(exportedFrames(t, newer)[0]); frames < 40*5 {
			t.Errorf("the last 40 s have %d pictures", frames)
		}
	})
}

func TestExportLeavesOutWhatALifecycleRuleHasDeleted(t *testing.T) {
	if testkit.ExpectFailure(t, `file does not exist`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		store := recordPastARule(t)
		if err := testkit.Must(ReadStore(t.Context(), store, game)).Export(t.Context(), io.Discard, hls.Opus); err != nil {
			t.Error(err)
		}
	})
}
