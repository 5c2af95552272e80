package hlstest

import (
	"bytes"
	"crypto/sha256"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"spillway.example/spillway/lab/synth"
)

// Judge holds one rendition's playlists, from any number of packagers, to the rules of HLS and to each other.
type Judge struct {
	t        testing.TB
	files    map[string][sha256.Size]byte
	fetched  map[[2]string]bool
	segments map[int64]Segment
	history  map[int64]Segment
	// Shared counts the files that a second packager has also served.
	Shared int
}

// NewJudge returns a judge that has seen nothing.
func NewJudge(t testing.TB) *Judge {
	return &Judge{t: t, files: map[string][sha256.Size]byte{}, fetched: map[[2]string]bool{}, segments: map[int64]Segment{}, history: map[int64]Segment{}}
}

// Check takes a playlist, and a function that fetches files from the packager which served it.
func (j *Judge) Check(packager string, p Playlist, fetch func(uri string) []byte) {
	j.t.Helper()
	if err := p.Breach(); err != nil {
		j.t.Fatalf("%s breaks a rule: %v", packager, err)
	}
	for i, s := range p.Segments {
		if s.URI != "" && (s.Seconds < 0 || math.Round(s.Seconds) > p.Target) || s.Time.IsZero() {
			j.t.Fatalf("%s lists a segment of a wrong length, or without a time: %+v", packager, s)
		}
		if i > 0 && math.Abs(s.Time.Sub(p.Segments[i-1].Time).Seconds()-p.Segments[i-1].Seconds) > 0.002 {
			j.t.Fatalf("%s lists a segment that does not begin where the one before ends: %+v", packager, p.Segments[i-1:i+1])
		}
		if !s.Gap {
			j.checkNumber(packager, s)
			j.checkFiles(packager, s, p.PartTarget, fetch)
		}
	}
}

// CheckHistory takes a playlist whose address is that of all the earlier ones. A player goes from one
// to the next by numbers alone, so each number must stand for the same segment or gap, and the same parts, in all.
func (j *Judge) CheckHistory(packager string, p Playlist) {
	j.t.Helper()
	for _, s := range p.Segments {
		known, seen := j.history[s.Number]
		shared := min(len(known.Parts), len(s.Parts))
		if seen && (!known.Time.Equal(s.Time) || known.Discontinuity != s.Discontinuity || known.Gap != s.Gap ||
			known.URI != s.URI && known.URI != "" && s.URI != "" || !slices.Equal(known.Parts[:shared], s.Parts[:shared])) {
			j.t.Fatalf("%s lists\n%+v\nand an earlier playlist at that address had\n%+v", packager, s, known)
		}
		if len(known.Parts) > len(s.Parts) {
			s.Parts = known.Parts
		}
		s.URI = max(s.URI, known.URI)
		j.history[s.Number] = s
	}
}

func (j *Judge) checkNumber(packager string, s Segment) {
	j.t.Helper()
	if strings.Contains(s.URI, "-first") { // it is as much of the segment as this packager got
		s.URI = ""
	}
	known, seen := j.segments[s.Number]
	if seen && (!known.Time.Equal(s.Time) || known.Discontinuity != s.Discontinuity || known.Map != s.Map || known.URI != s.URI && known.URI != "" && s.URI != "") {
		j.t.Fatalf("%s lists\n%+v\nand an earlier playlist had\n%+v", packager, s, known)
	}
	if known.URI == "" {
		j.segments[s.Number] = s
	}
}

func (j *Judge) checkFiles(packager string, s Segment, partTarget float64, fetch func(string) []byte) {
	j.t.Helper()
	j.checkBytes(packager, s.Map, fetch)
	for _, part := range s.Parts {
		if j.checkBytes(packager, part.URI, fetch); part.Seconds <= 0 || part.Seconds > partTarget {
			j.t.Fatalf("%s lists a part of a wrong length: %+v", packager, part)
		}
	}
	if s.URI == "" {
		return
	}
	if whole := j.checkBytes(packager, s.URI, fetch); whole != nil && len(s.Parts) > 0 {
		var joined []byte
		for _, part := range s.Parts {
			joined = append(joined, fetch(part.URI)...)
		}
		if !bytes.Equal(whole, joined) {
			j.t.Fatalf("at %s, %s is not the sum of its parts", packager, s.URI)
		}
	}
}

// checkBytes fetches a file from each packager once, and returns it that time.
func (j *Judge) checkBytes(packager, uri string, fetch func(string) []byte) []byte {
	j.t.Helper()
	if j.fetched[[2]string{packager, uri}] {
		return nil
	}
	data := fetch(uri)
	sum := sha256.Sum256(data)
	known, seen := j.files[uri]
	if len(data) == 0 || seen && known != sum {
		j.t.Fatalf("%s gives %d bytes for %s: none, or other bytes than another packager", packager, len(data), uri)
	}
	if j.files[uri], j.fetched[[2]string{packager, uri}] = sum, true; seen {
		j.Shared++
	}
	return data
}

// Samples returns those of a segment or a part.
func Samples(t testing.TB, data []byte) (samples []*fmp4.Sample) {
	t.Helper()
	var parts fmp4.Parts
	if err := parts.Unmarshal(data); err != nil {
		t.Fatal(err)
	}
	for _, part := range parts {
		samples = append(samples, part.Tracks[0].Samples...)
	}
	return samples
}

// Decoder holds a sequence of the lab's pictures to P1 and P2: each is whole, later than the one before, and a keyframe or that one's successor.
type Decoder struct{ Frames []synth.Truth }

// Pictures returns those of a segment or a part of video, each of which must be whole.
func Pictures(t testing.TB, data []byte) (pictures []synth.Truth) {
	t.Helper()
	for _, sample := range Samples(t, data) {
		var units h264.AVCC
		if err := units.Unmarshal(sample.Payload); err != nil {
			t.Fatal(err)
		}
		var reader synth.Reader
		for _, unit := range units {
			reader.Add(unit)
		}
		truth, err := reader.Finish()
		if err != nil || truth.Key == sample.IsNonSyncSample {
			t.Fatalf("frame %+v is damaged, or marked wrongly: %v", truth, err)
		}
		pictures = append(pictures, truth)
	}
	return pictures
}

// Play takes a segment or a part of video.
func (d *Decoder) Play(t testing.TB, data []byte) {
	t.Helper()
	for _, truth := range Pictures(t, data) {
		if n := len(d.Frames); n == 0 && !truth.Key || n > 0 && (truth.Frame <= d.Frames[n-1].Frame || !truth.Key && truth.Reference != d.Frames[n-1].Frame) {
			t.Fatalf("frame %+v came after %+v", truth, d.Frames[max(n-1, 0):])
		}
		d.Frames = append(d.Frames, truth)
	}
}
