package hls

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
)

// chromiumsAudio returns the audio that the index would give Chromium's own player.
func (p *packager) chromiumsAudio() Rendition {
	for _, r := range []Rendition{AAC, Opus} {
		if len(p.tracks[r].window) > 0 {
			return r
		}
	}
	return NoAudio
}

func (p *packager) muxedFile(name string) []byte {
	return testkit.Must(MuxedFile(name, func(name string) ([]byte, error) { return p.fetch(name), nil }))
}

// tracksOf reads the pictures and the audio of a muxed segment.
func (p *packager) tracksOf(t *testing.T, entry Entry) (tracks [2][]cmaf.Sample) {
	t.Helper()
	var init fmp4.Init
	var parts fmp4.Parts
	testkit.Must(0, init.Unmarshal(bytes.NewReader(p.muxedFile(entry.Init))))
	testkit.Must(0, parts.Unmarshal(p.muxedFile(entry.Name)))
	if len(init.Tracks) != 2 || len(parts) != 1 || len(parts[0].Tracks) != 2 {
		t.Fatalf("%s is not one fragment of two tracks", entry.Name)
	}
	for i, track := range parts[0].Tracks {
		at, position := track.BaseTime, func(time uint64) media.Position {
			return media.Position(time) * (media.Second / 1000) / media.Position(init.Tracks[track.ID-1].TimeScale/1000)
		}
		for _, stored := range track.Samples {
			sample := cmaf.Sample{Position: position(at), Length: position(at+uint64(stored.Duration)) - position(at), Data: stored.Payload}
			if at += uint64(stored.Duration); !stored.IsNonSyncSample {
				sample.Init = cmaf.AnyVideo
			}
			tracks[i] = append(tracks[i], sample)
		}
	}
	return tracks
}

// checkMuxed wants each segment's audio to run unbroken from its first picture until the end of its last. Chromium's own player goes back
// to where it joined if a sample that it has read lies exactly at the end of what it has of both tracks, and none then can.
func (p *packager) checkMuxed(t *testing.T, entries []Entry) (sound []cmaf.Sample) {
	t.Helper()
	const longest = media.Second / 20
	for _, entry := range slices.DeleteFunc(entries, isListedGap) {
		tracks := p.tracksOf(t, entry)
		pictures, audio := tracks[0], tracks[1]
		end, last := pictures[len(pictures)-1].End(), audio[len(audio)-1]
		if lead := audio[0].Position - pictures[0].Position; lead < -2 || lead > longest/2 || last.Position >= end || last.End() < end {
			t.Fatalf("the audio of %s begins %v after its video, and ends %v after it", entry.Name, lead.Duration(), (last.End() - end).Duration())
		}
		if slices.ContainsFunc(audio, func(s cmaf.Sample) bool { return s.Length > longest }) {
			t.Fatalf("the audio of %s has a hole", entry.Name)
		}
		sound = append(sound, audio...)
	}
	return sound
}

func TestMuxedSegmentsHaveAllTheAudioInStepAndUnbroken(t *testing.T) {
	within := func(f *media.Frame, from, to float64) bool {
		return f.Position >= after(from) && f.Position < after(to)
	}
	for name, omitted := range map[string]func(*media.Frame) bool{
		"no break":             func(*media.Frame) bool { return false },
		"a pause":              func(f *media.Frame) bool { return within(f, 10.1, 15.3) },
		"a pause of the audio": func(f *media.Frame) bool { return f.Track == media.Audio && within(f, 8.3, 14) },
		"a still picture":      func(f *media.Frame) bool { return f.Track != media.Audio && within(f, 9, 14) },
		"a pause that is longer for the audio": func(f *media.Frame) bool {
			return within(f, 10.1, 15.3) || f.Track == media.Audio && within(f, 9.9, 15.5)
		},
	} {
		for _, phase := range []float64{0, 1, 1.96} {
			p, nextAAC := newPackager(""), media.Position(0)
			frames := slices.DeleteFunc(sent(1, 2*time.Second, phase, 23), omitted)
			for _, frame := range frames {
				p.addWithAAC(frame, &nextAAC)
			}
			for _, audio := range []Rendition{Opus, AAC} {
				entries := p.Muxed(0, p.Lineage(0), audio).Playlist(0, 0).Entries
				entries = entries[:len(entries)-1]
				from, to := entries[0].Start, entries[len(entries)-1].Start+entries[len(entries)-1].Length
				sound := p.checkMuxed(t, entries)
				for _, segment := range p.tracks[audio].window {
					if segment.Data == nil || strings.Contains(segment.Name, "quiet") {
						continue
					}
					for _, want := range testkit.Must(segment.Init.Samples(segment.Data, from, math.MaxInt64)) {
						same := func(s cmaf.Sample) bool { return (s.Position - want.Position).Duration().Abs() < time.Millisecond }
						if i := slices.IndexFunc(sound, same); want.Position < to-9 && (i < 0 || !bytes.Equal(sound[i].Data, want.Data) || slices.ContainsFunc(sound[i+1:], same)) {
							t.Fatalf("with %s at phase %v, the %v of %v is missing or comes twice", name, phase, audio, (want.Position - noon).Duration())
						}
					}
				}
			}
		}
	}
}

// The next sender's video comes before its audio, and the audio may never come.
func TestAMuxedPlaylistLosesNoSegmentAtAChangeOfSender(t *testing.T) {
	p := newPackager("")
	p.addAll(sent(1, 2*time.Second, 1, 11.5))
	p.End(mono.Start)
	had := p.NewestMuxed(0, Opus)
	for _, frame := range videoOf(sent(2, 2*time.Second, 13, 23)) {
		p.Add(frame)
		newest := p.NewestMuxed(0, Opus)
		if newest < had {
			t.Fatalf("at %v it has lost %d", (frame.Position - noon).Duration(), had-newest)
		}
		had = newest
	}
}

func TestAPackagerWithoutAACHasNoPlaylistThatIsMuxedWithIt(t *testing.T) {
	p := newPackager("")
	if p.addAll(sent(1, 2*time.Second, 0, 11)); p.Muxed(0, p.Lineage(0), AAC).Playable() {
		t.Error("a player that comes from another packager would get segments without audio")
	}
}
