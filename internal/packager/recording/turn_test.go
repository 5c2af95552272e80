package recording

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hls"
)

// turnedVideo returns 10 s of video, which is turned from a second on.
func turnedVideo(turns uint8, from float64) []*media.Frame {
	frames := trackOf(1, 0, 0, 10)
	for _, frame := range frames {
		if frame.Position >= afterNoon(from) {
			frame.Turns = turns
		}
	}
	return frames
}

func exportedAngle(t *testing.T, whole *Recording) uint8 {
	var file bytes.Buffer
	testkit.Must(0, whole.Export(t.Context(), &file, hls.Opus))
	return testkit.Must(cmaf.ParseInit(file.Bytes()[:bytes.Index(file.Bytes(), []byte("moof"))-4])).Turns
}

func TestAReplayHasEachAngleOfACameraAndAnExportTheLongest(t *testing.T) {
	for _, c := range []struct {
		turns, exported uint8
		from            float64
	}{{1, 1, 2}, {2, 2, 4}, {3, 0, 8}} {
		dir, whole := recorded(t, turnedVideo(c.turns, c.from))
		playlist := whole.Playlist(0, true, false)
		fixed := hls.Playlist{Entries: slices.Clone(playlist.Entries)}
		fixed.FixMap(testkit.Must(cmaf.ParseInit(testkit.Must(fetch(dir, playlist.Entries[4].Init)))).InBandName())
		for i, e := range playlist.Entries {
			want := c.turns
			if e.Start < afterNoon(c.from) {
				want = 0
			}
			plain, inBand := testkit.Must(cmaf.ParseInit(testkit.Must(fetch(dir, e.Init)))), testkit.Must(cmaf.InBand(fixed.Entries[i].Init))
			if plain.Turns != want || plain.Name != e.Init || inBand.Turns != want {
				t.Errorf("%+v: entry %d has %s, which reads as %s, and %s", c, i, e.Init, plain.Name, inBand.Name)
			}
		}
		if got := exportedAngle(t, whole); got != c.exported {
			t.Errorf("%+v: the export has %d turns", c, got)
		}
	}
}

func TestATurnedSegmentThatNothingNamesIsAdopted(t *testing.T) {
	dir, whole := recorded(t, turnedVideo(3, 0))
	for name := range testkit.Must(describingFiles(folderOf(dir, game))) {
		testkit.Must(0, os.Remove(filepath.Join(folderOf(dir, game), name)))
	}
	if found := testkit.Must(Read(dir, game)); (found.Length()-whole.Length()).Abs() > time.Millisecond || exportedAngle(t, found) != 3 {
		t.Errorf("it has %v of %v", found.Length(), whole.Length())
	}
}
