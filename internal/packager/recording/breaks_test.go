package recording

import (
	"bytes"
	"io"
	"iter"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hls"
	"spillway.example/spillway/internal/packager/hlstest"
)

func afterNoon(seconds float64) media.Position {
	return noon + media.Position(seconds*float64(media.Second))
}

// standingStill has a sender stop at a time, and go on with its next frame after a break. Both are in seconds.
func standingStill(at, length float64, tracks ...[]*media.Frame) []*media.Frame {
	frames := slices.Concat(tracks...)
	for _, frame := range frames {
		if frame.Position >= afterNoon(at) {
			frame.Position += afterNoon(length) - noon
		}
	}
	return frames
}

func recorded(t *testing.T, tracks ...[]*media.Frame) (dir string, _ *Recording) {
	dir = t.TempDir()
	record(t, dir, packaged(tracks...))
	return dir, testkit.Must(Read(dir, game))
}

// decodedPictures counts those of an export, which must all be decodable.
func decodedPictures(t *testing.T, recording *Recording) int {
	t.Helper()
	var decoder hlstest.Decoder
	for _, data := range exportedVideo(recording) {
		decoder.Play(t, data)
	}
	return len(decoder.Frames)
}

// picturesInRuns is decodedPictures where pictures were delayed. They keep their numbers, so only those of one group are in order.
func picturesInRuns(t *testing.T, recording *Recording) (count int) {
	t.Helper()
	var run hlstest.Decoder
	for s, data := range exportedVideo(recording) {
		if s.independent {
			run = hlstest.Decoder{}
		}
		run.Play(t, data)
		count += len(hlstest.Samples(t, data))
	}
	return count
}

func exportedVideo(recording *Recording) iter.Seq2[stored, []byte] {
	tracks, segments, err := recording.layOut(hls.Opus)
	testkit.Must(0, err)
	return func(yield func(stored, []byte) bool) {
		for _, s := range segments {
			if s.track == 0 && !yield(s.stored, testkit.Must(recording.readSegment(tracks[0], s.stored))) {
				return
			}
		}
	}
}

// picturesInReplay counts those of the lowest layer, without stills.
func picturesInReplay(t *testing.T, dir string, recording *Recording) int {
	t.Helper()
	var decoder hlstest.Decoder
	for _, entry := range recording.Playlist(0, true, false).Entries {
		if made := madeName.FindStringSubmatch(entry.Name); entry.Name != "" && (made == nil || made[1] != stillKind) {
			decoder.Play(t, testkit.Must(fetch(dir, entry.Name)))
		}
	}
	return len(decoder.Frames)
}

func TestRetentionLeavesSymbolicLinksToFolders(t *testing.T) {
	for _, linked := range []string{"cup", "cup/game"} {
		dir := t.TempDir()
		link := filepath.Join(dir, linked)
		testkit.Must(0, os.MkdirAll(filepath.Dir(link), 0o750))
		testkit.Must(0, os.Symlink(t.TempDir(), link))
		record(t, dir, segmentsOf(1, 2*time.Second, 0, 6))
		testkit.Must(0, testkit.Must(openFolder(dir, game, noSync)).expire(time.Now().Add(time.Hour)))
		if _, err := os.Stat(link); err != nil || !testkit.Must(Read(dir, game)).Empty() {
			t.Errorf("the link %s has gone, or the recording has not: %v", linked, err)
		}
	}
}

func TestAPackagerThatRestartsInASendersBreakLosesNoFrame(t *testing.T) {
	t.Parallel()
	for _, group := range []time.Duration{2 * time.Second, 6 * time.Second} {
		for _, at := range []float64{6.35, 7.85, 7.95} {
			for _, length := range []float64{1, 5, 15} {
				restartAt(t, afterNoon(at), standingStill(at, length, trackWithGroups(group, 1, 0, 0, 20), trackOf(1, media.Audio, 0, 20)))
			}
		}
	}
}

func TestAPackagerThatRestartsNearAPauseStoresEachFrameOnce(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 1))
		sender := hlstest.Sender{
			Publication: media.Publication{Name: 1}, FrameRate: []int{2, 10, 30, 60}[seed%4], Height: 90,
			Group: time.Duration(300+random.IntN(5000)) * time.Millisecond, Faults: random,
		}
		frames, at, length := sender.Frames(noon, afterNoon(20)), 3+8*random.Float64(), []float64{0.5, 1.2, 5, 15}[random.IntN(4)]
		restartAt(t, afterNoon(at+length-0.3+0.8*random.Float64()), standingStill(at, length, frames))
	}
}

// restartAt stops a packager at a position, and gives the next one all the frames. The export must have each of them once.
func restartAt(t *testing.T, stop media.Position, frames []*media.Frame) {
	t.Helper()
	dir, truth := t.TempDir(), packaged(frames)
	record(t, dir, packaged(slices.DeleteFunc(slices.Clone(frames), func(f *media.Frame) bool { return f.Position >= stop })))
	record(t, dir, truth)
	for track, got := range exportedFrames(t, testkit.Must(Read(dir, game))) {
		want := slices.DeleteFunc(framesOf(t, live(frames), []hls.Rendition{0, hls.Opus}[track]), func(frame []byte) bool { return bytes.Equal(frame, cmaf.OpusSilence) })
		if !slices.EqualFunc(got, want, bytes.Equal) {
			t.Errorf("after a stop at %v, track %d has %d frames of %d", (stop - noon).Duration(), track, len(got), len(want))
		}
	}
}

func TestAnExportFromAfterALongBreakBeginsAtTheKeyframeBeforeIt(t *testing.T) {
	_, whole := recorded(t, standingStill(6.35, 15, trackWithGroups(6*time.Second, 1, 0, 0, 20), trackOf(1, media.Audio, 0, 20)))
	if got := decodedPictures(t, whole); got != 200 {
		t.Errorf("the whole export has %d pictures", got)
	}
	for _, at := range []float64{14, 23} {
		from := hls.Time(afterNoon(at))
		if got := decodedPictures(t, whole.Between(from, time.Time{})); got != 140 {
			t.Errorf("the export from %v s has %d pictures", at, got)
		}
	}
}

func TestAnExportStaysWithItsLayerAcrossALongBreakWithinAGroup(t *testing.T) {
	_, whole := recorded(t, standingStill(6.35, 12, trackOf(1, 0, 0, 20), trackOf(1, 1, 0, 20), trackOf(1, media.Audio, 0, 20)))
	if got := decodedPictures(t, whole); got != 200 {
		t.Errorf("the export has %d of 200 pictures", got)
	}
}

// Each layer stops and returns at its own time, within its group or at its end.
func TestAnExportHasEveryDecodablePictureHoweverLayersCrossALongBreak(t *testing.T) {
	t.Parallel()
	type pause struct{ from, until float64 }
	pauses := []pause{{5.95, 19.95}, {6.35, 19.95}, {4.35, 19.95}, {6.35, 25.95}, {5.95, 25.95}}
	for _, low := range pauses {
		for _, top := range pauses {
			layer := func(track media.TrackID, p pause) []*media.Frame {
				return standingStill(p.from, p.until-p.from, trackOf(1, track, 0, 31.95-p.until+p.from))
			}
			_, whole := recorded(t, layer(0, low), layer(1, top), trackOf(1, media.Audio, 0, 6), trackOf(1, media.Audio, 20, 32))
			last, other := top, low // only the layer that the export had last can go on without a keyframe
			if low.from > top.from {
				last, other = low, top
			}
			want := int(math.Round(10 * (last.from + 32 - min(last.until, other.until+1.95-math.Mod(other.from, 2)))))
			if got := picturesInRuns(t, whole); got != want {
				t.Errorf("with the pauses %v and %v, the export has %d of %d pictures", low, top, got, want)
			}
		}
	}
}

func TestAReplayGoesOnAtTheFirstKeyframeAfterALongBreak(t *testing.T) {
	before := standingStill(6.35, 14, trackOf(1, 0, 0, 6.5), trackOf(1, media.Audio, 0, 14)) // one picture comes after the break
	dir, whole := recorded(t, before, trackOf(1, 0, 20.5, 28))
	if replayed, exported := picturesInReplay(t, dir, whole), decodedPictures(t, whole); replayed != 140 || exported != 140 {
		t.Errorf("of 140 pictures, the replay has %d and the export %d", replayed, exported)
	}
}

func TestAReplayHasThePicturesBetweenALongBreakAndTheNextKeyframe(t *testing.T) {
	dir, whole := recorded(t, standingStill(6.35, 14, trackOf(1, 0, 0, 14), trackOf(1, media.Audio, 0, 14)))
	if got := picturesInReplay(t, dir, whole); got != 140 {
		t.Errorf("the replay has %d of 140 pictures", got)
	}
}

func TestALongBreakWithinAGroupTakesNoTimeWithoutAudio(t *testing.T) {
	if _, whole := recorded(t, standingStill(6.35, 25, trackOf(1, 0, 0, 14))); whole.Length() > 15*time.Second {
		t.Errorf("the recording plays for %v", whole.Length().Round(time.Second))
	}
}

func TestABreakDoesNotCountAsRecorded(t *testing.T) {
	for length, most := range map[float64]time.Duration{30: 14 * time.Second, 9: 16 * time.Second} { // a replay holds a picture for a while
		_, whole := recorded(t, standingStill(5.99, length, trackOf(1, 0, 0, 14), trackOf(1, media.Audio, 0, 14)))
		if got := whole.Covered(); got < 13500*time.Millisecond || got > most {
			t.Errorf("14 s with a break of %v s count as %v", length, got)
		}
	}
}

func TestAnExportFillsALayersPauseWithinOneSegment(t *testing.T) {
	tracks := [][]*media.Frame{trackOf(1, 0, 0, 50), trackOf(1, 1, 0, 6.3), trackOf(1, 1, 7.7, 50), trackOf(1, media.Audio, 0, 50)}
	if _, whole := recorded(t, tracks...); decodedPictures(t, whole) != 500 {
		t.Errorf("the export has %d of 500 pictures", decodedPictures(t, whole))
	}
	expireBySeconds(t, tracks...)
}

func TestAnExportFillsALayersPauseThatEndsWithoutAKeyframe(t *testing.T) {
	_, whole := recorded(t, trackOf(1, 0, 0, 50), standingStill(6.3, 1.4, trackOf(1, 1, 0, 48.6)), trackOf(1, media.Audio, 0, 50))
	if pictures := picturesInRuns(t, whole); pictures != 500 {
		t.Errorf("the export has %d of 500 pictures", pictures)
	}
}

func TestALastTakeWithoutVideoShowsNoEarlierPicture(t *testing.T) {
	dir, whole := recorded(t, trackOf(1, 0, 0, 7), trackOf(1, media.Audio, 0, 7), trackOf(2, media.Audio, 8, 14))
	var decoder hlstest.Decoder
	for _, entry := range whole.Playlist(0, true, false).Entries {
		data := testkit.Must(fetch(dir, entry.Name))
		if entry.Start < afterNoon(7.5) {
			decoder.Play(t, data)
		} else if samples := hlstest.Samples(t, data); len(samples) != 1 || !bytes.Equal(samples[0].Payload, cmaf.Blanks[media.H264].Data) {
			t.Errorf("%s is not blank", entry.Name)
		}
	}
}

func TestAGrowingReplayChangesNoEntryIfTheSoundStopsInItsFirstSegment(t *testing.T) {
	watchGrow(t, time.Time{}, trackOf(1, 0, 0, 50), trackOf(1, media.Audio, 0, 0.5), trackOf(1, media.Audio, 20, 50))
}

func TestAGrowingReplayChangesNoEntryIfTheFirstOfTwoLayersPausesAtOnce(t *testing.T) {
	watchGrow(t, time.Time{}, trackOf(1, 1, 0, 0.5), trackOf(1, 1, 14, 50), trackOf(1, 0, 0.3, 50), trackOf(1, media.Audio, 0.3, 50))
}

func TestAnExportNamesADamagedInitialisationSection(t *testing.T) {
	dir, whole := recorded(t, trackOf(1, 0, 0, 4))
	path := filepath.Join(folderOf(dir, game), whole.segments(0)[0].init)
	good := testkit.Must(os.ReadFile(path))
	for i := range good {
		testkit.Must(0, os.WriteFile(path, slices.Replace(slices.Clone(good), i, i+1, good[i]^1), 0o600))
		if err := whole.Export(t.Context(), io.Discard, hls.Opus); err == nil || !strings.Contains(err.Error(), path) {
			t.Fatalf("a change of byte %d gives the error %v", i, err)
		}
	}
}
