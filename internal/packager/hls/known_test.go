package hls

import (
	"cmp"
	"math"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hlstest"
)

// wholeSegments returns those of the lowest layer's playlist, gaps included.
func (p *packager) wholeSegments(behind int) []Entry {
	entries := p.Muxed(0, p.Lineage(0), p.chromiumsAudio()).Playlist(mono.Start, behind).Entries
	return entries[:len(entries)-1]
}

// firstOfChromium returns the segments with which Chromium's own player would now begin.
func (p *packager) firstOfChromium(behind int) []Entry {
	whole := p.wholeSegments(behind)
	return whole[max(len(whole)-nativeStart, 0):]
}

func TestABrowsersOwnPlayerBeginsAtAKeyframeOfAVeryLongGroup(t *testing.T) {
	if !testkit.ExpectFailure(t, "a player would begin without a keyframe") {
		joinWithAnIndexOfAge(t, 20*time.Second, 0)
	}
}

func TestABrowsersOwnPlayerBeginsAtAKeyframeThroughACache(t *testing.T) {
	const cachedFor = media.Second
	joinWithAnIndexOfAge(t, 2*time.Second, cachedFor)
	joinWithAnIndexOfAge(t, 8*time.Second, 0)
	if !testkit.ExpectFailure(t, "a player would begin without a keyframe") {
		joinWithAnIndexOfAge(t, 8*time.Second, cachedFor)
	}
}

// joinWithAnIndexOfAge has Chromium's own player join five times a second.
func joinWithAnIndexOfAge(t *testing.T, group time.Duration, age media.Position) {
	t.Helper()
	p, indexes := newPackager(""), map[media.Position]int{}
	for i, frame := range videoOf(sent(1, group, 0, 45)) {
		if p.Add(frame); i%5 == 0 && len(p.Offers()) > 0 {
			indexes[frame.Position] = p.BehindForKeyframe(0, p.chromiumsAudio())
		}
		behind, offered := indexes[frame.Position-age]
		if offered && hlstest.Samples(t, p.fetch(p.firstOfChromium(behind)[0].Name))[0].IsNonSyncSample {
			t.Fatalf("after %v, a player would begin without a keyframe", (frame.Position - noon).Duration())
		}
	}
}

func TestABrowsersOwnPlayerBeginsAfterAPauseOfTheVideoAlone(t *testing.T) {
	if testkit.ExpectFailure(t, "a player would begin with a gap") {
		return
	}
	const paused, back = 10, 16
	p := newPackager("")
	for _, frame := range sent(1, 2*time.Second, 0, 24) {
		at := (frame.Position - noon).Duration().Seconds()
		if frame.Track == media.Audio || at < paused || at >= back {
			p.Add(frame)
		}
		if at < back {
			continue
		}
		if behind := p.BehindForKeyframe(0, p.chromiumsAudio()); p.HasEnoughForChromium(0, p.chromiumsAudio(), behind) && slices.ContainsFunc(p.firstOfChromium(behind), isListedGap) {
			t.Fatalf("%.2f s after the pause, a player would begin with a gap", at-back)
		}
	}
}

func isListedGap(e Entry) bool { return e.Name == "" }

// A playlist that stays behind stands still during the break, and again when it comes to the break's gaps.
func TestOneBreakStopsAPlaylistThatStaysBehindOnlyOnce(t *testing.T) {
	stops := func(behind int) (waits []time.Duration) {
		p, newest, grewAt := newPackager(""), "", noon+18*media.Second
		p.addAll(videoOf(sent(1, 10*time.Second, 0, 20)))
		for _, frame := range videoOf(sent(2, 10*time.Second, 25, 45)) {
			p.Add(frame)
			if whole := slices.DeleteFunc(p.wholeSegments(behind), isListedGap); whole[len(whole)-1].Name != newest {
				if wait := frame.Position - grewAt; wait > MaxSegmentLength {
					waits = append(waits, wait.Duration())
				}
				newest, grewAt = whole[len(whole)-1].Name, frame.Position
			}
		}
		return waits
	}
	if waits := stops(0); len(waits) != 1 {
		t.Fatalf("the newest playlist stops for %v", waits)
	}
	if testkit.ExpectFailure(t, `it lists no new pictures for \[\S+ \S+\]`) {
		return
	}
	if waits := stops(4); len(waits) > 1 {
		t.Errorf("it lists no new pictures for %v", waits)
	}
}

// Chromium's own player goes back to where it joined if the newest sample that it has read lies exactly at the end of what it has
// of the other rendition. It gets separate playlists only without HTTPS, through a cache that rewrites Accept-Encoding.
func TestSeparatePlaylistsHaveNoSampleExactlyAtAnEnd(t *testing.T) {
	if !testkit.ExpectFailure(t, "a sample of (video0|aac) lies exactly where a segment of (aac|video0) ends") {
		checkNoSampleAtAnEnd(t, 0, AAC)
		checkNoSampleAtAnEnd(t, AAC, 0)
	}
}

// checkNoSampleAtAnEnd has that player join at each segment. It counts each rendition's time from its own first sample.
func checkNoSampleAtAnEnd(t *testing.T, read, ended Rendition) {
	t.Helper()
	p, frames := newPackager(""), sent(1, 2*time.Second, 0, 30)
	aac := cmaf.AACInit.Silence(frames[0].Position, noon+40*media.Second)
	for _, frame := range frames {
		for p.Add(frame); aac[0].Position < frame.Position-media.Second/10; aac = aac[1:] {
			p.AddAAC("encoder", aac[0])
		}
	}
	for join := range len(p.tracks[ended].window) - nativeStart {
		starts, _ := p.timesFrom(t, read, join)
		_, ends := p.timesFrom(t, ended, join)
		for _, end := range ends {
			if slices.Contains(starts, end) {
				t.Fatalf("%v after a join, a sample of %v lies exactly where a segment of %v ends", end.Duration(), read, ended)
			}
		}
	}
}

// timesFrom reads from the bytes of a rendition's whole segments where each sample begins and each segment ends, counted from the given segment.
func (p *packager) timesFrom(t *testing.T, r Rendition, first int) (starts, ends []media.Position) {
	t.Helper()
	var zero media.Position
	w := p.tracks[r].window
	for _, segment := range w[first : len(w)-1] {
		samples, err := segment.Init.Samples(segment.Data, 0, math.MaxInt64)
		if err != nil {
			t.Fatal(err)
		}
		zero = cmp.Or(zero, samples[0].Position)
		for _, sample := range samples {
			starts = append(starts, sample.Position-zero)
		}
		ends = append(ends, samples[len(samples)-1].End()-zero)
	}
	return starts, ends
}
