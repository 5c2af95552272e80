package recording

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

// The packagers of those releases wrote the folders in testdata. They must never be changed.

func TestARecordingOfRelease070OpensWholeAndCanBeAddedTo(t *testing.T) {
	dir, added := t.TempDir(), segmentsOf(1, 2*time.Second, 0, 6)
	copyFiles(folderOf("testdata/release-0.7.0", game), folderOf(dir, game))
	var all []*hls.Segment
	for r := range hls.Renditions {
		for _, path := range testkit.Must(filepath.Glob(filepath.Join(folderOf(dir, game), r.String()+"-*"))) {
			all = append(all, &hls.Segment{Rendition: r, Data: testkit.Must(os.ReadFile(path))})
		}
	}
	for _, more := range [][]*hls.Segment{nil, added} {
		record(t, dir, more)
		for track, got := range exportedFrames(t, testkit.Must(Read(dir, game))) {
			if want := framesOf(t, slices.Concat(all, more), []hls.Rendition{0, hls.Opus}[track]); len(got) < 40 || !slices.EqualFunc(got, want, bytes.Equal) {
				t.Errorf("with %d more segments, track %d has %d frames of %d", len(more), track, len(got), len(want))
			}
		}
	}
}

// In this folder a layer pauses, the packager restarts within a group, a second sender follows, and the packager is killed.
func TestARecordingOfRelease071OpensWholeAndCanBeAddedTo(t *testing.T) {
	const old, pictures, packets = "testdata/release-0.7.1", 70, 690 // as that release exports them, without its silence
	dir, added := t.TempDir(), segmentsOf(1, 2*time.Second, 0, 6)
	copyFiles(folderOf(old, game), folderOf(dir, game))
	whole := testkit.Must(Read(dir, game))
	before := exportedFrames(t, whole)
	if holes := whole.Holes(); len(before[0]) != pictures || len(before[1]) != packets || decodedPictures(t, whole) != pictures || len(holes) != 1 || holes[0].Cause != causeOpen {
		t.Errorf("the export has %d pictures and %d packets, and the holes %v", len(before[0]), len(before[1]), holes)
	}
	record(t, dir, added)
	for range 2 {
		for track, got := range exportedFrames(t, testkit.Must(Read(dir, game))) {
			if want := slices.Concat(before[track], framesOf(t, added, []hls.Rendition{0, hls.Opus}[track])); !slices.EqualFunc(got, want, bytes.Equal) {
				t.Errorf("with another take, track %d has %d frames of %d", track, len(got), len(want))
			}
		}
		copyFiles(folderOf(old, game), folderOf(dir, game))
	}
}

// Earlier releases know only the plain playlists.
func TestThePlainPlaylistsHoldTheWholeRecordingForARollbackAndBack(t *testing.T) {
	dir, rolledBack := t.TempDir(), t.TempDir()
	first := packaged(trackOf(1, 0, 0, 5), trackOf(1, 0, 9, 20), trackOf(1, 1, 0, 20), standingStill(12, 14, trackOf(1, media.Audio, 0, 20)))
	record(t, dir, first)
	copyFiles(folderOf(dir, game), folderOf(rolledBack, game))
	record(t, rolledBack, segmentsOf(2, 2*time.Second, 40, 46))
	testkit.Must(0, os.RemoveAll(filepath.Join(folderOf(rolledBack, game), takesFolder)))
	plain := testkit.Must(Read(rolledBack, game))
	copyFiles(folderOf(rolledBack, game), folderOf(dir, game)) // as if the earlier release had added the second take
	for range 2 {
		whole := testkit.Must(Read(dir, game))
		listed := map[string]bool{}
		for _, p := range testkit.Must((&reader{folder: folderOf(dir, game)}).current()).playlists {
			for _, e := range p.entries {
				listed[e.name], listed[e.init] = true, true
			}
		}
		if len(whole.takes) != 2 || !maps.Equal(listed, whole.files()) || !bytes.Equal(fragmentsOf(t, whole), fragmentsOf(t, plain)) {
			t.Errorf("%d takes have %d files, and the playlists name %d", len(whole.takes), len(whole.files()), len(listed))
		}
		record(t, dir, nil)
	}
}
