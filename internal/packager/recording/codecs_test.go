package recording

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec"
	"spillway.example/spillway/internal/media/codec/codectest"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hls"
	"spillway.example/spillway/internal/packager/hlstest"
)

const clipInterval = media.Second / 10

// takeOf returns the segments of a publication whose video is a clip. Its audio begins at from, and its video later.
func takeOf(clip codectest.Clip, from, later media.Position) []*hls.Segment {
	sender := hlstest.Sender{Publication: media.Publication{Name: 9, Ordinal: 4}, FrameRate: 10, Group: time.Hour, Height: 90}
	frames := sender.Frames(from, from+later+media.Position(len(clip.Pictures))*clipInterval)
	frames = slices.DeleteFunc(frames, func(f *media.Frame) bool { return f.Codec != media.Opus })
	recutter := codec.NewRecutter(clip.Codec, nil)
	for i, picture := range clip.Pictures {
		recutter.Begin(uint32(i), 0)
		frame := testkit.Must(recutter.Recut(codec.FormatOf(clip.Codec).Pack(picture, media.MaxPayload)))
		frame.Position, frame.Publication = from+later+media.Position(i)*clipInterval, sender.Publication
		frames = append(frames, frame)
	}
	slices.SortStableFunc(frames, func(a, b *media.Frame) int { return int(a.Position - b.Position) })
	return packaged(frames)
}

func TestEachCodecIsReplayedAndExportedPictureForPicture(t *testing.T) {
	for _, clip := range codectest.Clips() {
		t.Run(clip.Name, func(t *testing.T) {
			dir, want := t.TempDir(), codectest.Hashes(t, clip.Codec, clip.Pictures)
			record(t, dir, takeOf(clip, noon, 12*media.Second))
			recording := testkit.Must(Read(dir, game))
			var exported bytes.Buffer
			testkit.Must(0, recording.Export(t.Context(), &exported, hls.Opus))
			if got := codectest.HashesOfFile(t, "mp4", exported.Bytes()); !slices.Equal(got, want) {
				t.Errorf("the export has %d pictures, which are not the clip's %d", len(got), len(want))
			}
			if init := testkit.Must(recording.Offers())[0].Init; init.Codec != clip.MIME || init.Width != 160 || init.Height != 96 {
				t.Errorf("the index offers %s at %dx%d", init.Codec, init.Width, init.Height)
			}
			var blank int
			var got []string
			for _, e := range recording.Playlist(0, true, false).Entries {
				init, data := testkit.Must(fetch(dir, e.Init)), testkit.Must(fetch(dir, e.Name))
				if video := testkit.Must(cmaf.ParseInit(init)).Video; video != clip.Codec {
					t.Fatalf("%s is %v", e.Name, video)
				}
				if hashes := codectest.HashesOfFile(t, "mp4", slices.Concat(init, data)); strings.HasSuffix(e.Name, blankName) {
					blank += len(hashes)
				} else {
					got = append(got, hashes...)
				}
			}
			if blank == 0 || !slices.Equal(got, want) {
				t.Errorf("the replay has %d black pictures, and then %d that are not the clip's %d", blank, len(got), len(want))
			}
		})
	}
}

func TestASegmentOfEachCodecSaysWhichItIs(t *testing.T) {
	for _, clip := range codectest.Clips() {
		for _, s := range takeOf(clip, noon, 0) {
			if outline, ok := cmaf.AnyVideo.Outline(s.Data); s.Rendition == 0 && s.Independent && (!ok || outline.Init.Name != s.Init.Name || cmaf.VideoOf(s.Init.Name) != clip.Codec) {
				t.Errorf("%s of %s reads as %+v", s.Name, clip.Name, outline)
			}
			if !ownFile.MatchString(s.Init.Name) {
				t.Errorf("retention would not know %s", s.Init.Name)
			}
		}
	}
}

func TestAnExportThatWouldMixCodecsSaysHowToGetBothParts(t *testing.T) {
	dir, clip := t.TempDir(), codectest.Clips()[0]
	record(t, dir, append(segmentsOf(1, 2*time.Second, 0, 6), takeOf(clip, noon+6*media.Second, media.Second/3)...))
	whole := testkit.Must(Read(dir, game))
	err := whole.Export(t.Context(), io.Discard, hls.Opus)
	if err == nil {
		t.Fatal("H.264 and AV1 were put in one track")
	}
	times := regexp.MustCompile(`--to (\S+) .* --from (\S+)$`).FindStringSubmatch(err.Error())
	to, from := testkit.Must(time.Parse(time.RFC3339, times[1])), testkit.Must(time.Parse(time.RFC3339, times[2]))
	before, after := exportedFrames(t, whole.Between(time.Time{}, to))[0], exportedFrames(t, whole.Between(from, time.Time{}))[0]
	if len(before) != 30 || len(after) != len(clip.Pictures) {
		t.Errorf("the parts have %d and %d pictures", len(before), len(after))
	}
}

// Packagers of two releases serve one player, who asks either for a name that the other has given.
func TestInitialisationSectionsAreAsTheLastReleaseWroteThem(t *testing.T) {
	files := testkit.Must(filepath.Glob("testdata/release-0.7.1/cup/game/init-*"))
	for _, file := range files {
		if name := testkit.Must(cmaf.ParseInit(testkit.Must(os.ReadFile(file)))).Name; name != filepath.Base(file) {
			t.Errorf("%s is now %s", file, name)
		}
	}
	if len(files) < 3 {
		t.Errorf("the release wrote only %v", files)
	}
}
