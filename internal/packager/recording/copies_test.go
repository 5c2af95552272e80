package recording

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hls"
	"spillway.example/spillway/internal/packager/hlstest"
)

// recordInTime is record, with each file dated as if it had been written live.
func recordInTime(t *testing.T, dir string, segments []*hls.Segment) {
	t.Helper()
	record(t, dir, segments)
	recording := testkit.Must(Read(dir, game))
	for r := range hls.Renditions {
		for _, s := range recording.segments(r) {
			testkit.Must(0, os.Chtimes(filepath.Join(folderOf(dir, game), s.name), time.Time{}, s.timeOf(s.end)))
		}
	}
}

// recordWithBackup is recordInTime, and copies the folder to another directory after so many segments.
func recordWithBackup(t *testing.T, dir, backup string, segments []*hls.Segment, count int) {
	t.Helper()
	f := testkit.Must(openFolder(dir, game, noSync))
	for i, s := range segments {
		if i == count {
			copyFiles(f.path, folderOf(backup, game))
		}
		testkit.Must(0, f.store(s))
	}
	testkit.Must(0, f.finish(true))
	recordInTime(t, dir, nil)
}

// unevenSenders returns the segments of senders that differ in layers, sizes and groups, and that pause. Each has AAC.
func unevenSenders(random *rand.Rand, count int) (senders [][]*hls.Segment) {
	for i := range count {
		var segments []*hls.Segment
		var frames []*media.Frame
		from := noon + media.Position(30*i)*media.Second + media.Position(random.IntN(9999))
		for layer := range media.TrackID(1 + random.IntN(2)) {
			sender := hlstest.Sender{
				Publication: media.Publication{Name: media.PublicationName(random.Uint32() | 1), Ordinal: int64(i)},
				FrameRate:   7, Group: time.Duration(1+random.IntN(5)) * time.Second, Height: 90 * (1 + random.IntN(2)), Faults: random,
			}
			if layer > 0 {
				sender.Publication = frames[0].Publication
			}
			for _, frame := range sender.Frames(from, from+10*media.Second) {
				if frame.Track != media.Audio {
					frame.Track = layer
				} else if layer > 0 {
					continue
				}
				frames = append(frames, frame)
			}
		}
		slices.SortStableFunc(frames, func(a, b *media.Frame) int { return int(a.Position - b.Position) })
		stream, aac := hls.NewStream(func(s *hls.Segment) { segments = append(segments, s) }), cmaf.AACInit.Silence(from, from+20*media.Second)
		for _, frame := range frames {
			for stream.Add(frame); frame.Track == media.Audio && aac[0].Position <= frame.Position; aac = aac[1:] {
				if aac[0].End() > frame.Position {
					stream.AddAAC(fmt.Sprint("p1-encoder", i), aac[0])
				}
			}
		}
		stream.End(mono.Start)
		senders = append(senders, segments)
	}
	return senders
}

// requireAlike fails unless two recordings have the same entries. Times may differ by what a file cannot hold.
func requireAlike(t *testing.T, got, want *Recording) {
	t.Helper()
	for r := range hls.Renditions {
		found, stored := got.segments(r), want.segments(r)
		if len(found) != len(stored) {
			t.Fatalf("%v has %d of %d segments", r, len(found), len(stored))
		}
		for i, a := range found {
			b := stored[i]
			near := func(x, y media.Position) bool { return max(x-y, y-x) < rounding }
			if near(a.start, b.start) && near(a.end, b.end) && near(a.idle, b.idle) {
				a.start, a.end, a.idle, a.paused, a.lastFrame = b.start, b.end, b.idle, b.paused, b.lastFrame
			}
			if a != b {
				t.Fatalf("got %+v, want %+v", a, b)
			}
		}
	}
	frames := exportedFrames(t, want)
	for track, exported := range exportedFrames(t, got) {
		if !slices.EqualFunc(exported, frames[track], bytes.Equal) {
			t.Fatalf("the export's track %d has %d frames, which are not the %d that were stored", track, len(exported), len(frames[track]))
		}
	}
}

func TestABackupHidesNothingNewerThoughNoPackagerRemembersIt(t *testing.T) {
	t.Parallel()
	for seed := range testkit.Seeds(uint64(40)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, dir, backup, orderly := rand.New(rand.NewPCG(seed, 0)), t.TempDir(), t.TempDir(), t.TempDir()
			senders := unevenSenders(random, 4)
			all := slices.Concat(senders[:3]...)
			recordInTime(t, orderly, all)
			if seed%2 == 0 { // a backup of this very folder, from any moment
				recordWithBackup(t, dir, backup, all, 1+random.IntN(len(all)-1))
			} else { // one of a disk that has since been replaced
				record(t, backup, senders[0])
				recordInTime(t, dir, all[len(senders[0]):])
			}
			copyFiles(folderOf(backup, game), folderOf(dir, game))
			requireAlike(t, testkit.Must(Read(dir, game)), testkit.Must(Read(orderly, game)))
			for syncs := 0; ; syncs++ { // the power goes at each step of mending the playlists
				left := syncs
				if _, err := openFolder(dir, game, func(*os.File) error { left--; return map[bool]error{true: errPowerCut}[left < 0] }); err == nil {
					break
				} else if left >= 0 {
					t.Fatal(err)
				}
			}
			record(t, dir, senders[3])
			record(t, orderly, senders[3])
			requireAlike(t, testkit.Must(Read(dir, game)), testkit.Must(Read(orderly, game)))
			for r := range hls.Renditions {
				got, _ := os.ReadFile(filepath.Join(folderOf(dir, game), r.Playlist()))
				want, _ := os.ReadFile(filepath.Join(folderOf(orderly, game), r.Playlist()))
				if !maps.Equal(numbersOf(got), numbersOf(want)) {
					t.Errorf("the next sender has not mended %s", r.Playlist())
				}
			}
		})
	}
}

func TestTakesThatABackupLacksKeepTheirOrderAcrossTimelines(t *testing.T) {
	dir, backup := t.TempDir(), t.TempDir()
	first, second := segmentsOf(1, 2*time.Second, 3600, 3606), segmentsOf(2, 2*time.Second, 3610, 3616)
	for _, s := range slices.Concat(first, second) {
		s.Ahead = 3600 * media.Second
	}
	record(t, backup, first)
	recordInTime(t, dir, slices.Concat(first, second, segmentsOf(3, 2*time.Second, 30, 36)))
	want := testkit.Must(Read(dir, game))
	copyFiles(folderOf(backup, game), folderOf(dir, game))
	requireAlike(t, testkit.Must(Read(dir, game)), want)
}

func TestAnUnlistedSegmentIsLeftOutIfItCannotBePlayed(t *testing.T) {
	truth := segmentsOf(1, 6*time.Second, 0, 24)
	video := slices.DeleteFunc(slices.Clone(truth), func(s *hls.Segment) bool { return s.Rendition != 0 })
	for name, spoil := range map[string]func(string) error{"missing": os.Remove, "cut short": func(path string) error { return os.Truncate(path, 150) }} {
		dir, backup := t.TempDir(), t.TempDir()
		recordWithBackup(t, dir, backup, truth, 2)
		copyFiles(folderOf(backup, game), folderOf(dir, game))
		testkit.Must(0, spoil(filepath.Join(folderOf(dir, game), video[4].Name)))
		got := testkit.Must(Read(dir, game))
		if err, left := got.Export(t.Context(), io.Discard, hls.Opus), len(named(t, dir, truth)); err != nil || left != len(truth)-2 {
			t.Errorf("with a file that is %s, %d of %d segments are left: %v", name, left, len(truth), err)
		}
	}
}

func TestABackupBringsBackNothingThatRetentionHasTakenOffIt(t *testing.T) {
	dir, backup := t.TempDir(), t.TempDir()
	old, kept, newer := segmentsOf(1, 2*time.Second, 3600, 3606), segmentsOf(2, 2*time.Second, 20, 26), segmentsOf(3, 2*time.Second, 40, 46)
	for _, s := range old {
		s.Ahead = 3600 * media.Second
	}
	recordInTime(t, dir, slices.Concat(old, kept))
	testkit.Must(0, testkit.Must(openFolder(dir, game, noSync)).expire(hls.Time(noon+10*media.Second)))
	copyFiles(folderOf(dir, game), backup)
	recordInTime(t, dir, newer)
	for _, r := range []hls.Rendition{0, hls.Opus} {
		testkit.Must(0, os.Rename(filepath.Join(backup, r.Playlist()), filepath.Join(folderOf(dir, game), r.Playlist())))
	}
	if got := named(t, dir, slices.Concat(old, kept, newer)); len(got) != len(kept)+len(newer) || got[old[0].Name] != 0 {
		t.Errorf("the recording has %v", got)
	}
}

func TestALaterRecordingThatIsCopiedOverAnEarlierOneHidesNoTake(t *testing.T) {
	dir, other := t.TempDir(), t.TempDir()
	recordInTime(t, dir, segmentsOf(1, 2*time.Second, 0, 6))
	recordInTime(t, other, segmentsOf(2, 2*time.Second, 20, 26))
	copyFiles(folderOf(other, game), folderOf(dir, game))
	if takes := len(testkit.Must(Read(dir, game)).takes); takes != 2 {
		t.Errorf("the recording has %d of 2 takes", takes)
	}
}

func TestABackupOfALiveStreamThatLacksOneSegmentHidesNone(t *testing.T) {
	dir, backup, truth := t.TempDir(), t.TempDir(), segmentsOf(1, 2*time.Second, 0, 6)
	recordWithBackup(t, dir, backup, truth, len(truth)-1)
	copyFiles(folderOf(backup, game), folderOf(dir, game))
	if len(named(t, dir, truth)) != len(truth) {
		t.Error("the last segment is hidden")
	}
}
