package hls

import (
	"cmp"
	"fmt"
	"math"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hlstest"
)

func videoOf(frames []*media.Frame) []*media.Frame {
	return slices.DeleteFunc(frames, func(f *media.Frame) bool { return f.Track == media.Audio })
}

func TestAACBeginsAndIsCutWhereTheVideoIs(t *testing.T) {
	for _, phase := range []float64{0.03, 0.4, 1, 1.6, 1.96} {
		p, frames := newPackager(""), sent(1, 2*time.Second, phase, 12)
		aac := cmaf.AACInit.Silence(frames[0].Position+3*media.Second/2, noon+20*media.Second)
		for _, frame := range frames {
			for p.Add(frame); aac[0].Position < frame.Position-media.Second/10; aac = aac[1:] {
				p.AddAAC("encoder", aac[0])
			}
			if newest := p.Revision(); newest[AAC].Number != 0 && p.MomentForAAC() && (newest[0].Number != newest[AAC].Number || newest[0].Part > 1) {
				t.Fatalf("at phase %v, a player would start at %v", phase, newest)
			}
		}
		for i, video := range p.tracks[0].window[:5] {
			if audio := p.tracks[AAC].window[i]; audio.number != video.number || (audio.Start-video.Start).Duration().Abs() > 22*time.Millisecond {
				t.Fatalf("at phase %v, the audio of segment %d begins %v after its video", phase, i, (audio.Start - video.Start).Duration())
			}
		}
	}
}

// afterLesserSender returns a packager whose second sender has neither the second layer nor the audio of the first.
func afterLesserSender(seconds float64) *packager {
	p := newPackager("")
	for _, frame := range sent(1, 2*time.Second, 0, 10) {
		if p.Add(frame); frame.Track == 0 {
			upper := *frame
			upper.Track = 1
			p.Add(&upper)
		}
	}
	p.addAll(videoOf(sent(2, 2*time.Second, 18, 18+seconds)))
	return p
}

func TestPlayersAreNotLeftWaitingForALayerThatHasStopped(t *testing.T) {
	for seconds, want := range map[float64][3]Progress{3: {Reached, Reached, Reached}, 7: {Reached, Stopped, Reached}} {
		p := afterLesserSender(seconds)
		for i, r := range []Rendition{0, 1, Opus} {
			if got := p.Progress(mono.Start, r, p.Lineage(r), Target{}); got != want[i] {
				t.Errorf("after %v s, %v has the progress %d, want %d", seconds, r, got, want[i])
			}
		}
	}
}

func TestLiveAudioThatHasStoppedIsContinued(t *testing.T) {
	if newest := afterLesserSender(12).Revision(); newest[0].Number-newest[Opus].Number > 3 {
		t.Error("the audio's playlist stands still")
	}
}

func TestAShortBreakBetweenSendersLeavesNoHoleInAPlayersBuffer(t *testing.T) {
	breaks, crossed := [][2]float64{{9.8, 12.2}, {9.8, 10.1}, {8.3, 9.5}, {9.1, 13.9}}, map[[3]any]bool{}
	for i, times := range slices.Repeat(breaks, 2) {
		p := newPackager("")
		since := []float64{0.7, 3}[i/len(breaks)] // the old sender's parts are listed only for a while, and the new one's first segment only later
		p.addAll(slices.Concat(sent(1, 2*time.Second, 0, times[0]), sent(2, 2*time.Second, times[1], times[1]+since)))
		for r, clock := range map[Rendition]float64{0: 90_000, Opus: 48_000} {
			playlist := p.Playlist(mono.Start, r, p.Lineage(r), 0)
			playlist.BridgeBreaks(r)
			var byParts, bySegments []string
			for _, segment := range hlstest.Parse(string(playlist.Text(ownName))).Segments {
				for _, part := range segment.Parts {
					byParts = append(byParts, part.URI)
				}
				if !segment.Gap && segment.URI != "" {
					bySegments = append(bySegments, segment.URI)
				}
			}
			for way, addresses := range [][]string{byParts, bySegments} {
				var begin, end uint64
				for _, address := range addresses {
					u := testkit.Must(url.Parse(address))
					var fragments fmp4.Parts
					if err := fragments.Unmarshal(Extend(u.Path, p.fetch(u.Path), u.Query())); err != nil {
						t.Fatal(err)
					}
					for _, fragment := range fragments {
						track := fragment.Tracks[0]
						if off := float64(int64(track.BaseTime-end)) / clock; end != 0 && math.Abs(off) > 0.011 {
							t.Errorf("with a break at %v, %s begins %.3f s after what came before", times, address, off)
						}
						begin, end = cmp.Or(begin, track.BaseTime), track.BaseTime
						for _, sample := range track.Samples {
							end += uint64(sample.Duration)
						}
					}
				}
				zero := float64(noon / media.Second)
				if float64(begin)/clock-zero < times[0] && float64(end)/clock-zero > times[1] {
					crossed[[3]any{times, r, way}] = true
				}
			}
		}
	}
	if want := len(breaks)*2*2 - 1; len(crossed) < want { // the audio lists no part from before the longest break
		t.Errorf("%d of %d lists of files led across their break: %v", len(crossed), want, crossed)
	}
}

func TestSilenceIsBounded(t *testing.T) {
	p := newPackager("")
	p.addAll(sent(1, 2*time.Second, 0, 5))
	p.End(mono.Start)
	last := p.tracks[Opus].window.last()
	for _, until := range []media.Position{-1, last.End + 60*media.Second, math.MaxInt64} {
		if got := Extend(last.Name, last.Data, url.Values{silenceParameter: {fmt.Sprint(int64(until))}}); len(got) != len(last.Data) {
			t.Errorf("silence until %d makes %d bytes of %d", until, len(got), len(last.Data))
		}
	}
}

func TestASlowStreamHasAMomentForAACInEverySegment(t *testing.T) {
	for _, every := range []int{1, 5, 10, 25, 50, 100, 250} { // of 25 pictures a second
		for _, phase := range []float64{0.03, 0.7, 1.5} {
			p, frames := newPackager(""), sent(1, 2*time.Second, phase, 24)
			aac := cmaf.AACInit.Silence(frames[0].Position, noon+30*media.Second)
			pictures, goodAt := 0, frames[0].Position
			for _, frame := range frames {
				if frame.Track == media.Audio || pictures%every == 0 {
					p.Add(frame)
				}
				if frame.Track != media.Audio {
					pictures++
				}
				for ; aac[0].Position < frame.Position-media.Second/10; aac = aac[1:] {
					p.AddAAC("encoder", aac[0])
				}
				if newest := p.Revision(); p.MomentForAAC() {
					if goodAt = frame.Position; every < 50 && pictures > 50 && newest[0].Number != newest[AAC].Number {
						t.Fatalf("with one picture in %d at phase %v, a player would start at %v", every, phase, newest)
					}
				} else if frame.Position-goodAt > slotLength {
					t.Fatalf("with one picture in %d at phase %v, an index waits for over a segment", every, phase)
				}
			}
		}
	}
}

func TestABrowsersOwnPlayerBeginsAtAKeyframeWithoutWaitingForOne(t *testing.T) {
	for _, seconds := range []time.Duration{2, 3, 4, 5, 7, 8, 10, 17} {
		p, frames := newPackager(""), sent(1, seconds*time.Second, 1, 90)
		aac, goodAt := cmaf.AACInit.Silence(frames[0].Position, noon+100*media.Second), frames[0].Position
		var newest [MaxBehind + 1]media.Position
		for _, frame := range frames {
			for p.Add(frame); aac[0].Position < frame.Position-media.Second/10; aac = aac[1:] {
				p.AddAAC("encoder", aac[0])
			}
			if len(p.Offers()) == 0 {
				goodAt = frame.Position
				continue
			}
			if wait := frame.Position - goodAt; wait > MaxSegmentLength {
				t.Fatalf("with groups of %d s, an index would have to wait for %v", seconds, wait.Duration())
			}
			if !p.MomentForAAC() {
				continue
			}
			goodAt = frame.Position
			entries := p.wholeSegments(p.BehindForKeyframe(0, p.chromiumsAudio()))
			if first := entries[max(len(entries)-nativeStart, 0)]; hlstest.Samples(t, p.fetch(strings.Split(first.Name, joint)[0]))[0].IsNonSyncSample {
				t.Fatalf("with groups of %d s, a player would begin at %s", seconds, first.Name)
			}
			if behind := p.BehindForKeyframe(0, p.chromiumsAudio()); 2*behind >= int(seconds) {
				t.Fatalf("with groups of %d s, a player stays %d segments behind", seconds, behind)
			}
			for behind, before := range newest {
				entries := p.Playlist(mono.Start, 0, p.Lineage(0), behind).Entries
				if newest[behind] = entries[len(entries)-1].Start; newest[behind] < before {
					t.Fatalf("with groups of %d s, the playlist that stays %d segments behind has gone back", seconds, behind)
				}
			}
		}
	}
}

func TestAnIndexDoesNotWaitForAKeyframeThatComesTooLate(t *testing.T) {
	p, frames := newPackager(""), sent(1, 20*time.Second, 1, 60)
	aac, goodAt := cmaf.AACInit.Silence(frames[0].Position, noon+70*media.Second), frames[0].Position
	for _, frame := range frames {
		for p.Add(frame); aac[0].Position < frame.Position-media.Second/10; aac = aac[1:] {
			p.AddAAC("encoder", aac[0])
		}
		if wait := frame.Position - goodAt; wait > MaxSegmentLength {
			t.Fatalf("an index would have to wait for %v", wait.Duration())
		}
		if len(p.Offers()) == 0 || p.MomentForAAC() {
			goodAt = frame.Position
		}
	}
}

func TestAPauseOfTheSenderTakesNothingOffThePlaylistOfAAC(t *testing.T) {
	for _, back := range []float64{12.6, 14, 17} {
		p, frames := newPackager(""), sent(1, time.Second/5, 0, 22)
		paused := func(at media.Position) bool {
			seconds := (at - noon).Duration().Seconds()
			return seconds >= 10 && seconds < back
		}
		aac := slices.DeleteFunc(cmaf.AACInit.Silence(noon, noon+30*media.Second), func(s cmaf.Sample) bool { return paused(s.Position) })
		for _, frame := range slices.DeleteFunc(frames, func(f *media.Frame) bool { return paused(f.Position) }) {
			for p.Add(frame); aac[0].Position < frame.Position-media.Second/10; aac = aac[1:] {
				p.AddAAC("encoder", aac[0])
			}
		}
		if got, want := len(p.tracks[AAC].window), len(p.tracks[Opus].window); got != want {
			t.Errorf("after a pause until %v s, AAC has %d segments and Opus %d", back, got, want)
		}
	}
}

func TestABrowsersOwnPlayerBeginsAfterTheLatestBreak(t *testing.T) {
	for _, back := range []float64{10.6, 11.5, 15.5} {
		p, nextAAC := newPackager(""), media.Position(0)
		for _, frame := range sent(1, 2*time.Second, 0, 10.5) {
			p.addWithAAC(frame, &nextAAC)
		}
		nextAAC = 0
		for _, frame := range sent(2, 2*time.Second, back, back+10) {
			p.addWithAAC(frame, &nextAAC)
			age, behind := (frame.Position-noon).Duration().Seconds()-back, p.BehindForKeyframe(0, p.chromiumsAudio())
			if enough := p.HasEnoughForChromium(0, p.chromiumsAudio(), behind); behind != 0 || enough && age < 4 || !enough && age > 6.1 {
				t.Fatalf("%.2f s after a break until %v s, it stays %d segments behind, and has enough: %v", age, back, behind, enough)
			}
		}
	}
}

func TestABrowsersOwnPlayerBeginsInStepThoughTheSoundBeganFirst(t *testing.T) {
	p, aac, ever := newPackager(""), cmaf.AACInit.Silence(noon, noon+20*media.Second), false
	for _, frame := range sent(1, 2*time.Second, 0, 12) {
		if frame.Track == media.Audio || frame.Position >= noon+2*media.Second {
			p.Add(frame)
		}
		for ; aac[0].Position < frame.Position-media.Second/10; aac = aac[1:] {
			p.AddAAC("encoder", aac[0])
		}
		if !ever && p.HasEnoughForChromium(0, AAC, 0) {
			ever = true
			p.checkMuxed(t, p.firstOfChromium(0))
		}
	}
	if !ever {
		t.Error("no player could start")
	}
}

func TestABrowsersOwnPlayerWaitsFromTheFirstFrameAfterAPause(t *testing.T) {
	p := newPackager("")
	for _, frame := range sent(1, 2*time.Second, 0, 20) {
		if at := (frame.Position - noon).Duration().Seconds(); at < 9 || at >= 16 {
			if p.Add(frame); at >= 16 && p.HasEnoughForChromium(0, p.chromiumsAudio(), 0) {
				t.Fatalf("a player would start after %.2f s", at)
			}
		}
	}
}

func TestABrowsersOwnPlayerBeginsAtAKeyframeBetweenTwoSenders(t *testing.T) {
	p := newPackager("")
	p.addAll(sent(1, 10*time.Second, 0, 17))
	behind := p.BehindForKeyframe(0, p.chromiumsAudio())
	if p.End(mono.Start); behind == 0 || p.BehindForKeyframe(0, p.chromiumsAudio()) != behind {
		t.Errorf("it stays %d segments behind, after %d", p.BehindForKeyframe(0, p.chromiumsAudio()), behind)
	}
}

func TestABrowsersOwnPlayerDoesNotWaitForSlidesToMove(t *testing.T) {
	for _, frames := range [][]*media.Frame{sent(1, 2*time.Second, 0, 19), videoOf(sent(1, 2*time.Second, 0, 19))} {
		p := newPackager("")
		for _, frame := range frames {
			if frame.Track == media.Audio || slotOf(frame.Position-noon)%3 == 0 {
				p.Add(frame)
			}
		}
		if !p.HasEnoughForChromium(0, p.chromiumsAudio(), p.BehindForKeyframe(0, p.chromiumsAudio())) {
			t.Error("it would have to wait")
		}
	}
}

func TestEveryOfferedLayerCanBeChangedToAtEverySegment(t *testing.T) {
	if testkit.ExpectFailure(t, "a player that changes layer may meet no keyframe") {
		return
	}
	p := newPackager("")
	for _, frame := range videoOf(sent(1, 8*time.Second, 0, 20)) {
		upper := *frame
		upper.Track = 1
		p.Add(frame)
		p.Add(&upper)
	}
	if len(p.Offers()) > 1 && slices.ContainsFunc(p.tracks[1].window.listed(), func(s *Segment) bool { return !s.Independent }) {
		t.Error("a player that changes layer may meet no keyframe")
	}
}
