package recording

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hls"
	"spillway.example/spillway/internal/packager/hlstest"
)

// fragmentsOf returns an export without its header.
func fragmentsOf(t *testing.T, recording *Recording) []byte {
	t.Helper()
	var file bytes.Buffer
	if err := recording.Export(t.Context(), &file, hls.Opus); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()[bytes.Index(file.Bytes(), []byte("moof"))-4:]
}

// exportedFrames returns those of the video, and those of the audio without the silence in its holes.
func exportedFrames(t *testing.T, recording *Recording) (frames [2][][]byte) {
	t.Helper()
	var parts fmp4.Parts
	testkit.Must(0, parts.Unmarshal(fragmentsOf(t, recording)))
	for _, part := range parts {
		for _, sample := range part.Tracks[0].Samples {
			if !bytes.Equal(sample.Payload, cmaf.OpusSilence) {
				frames[part.Tracks[0].ID-1] = append(frames[part.Tracks[0].ID-1], sample.Payload)
			}
		}
	}
	return frames
}

func framesOf(t *testing.T, segments []*hls.Segment, r hls.Rendition) (frames [][]byte) {
	for _, s := range segments {
		if s.Rendition == r {
			for _, sample := range hlstest.Samples(t, s.Data) {
				frames = append(frames, sample.Payload)
			}
		}
	}
	return frames
}

func TestAnExportTakesEachPictureFromTheBestLayerThatHasIt(t *testing.T) {
	const rate = 25
	for name, top := range map[string][][2]media.Position{ // the pictures that the top layer has, of 500
		"stops": {{0, 215}}, "returns": {{0, 115}, {365, 500}}, "returns soon": {{0, 115}, {150, 500}}, "begins late": {{165, 500}}, "goes on": {{0, 500}},
	} {
		var segments []*hls.Segment
		sender := hlstest.Sender{Publication: media.Publication{Name: 1}, FrameRate: rate, Group: 2 * time.Second, Height: 90}
		frames, sentTop := sender.Frames(noon, noon+20*media.Second), 0
		sender.Height, sender.PictureBytes = 180, 1000
		for _, span := range top {
			sentTop += int(span[1] - span[0])
			for _, frame := range sender.Frames(noon+span[0]*media.Second/rate, noon+span[1]*media.Second/rate) {
				frame.Track = 1
				frames = append(frames, frame)
			}
		}
		slices.SortStableFunc(frames, func(a, b *media.Frame) int { return int(a.Position - b.Position) })
		stream, dir := hls.NewStream(func(s *hls.Segment) { segments = append(segments, s) }), t.TempDir()
		for _, frame := range slices.DeleteFunc(frames, func(f *media.Frame) bool { return f.Codec == media.Opus }) {
			stream.Add(frame)
		}
		stream.End(mono.Start)
		record(t, dir, segments)
		var decoder hlstest.Decoder
		file, topFrames, fromTop := fragmentsOf(t, testkit.Must(Read(dir, game))), framesOf(t, segments, 1), 0
		decoder.Play(t, file)
		for _, sample := range hlstest.Samples(t, file) {
			if slices.ContainsFunc(topFrames, func(frame []byte) bool { return bytes.Equal(frame, sample.Payload) }) {
				fromTop++
			}
		}
		if len(decoder.Frames) != 500 || fromTop <= sentTop-2*rate {
			t.Errorf("when the top layer %s, the export has %d pictures, and %d of that layer's %d", name, len(decoder.Frames), fromTop, sentTop)
		}
	}
}

func TestAClipIsChosenByTheClockAfterASenderThatWasTooFast(t *testing.T) {
	var segments []*hls.Segment
	stream, dir := hls.NewStream(func(s *hls.Segment) { segments = append(segments, s) }), t.TempDir()
	at := func(seconds time.Duration) time.Time { return hls.Time(noon).Add(seconds * time.Second) }
	send := func(name media.PublicationName, from, to media.Position, began time.Time, speed time.Duration) {
		for _, frame := range (hlstest.Sender{Publication: media.Publication{Name: name}, FrameRate: 5, Group: 2 * time.Second, Height: 90}).Frames(from, to) {
			stream.Add(frame)
			stream.NoteTime(frame.Position, began.Add((frame.Position-from).Duration()/speed))
		}
	}
	send(1, noon, noon+90*media.Second, at(0), 10)
	send(3, noon+110*media.Second, noon+130*media.Second, at(29), 1)
	stream.End(mono.Start)
	record(t, dir, segments)
	clip := testkit.Must(Read(dir, game)).Between(at(33), at(39))
	if video := clip.part()[0].pictures; len(video) != 3 || video[0].start != noon+114*media.Second || !hls.Time(clip.Playlist(0, true, false).Entries[0].Start).Equal(at(33)) {
		t.Errorf("the clip has %+v", video)
	}
}

func TestACopyOfALiveFolderIsExportedAsFarAsItsFilesGo(t *testing.T) {
	dir, truth := t.TempDir(), segmentsOf(1, 2*time.Second, 0, 12)
	record(t, dir, truth)
	for _, s := range truth[9:] { // they came after the folder was listed, and before the playlists were copied
		testkit.Must(0, os.Remove(filepath.Join(folderOf(dir, game), s.Name)))
	}
	copied := testkit.Must(Read(dir, game))
	if got, missing := exportedFrames(t, copied)[0], copied.Holes(); len(missing) != 1 || missing[0].Cause != causeVanished || !missing[0].From.Equal(hls.Time(truth[9].Start)) || !slices.EqualFunc(got, framesOf(t, truth[:9], 0), bytes.Equal) {
		t.Errorf("the export has %d pictures, and lacks %v", len(got), missing)
	}
	testkit.Must(0, os.Remove(filepath.Join(folderOf(dir, game), truth[4].Name)))
	damaged := testkit.Must(Read(dir, game))
	if err := damaged.Export(t.Context(), new(bytes.Buffer), hls.Opus); err == nil || !strings.Contains(err.Error(), truth[4].Name) {
		t.Errorf("without a file in the middle, the export says %v", err)
	}
}

func TestZerosAnywhereInAPlaylistAreNoticed(t *testing.T) {
	dir := t.TempDir()
	record(t, dir, segmentsOf(1, 2*time.Second, 0, 20))
	whole := testkit.Must(os.ReadFile(filepath.Join(folderOf(dir, game), "video0.m3u8")))
	for size, end := range map[int]int{64: bytes.LastIndex(whole, []byte(segmentTag)), 512: len(whole) - 1} {
		for at := 0; at+size <= end; at++ {
			if p, err := parsePlaylist(0, slices.Concat(whole[:at], make([]byte, size), whole[at+size:])); err == nil {
				t.Fatalf("with %d zeros at %d of %d, it is read as %d segments", size, at, len(whole), len(p.entries))
			}
		}
	}
}

func TestAReplayOfALayerThatHasStoppedGoesOn(t *testing.T) {
	dir, top := t.TempDir(), slices.DeleteFunc(segmentsOf(1, 2*time.Second, 0, 6), func(s *hls.Segment) bool { return s.Rendition != 0 })
	for _, s := range top {
		s.Rendition, s.Name = 1, strings.Replace(s.Name, "video0", "video1", 1)
	}
	record(t, dir, append(top, segmentsOf(1, 2*time.Second, 0, 20)...))
	if slices.ContainsFunc(testkit.Must(Read(dir, game)).Playlist(1, true, false).Entries, func(e hls.Entry) bool { return e.Name == "" }) {
		t.Error("the playlist has a gap where another layer has pictures")
	}
}
