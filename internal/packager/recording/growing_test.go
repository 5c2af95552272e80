package recording

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
	"spillway.example/spillway/internal/packager/hlstest"
)

// watchGrow records some tracks, and fails if the replay from a time on changes an entry meanwhile, or has not reached 30 s in the end.
func watchGrow(t *testing.T, from time.Time, tracks ...[]*media.Frame) {
	t.Helper()
	f, listed := testkit.Must(openFolder(t.TempDir(), game, noSync)), map[hls.Rendition][]hls.Entry{0: nil, 1: nil, hls.Opus: nil}
	for _, s := range packaged(tracks...) {
		testkit.Must(0, f.store(s))
		replay := testkit.Must(f.reader.read()).Between(from, time.Time{})
		for r, before := range listed {
			listed[r] = replay.Playlist(r, false, false).Entries
			requireGrown(t, before, listed[r])
		}
	}
	for r, entries := range listed {
		if len(entries) == 0 || entries[len(entries)-1].Start < noon+30*media.Second {
			t.Errorf("%v has stopped after %d entries", r, len(entries))
		}
	}
}

func TestAGrowingReplayChangesNoEntryHoweverLongItsSendersBreak(t *testing.T) {
	t.Parallel()
	for _, stop := range []float64{10.1, 11.5} {
		for _, pause := range []float64{3.8, 5.9, 6.3, 7.8, 9.7, 10.3, 13} {
			watchGrow(t, time.Time{}, trackOf(1, 0, 0, stop), trackOf(1, media.Audio, 0, stop), trackOf(1, 0, stop+pause, 40), trackOf(1, media.Audio, stop+pause, 40))
		}
	}
}

func TestAGrowingReplayChangesNoEntryWhenASendersFirstPictureStandsStill(t *testing.T) {
	t.Parallel()
	for _, earlier := range [][]*media.Frame{nil, slices.Concat(trackOf(1, 0, 0, 8), trackOf(1, media.Audio, 0, 8))} {
		for _, soundFrom := range []float64{9.5, 10.02, 11.3} {
			watchGrow(t, time.Time{}, earlier, trackOf(2, 0, 10, 10.7), trackOf(2, 0, 22, 40), trackOf(2, media.Audio, soundFrom, 40))
		}
	}
}

func TestAGrowingReplayThatBeginsInAStillPictureChangesNoEntry(t *testing.T) {
	watchGrow(t, hls.Time(noon+12*media.Second), trackOf(1, 0, 0, 6), trackOf(1, 0, 24, 40), trackOf(1, media.Audio, 0, 40))
}

// hls.js stays frozen for a while after gaps that only the video has.
func TestAReplayListsNoGapForAStillPicture(t *testing.T) {
	dir, recording := recorded(t, trackOf(1, 0, 0, 5), trackOf(1, 0, 30, 40), trackOf(1, media.Audio, 0, 40))
	played(t, dir, recording, 0)
}

// hls.js cannot start if they begin far apart.
func TestRenditionsBeginTogetherOnceRetentionHasReachedAStillPicture(t *testing.T) {
	dir := t.TempDir()
	recordInTime(t, dir, packaged(trackOf(1, 0, 0, 5), trackOf(1, 0, 30, 40), trackOf(1, media.Audio, 0, 40)))
	testkit.Must(0, testkit.Must(openFolder(dir, game, noSync)).expire(hls.Time(noon+15*media.Second)))
	left := testkit.Must(Read(dir, game))
	if apart := left.Playlist(hls.Opus, true, false).Entries[0].Start - left.Playlist(0, true, false).Entries[0].Start; apart > hls.MaxSegmentLength {
		t.Errorf("the video begins %v before the audio", apart.Duration())
	}
}

func requireGrown(t *testing.T, before, now []hls.Entry) {
	t.Helper()
	for i, entry := range before {
		if i >= len(now) || !reflect.DeepEqual(now[i], entry) {
			t.Fatalf("the listed %+v has changed to %+v", entry, now[min(i, len(now)):min(i+1, len(now))])
		}
	}
}

// unevenTracks returns those of a sender whose tracks begin, pause and return at random, with or without a keyframe.
func unevenTracks(random *rand.Rand, ordinal int64, from float64) (tracks [][]*media.Frame) {
	upTo := func(seconds float64) float64 { return float64(random.IntN(int(100*seconds))) / 100 }
	breakAt, breakFor := from+upTo(40), []float64{0, 0, 3, 9.9, 14}[random.IntN(5)]
	for _, track := range []media.TrackID{0, 1, 2, media.Audio} {
		if track != 0 && random.IntN(3) == 0 {
			continue
		}
		group := time.Duration([]int{700, 2000, 2000, 5000, 9000}[random.IntN(5)]) * time.Millisecond
		var frames []*media.Frame
		for start := from + upTo([]float64{0.01, 2, 12}[random.IntN(3)]); start < from+40; {
			stop := min(start+0.1+upTo(25), from+40)
			frames = append(frames, trackWithGroups(group, ordinal, track, start, stop)...)
			start = stop + 0.1 + upTo([]float64{1, 4, 20}[random.IntN(3)])
		}
		if at, length := from+upTo(40), upTo(6); random.IntN(2) == 0 { // it goes on within its group
			frames = standingStill(at, length, frames)
		}
		tracks = append(tracks, standingStill(breakAt, breakFor, frames))
	}
	return tracks
}

func TestAReplayOnlyGrowsAndCanBePlayedWhateverItsTracksDo(t *testing.T) {
	t.Parallel()
	for seed := range testkit.Seeds(uint64(*growingSeeds)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			f := testkit.Must(openFolder(t.TempDir(), game, noSync))
			froms := []time.Time{{}, hls.Time(afterNoon(40 * random.Float64()))}
			var listed [2][hls.Renditions][]hls.Entry
			look := func(ended bool) {
				for i, from := range froms {
					for r := range hls.AAC {
						now := testkit.Must(f.reader.read()).Between(from, time.Time{}).Playlist(r, ended, false).Entries
						requireGrown(t, listed[i][r], now)
						listed[i][r] = now
					}
				}
			}
			tracks := slices.Concat(unevenTracks(random, 1, 0), unevenTracks(random, 2, 70))
			for _, s := range packaged(tracks...) {
				testkit.Must(0, f.store(s))
				look(false)
			}
			testkit.Must(0, f.finish(true))
			look(true)
			for i := range froms {
				for r, entries := range listed[i][:hls.AAC] {
					requirePlayable(t, f, hls.Rendition(r), entries, listed[i][hls.Opus])
				}
			}
			whole := testkit.Must(f.reader.read())
			for _, from := range froms {
				plain := whole.Between(from, time.Time{}).WithoutStills()
				requireNoRepeat(t, f, plain.Playlist(0, true, false).Entries)
			}
			if holes := whole.Holes(); len(holes) > 0 {
				t.Errorf("a sender's own pauses have left the holes %v", holes)
			}
			picturesInRuns(t, whole)
			expireBySeconds(t, tracks...)
		})
	}
}

var growingSeeds = flag.Int("growing-seeds", 20, "how many senders a growing replay is watched with")

// requirePlayable fails unless a replay's entries meet, keep in step with its audio, and have each picture's references in front of it.
func requirePlayable(t *testing.T, f *folder, r hls.Rendition, entries, audio []hls.Entry) {
	t.Helper()
	var last uint32
	near := func(a, b media.Position) bool { return max(a-b, b-a) <= minPause+maxAudioPacket }
	for i, e := range entries {
		if e.Length <= 0 || e.Length >= maxEntry+media.Second/2 || i > 0 && !e.Discontinuity && !near(e.Start, entries[i-1].Start+entries[i-1].Length) {
			t.Fatalf("%v lists %+v", r, entries[max(i-1, 0):i+1])
		}
		if begins := i == 0 || e.Discontinuity; begins && !slices.ContainsFunc(audio, func(a hls.Entry) bool { return near(a.Start, e.Start) }) {
			t.Fatalf("no audio begins with %+v of %v", e, r)
		} else if begins {
			last = 0
		}
		data := testkit.Must(readFile(place{folder: f.path}, e.Name, f.reader.read))
		if !r.IsVideo() || strings.HasSuffix(e.Name, blankName) {
			last = 0
			continue
		}
		for _, truth := range hlstest.Pictures(t, data) {
			if !truth.Key && truth.Reference != last {
				t.Fatalf("%s of %v has a picture without its reference", e.Name, r)
			}
			last = truth.Frame
		}
	}
}

// requireNoRepeat fails if a player that shows all that it decodes gets a picture twice, or one without its reference.
func requireNoRepeat(t *testing.T, f *folder, entries []hls.Entry) {
	t.Helper()
	var last uint32
	had := map[string]bool{}
	for _, e := range entries {
		if e.Name == "" || strings.HasSuffix(e.Name, blankName) {
			continue
		}
		source := e.Name
		if made := madeName.FindStringSubmatch(source); made != nil {
			source = made[4]
		}
		if had[source] {
			t.Fatalf("%s repeats pictures", e.Name)
		}
		had[source] = true
		for _, truth := range hlstest.Pictures(t, testkit.Must(readFile(place{folder: f.path}, e.Name, f.reader.read))) {
			if !truth.Key && truth.Reference != last {
				t.Fatalf("%s has a picture without its reference", e.Name)
			}
			last = truth.Frame
		}
	}
}

func TestAStillIsNotMadeOfAGroupThatIsTooLarge(t *testing.T) {
	sender := hlstest.Sender{Publication: media.Publication{Name: 3}, FrameRate: 30, Group: time.Hour, Height: 720, PictureBytes: maxStillBytes / 300}
	video := slices.DeleteFunc(sender.Frames(noon, afterNoon(14)), func(f *media.Frame) bool { return f.Track == media.Audio })
	_, whole := recorded(t, video, trackOf(1, media.Audio, 0, 24))
	if entries := whole.Playlist(0, true, false).Entries; entries[len(entries)-1].Name != "" || entries[len(entries)-1].Start < afterNoon(21) {
		t.Errorf("the replay ends with %+v", entries[len(entries)-1])
	}
}
