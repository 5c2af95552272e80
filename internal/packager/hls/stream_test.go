package hls

import (
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hlstest"
)

// sent returns a steady publication between two times after noon, in seconds.
func sent(ordinal int64, group time.Duration, from, to float64) []*media.Frame {
	at := func(seconds float64) media.Position { return noon + media.Position(seconds*float64(media.Second)) }
	publication := media.Publication{Name: media.PublicationName(at(from) | 1), Ordinal: ordinal}
	return hlstest.Sender{Publication: publication, FrameRate: 25, Group: group, Height: 90}.Frames(at(from), at(to))
}

func audioOf(frames []*media.Frame) []*media.Frame {
	return slices.DeleteFunc(frames, func(f *media.Frame) bool { return f.Track != media.Audio })
}

func TestEverySegmentOfAnEncoderWithGroupsOfTwoSecondsIsOneGroup(t *testing.T) {
	for _, phase := range []float64{0, 0.01, 0.7, 1.96, 1.99} {
		p := newPackager("")
		for _, frame := range sent(1, 2*time.Second, phase, 30) {
			if p.Add(frame); p.NeedsKeyframe(0) {
				t.Fatal("the encoder would be asked for a keyframe")
			}
		}
		for _, s := range p.closed {
			if s.Rendition.IsVideo() && (!s.Independent || s.End-s.Start != 2*media.Second || len(s.parts) != 5) {
				t.Fatalf("at phase %v, %s lasts %v in %d parts", phase, s.Name, (s.End - s.Start).Duration(), len(s.parts))
			}
		}
	}
}

func TestALongGroupNeedsAKeyframe(t *testing.T) {
	p := newPackager("")
	if p.addAll(sent(1, time.Hour, 0, 2.2)); !p.NeedsKeyframe(0) || p.NeedsKeyframe(1) {
		t.Error("the layer that runs needs no keyframe, or one that does not run does")
	}
}

func TestAChangeOfSenderIsOneDiscontinuityInEveryRendition(t *testing.T) {
	for _, next := range []float64{10.7, 12.1, 15} { // in the same slot, in the next, and after an empty one
		p := newPackager("")
		p.addAll(sent(1, 2*time.Second, 0.2, 10.5))
		p.End(mono.Start)
		p.addAll(sent(2, 2*time.Second, next, 19))
		for _, r := range []Rendition{0, Opus} {
			segments := p.playlist(mono.Start.Add(time.Hour), r).Segments
			first := slices.IndexFunc(segments, func(s hlstest.Segment) bool { return s.Discontinuity == 2 })
			if start := Time(noon).Add(time.Duration(next * float64(time.Second))); first < 1 || segments[0].Discontinuity != 1 || segments[first].Time.Sub(start).Abs() > time.Millisecond {
				t.Errorf("%v does not change sender at %v s: %+v", r, next, segments)
			}
		}
	}
}

// After a split has healed, or once the fleet has forgotten a stream, the ordinal need not be the next.
func TestAPlaylistStartsAgainIfItsNumbersCannotContinue(t *testing.T) {
	for _, ordinal := range []int64{1, 5, 8} {
		p, cold := newPackager("warm"), newPackager("cold")
		p.addAll(sent(5, 2*time.Second, 0, 10))
		p.addAll(sent(ordinal, 2*time.Second, 11, 16))
		cold.addAll(sent(ordinal, 2*time.Second, 11, 16))
		if got, want := p.Playlist(mono.Start, 0, p.Lineage(0), 0).Text(ownName), cold.Playlist(mono.Start, 0, cold.Lineage(0), 0).Text(ownName); strings.Replace(string(got), p.Lineage(Opus), cold.Lineage(Opus), 1) != string(want) {
			t.Errorf("with ordinal %d after 5:\n%s\nA packager that has had only that publication gives\n%s", ordinal, got, want)
		}
	}
}

func TestAPlaylistEndsOnlyOnceNoSenderHasComeBack(t *testing.T) {
	p := newPackager("")
	p.addAll(sent(1, 2*time.Second, 0, 7))
	p.End(mono.Start)
	soon, late := mono.Start.Add(EndAfter/2), mono.Start.Add(EndAfter)
	number, part := p.playlist(soon, 0).Next()
	if p.playlist(soon, 0).Ended || p.Progress(soon, 0, p.Lineage(0), Target{number, part}) != Waiting || p.Progress(soon, 0, p.Lineage(0), Target{number + 3, 0}) != TooFar {
		t.Error("the playlist does not wait for the next sender")
	}
	ended := p.playlist(late, 0)
	if !ended.Ended || ended.Segments[len(ended.Segments)-1].URI == "" || p.Progress(late, 0, p.Lineage(0), Target{number, part}) != Reached || p.Expired(late) {
		t.Errorf("the playlist has not ended with its last segment: %+v", ended)
	}
}

func TestMemoryIsBounded(t *testing.T) {
	p := newPackager("")
	p.addAll(sent(1, time.Hour, 0, 120))
	if kept := p.tracks[0].window.length(); kept > keptSegments*slotLength || p.fetch(p.closed[0].Name) != nil {
		t.Errorf("%v are kept", kept.Duration())
	}
	if p.Offers() != nil {
		t.Error("a stream is offered although none of its video can be decoded")
	}
	stuck := audioOf(sent(2, time.Hour, 130, 131))[0]
	for stuck.Payloads[0] = append(stuck.Payloads[0], make([]byte, 1000)...); p.Unsupported() == nil; stuck.Position++ {
		if p.Add(stuck); stuck.Position > noon+131*media.Second {
			t.Fatal("90 MB were taken for one second")
		}
	}
}

func TestTheIndexWaitsForAllRenditionsAndLeavesOutOneThatHasStopped(t *testing.T) {
	p := newPackager("")
	for _, frame := range sent(1, 2*time.Second, 0.9, 20) {
		if frame.Track != media.Audio || frame.Position < noon+10*media.Second {
			p.Add(frame)
		}
		if offers := len(p.Offers()); frame.Position < noon+10*media.Second && offers == 1 || frame.Position > noon+4*media.Second && offers == 0 {
			t.Fatalf("%d renditions are offered after %v", offers, (frame.Position - noon).Duration())
		}
	}
	if index := string(Index(p.Offers(), func(o Offer) string { return o.Rendition.Playlist() })); strings.Contains(index, "opus") || !strings.Contains(index, "RESOLUTION=160x90") {
		t.Errorf("ten seconds after the audio has stopped, the index is\n%s", index)
	}
}

func TestACommentaryAndItsStreamHaveOneDiscontinuityNumber(t *testing.T) {
	game, commentary := newPackager(""), newPackager("")
	game.addAll(slices.Concat(sent(3, 2*time.Second, 0, 8), sent(4, 2*time.Second, 8.5, 16)))
	commentary.addAll(audioOf(slices.Concat(sent(1, time.Second, 0, 3), sent(2, time.Second, 3.5, 16))))
	for _, playlist := range []Playlist{game.Playlist(mono.Start, 0, game.Lineage(0), 0), commentary.Playlist(mono.Start, Opus, commentary.Lineage(Opus), 0)} {
		playlist.DropDiscontinuities()
		if segments := hlstest.Parse(string(playlist.Text(ownName))).Segments; segments[len(segments)-1].Discontinuity != 0 {
			t.Errorf("a discontinuity is left: %+v", segments)
		}
	}
	if !commentary.InStepWith(game.Newest()) {
		t.Error("the two are not in step")
	}
	if game.addAll(sent(5, 2*time.Second, 60, 61)); commentary.InStepWith(game.Newest()) {
		t.Error("timelines that are 45 s apart are in step")
	}
}

func TestVP8IsNotPackagedUntilASenderBringsH264(t *testing.T) {
	p := newPackager("")
	p.Add(&media.Frame{Codec: media.VP8, Key: true, Position: noon - media.Second, Publication: media.Publication{Name: 9}, Payloads: [][]byte{{0}}})
	if err := p.Unsupported(); err == nil || !strings.Contains(err.Error(), "VP8") {
		t.Fatalf("VP8 gives %v", err)
	}
	if p.addAll(sent(1, time.Second, 0, 5)); p.Unsupported() != nil || len(p.Offers()) != 2 {
		t.Error("the next sender's H.264 is not offered")
	}
}

// picturesIn counts those of the first layer in the segments that a packager has closed.
func picturesIn(t *testing.T, segments []*Segment) int {
	var decoder hlstest.Decoder
	for _, s := range segments {
		if s.Rendition == 0 {
			decoder.Play(t, s.Data)
		}
	}
	return len(decoder.Frames)
}

func TestAKeyframeThatCannotBeReadCostsOnlyItsGroup(t *testing.T) {
	for _, bad := range []int{1, 3} {
		p, keyframes, lost := newPackager(""), 0, 0
		p.Lost = func(error) { lost++ }
		for _, frame := range sent(1, 2*time.Second, 0, 20) {
			if frame.Key && frame.Track != media.Audio {
				if keyframes++; keyframes == bad {
					frame.Payloads = [][]byte{{0x67, 0x42, 0xc0, 0x1f, 0x8c}, {0x68, 0xce}, {0x65, 0x88}} // the SPS is cut short
				}
			}
			p.Add(frame)
		}
		p.End(mono.Start)
		if kept := picturesIn(t, p.closed); kept != 450 || lost != 50 || p.Unsupported() != nil {
			t.Errorf("after keyframe %d, %d of 500 pictures are kept and %d count as lost: %v", bad, kept, lost, p.Unsupported())
		}
	}
}

func TestEveryPictureAfterALossIsRecordedFromTheNextKeyframe(t *testing.T) {
	p, leaf, taken, lost := newPackager(""), hlstest.Leaf{}, 0, 0
	p.Lost = func(error) { lost++ }
	for _, frame := range sent(1, 400*time.Millisecond, 0, 10) {
		if frame.Track == media.Audio {
			continue
		}
		if frame.Position == noon+4*media.Second {
			leaf.Miss(frame)
		} else if frame = leaf.Take(frame); frame != nil {
			p.Add(frame)
			taken++
		}
	}
	if p.End(mono.Start); picturesIn(t, p.closed) != taken || lost != 1 {
		t.Errorf("%d of %d pictures are kept, and %d losses counted", picturesIn(t, p.closed), taken, lost)
	}
}

// A request writes its playlist's text without the stream's lock.
func TestClosingASegmentLeavesAnEarlierPlaylistUntouched(t *testing.T) {
	p, frames := newPackager(""), sent(1, 2*time.Second, 0, 14)
	p.addAll(frames[:len(frames)/2])
	entries := p.tracks[0].window.entries()
	part := &entries[len(entries)-1].parts[0]
	before := &part.data[0]
	if p.addAll(frames[len(frames)/2:]); &part.data[0] != before {
		t.Error("the playlist's part has been written to")
	}
}

func TestALivePlaylistGivesTheTimeOfDayWhenTheTimelineIsAhead(t *testing.T) {
	p := newPackager("")
	for _, frame := range sent(1, 2*time.Second, 60, 70) {
		p.Add(frame)
		p.NoteTime(frame.Position, Time(frame.Position).Add(-time.Minute))
	}
	playlist := p.Playlist(mono.Start, 0, p.Lineage(0), 0)
	playlist.SetBack(media.Position(p.SecondsAhead()) * media.Second)
	if ahead := hlstest.Parse(string(playlist.Text(ownName))).Segments[0].Time.Sub(Time(noon)); ahead.Abs() > maxClockError {
		t.Errorf("its times are %v ahead", ahead)
	}
}

func TestAStreamThatIsFetchedAgainHasLostFramesOnlyIfItSkipsSome(t *testing.T) {
	for from, want := range map[float64]int{0: 0, 2: 2} {
		p, frames, lost := newPackager(""), sent(1, 2*time.Second, 0, 6), 0
		p.Lost = func(error) { lost++ }
		for _, frame := range frames[:5] {
			p.Add(frame)
		}
		p.End(mono.Start)
		for _, frame := range frames {
			if (frame.Position - noon).Duration().Seconds() >= from {
				p.Add(frame)
			}
		}
		if lost != want {
			t.Errorf("fetched again from %v s, it counts %d losses", from, lost)
		}
	}
}
