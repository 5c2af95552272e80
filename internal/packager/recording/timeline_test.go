package recording

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec/codectest"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hls"
	"spillway.example/spillway/internal/packager/hlstest"
)

// Each take is recorded by a packager of its own, as on the sides of a split, and the folders are then laid over each other.
func TestTakesOfDifferentPackagersMakeOneTimeline(t *testing.T) {
	t.Parallel()
	for seed := range testkit.Seeds(uint64(20)) {
		dir, random := t.TempDir(), rand.New(rand.NewPCG(seed, 5))
		aired := map[media.Position]bool{} // by the second
		for ordinal := range int64(2 + random.IntN(3)) {
			own, from := t.TempDir(), media.Position(random.IntN(30))
			to := from + media.Position(3+random.IntN(20))
			record(t, own, segmentsOf(ordinal+1, time.Duration(1+random.IntN(5))*time.Second, from, to))
			copyFiles(folderOf(own, game), folderOf(dir, game))
			for second := from; second < to; second++ {
				aired[second] = true
			}
		}
		record(t, dir, nil)
		whole, length := testkit.Must(Read(dir, game)), time.Duration(len(aired))*time.Second
		if pictures := decodedPictures(t, whole); pictures != 5*len(aired) || whole.Length() > length || whole.Length() < length-time.Second || whole.Holes() != nil {
			t.Errorf("seed %d: of %v on air, the export has %d pictures in %v, and the holes %v", seed, length, pictures, whole.Length(), whole.Holes())
		}
		for _, r := range []hls.Rendition{0, hls.Opus} {
			var reached media.Position
			for _, e := range whole.Playlist(r, true, false).Entries {
				if _, err := fetch(dir, e.Name); e.Start < reached-minPause || err != nil {
					t.Errorf("seed %d: the replay goes back by %v to %s, with %v", seed, (reached - e.Start).Duration(), e.Name, err)
				}
				reached = e.Start + e.Length
			}
			reached = 0
			for _, e := range testkit.Must(parsePlaylist(r, testkit.Must(os.ReadFile(filepath.Join(folderOf(dir, game), r.Playlist()))))).entries {
				if e.start < reached-minPause {
					t.Errorf("seed %d: the plain playlist goes back by %v to %s", seed, (reached - e.start).Duration(), e.name)
				}
				reached = e.framesEnd()
			}
		}
	}
}

func TestTakesAreShownWholeAfterTheClockHasGoneBack(t *testing.T) {
	for _, from := range []media.Position{0, 10, 28, 38} {
		first, second := segmentsOf(1, time.Second, 10, 40), segmentsOf(2, time.Second, from, from+12)
		dir := t.TempDir()
		record(t, dir, first)
		record(t, dir, second)
		wantFrames(t, testkit.Must(Read(dir, game)), slices.Concat(first, second))
	}
	// A new spool learns of the earlier take only once it has listed the store.
	synctest.Test(t, func(t *testing.T) {
		store, s, takes := newMemoryStore(t, 1), new(spooler), [][]*hls.Segment{segmentsOf(1, time.Second, 0, 60), segmentsOf(2, time.Second, 20, 40)}
		for _, segments := range takes {
			s.start(t, t.TempDir(), store)
			s.add(segments)
			s.End(game, true)
			time.Sleep(time.Minute)
			s.stop()
		}
		wantFrames(t, testkit.Must(ReadStore(t.Context(), store, game)), slices.Concat(takes...))
	})
}

func TestEachCodecOfARecordingHasPlaylistsOfItsOwn(t *testing.T) {
	clip := codectest.Clips()[0]
	for latest, takes := range map[media.Codec][][]*hls.Segment{
		media.AV1:  {segmentsOf(1, 2*time.Second, 0, 6), takeOf(clip, noon+20*media.Second, media.Second)},
		media.H264: {segmentsOf(1, 2*time.Second, 0, 6), takeOf(clip, noon+20*media.Second, media.Second), segmentsOf(7, 2*time.Second, 60, 66)},
	} {
		dir := t.TempDir()
		record(t, dir, slices.Concat(takes...))
		text := func(name string) string {
			return string(testkit.Must(os.ReadFile(filepath.Join(folderOf(dir, game), name))))
		}
		whole, listed := testkit.Must(Read(dir, game)), 0
		for codec, tag := range map[media.Codec]string{media.H264: "avc1", media.AV1: "av01"} {
			prefix := prefixOf(codec)
			if codec == latest {
				prefix = ""
			}
			if index := text(prefix + indexName); !strings.Contains(index, tag) || !strings.Contains(index, "\n"+prefix+"video0.m3u8") {
				t.Errorf("the index of %v is %s", codec, index)
			}
			for _, r := range []hls.Rendition{0, hls.Opus} {
				entries := testkit.Must(parsePlaylist(r, []byte(text(prefix+r.Playlist())))).entries
				if listed += len(entries); r == 0 && slices.ContainsFunc(entries, func(e plainEntry) bool { return cmaf.VideoOf(e.init) != codec }) {
					t.Errorf("%s has another codec than %v", prefix+r.Playlist(), codec)
				}
			}
			if slices.ContainsFunc(whole.OfCodec(codec).Playlist(0, true, false).Entries, func(e hls.Entry) bool { return cmaf.VideoOf(e.Init) != codec }) {
				t.Errorf("the replay of %v has another codec", codec)
			}
		}
		if listed != len(whole.segments(0))+len(whole.segments(hls.Opus)) {
			t.Errorf("the playlists name only %d segments", listed)
		}
		f := testkit.Must(openFolder(dir, game, noSync))
		if testkit.Must(0, f.expire(time.Now().Add(time.Hour))); !isAbsent(dir, "cup") {
			t.Errorf("retention has left %v", filesIn(dir))
		}
	}
}

func TestAnIndexStatesTheLargestPictureOfAnyTake(t *testing.T) {
	dir := t.TempDir()
	for i, height := range []int{90, 180, 90} {
		sender, from := hlstest.Sender{Publication: media.Publication{Name: media.PublicationName(i + 1)}, FrameRate: 5, Group: time.Second, Height: height}, afterNoon(float64(10*i))
		record(t, dir, packaged(sender.Frames(from, from+4*media.Second)))
	}
	if index := testkit.Must(os.ReadFile(filepath.Join(folderOf(dir, game), indexName))); !bytes.Contains(index, []byte("x180,")) {
		t.Errorf("the index is %s", index)
	}
}

// The directory has a take after which the clock went back. The bucket has one that was announced, and half of the next, whose rest is in the spool.
func TestWhatRelease080StoredOpensWholeAndCanBeAddedTo(t *testing.T) {
	const old = "testdata/release-0.8.0/"
	dir, added := t.TempDir(), segmentsOf(3, 2*time.Second, 60, 66)
	copyFiles(folderOf(old+"directory", game), folderOf(dir, game))
	for _, more := range [][]*hls.Segment{nil, added} {
		record(t, dir, more)
		wantFrames(t, testkit.Must(Read(dir, game)), slices.Concat(segmentsOf(1, 2*time.Second, 0, 6), segmentsOf(2, 2*time.Second, 2, 6), more))
	}
	first, second := segmentsOf(1, time.Second, 0, 4), segmentsOf(2, time.Second, 20, 28)
	for _, withSpool := range []bool{false, true} {
		t.Run(fmt.Sprint("with its spool ", withSpool), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				dir, store, s, want := t.TempDir(), newMemoryStore(t, 1), new(spooler), slices.Concat(first, second[:4])
				testkit.Must(0, fs.WalkDir(os.DirFS(old+"bucket"), ".", func(name string, entry fs.DirEntry, err error) error {
					if err == nil && !entry.IsDir() {
						store.objects[name], err = os.ReadFile(old + "bucket/" + name)
					}
					return err
				}))
				if wantFrames(t, testkit.Must(ReadStore(t.Context(), store, game)), want); withSpool {
					testkit.Must(0, os.CopyFS(dir, os.DirFS(old+"spool")))
					want = slices.Concat(first, second)
				}
				s.start(t, dir, store)
				s.add(added)
				s.End(game, true)
				time.Sleep(time.Minute)
				whole, events := testkit.Must(ReadStore(t.Context(), store, game)), s.events(false)
				if wantFrames(t, whole, slices.Concat(want, added)); len(events) != 1 || events[0].Length != whole.Length() || (events[0].Holes == 0) != withSpool {
					t.Errorf("the events are %+v", events)
				}
			})
		})
	}
}
