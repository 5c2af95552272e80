package hls

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
)

func after(seconds float64) media.Position {
	return noon + media.Position(seconds*float64(media.Second))
}

// addWithAAC adds a frame, and what an encoder would make of it.
func (p *packager) addWithAAC(frame *media.Frame, next *media.Position) {
	if p.Add(frame); frame.Track != media.Audio {
		return
	}
	if frame.Position-*next > media.Second {
		*next = frame.Position
	}
	for _, sample := range cmaf.AACInit.Silence(*next, frame.Position) {
		p.AddAAC("encoder", sample)
		*next = sample.End()
	}
}

// One packager gets the audio 400 ms before its video, and one gets it 400 ms after.
func TestPackagersAgreeOnTheSilenceOfAudioThatPauses(t *testing.T) {
	for stop := 8.0; stop < 10; stop += 0.61 {
		for _, pause := range []float64{3, 4.5, 5.1, 6.3, 9.9} {
			frames := slices.DeleteFunc(sent(1, 2*time.Second, 0.3, 26), func(f *media.Frame) bool {
				return f.Track == media.Audio && f.Position >= after(stop) && f.Position < after(stop+pause)
			})
			var packagers []*packager
			for _, delay := range []media.Position{-4 * media.Second / 10, 0, 4 * media.Second / 10} {
				arrival := func(f *media.Frame) media.Position {
					if f.Track == media.Audio {
						return f.Position + delay
					}
					return f.Position
				}
				p, nextAAC := newPackager(""), media.Position(0)
				for _, frame := range slices.SortedStableFunc(slices.Values(frames), func(a, b *media.Frame) int { return cmp.Compare(arrival(a), arrival(b)) }) {
					p.addWithAAC(frame, &nextAAC)
					if newest := p.Revision(); frame.Position > after(stop) && newest[0].Number-min(newest[Opus].Number, newest[AAC].Number) > 3 {
						t.Fatalf("in a pause of %v s from %v s, the playlists are at %v", pause, stop, newest)
					}
				}
				packagers = append(packagers, p)
			}
			for _, p := range packagers {
				checkUnbroken(t, p.tracks[Opus].window)
				checkUnbroken(t, p.tracks[AAC].window)
				for i, segment := range p.tracks[Opus].window {
					if other := packagers[1].tracks[Opus].window[i]; other.Name != segment.Name || !bytes.Equal(other.Data, segment.Data) {
						t.Fatalf("in a pause of %v s from %v s, one packager has %s and another %s", pause, stop, segment.Name, other.Name)
					}
				}
				if slices.ContainsFunc(p.closed, func(s *Segment) bool { return strings.Contains(s.Name, "quiet") }) {
					t.Fatal("silence would be recorded")
				}
			}
		}
	}
}

// checkUnbroken wants a window that reaches back to the start, whose whole segments have no gap and none of which is too long.
func checkUnbroken(t *testing.T, w window) {
	t.Helper()
	if w[0].Start > after(1) {
		t.Fatalf("the playlist has begun again with %s", w[0].Name)
	}
	for i, segment := range w[:len(w)-1] {
		if segment.isGap() {
			t.Fatalf("a gap follows %s", w[i-1].Name)
		}
		samples, _ := segment.Init.Samples(segment.Data, 0, math.MaxInt64)
		hole, length := w[i+1].Start-samples[len(samples)-1].End(), segment.End-segment.Start
		if hole < -2 || length > targetDuration || hole > media.Second/20 && segment.Publication == w[i+1].Publication && length < targetDuration-media.Second/20 {
			t.Fatalf("%s lasts %v, and %v are missing after it", segment.Name, length.Duration(), hole.Duration())
		}
	}
}

func TestAudioThatASecondSenderBeginsLateFollowsTheSilence(t *testing.T) {
	p, nextAAC := newPackager(""), media.Position(0)
	for _, frame := range slices.Concat(sent(1, 2*time.Second, 0, 9.5), sent(2, 2*time.Second, 9.7, 26)) {
		if frame.Track != media.Audio || frame.Position < after(9.6) || frame.Position > after(21) {
			p.addWithAAC(frame, &nextAAC)
		}
	}
	for _, r := range []Rendition{Opus, AAC} {
		checkUnbroken(t, p.tracks[r].window)
		if last := p.tracks[r].window.last(); strings.Contains(last.Name, "quiet") || p.Progress(mono.Start, r, p.Lineage(r), Target{}) != Reached {
			t.Errorf("the playlist ends with %s", last.Name)
		}
	}
}

func TestAPauseOfTheWholeStreamGetsNoSilence(t *testing.T) {
	p := newPackager("")
	p.addAll(slices.DeleteFunc(sent(1, 2*time.Second, 0, 20), func(f *media.Frame) bool { return f.Position > after(6) && f.Position < after(14) }))
	if slices.ContainsFunc(p.tracks[Opus].window, func(s *Segment) bool { return strings.Contains(s.Name, "quiet") }) {
		t.Error("the audio plays on through a gap of the video")
	}
}
