package recording

import (
	"bytes"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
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
func recordPastARule(t *testing.T) (Store, []*hls.Segment) {
	store, s, cutoff := agingStore{newMemoryStore(t, 1), map[string]time.Time{}}, new(spooler), time.Now().Add(30*time.Second)
	segments := segmentsOf(1, time.Second, 0, spooledJournalLength/media.Second+60)
	s.start(t, t.TempDir(), store)
	for _, segment := range segments {
		s.Add(game, segment)
		time.Sleep(100 * time.Millisecond)
	}
	s.stop()
	maps.DeleteFunc(store.objects, func(name string, _ []byte) bool { return store.putAt[name].Before(cutoff) })
	return store, segments
}

func TestALifecycleRuleLeavesTheNewerPartOfALongStreamUsable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, _ := recordPastARule(t)
		newer := testkit.Must(ReadStore(t.Context(), store, game)).Between(hls.Time(noon+spooledJournalLength+20*media.Second), time.Time{})
		if frames := len(exportedFrames(t, newer)[0]); frames < 40*5 {
			t.Errorf("the last 40 s have %d pictures", frames)
		}
	})
}

func TestExportLeavesOutWhatALifecycleRuleHasDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, segments := recordPastARule(t)
		whole := testkit.Must(ReadStore(t.Context(), store, game))
		left := slices.DeleteFunc(segments, func(s *hls.Segment) bool { return !testkit.Must(store.Has(t.Context(), "cup/game/"+s.Name)) })
		got, want := exportedFrames(t, whole)[0], framesOf(t, left, 0)
		if lacks := len(want) - len(got); len(got) == 0 || lacks < 0 || lacks > 10 || !slices.EqualFunc(got, want[lacks:], bytes.Equal) {
			t.Errorf("the export has %d pictures, and the store %d", len(got), len(want))
		}
	})
}

// The rule takes each rendition up to a time of its own. At last it takes all, and the stream goes on.
func TestAGrowingReplayListsOnlyWhatARuleHasLeftAndKeepsItsNumbers(t *testing.T) {
	for seed := range testkit.Seeds(uint64(6)) {
		synctest.Test(t, func(t *testing.T) {
			store, s, random := newMemoryStore(t, seed), new(spooler), rand.New(rand.NewPCG(seed, 2))
			store.everPut = map[string][]byte{}
			s.start(t, t.TempDir(), store)
			segments := slices.Concat(segmentsOf(1, 5*time.Second, 0, 40), segmentsOf(2, time.Second, 60, 160))
			numbered := map[string][2]int{}
			deleteUntil := func(until media.Position) {
				time.Sleep(2 * copyEvery)
				store.mu.Lock()
				var ragged [hls.Renditions]media.Position
				for r := range ragged {
					ragged[r] = media.Position(random.IntN(4)) * media.Second
				}
				for _, segment := range segments {
					if segment.End+ragged[segment.Rendition] <= noon+until {
						delete(store.objects, "cup/game/"+segment.Name)
					}
				}
				store.mu.Unlock()
				time.Sleep(probeEvery)
			}
			check := func(from media.Position) {
				whole := testkit.Must(s.Read(game))
				for _, r := range []hls.Rendition{0, hls.Opus} {
					playlist := whole.Playlist(r, false, true)
					if len(playlist.Entries) == 0 || playlist.Entries[0].Start > noon+from {
						t.Fatalf("seed %d: %v has %+v, and should begin by %v", seed, r, playlist.Entries, from.Duration())
					}
					for _, e := range playlist.Entries {
						if _, err := s.ReadFile(game, e.Name); err != nil {
							t.Fatalf("seed %d: the replay lists %s: %v", seed, e.Name, err)
						}
					}
					for name, numbers := range numbersOf(playlist.Text(func(name string) string { return name })) {
						if before, known := numbered[name]; known && before != numbers {
							t.Fatalf("seed %d: %s had the numbers %v, and has %v", seed, name, before, numbers)
						}
						numbered[name] = numbers
					}
				}
				if holes := whole.Holes(); slices.ContainsFunc(holes, func(h Hole) bool { return h.Cause == causeVanished }) {
					t.Errorf("seed %d: the holes are %v", seed, holes)
				}
				exportedFrames(t, whole)
			}
			s.add(segments)
			for until := media.Position(0); until < 130*media.Second; until += media.Position(5+random.IntN(20)) * media.Second {
				deleteUntil(until)
				if until > 25*media.Second && until < 60*media.Second {
					check(70 * media.Second)
				} else {
					check(until + 15*media.Second)
				}
			}
			deleteUntil(200 * media.Second)
			if whole := testkit.Must(s.Read(game)); !whole.Empty() {
				t.Errorf("seed %d: %v are left of nothing", seed, whole.Length())
			}
			s.add(segmentsOf(2, time.Second, 300, 330))
			check(300 * media.Second)
			if stats := s.Stats(); stats.Problem != "" {
				t.Errorf("seed %d: %+v", seed, stats)
			}
		})
	}
}

func TestARecordingGoesOnInAStoreThatHasLostItsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, s, segments := newMemoryStore(t, 1), new(spooler), segmentsOf(1, time.Second, 0, 40)
		store.everPut = map[string][]byte{}
		s.start(t, t.TempDir(), store)
		s.add(segments[:len(segments)/2])
		synctest.Wait()
		clear(store.objects)
		s.add(segments[len(segments)/2:])
		s.End(game, true)
		time.Sleep(time.Minute)
		whole, events := testkit.Must(ReadStore(t.Context(), store, game)), s.events(false)
		if len(events) != 1 || events[0].Length != whole.Length() || len(exportedFrames(t, whole)[0]) < 18*5 {
			t.Errorf("the store has %v, and the events are %+v", whole.Length(), events)
		}
		for name := range numbersOf(store.objects["cup/game/video0.m3u8"]) {
			if store.objects["cup/game/"+name] == nil {
				t.Errorf("the plain playlist names %s, which the store lacks", name)
			}
		}
		if loss := s.Stats().Loss; !strings.Contains(loss, "no longer has") {
			t.Errorf("the operator is told %q", loss)
		}
	})
}
