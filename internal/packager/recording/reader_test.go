package recording

import (
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

func TestAReplayKeepsItsNumbersAtEveryStepOfASweep(t *testing.T) {
	dir, segments := t.TempDir(), packaged(trackOf(1, 0, 0, 60), trackOf(1, 1, 0, 60), trackOf(1, media.Audio, 0, 60), trackOf(2, 0, 61, 90))
	record(t, dir, segments)
	f, numbers := testkit.Must(openFolder(dir, game, noSync)), map[string][2]int{}
	for _, s := range segments {
		testkit.Must(0, os.Chtimes(filepath.Join(f.path, s.Name), time.Time{}, hls.Time(s.End)))
	}
	f.sync = func(*os.File) error {
		whole := testkit.Must(f.reader.read())
		for _, r := range []hls.Rendition{0, 1, hls.Opus} {
			served := whole.Playlist(r, true, true)
			for name, number := range numbersOf(served.Text(func(name string) string { return r.String() + name })) {
				if before, known := numbers[name]; known && before != number {
					t.Fatalf("%s had the numbers %v, and now has %v", name, before, number)
				}
				numbers[name] = number
			}
		}
		return nil
	}
	for limit := noon; limit < noon+80*media.Second; limit += 12 * media.Second {
		testkit.Must(0, f.expire(hls.Time(limit)))
	}
}

func TestAReaderParsesOnlyWhatIsNewUnlessThePlaylistIsAnother(t *testing.T) {
	dir, other, segments := t.TempDir(), t.TempDir(), segmentsOf(1, 2*time.Second, 0, 400)
	f := testkit.Must(openFolder(dir, game, noSync))
	record(t, dir, segments[:390])
	next := 390
	if allocations := testing.AllocsPerRun(8, func() {
		testkit.Must(0, f.store(segments[next]))
		testkit.Must(f.reader.read())
		next++
	}); allocations > 300 {
		t.Errorf("one more segment takes %v allocations", allocations)
	}
	check := func() {
		if got, want := testkit.Must(f.reader.read()).segments(0), testkit.Must(Read(dir, game)).segments(0); !slices.Equal(got, want) {
			t.Errorf("the reader has other segments than the disk: %d and %d", len(got), len(want))
		}
	}
	check()
	record(t, other, segmentsOf(2, 2*time.Second, 0, 420))
	testkit.Must(0, os.WriteFile(filepath.Join(f.path, "video0.m3u8"), testkit.Must(os.ReadFile(filepath.Join(folderOf(other, game), "video0.m3u8"))), 0))
	check()
}

func TestAReplayOfARestoredCopyListsOnlyTheFilesThatItHas(t *testing.T) {
	for _, resumesAt := range []int{12, 16} {
		dir, truth := t.TempDir(), segmentsOf(1, 2*time.Second, 0, 30)
		record(t, dir, truth[:12])
		for _, s := range truth[8:12] {
			testkit.Must(0, os.Remove(filepath.Join(folderOf(dir, game), s.Name)))
		}
		f := testkit.Must(openFolder(dir, game, noSync))
		for _, s := range truth[resumesAt:] {
			testkit.Must(0, f.store(s))
		}
		for _, r := range []hls.Rendition{0, hls.Opus} {
			for _, entry := range testkit.Must(Read(dir, game)).Playlist(r, true, false).Entries {
				if _, err := fetch(dir, entry.Name); entry.Name != "" && err != nil {
					t.Error(err)
				}
			}
		}
		for _, s := range truth[8:12] { // the restore was only slow
			testkit.Must(0, os.WriteFile(filepath.Join(f.path, s.Name), s.Data, 0o600))
		}
		if got := exportedFrames(t, testkit.Must(f.reader.read()))[0]; f.found.vanished != 4 || len(got) != len(framesOf(t, slices.Concat(truth[:12], truth[resumesAt:]), 0)) {
			t.Errorf("%d segments were counted as lost, and the whole copy has %d pictures", f.found.vanished, len(got))
		}
	}
}

func TestAMissingPlaylistCostsNothingAndIsDerivedAgain(t *testing.T) {
	dir, truth := t.TempDir(), segmentsOf(1, 2*time.Second, 0, 6)
	record(t, dir, truth)
	path := filepath.Join(folderOf(dir, game), "opus.m3u8")
	before := testkit.Must(os.ReadFile(path))
	testkit.Must(0, os.Remove(path))
	if got := len(named(t, dir, truth)); got != len(truth) {
		t.Errorf("%d of %d segments are left", got, len(truth))
	}
	if record(t, dir, nil); string(testkit.Must(os.ReadFile(path))) != string(before) {
		t.Errorf("the playlist has become\n%s", testkit.Must(os.ReadFile(path)))
	}
}

func TestARecordingWhoseDiskIsAwayIsNotCalledEmpty(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "disk")
	r := testkit.Must(Open(dir, slog.New(slog.DiscardHandler)))
	defer r.Close()
	testkit.Must(r.Read(game))
	r.dir.onDiskOf = func(fs.FileInfo, string) bool { return false }
	testkit.Must(0, os.RemoveAll(dir))
	if _, err := r.Read(game); err == nil {
		t.Error("it was read")
	}
}
