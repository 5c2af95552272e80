package hls

import (
	"slices"
	"testing"
	"time"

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
			if newest := p.Revision(); newest[AAC].Number != 0 && p.GoodMomentForAAC() && (newest[0].Number != newest[AAC].Number || newest[0].Part > 1) {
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
	if testkit.ExpectFailure(t, "the audio's playlist stands still") {
		return
	}
	if newest := afterLesserSender(12).Revision(); newest[0].Number-newest[Opus].Number > 3 {
		t.Error("the audio's playlist stands still")
	}
}

func TestAShortBreakBetweenSendersIsNoGap(t *testing.T) {
	if testkit.ExpectFailure(t, "the break is listed as a gap") {
		return
	}
	p := newPackager("")
	p.addAll(slices.Concat(sent(1, 2*time.Second, 0, 9.8), sent(2, 2*time.Second, 12.2, 18)))
	if slices.ContainsFunc(p.playlist(mono.Start, 0).Segments, func(s hlstest.Segment) bool { return s.Gap }) {
		t.Error("the break is listed as a gap")
	}
}

func TestOpusIsCutWhereTheVideoIs(t *testing.T) {
	if testkit.ExpectFailure(t, "they begin 1s apart") {
		return
	}
	p := newPackager("")
	p.addAll(sent(1, 2*time.Second, 1, 7.5))
	if apart := p.tracks[0].window.last().Start - p.tracks[Opus].window.last().Start; apart != 0 {
		t.Errorf("they begin %v apart", apart.Duration())
	}
}

func TestASlowStreamHasAGoodMomentForAACInEverySegment(t *testing.T) {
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
				if newest := p.Revision(); p.GoodMomentForAAC() {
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

// longestWaitToJoin fails unless a browser's own player that joins at a good moment begins at a keyframe.
func longestWaitToJoin(t *testing.T, group time.Duration) (longest time.Duration) {
	t.Helper()
	p, frames := newPackager(""), sent(1, group, 1, 60)
	aac, goodAt := cmaf.AACInit.Silence(frames[0].Position, noon+70*media.Second), frames[0].Position
	for _, frame := range frames {
		for p.Add(frame); aac[0].Position < frame.Position-media.Second/10; aac = aac[1:] {
			p.AddAAC("encoder", aac[0])
		}
		if len(p.Offers()) == 0 || !p.GoodMomentForAAC() {
			continue
		}
		longest, goodAt = max(longest, (frame.Position-goodAt).Duration()), frame.Position
		whole := slices.DeleteFunc(p.playlist(mono.Start, 0).Segments, func(s hlstest.Segment) bool { return s.URI == "" })
		if first := whole[max(len(whole)-3, 0)].URI; hlstest.Samples(t, p.fetch(first))[0].IsNonSyncSample {
			t.Fatalf("with groups of %v, a player would begin at %s, which has no keyframe", group, first)
		}
	}
	return max(longest, (frames[len(frames)-1].Position - goodAt).Duration())
}

func TestABrowsersOwnPlayerBeginsAtAKeyframe(t *testing.T) {
	for _, group := range []time.Duration{2 * time.Second, 3 * time.Second, 4 * time.Second, 5 * time.Second, 8 * time.Second} {
		if wait := longestWaitToJoin(t, group); wait > 8*time.Second {
			t.Errorf("with groups of %v, an index would have to wait for %v", group, wait)
		}
	}
}

func TestABrowsersOwnPlayerCanJoinVeryLongGroups(t *testing.T) {
	if testkit.ExpectFailure(t, "an index would have to wait") {
		return
	}
	if wait := longestWaitToJoin(t, 10*time.Second); wait > 8*time.Second {
		t.Errorf("an index would have to wait for %v", wait)
	}
}

// The keyframe at 22 s follows the start of a segment by one picture.
func TestABrowsersOwnPlayerCanJoinAfterAVeryShortSegment(t *testing.T) {
	if testkit.ExpectFailure(t, "an index would have to wait") {
		return
	}
	if wait := longestWaitToJoin(t, 7*time.Second); wait > 8*time.Second {
		t.Errorf("an index would have to wait for %v", wait)
	}
}

// GoodMomentForAAC reports whether a browser's own player that joins now begins at a keyframe, with its sound in step.
func (p *packager) GoodMomentForAAC() bool {
	inStep, untilKeyframe := p.MomentForAAC()
	return inStep && untilKeyframe == 0
}

func TestAnIndexDoesNotWaitForAKeyframeThatComesTooLate(t *testing.T) {
	for _, group := range []time.Duration{3 * time.Second, 5 * time.Second, 8 * time.Second, 10 * time.Second, 20 * time.Second} {
		p, frames := newPackager(""), sent(1, group, 1, 60)
		aac := cmaf.AACInit.Silence(frames[0].Position, noon+70*media.Second)
		var waiting []media.Position
		for _, frame := range frames {
			for p.Add(frame); aac[0].Position < frame.Position-media.Second/10; aac = aac[1:] {
				p.AddAAC("encoder", aac[0])
			}
			if len(p.Offers()) == 0 {
				continue
			}
			waiting = slices.DeleteFunc(append(waiting, frame.Position), func(askedAt media.Position) bool {
				waited := (frame.Position - askedAt).Duration()
				answered := waited >= 8*time.Second || p.BestMomentForAAC(8*time.Second-waited)
				if answered && !p.GoodMomentForAAC() && (group <= 8*time.Second || waited > MaxSegmentLength.Duration()) {
					t.Fatalf("with groups of %v, an index comes without a keyframe after %v", group, waited)
				}
				return answered
			})
		}
	}
}
