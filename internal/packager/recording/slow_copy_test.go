package recording

import (
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

// The files come in any order and each in two halves, with a pause that may outlast the announcement.
func TestASpoolThatIsCopiedInSlowlyReachesTheStoreWhole(t *testing.T) {
	t.Parallel()
	segments := segmentsOf(1, time.Second, 0, 20)
	old := t.TempDir()
	record(t, old, segments)
	var files []string
	testkit.Must(0, fs.WalkDir(os.DirFS(old), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files = append(files, name)
		}
		return err
	}))
	for seed := range testkit.Seeds(uint64(50)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				dir, store, s, random := t.TempDir(), newMemoryStore(t, seed), new(spooler), rand.New(rand.NewPCG(seed, 9))
				store.namesLost = true
				s.start(t, dir, store)
				for _, i := range random.Perm(len(files)) {
					data, path := testkit.Must(os.ReadFile(filepath.Join(old, files[i]))), filepath.Join(dir, files[i])
					testkit.Must(0, os.MkdirAll(filepath.Dir(path), 0o750))
					file := testkit.Must(os.Create(path))
					for _, half := range [][]byte{data[:len(data)/2], data[len(data)/2:]} {
						testkit.Must(file.Write(half))
						time.Sleep([]time.Duration{1, 1001, 2001, 31001}[random.IntN(3+int(seed%2))] * time.Millisecond)
					}
					testkit.Must(0, file.Close())
				}
				time.Sleep(time.Minute)
				whole, events := testkit.Must(ReadStore(t.Context(), store, game)), s.events(false)
				wantFrames(t, whole, segments)
				if n := len(events); n == 0 || events[n-1].Holes != 0 || events[n-1].Length != whole.Length() || whole.Holes() != nil {
					t.Errorf("the last event is %+v, and the holes are %v", events[max(n-1, 0):], whole.Holes())
				}
				drain, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				defer cancel()
				s.Leave()
				s.AwaitFinished(drain)
				if stats := s.Stats(); stats.Unfinished > 0 || spooledSegments(dir) != nil {
					t.Errorf("in the end there are %+v and %v", stats, filesIn(dir))
				}
			})
		})
	}
}

func TestARecordingThatWasDeletedFromTheStoreStaysSoAtARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, store, s, next := t.TempDir(), newMemoryStore(t, 1), new(spooler), segmentsOf(2, time.Second, 100, 110)
		s.start(t, dir, store)
		s.add(segmentsOf(1, time.Second, 0, 10))
		s.End(game, true)
		time.Sleep(time.Minute)
		s.stop()
		clear(store.objects)
		s.start(t, dir, store)
		s.add(next)
		s.End(game, true)
		time.Sleep(time.Minute)
		wantFrames(t, testkit.Must(ReadStore(t.Context(), store, game)), next)
		if events := s.events(false); len(events) != 2 || events[1].Holes != 0 || s.Stats().Dropped != 0 {
			t.Errorf("the events are %+v, with %+v", events, s.Stats())
		}
	})
}
