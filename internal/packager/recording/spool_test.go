package recording

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

var errStoreDown = errors.New("the store is down")

// memoryStore fails some requests, before or after they have had their effect. It requires that a journal never shrinks, and names only what it has.
type memoryStore struct {
	t         *testing.T
	mu        sync.Mutex
	objects   map[string][]byte
	random    *rand.Rand
	failing   float64           // the share of requests
	everPut   map[string][]byte // set by a test that deletes objects. A journal may then name those too
	namesLost bool              // set by a test whose spool lacks files. A journal may then name those
}

func newMemoryStore(t *testing.T, seed uint64) *memoryStore {
	return &memoryStore{t: t, objects: map[string][]byte{}, random: rand.New(rand.NewPCG(seed, 0))}
}

func (m *memoryStore) String() string { return "memory://" }

func (m *memoryStore) fail(share float64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.failing = share
}

func (m *memoryStore) do(ctx context.Context, request func() error) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if ctx.Err() != nil || m.random.Float64() < m.failing {
		return errStoreDown
	} else if err := request(); m.random.Float64() >= m.failing {
		return err
	}
	return errStoreDown
}

func (m *memoryStore) List(ctx context.Context, folder string) (map[string]int64, error) {
	sizes := map[string]int64{}
	return sizes, m.do(ctx, func() error {
		for name, data := range m.objects {
			if rest, within := strings.CutPrefix(name, folder); within {
				sizes[strings.SplitAfter(rest, "/")[0]] = int64(len(data))
			}
		}
		return nil
	})
}

func (m *memoryStore) Get(ctx context.Context, name string) (data []byte, err error) {
	err = m.do(ctx, func() error {
		if data = m.objects[name]; data == nil {
			return fs.ErrNotExist
		}
		return nil
	})
	return data, err
}

func (m *memoryStore) Has(ctx context.Context, name string) (has bool, err error) {
	err = m.do(ctx, func() error {
		has = m.objects[name] != nil
		return nil
	})
	return has, err
}

func (m *memoryStore) Put(ctx context.Context, name string, data []byte) error {
	return m.do(ctx, func() error {
		given := m.objects
		if m.everPut != nil {
			given = m.everPut
		}
		if strings.HasSuffix(name, journalSuffix) {
			if !bytes.HasPrefix(data, m.objects[name]) {
				m.t.Errorf("%s has lost lines", name)
			}
			for _, line := range testkit.Must(parseJournal(data)) {
				if folder := path.Dir(path.Dir(name)) + "/"; line.Segment != nil && !m.namesLost && (len(given[folder+line.Segment.Name]) != line.Segment.Bytes || given[folder+line.Segment.Init] == nil) {
					m.t.Errorf("%s names %s, which the store lacks", name, line.Segment.Name)
				}
			}
		}
		m.objects[name], given[name] = data, data
		return nil
	})
}

// spooler is a packager's recorder with a store.
type spooler struct {
	*Recorder
	stop func()

	mu        sync.Mutex
	refuses   bool
	announced []Whole
}

func (s *spooler) start(t *testing.T, dir string, store Store) {
	ctx, cancel := context.WithCancel(t.Context())
	r := testkit.Must(OpenSpool(dir, store, slog.New(slog.DiscardHandler)))
	r.sync, s.Recorder = noSync, r
	go r.KeepCopying(ctx, Ending{MayGoOn: func(media.StreamID, time.Time) bool { return false }, IsLive: func(media.StreamID) bool { return false }, Announce: func(_ context.Context, whole Whole) error {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.refuses {
			return errors.New("the receiver is down")
		}
		s.announced = append(s.announced, whole)
		return nil
	}})
	s.stop = sync.OnceFunc(func() {
		cancel()
		r.Close()
	})
	t.Cleanup(s.stop)
}

func (s *spooler) events(refuses bool) []Whole {
	synctest.Wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.refuses = refuses
	return s.announced
}

func (s *spooler) add(segments []*hls.Segment) {
	for _, segment := range segments {
		s.Add(game, segment)
		time.Sleep(time.Second)
	}
}

func spooledSegments(dir string) []string {
	return testkit.Must(filepath.Glob(filepath.Join(dir, "*/*/*.m4s")))
}

func wantFrames(t *testing.T, whole *Recording, segments []*hls.Segment) {
	t.Helper()
	for track, got := range exportedFrames(t, whole) {
		if want := framesOf(t, segments, []hls.Rendition{0, hls.Opus}[track]); !slices.EqualFunc(got, want, bytes.Equal) {
			t.Errorf("track %d has %d frames, want %d", track, len(got), len(want))
		}
	}
}

func TestAStoreThatFailsAtRandomGetsEverySegmentThroughRestarts(t *testing.T) {
	segments := segmentsOf(1, time.Second, 0, 60)
	for seed := range testkit.Seeds(uint64(10)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				dir, store, random, s := t.TempDir(), newMemoryStore(t, seed), rand.New(rand.NewPCG(seed, 1)), new(spooler)
				s.start(t, dir, store)
				for part := range slices.Chunk(segments, 6) {
					store.fail([]float64{0, 0.05, 0.3, 1}[random.IntN(4)])
					if random.IntN(3) == 0 {
						s.stop()
						s.start(t, dir, store)
					}
					s.add(part)
				}
				store.fail(1)
				s.End(game, true)
				time.Sleep(time.Minute)
				if stats := s.Stats(); len(s.events(false)) > 0 || !strings.Contains(stats.Problem, "wait in the spool") || stats.Dropped > 0 {
					t.Errorf("while the store is down, there are the events %v and %+v", s.events(false), stats)
				}
				store.fail(0)
				time.Sleep(time.Minute)
				want := Whole{game, "memory://cup/game/", hls.Time(noon + 60*media.Second), time.Minute, 0}
				if got := s.events(false); len(got) != 1 || got[0].End.Sub(want.End).Abs() > time.Second || got[0].Location != want.Location || got[0].Length.Round(time.Second) != want.Length || got[0].Holes != 0 {
					t.Errorf("the events are %+v, want %+v", got, want)
				}
				if stats := s.Stats(); stats.Problem != "" || stats.UnsentBytes > 0 || spooledSegments(dir) != nil {
					t.Errorf("in the end there are %+v and %v", stats, spooledSegments(dir))
				}
				wantFrames(t, testkit.Must(ReadStore(t.Context(), store, game)), segments)
				wantFrames(t, testkit.Must(s.Read(game)), segments)
			})
		})
	}
}

func TestARecordingIsAnnouncedOnceAndThenLivesInTheStoreAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, store, s, segments := t.TempDir(), newMemoryStore(t, 1), new(spooler), segmentsOf(1, time.Second, 0, 20)
		s.start(t, dir, store)
		s.events(true)
		s.add(segments)
		s.End(game, true)
		time.Sleep(2 * time.Hour)
		if warning := s.Stats().Unannounced; !strings.Contains(warning, "the receiver is down") {
			t.Errorf("the warning is %q", warning)
		}
		for range 2 {
			s.stop()
			s.start(t, dir, store)
			s.events(false)
			time.Sleep(time.Minute)
		}
		time.Sleep(time.Hour)
		if left := testkit.Must(os.ReadDir(dir)); len(s.events(false)) != 1 || len(left) != 1 {
			t.Errorf("the events are %v, and the spool has %v", s.events(false), left)
		}
		wantFrames(t, testkit.Must(s.Read(game)), segments)
		if broadcasts, streams := testkit.Must(s.Broadcasts()), testkit.Must(s.Streams("cup")); fmt.Sprint(broadcasts, streams) != "[cup] [game]" {
			t.Errorf("it lists %v and %v", broadcasts, streams)
		}
		if data, err := s.ReadFile(game, segments[0].Name); !bytes.Equal(data, segments[0].Data) {
			t.Errorf("a segment reads as %d bytes, %v", len(data), err)
		}

		// The bucket is a recording's directory like any other, with plain playlists that have ended.
		download := t.TempDir()
		for name, data := range store.objects {
			testkit.Must(0, os.MkdirAll(filepath.Join(download, path.Dir(name)), 0o750))
			testkit.Must(0, os.WriteFile(filepath.Join(download, name), data, 0o600))
		}
		if wantFrames(t, testkit.Must(Read(download, game)), segments); !bytes.HasSuffix(store.objects["cup/game/video0.m3u8"], []byte(hls.EndTag)) || store.objects["cup/game/index.m3u8"] == nil {
			t.Errorf("the store has %v", slices.Sorted(maps.Keys(store.objects)))
		}

		// The stream's next sender adds to it, even if the store is down as it begins.
		store.fail(1)
		more := segmentsOf(2, time.Second, 100, 120)
		s.add(more)
		s.End(game, true)
		store.fail(0)
		time.Sleep(time.Minute)
		wantFrames(t, testkit.Must(ReadStore(t.Context(), store, game)), append(segments, more...))
		if events := s.events(false); len(events) != 2 || events[1].Holes != 0 || events[1].Length.Round(time.Second) != 40*time.Second {
			t.Errorf("the events are %+v", events)
		}
		if entries := bytes.Count(store.objects["cup/game/video0.m3u8"], []byte("#EXTINF")); entries != 20 {
			t.Errorf("the store's playlist has %d entries", entries)
		}
	})
}

func TestAPackagerWithAnEmptySpoolGoesOnFromTheStoreAndNamesWhatWasLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, s, segments := newMemoryStore(t, 1), new(spooler), segmentsOf(1, time.Second, 0, 90)
		before, lost, after := segments[:30], segments[30:60], segments[60:]
		s.start(t, t.TempDir(), store)
		s.add(before)
		time.Sleep(2 * copyEvery)
		store.fail(1)
		s.add(lost)
		s.stop()

		s.start(t, t.TempDir(), store)
		s.add(after[:10])
		if whole, err := s.Read(game); !errors.Is(err, errStoreDown) {
			t.Errorf("before it has seen the store, the recording is %v long, with %v", whole.Length(), err)
		}
		if _, err := s.Read(media.StreamID{Broadcast: "cup", Stream: "other"}); !errors.Is(err, errStoreDown) {
			t.Errorf("of a stream that only the store could have, it says %v", err)
		}
		store.fail(0)
		s.add(after[10:])
		s.End(game, true)
		time.Sleep(time.Minute)
		wantFrames(t, testkit.Must(ReadStore(t.Context(), store, game)), slices.Concat(before, after))
		if events := s.events(false); len(events) != 1 || events[0].Holes == 0 {
			t.Errorf("the events are %+v", events)
		}
	})
}

func TestTwoPackagersFillEachOthersHolesInOneStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, segments := newMemoryStore(t, 1), segmentsOf(1, time.Second, 0, 60)
		var both sync.WaitGroup
		for _, missed := range [][2]int{{10, 20}, {30, 44}} {
			s := new(spooler)
			s.start(t, t.TempDir(), store)
			both.Go(func() {
				s.add(segments[:missed[0]])
				time.Sleep(time.Duration(missed[1]-missed[0]) * time.Second)
				s.add(segments[missed[1]:])
				s.End(game, true)
			})
		}
		both.Wait()
		time.Sleep(time.Minute)
		whole := testkit.Must(ReadStore(t.Context(), store, game))
		if wantFrames(t, whole, segments); whole.Holes() != nil {
			t.Errorf("the holes are %v", whole.Holes())
		}
	})
}
