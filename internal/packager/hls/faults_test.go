package hls

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hlstest"
)

const noon = 1_800_000_000 * media.Second

func ownName(name string) string { return name }

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// randomBroadcast is a few senders in turn, with breaks from 10 ms to half a minute between them.
func randomBroadcast(random *rand.Rand) (frames []*media.Frame) {
	upTo := func(seconds media.Position) media.Position {
		return media.Position(random.Int64N(int64(seconds * media.Second)))
	}
	at := noon + upTo(2)
	for ordinal := range int64(4) {
		frames = append(frames, hlstest.Sender{
			Publication: media.Publication{Name: media.PublicationName(random.Uint32() | 1), Ordinal: ordinal + 1},
			FrameRate:   pick(random, 2, 10, 25, 30), Group: pick[time.Duration](random, 500, 1000, 2000, 2000, 2300, 4000, 9000) * time.Millisecond,
			Height: 90, Faults: pick(random, nil, random),
		}.Frames(at, at+1+upTo(pick[media.Position](random, 1, 30, 30)))...)
		at = frames[len(frames)-1].Position + media.Second/100 + upTo(pick[media.Position](random, 1, 1, 5, 30))
	}
	return frames
}

// packager is one that the test feeds and watches.
type packager struct {
	*Stream
	name     string
	leaf     hlstest.Leaf
	deafTo   media.Position // it gets no frame before this
	closed   []*Segment
	previous [Renditions]hlstest.Playlist
}

func newPackager(name string) *packager {
	p := &packager{name: name}
	p.Stream = NewStream(func(s *Segment) { p.closed = append(p.closed, s) })
	return p
}

func (p *packager) fetch(name string) []byte {
	data, _ := p.File(name)
	return data
}

func (p *packager) playlist(now mono.Time, r Rendition) hlstest.Playlist {
	return hlstest.Parse(string(p.Playlist(now, r, p.Lineage(r), 0).Text(ownName)))
}

func (p *packager) addAll(frames []*media.Frame) {
	for _, frame := range frames {
		p.Add(frame)
	}
}

// checkGrowth holds a playlist to the one before it: what has been listed never changes, and the hinted part is the next.
func (p *packager) checkGrowth(t *testing.T, r Rendition, next hlstest.Playlist) {
	t.Helper()
	before := p.previous[r]
	p.previous[r] = next
	var added []hlstest.Part
	for _, s := range next.Segments {
		i := slices.IndexFunc(before.Segments, func(old hlstest.Segment) bool { return old.Number == s.Number })
		if i < 0 {
			added = append(added, s.Parts...)
			continue
		}
		old := before.Segments[i]
		if old.URI == "" && len(s.Parts) > 0 {
			added, s.Parts = s.Parts[len(old.Parts):], s.Parts[:len(old.Parts)]
		}
		if old.URI == "" {
			s.URI, s.Seconds = "", 0
		}
		if len(s.Parts) == 0 {
			old.Parts = nil
		}
		if !reflect.DeepEqual(old, s) {
			t.Fatalf("%s has changed\n%+v\ninto\n%+v", p.name, old, s)
		}
	}
	if before.Hint != "" && len(added) > 0 && p.fetch(before.Segments[len(before.Segments)-1].Map) != nil {
		continued := slices.ContainsFunc(next.Segments, func(s hlstest.Segment) bool {
			return s.Number == before.Segments[len(before.Segments)-1].Number && len(s.Parts) > 0
		})
		if continued && added[0].URI != before.Hint && !strings.Contains(added[0].URI, "-first") {
			t.Fatalf("%s hinted at %s, and then listed %s", p.name, before.Hint, added[0].URI)
		}
	}
}

// Three packagers get one broadcast. One gets all of it; the others lose frames, and are restarted, at random moments.
func TestPackagersAgreeWheneverTheyStartAndWhateverTheyLose(t *testing.T) {
	t.Parallel()
	for seed := range testkit.Seeds(uint64(100)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			frames := randomBroadcast(random)
			packagers := []*packager{newPackager("whole"), newPackager("lossy"), newPackager("restarted")}
			judges := map[Rendition]*hlstest.Judge{0: hlstest.NewJudge(t), Opus: hlstest.NewJudge(t)}
			for i, frame := range frames {
				if random.IntN(800) == 0 {
					packagers[1].deafTo = frame.Position + pick(random, 1, media.Second/10, 3*media.Second)
				}
				if random.IntN(800) == 0 {
					packagers[2] = newPackager(fmt.Sprint("restarted at frame ", i))
					for _, earlier := range frames[:i] {
						packagers[2].leaf.Miss(earlier)
					}
				}
				for _, p := range packagers {
					p.receive(t, frame, judges)
				}
			}
			packagers[0].checkComplete(t, frames)
		})
	}
}

func (p *packager) receive(t *testing.T, frame *media.Frame, judges map[Rendition]*hlstest.Judge) {
	t.Helper()
	if frame.Position < p.deafTo {
		p.leaf.Miss(frame)
		return
	}
	before := p.Revision()
	if frame = p.leaf.Take(frame); frame != nil {
		p.Add(frame)
	}
	for r, judge := range judges {
		if p.Revision()[r] == before[r] || p.Progress(mono.Start, r, p.Lineage(r), Target{}) != Reached {
			continue
		}
		playlist := p.playlist(mono.Start, r)
		judge.Check(p.name, playlist, p.fetch)
		p.checkGrowth(t, r, playlist)
		if number, part := playlist.Next(); p.Progress(mono.Start, r, p.Lineage(r), Target{number, part}) != Waiting {
			t.Fatalf("%s would not block for part %d of %d, which it does not list", p.name, part, number)
		}
		if r.IsVideo() && p.Revision()[r].Number != before[r].Number {
			var decoder hlstest.Decoder
			for _, s := range playlist.Segments {
				if !s.Gap && s.URI != "" {
					decoder.Play(t, p.fetch(s.URI))
				}
			}
		}
	}
}

// checkComplete wants every picture in the closed segments, and audio without a hole that a player would close up.
func (p *packager) checkComplete(t *testing.T, frames []*media.Frame) {
	t.Helper()
	p.End(mono.Start)
	var decoder hlstest.Decoder
	packets := 0
	for _, s := range p.closed {
		if s.Rendition.IsVideo() {
			decoder.Play(t, s.Data)
			continue
		}
		for _, sample := range hlstest.Samples(t, s.Data) {
			if sample.Duration > 1440 && sample.Duration < 4*48000 {
				t.Fatalf("an audio packet of 20 ms lasts for %d samples in %s", sample.Duration, s.Name)
			}
			if !slices.Equal(sample.Payload, cmaf.OpusSilence) {
				packets++
			}
		}
	}
	if len(decoder.Frames)+packets != len(frames) {
		t.Errorf("the segments hold %d pictures and %d audio packets, of %d frames", len(decoder.Frames), packets, len(frames))
	}
}
