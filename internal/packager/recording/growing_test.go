package recording

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

// watchGrow records some tracks, and fails if the replay from a time on changes an entry meanwhile, or has not reached 30 s in the end.
func watchGrow(t *testing.T, from time.Time, tracks ...[]*media.Frame) {
	t.Helper()
	f, frames := testkit.Must(openFolder(t.TempDir(), game, noSync)), slices.Concat(tracks...)
	slices.SortStableFunc(frames, func(a, b *media.Frame) int { return int(a.Position - b.Position) })
	listed := map[hls.Rendition][]hls.Entry{0: nil, hls.Opus: nil}
	var stream *hls.Stream
	stream = hls.NewStream(func(s *hls.Segment) {
		testkit.Must(0, f.store(s))
		replay := testkit.Must(f.reader.read()).Expecting(stream.FirstPicture()).Between(from, time.Time{})
		for r, before := range listed {
			listed[r] = replay.Playlist(r, false).Entries
			for i, entry := range before {
				if i >= len(listed[r]) || !reflect.DeepEqual(listed[r][i], entry) {
					t.Fatalf("the listed %s has changed", entry.Name)
				}
			}
		}
	})
	for _, frame := range frames {
		stream.Add(frame)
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
	if testkit.ExpectFailure(t, "the listed .*opus.* has changed") {
		return
	}
	watchGrow(t, hls.Time(noon+12*media.Second), trackOf(1, 0, 0, 6), trackOf(1, 0, 24, 40), trackOf(1, media.Audio, 0, 40))
}

// hls.js stays frozen for a while after gaps that only the video has.
func TestAReplayListsNoGapForAStillPicture(t *testing.T) {
	if testkit.ExpectFailure(t, "video0 has nothing after") {
		return
	}
	dir, recording := recorded(t, trackOf(1, 0, 0, 5), trackOf(1, 0, 30, 40), trackOf(1, media.Audio, 0, 40))
	played(t, dir, recording, 0)
}

// hls.js cannot start if they begin far apart.
func TestRenditionsBeginTogetherOnceRetentionHasReachedAStillPicture(t *testing.T) {
	if testkit.ExpectFailure(t, "the video begins .* before the audio") {
		return
	}
	dir := t.TempDir()
	recordInTime(t, dir, packaged(trackOf(1, 0, 0, 5), trackOf(1, 0, 30, 40), trackOf(1, media.Audio, 0, 40)))
	testkit.Must(0, testkit.Must(openFolder(dir, game, noSync)).expire(hls.Time(noon+15*media.Second), true))
	left := testkit.Must(Read(dir, game))
	if apart := left.Playlist(hls.Opus, true).Entries[0].Start - left.Playlist(0, true).Entries[0].Start; apart > hls.MaxSegmentLength {
		t.Errorf("the video begins %v before the audio", apart.Duration())
	}
}
