package recording

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
	"spillway.example/spillway/internal/packager/hlstest"
)

// played fetches a rendition's replay, which must have no gap and be decodable. It returns where that begins, and how long its samples play back to back.
func played(t *testing.T, dir string, recording *Recording, r hls.Rendition) (start media.Position, length time.Duration) {
	t.Helper()
	var decoder hlstest.Decoder
	entries := recording.Playlist(r, true, false).Entries
	for _, entry := range entries {
		data, err := fetch(dir, entry.Name)
		if err != nil {
			t.Fatalf("%v has nothing after %v: %v", r, (entry.Start - noon).Duration(), err)
		}
		if r.IsVideo() && !strings.HasPrefix(entry.Name, "still") {
			decoder.Play(t, data)
		}
		for _, sample := range hlstest.Samples(t, data) {
			length += map[bool]time.Duration{true: media.Position(sample.Duration).Duration(), false: 20 * time.Millisecond}[r.IsVideo()]
		}
	}
	return entries[0].Start, length
}

func TestAllRenditionsOfAReplayBeginTogetherAndPlayAsLong(t *testing.T) {
	for name, frames := range map[string][][]*media.Frame{
		"audio begins late":         {trackOf(1, 0, 0, 20), trackOf(1, media.Audio, 1.5, 20)},
		"video begins late":         {trackOf(1, 0, 1.5, 20), trackOf(1, media.Audio, 0, 20)},
		"video begins very late":    {trackOf(1, 0, 9, 20), trackOf(1, media.Audio, 0, 20)},
		"first sender has no audio": {trackOf(1, 0, 0, 10), trackOf(2, 0, 11, 21), trackOf(2, media.Audio, 11, 21)},
		"first take has no video":   {trackOf(1, media.Audio, 0, 1), trackOf(1, 0, 15, 34.1), trackOf(1, media.Audio, 15, 34.1)},
		"last take has no video":    {trackOf(1, 0, 0, 17), trackOf(1, media.Audio, 0, 17), trackOf(2, media.Audio, 18, 21.1)},
		"audio pauses":              {trackOf(1, 0, 0.4, 20.4), trackOf(1, media.Audio, 0.4, 5), trackOf(1, media.Audio, 12, 16)},
		"sender pauses":             {trackOf(1, 0, 0, 11), trackOf(1, media.Audio, 0, 11), trackOf(1, 0, 36, 45), trackOf(1, media.Audio, 36, 45)},
	} {
		t.Run(name, func(t *testing.T) {
			const near = 150 * time.Millisecond
			dir := t.TempDir()
			record(t, dir, packaged(frames...))
			whole := testkit.Must(Read(dir, game))
			for _, recording := range []*Recording{whole, whole.Between(hls.Time(noon).Add(14200*time.Millisecond), time.Time{})} {
				videoStart, video := played(t, dir, recording, 0)
				audioStart, audio := played(t, dir, recording, hls.Opus)
				var parts fmp4.Parts
				var exported time.Duration
				testkit.Must(0, parts.Unmarshal(fragmentsOf(t, recording)))
				for _, part := range parts {
					exported += time.Duration((part.Tracks[0].ID-1)*len(part.Tracks[0].Samples)) * 20 * time.Millisecond
				}
				if videoStart != audioStart || (video-audio).Abs() > near || (video-exported).Abs() > near || recording == whole && (video-20*time.Second).Abs() > near {
					t.Errorf("%v of audio begin %v after %v of video, and the export has %v of audio", audio, (audioStart - videoStart).Duration(), video, exported)
				}
			}
		})
	}
}

func TestAGrowingReplayGoesOnWhenALayerStopsAndChangesNoEntry(t *testing.T) {
	t.Parallel()
	for seed := range testkit.Seeds(uint64(40)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, dir := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
			upTo := func(seconds int) float64 { return float64(random.IntN(10*seconds)) / 10 }
			phase, stop := upTo(2), 16+upTo(4)
			f := testkit.Must(openFolder(dir, game, noSync))
			var listed [hls.Renditions][]hls.Entry
			look := func(ended bool) *Recording {
				recording := testkit.Must(Read(dir, game))
				for r := range hls.Renditions {
					now := recording.Playlist(r, ended, false).Entries
					if n := len(listed[r]); n > len(now) || n > 0 && !reflect.DeepEqual(now[:n], listed[r]) {
						t.Fatalf("%v has changed from\n%+v\nto\n%+v", r, listed[r][n-1], now[min(n-1, len(now)):])
					}
					listed[r] = now
				}
				return recording
			}
			for _, s := range packaged(trackOf(1, 0, phase, 50), trackOf(1, media.Audio, phase+upTo(2), 50),
				trackOf(1, 1, phase+float64(seed%2)*upTo(12), stop), trackOf(1, 1, stop+0.5+upTo(40), 50)) {
				testkit.Must(0, f.store(s))
				if look(false); len(listed[0])-len(listed[1]) > 6 {
					t.Fatalf("the layer that has stopped has %d entries, and the other %d", len(listed[1]), len(listed[0]))
				}
			}
			if _, length := played(t, dir, look(true), 1); length.Seconds() < 49.7-phase || length.Seconds() > 50.3-phase {
				t.Errorf("the layer plays for %v", length)
			}
		})
	}
}

func TestALayerKeepsItsNumbersWhenItsOwnSegmentsHaveExpired(t *testing.T) {
	dir, segments := t.TempDir(), packaged(trackOf(1, 0, 0, 8), trackOf(1, 1, 0, 8), trackOf(1, media.Audio, 0, 8), trackOf(2, 0, 10, 40))
	record(t, dir, segments)
	f, numbers := testkit.Must(openFolder(dir, game, noSync)), map[string][2]int{}
	for _, s := range segments {
		testkit.Must(0, os.Chtimes(filepath.Join(f.path, s.Name), time.Time{}, hls.Time(s.End)))
	}
	for limit := noon; limit < noon+28*media.Second; limit += media.Second {
		testkit.Must(0, f.expire(hls.Time(limit)))
		for _, r := range []hls.Rendition{1, hls.Opus} {
			whole := testkit.Must(Read(dir, game))
			served := whole.Playlist(r, true, true)
			for name, number := range numbersOf(served.Text(ownName)) {
				if before, known := numbers[name]; known && before != number {
					t.Fatalf("in %v, %s had the numbers %v, and now has %v", r, name, before, number)
				}
				numbers[name] = number
			}
		}
	}
}

// expireBySeconds lets 45 s of a recording expire, and fails if a number of its replay, or of a part of that, ever stands for two entries.
func expireBySeconds(t *testing.T, tracks ...[]*media.Frame) {
	t.Helper()
	dir, recording := recorded(t, tracks...)
	f, names := testkit.Must(openFolder(dir, game, noSync)), map[[3]int]string{}
	for r := range hls.Renditions {
		for _, s := range recording.segments(r) {
			testkit.Must(0, os.Chtimes(filepath.Join(f.path, s.name), time.Time{}, hls.Time(s.end)))
		}
	}
	for limit := noon; limit < noon+45*media.Second; limit += media.Second {
		testkit.Must(0, f.expire(hls.Time(limit)))
		whole := testkit.Must(Read(dir, game))
		for _, r := range []hls.Rendition{0, 1, hls.Opus} {
			for i, from := range []time.Time{{}, hls.Time(afterNoon(-5)), hls.Time(afterNoon(13))} {
				for name, numbers := range numbersOf(whole.Between(from, time.Time{}).Playlist(r, true, true).Text(ownName)) {
					number := [3]int{int(r), i, numbers[0]}
					entry := fmt.Sprint(name, " after ", numbers[1], " discontinuities")
					if before, known := names[number]; known && before != entry {
						t.Fatalf("in %v from %v after %v, %s has taken the number of %s", r, from, (limit - noon).Duration(), entry, before)
					} else if i == 0 || !known {
						testkit.Must(readFile(place{folder: f.path}, name, f.reader.read))
					}
					names[number] = entry
				}
			}
		}
	}
}

func TestRetentionChangesNoEntryOfLayersThatAreNotAligned(t *testing.T) {
	for _, apart := range []float64{0.4, 1, 1.6} {
		expireBySeconds(t, trackOf(1, 0, 0, 60), trackOf(1, 1, apart, 60), trackOf(1, media.Audio, 0, 60))
	}
}

func TestRetentionChangesNoEntryWhereALayerHasPaused(t *testing.T) {
	for _, back := range []float64{12, 18, 36, 37} {
		expireBySeconds(t, trackOf(1, 0, 0, 60), trackOf(1, 1, 0, 7), trackOf(1, 1, back, 60), trackOf(1, media.Audio, 0, 60))
	}
}

func TestRetentionChangesNoEntryWhereTheAudioHasPaused(t *testing.T) {
	expireBySeconds(t, trackOf(1, 0, 0, 60), trackOf(1, 1, 0, 60), trackOf(1, media.Audio, 0, 7), trackOf(1, media.Audio, 36, 60))
}

func TestRetentionKeepsTheEntryAtWhichALayerReturnedOutOfStep(t *testing.T) {
	expireBySeconds(t, trackOf(1, 0, 0, 60), trackOf(1, 1, 0, 7), trackOf(1, 1, 36.1, 60), trackOf(1, media.Audio, 0, 60))
}

func TestASegmentThatBeginsFirstAndIsStoredLastChangesNoEntry(t *testing.T) {
	for last, after := range map[hls.Rendition]int{1: 2, hls.AAC: 10} {
		dir, segments := t.TempDir(), packaged(trackOf(1, 0, 0.2, 20), trackOf(1, media.Audio, 0.2, 20))
		early := *segments[0]
		early.Rendition, early.Name, early.Start = last, last.String()+"-early.m4s", early.Start-21*media.Second/1000
		f, listed := testkit.Must(openFolder(dir, game, noSync)), ""
		for _, s := range slices.Insert(segments, after, &early) {
			testkit.Must(0, f.store(s))
			now := string(testkit.Must(Read(dir, game)).Playlist(hls.Opus, false, false).Text(ownName))
			if !strings.HasPrefix(now, listed) {
				t.Fatalf("%s has changed\n%s\ninto\n%s", s.Name, listed, now)
			}
			listed = now
		}
	}
}

func TestRetentionChangesNoEntryWhicheverTracksPause(t *testing.T) {
	t.Parallel()
	for seed := range testkit.Seeds(uint64(60)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			upTo := func(seconds int) float64 { return float64(random.IntN(10*seconds)) / 10 }
			var tracks [][]*media.Frame
			for _, track := range []media.TrackID{0, 1, media.Audio} {
				stop := 3 + upTo(25)
				tracks = append(tracks, trackOf(1, track, upTo(2), stop), trackOf(1, track, stop+0.5+upTo(25), 60))
			}
			expireBySeconds(t, tracks...)
		})
	}
}

func TestAnotherLayerStandsInForAShortPause(t *testing.T) {
	for _, stop := range []float64{6.2, 6.6, 7} {
		pictures := replayedPictures(t, trackOf(1, 0, 0, 20), trackOf(1, 1, 0, stop), trackOf(1, 1, 8, 20))
		if pictures[1] != pictures[0] {
			t.Errorf("with a pause from %v s, the layers' replays have %v pictures", stop, pictures)
		}
	}
}

func TestRetentionChangesNoEntryWhereATakeEndsLongAfterItsVideo(t *testing.T) {
	expireBySeconds(t, trackOf(1, 0, 0, 10), trackOf(1, 1, 0, 10), trackOf(1, media.Audio, 0, 30), trackOf(2, 0, 31, 60), trackOf(2, media.Audio, 31, 60))
}

func TestRetentionChangesNoEntryWhereTheLastTakeHasNoVideo(t *testing.T) {
	expireBySeconds(t, trackOf(1, 0, 0, 10), trackOf(1, 1, 0, 10), trackOf(1, media.Audio, 0, 60))
	for _, end := range []float64{10, 30} {
		expireBySeconds(t, trackOf(1, 0, 0, 10), trackOf(1, 1, 0, 10), trackOf(1, media.Audio, 0, end), trackOf(2, media.Audio, 31, 60))
	}
}

func TestAnotherLayerStandsInForAShortPauseInALongGroup(t *testing.T) {
	layer := func(track media.TrackID, from, to float64) []*media.Frame {
		return trackWithGroups(5*time.Second, 1, track, from, to)
	}
	if pictures := replayedPictures(t, layer(0, 0, 20), layer(1, 0, 12.5), layer(1, 15, 20)); pictures[1] != pictures[0] {
		t.Errorf("the layers' replays have %v pictures", pictures)
	}
}

// replayedPictures records two layers, and counts the pictures in the replay of each.
func replayedPictures(t *testing.T, tracks ...[]*media.Frame) (pictures [2]int) {
	t.Helper()
	dir := t.TempDir()
	record(t, dir, packaged(tracks...))
	for layer := range hls.Rendition(2) {
		for _, entry := range testkit.Must(Read(dir, game)).Playlist(layer, true, false).Entries {
			pictures[layer] += len(hlstest.Samples(t, testkit.Must(fetch(dir, entry.Name))))
		}
	}
	return pictures
}

func TestAGrowingReplayChangesNoEntryWhenTheSoundReturnsBeforeTheVideo(t *testing.T) {
	for _, layersReturnAt := range [][]float64{{36}, {60}, {36, 36}, {36, 44}, {44, 36}, {36, 60}} { // 60 is never
		frames := slices.Concat(trackOf(1, media.Audio, 0, 20), trackOf(1, media.Audio, 32, 50))
		for layer, at := range layersReturnAt {
			frames = slices.Concat(frames, trackOf(1, media.TrackID(layer), 0, 9), trackOf(1, media.TrackID(layer), at, 50))
		}
		dir := t.TempDir()
		f := testkit.Must(openFolder(dir, game, noSync))
		listed := make([][]hls.Entry, len(layersReturnAt))
		for _, s := range packaged(frames) {
			testkit.Must(0, f.store(s))
			for layer := range listed {
				now := testkit.Must(Read(dir, game)).Playlist(hls.Rendition(layer), false, false).Entries
				for i, entry := range listed[layer] {
					if i >= len(now) || !reflect.DeepEqual(now[i], entry) {
						t.Errorf("if the layers return at %v, a listed %s of layer %d has changed", layersReturnAt, cmp.Or(entry.Name, "gap"), layer)
					}
				}
				listed[layer] = now
			}
		}
		if slices.Min(layersReturnAt) < 50 && !slices.ContainsFunc(listed[0], func(e hls.Entry) bool { return e.Discontinuity }) {
			t.Errorf("if the layers return at %v, the replay never reaches the second take", layersReturnAt)
		}
	}
}

func TestAGrowingReplayKeepsItsSilenceWhenATakesLastPicturesAreStoredLate(t *testing.T) {
	dir := t.TempDir()
	f := testkit.Must(openFolder(dir, game, noSync))
	var listed []hls.Entry
	for _, s := range packaged(trackOf(1, 0, 0, 11), trackOf(1, media.Audio, 0, 9), trackOf(1, media.Audio, 24, 50), trackOf(1, 0, 40, 50)) {
		testkit.Must(0, f.store(s))
		now := testkit.Must(Read(dir, game)).Playlist(hls.Opus, false, false).Entries
		for i, entry := range listed {
			if i >= len(now) || !reflect.DeepEqual(now[i], entry) {
				t.Fatalf("the listed %s has changed", entry.Name)
			}
		}
		listed = now
	}
}
