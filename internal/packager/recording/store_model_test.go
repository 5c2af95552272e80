package recording

import (
	"bytes"
	"context"
	"fmt"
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

// way is one packager's way to a store. It may be slow or down, and may let a write land long after it has failed.
// It requires that no segment is ever given other bytes than its own.
type way struct {
	*memoryStore
	truth map[string][]byte

	lock     sync.Mutex
	dice     *rand.Rand
	slowness time.Duration
	late     float64 // the share of writes
	down     bool
	landing  *sync.WaitGroup
}

func (w *way) set(slowness time.Duration, late float64, down bool) {
	w.lock.Lock()
	defer w.lock.Unlock()
	w.slowness, w.late, w.down = slowness, late, down
}

func (w *way) pass(ctx context.Context) (lateBy time.Duration, err error) {
	w.lock.Lock()
	slowness, down := w.slowness, w.down
	if w.dice.Float64() < w.late {
		lateBy = time.Duration(1+w.dice.IntN(90)) * time.Second
	}
	w.lock.Unlock()
	select {
	case <-ctx.Done():
		return 0, ctx.Err()
	case <-time.After(slowness):
	}
	if down {
		return 0, errStoreDown
	}
	return lateBy, nil
}

func (w *way) List(ctx context.Context, folder string) (map[string]int64, error) {
	if _, err := w.pass(ctx); err != nil {
		return nil, err
	}
	return w.memoryStore.List(ctx, folder)
}

func (w *way) Get(ctx context.Context, name string) ([]byte, error) {
	if _, err := w.pass(ctx); err != nil {
		return nil, err
	}
	return w.memoryStore.Get(ctx, name)
}

func (w *way) Put(ctx context.Context, name string, data []byte) error {
	if own := w.truth[name]; own != nil && !bytes.Equal(own, data) {
		w.t.Errorf("%s is sent damaged", name)
	}
	lateBy, err := w.pass(ctx)
	if err != nil {
		return err
	} else if lateBy == 0 {
		return w.memoryStore.Put(ctx, name, data)
	}
	w.landing.Go(func() {
		time.Sleep(lateBy)
		_ = w.memoryStore.Put(context.Background(), name, data)
	})
	return errStoreDown
}

// storedSegments returns the names of the segments that an export from a store would have.
func storedSegments(t *testing.T, store Store) map[string]bool {
	names, whole := map[string]bool{}, testkit.Must(ReadStore(t.Context(), store, game))
	for r := range hls.Renditions {
		for _, s := range whole.segments(r) {
			names[s.name] = true
		}
	}
	return names
}

// Two packagers share a store, while their ways to it fail, and their spools are restored from backups and damaged.
func TestNoWriteMakesAStoreSayLess(t *testing.T) {
	t.Parallel()
	segments := segmentsOf(1, time.Second, 0, 40)
	truth := map[string][]byte{}
	for _, s := range segments {
		truth["cup/game/"+s.Name], truth["cup/game/"+s.Init.Name] = s.Data, s.Init.Data
	}
	for seed := range testkit.Seeds(uint64(12)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runStoreModel(t, seed, segments, truth) })
		})
	}
}

func runStoreModel(t *testing.T, seed uint64, segments []*hls.Segment, truth map[string][]byte) {
	type packager struct {
		spooler
		way         *way
		dir, backup string
	}
	store, random, landing := newMemoryStore(t, seed), rand.New(rand.NewPCG(seed, 3)), new(sync.WaitGroup)
	store.everPut = maps.Clone(truth) // a journal may name a segment that a spool has lost
	packagers := make([]*packager, 1+seed%2)
	for i := range packagers {
		p := &packager{way: &way{memoryStore: store, truth: truth, dice: rand.New(rand.NewPCG(seed, uint64(i))), landing: landing}, dir: t.TempDir()}
		p.start(t, p.dir, p.way)
		packagers[i] = p
	}
	defer landing.Wait()
	var had map[string]bool
	wait := func(d time.Duration) {
		time.Sleep(d)
		synctest.Wait()
		has := storedSegments(t, store)
		for name := range had {
			if !has[name] {
				t.Fatalf("the store no longer has %s", name)
			}
		}
		had = has
	}
	fault := func(p *packager) {
		switch files, _ := filepath.Glob(filepath.Join(p.dir, "*/*/*.m[4p]*")); random.IntN(9) {
		case 0:
			p.way.set(time.Duration(random.IntN(3000))*time.Millisecond, 0, false)
		case 1, 2:
			p.way.set(0, 0.2, false)
		case 3:
			p.way.set(0, 0, true)
		case 4, 5:
			p.backup = t.TempDir()
			testkit.Must(0, os.CopyFS(p.backup, os.DirFS(p.dir)))
		case 6:
			if p.stop(); p.backup != "" {
				p.dir, p.backup = p.backup, ""
			}
			synctest.Wait() // for a Close that has given up on a slow store
			p.start(t, p.dir, p.way)
		case 7, 8:
			if len(files) == 0 {
				break
			}
			if file := files[random.IntN(len(files))]; path.Ext(file) == ".m4s" {
				data := testkit.Must(os.ReadFile(file))
				data[len(data)-1]++
				testkit.Must(0, os.WriteFile(file, data, 0o600))
			}
		}
	}
	for pair := range slices.Chunk(segments, 2) {
		for _, p := range packagers {
			if fault(p); random.IntN(8) > 0 { // otherwise it misses them
				p.Add(game, pair[0])
				p.Add(game, pair[1])
			}
		}
		wait(2 * time.Second)
	}
	for _, p := range packagers {
		p.End(game, true)
	}
	for range 12 {
		wait(5 * time.Second)
		fault(packagers[random.IntN(len(packagers))])
	}
	for _, p := range packagers {
		p.way.set(0, 0, false)
	}
	landing.Wait()
	wait(3 * time.Minute)

	whole := testkit.Must(ReadStore(t.Context(), store, game))
	exportedFrames(t, whole)
	first := min(whole.takes[0].segments[0][0].start, whole.takes[0].segments[hls.Opus][0].start)
	for _, s := range segments {
		middle := hls.Time(s.Start + media.Second/2)
		isNamed := slices.ContainsFunc(whole.Holes(), func(h Hole) bool { return h.From.Before(middle) && (h.To.IsZero() || h.To.After(middle)) })
		if !had[s.Name] && !isNamed && s.Start > first && s.End < whole.takes[0].last().end { // only the tree tells of a take's ends
			t.Errorf("%s is neither stored nor in one of %v", s.Name, whole.Holes())
		}
	}
	listed := map[string]bool{}
	for _, r := range []hls.Rendition{0, hls.Opus} {
		for name := range numbersOf(testkit.Must(store.Get(t.Context(), "cup/game/"+r.Playlist()))) {
			listed[name] = true
		}
	}
	if !maps.Equal(listed, had) {
		t.Errorf("the playlists name %d segments, and the store has %d", len(listed), len(had))
	}
	if !slices.ContainsFunc(packagers, func(p *packager) bool {
		events := p.events(false)
		return len(events) > 0 && events[len(events)-1].Length == whole.Length()
	}) {
		t.Errorf("no packager's last event says %v", whole.Length())
	}
	for _, p := range packagers {
		if replayed := testkit.Must(p.Read(game)).Length(); replayed != whole.Length() || p.Stats().Problem != "" {
			t.Errorf("a packager replays %v of %v, and says %+v", replayed, whole.Length(), p.Stats())
		}
	}
}

// A proxy that repeats a request can hide a write's failure from the packager.
func TestARecordingOutlastsTheReturnOfEveryObjectToItsFirstVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, s, segments := newMemoryStore(t, 1), new(spooler), segmentsOf(1, time.Second, 0, 20)
		s.start(t, t.TempDir(), store)
		s.add(segments[:8])
		synctest.Wait()
		early := maps.Clone(store.objects)
		s.add(segments[8:])
		s.End(game, true)
		time.Sleep(time.Minute)
		s.stop()
		maps.Copy(store.objects, early)
		wantFrames(t, testkit.Must(ReadStore(t.Context(), store, game)), segments)
	})
}

func TestADamagedInitialisationSectionIsMadeAgainBeforeItIsSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, store, s, segments := t.TempDir(), newMemoryStore(t, 1), new(spooler), segmentsOf(1, time.Second, 0, 10)
		store.fail(1)
		s.start(t, dir, store)
		s.add(segments)
		s.End(game, true)
		synctest.Wait()
		for _, name := range filesIn(folderOf(dir, game)) {
			if strings.HasPrefix(name, "init-") {
				testkit.Must(0, os.Truncate(filepath.Join(folderOf(dir, game), name), 20))
			}
		}
		store.fail(0)
		time.Sleep(time.Minute)
		if wantFrames(t, testkit.Must(ReadStore(t.Context(), store, game)), segments); len(s.events(false)) != 1 {
			t.Errorf("the events are %v, and the recorder says %+v", s.events(false), s.Stats())
		}
	})
}
