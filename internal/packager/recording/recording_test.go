package recording

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
	"spillway.example/spillway/internal/packager/hlstest"
)

const noon = 1_800_000_000 * media.Second

var game = media.StreamID{Broadcast: "cup", Stream: "game"}

// segmentsOf returns those of a publication between two times after noon, in seconds.
func segmentsOf(ordinal int64, group time.Duration, from, to media.Position) []*hls.Segment {
	sender := hlstest.Sender{Publication: media.Publication{Name: media.PublicationName(2*ordinal + 1), Ordinal: ordinal}, FrameRate: 5, Group: group, Height: 90}
	return packaged(sender.Frames(noon+from*media.Second, noon+to*media.Second))
}

// fetch returns a file that a replay names.
func fetch(dir, name string) ([]byte, error) {
	return readFile(place{folder: folderOf(dir, game)}, name, func() (*Recording, error) { return Read(dir, game) })
}

func noSync(*os.File) error { return nil }

func openFolder(dir string, id media.StreamID, sync func(*os.File) error) (*folder, error) {
	f := &folder{path: folderOf(dir, id), sync: sync, reader: &reader{folder: folderOf(dir, id)}}
	return f, f.refresh()
}

func record(t *testing.T, dir string, segments []*hls.Segment) {
	t.Helper()
	f := testkit.Must(openFolder(dir, game, noSync))
	for _, s := range segments {
		if err := f.store(s); err != nil {
			t.Fatal(err)
		}
	}
	if err := f.finish(true); err != nil {
		t.Fatal(err)
	}
}

// disk models what a power cut leaves of one folder. Only a sync makes a file's bytes, or the folder's names, sure to survive.
type disk struct {
	path    string
	random  *rand.Rand
	names   map[string]bool   // as of the folder's last sync
	synced  map[uint64][]byte // by inode, as of each file's last sync
	stopped bool              // the power has gone
}

var errPowerCut = errors.New("the power has gone")

func inodeOf(path string) uint64 { return testkit.Must(os.Stat(path)).Sys().(*syscall.Stat_t).Ino }

func (d *disk) sync(file *os.File) error {
	switch {
	case d.stopped || d.random.IntN(25) == 0:
		d.stopped = true
		return errPowerCut
	case d.random.IntN(25) == 0:
		return syscall.ENOSPC
	case testkit.Must(file.Stat()).IsDir():
		for _, entry := range testkit.Must(os.ReadDir(file.Name())) {
			d.names[filepath.Join(file.Name(), entry.Name())] = true
		}
	default:
		d.synced[inodeOf(file.Name())] = testkit.Must(os.ReadFile(file.Name()))
	}
	return nil
}

// restart loses any part of what was not synced.
func (d *disk) restart(t *testing.T) {
	for _, name := range filesIn(d.path) {
		path := filepath.Join(d.path, name)
		data, safe := testkit.Must(os.ReadFile(path)), 0
		for synced := d.synced[inodeOf(path)]; safe < min(len(data), len(synced)) && data[safe] == synced[safe]; {
			safe++
		}
		kept := data[:safe+d.random.IntN(len(data)-safe+1)]
		if d.random.IntN(3) == 0 { // the size has reached the disk, and the bytes have not
			kept = slices.Concat(kept, make([]byte, len(data)-len(kept)))
		}
		d.synced[inodeOf(path)] = kept
		err := os.WriteFile(path, kept, 0)
		if !d.names[path] && d.random.IntN(2) == 0 {
			delete(d.synced, inodeOf(path))
			err = os.Remove(path)
		} else {
			d.names[path] = true
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	d.stopped = false
}

// named returns the segments that the stored playlists name, and fails unless each is whole and the video can be decoded.
func named(t *testing.T, dir string, truth []*hls.Segment) map[string]uint64 {
	t.Helper()
	inodes, recording := map[string]uint64{}, testkit.Must(Read(dir, game))
	for _, r := range []hls.Rendition{0, hls.Opus} {
		var decoder hlstest.Decoder
		for _, entry := range recording.Playlist(r, true, false).Entries {
			made := madeName.FindStringSubmatch(entry.Name)
			if made != nil {
				testkit.Must(fetch(dir, entry.Name))
				entry.Name = made[4]
			}
			if entry.Name == "" || made != nil && made[1] != cutKind {
				continue
			}
			want := truth[slices.IndexFunc(truth, func(s *hls.Segment) bool { return s.Name == entry.Name })]
			data, err := fetch(dir, entry.Name)
			init, _ := fetch(dir, entry.Init)
			if !bytes.Equal(data, want.Data) || !bytes.Equal(init, want.Init.Data) || inodes[entry.Name] != 0 {
				t.Fatalf("%s is named, and is damaged, or missing, or named twice: %v", entry.Name, err)
			}
			if inodes[entry.Name] = inodeOf(filepath.Join(folderOf(dir, game), entry.Name)); r.IsVideo() {
				decoder.Play(t, data)
			}
		}
	}
	return inodes
}

func TestAConfirmedSegmentSurvivesAnyPowerCut(t *testing.T) {
	t.Parallel()
	truth := slices.Concat(segmentsOf(1, 2*time.Second, 0, 15), segmentsOf(2, 5*time.Second, 16, 45))
	for _, s := range truth {
		s.Settled = 0 // the test goes back to segments that it has skipped
	}
	for seed := range testkit.Seeds(uint64(100)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			dir, random := t.TempDir(), rand.New(rand.NewPCG(seed, 0))
			d := &disk{path: folderOf(dir, game), random: random, names: map[string]bool{}, synced: map[uint64][]byte{}}
			confirmed := map[string]uint64{}
			var f *folder
			for next := 0; next < len(truth); {
				var err error
				if f == nil {
					if f, err = openFolder(dir, game, d.sync); err != nil {
						f = nil
					}
				} else if err = f.store(truth[next]); err == nil || errors.Is(err, errUnusable) {
					err = nil
					if next++; truth[next-1].Name == f.plain.last[truth[next-1].Rendition].name {
						confirmed[truth[next-1].Name] = inodeOf(filepath.Join(d.path, truth[next-1].Name))
					}
				}
				if err != nil && !errors.Is(err, errPowerCut) && !errors.Is(err, syscall.ENOSPC) {
					t.Fatal(err)
				}
				if !d.stopped && next < len(truth) {
					continue
				}
				d.restart(t)
				f, next = nil, max(next+random.IntN(9)-4, 0) // it may get some segments again, or miss some
				found := named(t, dir, truth)
				if absent := testkit.Must(Read(dir, game)).absent; len(absent) > 0 {
					t.Fatalf("%v are named, and are missing", absent)
				}
				for name, inode := range confirmed {
					if found[name] != inode {
						t.Fatalf("%s has been lost or overwritten", name)
					}
				}
				maps.Copy(confirmed, found)
			}
			if len(confirmed) < len(truth)/4 {
				t.Errorf("only %d of %d segments were stored", len(confirmed), len(truth))
			}
		})
	}
}

func TestAFullOrSlowDiskRaisesAnAlertAndHoldsUpNobody(t *testing.T) {
	truth := segmentsOf(1, 2*time.Second, 0, 60)
	for _, alert := range []string{"no space left", "too slow"} {
		synctest.Test(t, func(t *testing.T) {
			dir, mended, broken := t.TempDir(), make(chan struct{}), new(atomic.Bool)
			r := testkit.Must(Open(dir, slog.New(slog.DiscardHandler)))
			r.limit, r.sync = 20*len(truth[0].Data), func(*os.File) error {
				if broken.Load() && alert == "too slow" {
					<-mended
				} else if broken.Load() {
					return syscall.ENOSPC
				}
				return nil
			}
			feed := func(segments []*hls.Segment) Stats {
				for _, s := range segments {
					before := time.Now()
					if r.Add(game, s); time.Since(before) > 0 {
						t.Fatal("the packager has waited for the disk")
					}
					time.Sleep(time.Second)
				}
				return r.Stats()
			}
			feed(truth[:4])
			broken.Store(true)
			if stats := feed(truth[4:50]); !strings.Contains(stats.Problem, alert) || stats.Dropped == 0 || stats.QueuedBytes > r.limit {
				t.Errorf("with a disk that is %s: %+v", alert, stats)
			}
			broken.Store(false)
			close(mended)
			time.Sleep(2 * retryEvery)
			if stats := feed(truth[50:]); stats.Problem != "" || stats.QueuedBytes != 0 || int(stats.Stored+stats.Dropped) != len(truth) {
				t.Errorf("once the disk is no longer %s: %+v", alert, stats)
			}
			r.Close()
			if stored := len(named(t, dir, truth)); stored != int(r.Stats().Stored) || stored <= len(truth)-46 {
				t.Errorf("%d segments are stored, and the recorder says %+v", stored, r.Stats())
			}
		})
	}
}

func TestTwoPackagersCannotShareADirectory(t *testing.T) {
	dir, log := t.TempDir(), slog.New(slog.DiscardHandler)
	first := testkit.Must(Open(dir, log))
	if _, err := Open(dir, log); err == nil || !strings.Contains(err.Error(), "a directory of its own") {
		t.Errorf("the second got %v", err)
	}
	first.Close()
	testkit.Must(Open(dir, log)).Close()
}

func TestAPlaylistThatCannotBeTrustedIsNamedAndLeftAlone(t *testing.T) {
	for complaint, damage := range map[string]*strings.Replacer{
		`version "2"`:          strings.NewReplacer(versionTag+"1", versionTag+"2"),
		"not a playlist of":    strings.NewReplacer(versionTag, "#"),
		"on line 11 is damage": strings.NewReplacer("video0-", "../../video0-"),
	} {
		dir := t.TempDir()
		record(t, dir, segmentsOf(1, 2*time.Second, 0, 6))
		path := filepath.Join(folderOf(dir, game), "video0.m3u8")
		if err := os.WriteFile(path, []byte(damage.Replace(string(testkit.Must(os.ReadFile(path))))), 0); err != nil {
			t.Fatal(err)
		}
		_, readErr := Read(dir, game)
		_, openErr := openFolder(dir, game, noSync)
		for _, err := range []error{readErr, openErr} {
			if err == nil || !strings.Contains(err.Error(), complaint) || !strings.Contains(err.Error(), path) {
				t.Errorf("got %v, want %s", err, complaint)
			}
		}
	}
}

// This text is a recording of the first release that had them. It must never be changed.
func TestVersionOneIsReadAlsoAfterAnEditorHasSavedIt(t *testing.T) {
	const text = `#EXTM3U
#EXT-X-VERSION:6
#EXT-X-TARGETDURATION:4
#EXT-X-PLAYLIST-TYPE:EVENT
#EXT-X-MEDIA-SEQUENCE:0
#SPILLWAY-RECORDING:1
#SPILLWAY-SEGMENT:take=1,publication=572383727,start=161946627644420,end=161946627824420,bytes=1496687,key=true
#EXT-X-MAP:URI="init-4e304a163ea3d53b.mp4"
#EXT-X-PROGRAM-DATE-TIME:2027-01-08T11:16:13.826Z
#EXTINF:2.00000,
video2-221de1ef-899703487.m4s
#EXT-X-ENDLIST
`
	want := stored{
		name: "video2-221de1ef-899703487.m4s", init: "init-4e304a163ea3d53b.mp4", publication: 572383727,
		start: 161946627644420, end: 161946627824420, bytes: 1496687, independent: true,
	}
	for _, saved := range []string{text, "\ufeff" + strings.ReplaceAll(text, "\n", " \r\n"), strings.TrimSpace(text)} {
		if got, err := parsePlaylist(0, []byte(saved)); err != nil || !slices.Equal(got.entries, []plainEntry{{want, 1}}) {
			t.Errorf("got %+v, %v", got, err)
		}
	}
}

func TestAReplayLeavesOutLongBreaksAndKeepsItsRenditionsInStep(t *testing.T) {
	dir := t.TempDir()
	first := slices.DeleteFunc(segmentsOf(1, 2*time.Second, 0, 60), func(s *hls.Segment) bool {
		seconds := (s.Start - noon) / media.Second
		return seconds >= 10 && seconds < 14 || seconds >= 30 && seconds < 50
	})
	record(t, dir, first)
	record(t, dir, segmentsOf(2, 6*time.Second, 3600, 3612))
	recording := testkit.Must(Read(dir, game))
	for _, r := range []hls.Rendition{0, 1, hls.Opus, hls.AAC} {
		lengths := map[int64]float64{}
		for _, s := range hlstest.Parse(string(recording.Playlist(r, true, false).Text(ownName))).Segments {
			lengths[s.Discontinuity] += s.Seconds
		}
		if want := map[int64]float64{0: 30, 1: 10, 2: 12}; !maps.EqualFunc(lengths, want, func(a, b float64) bool { return max(a-b, b-a) < 0.25 }) {
			t.Errorf("the takes of %v last %v s, want %v", r, lengths, want)
		}
	}
	at := func(seconds media.Position) time.Time { return hls.Time(noon + seconds*media.Second) }
	clip := recording.Between(at(3611), at(3700)).Playlist(0, true, false).Entries
	if !hls.Time(clip[0].Start).Equal(at(3606)) || !recording.Between(at(100), at(200)).Empty() {
		t.Errorf("a clip does not begin at the keyframe before its start, or one of a break is not empty: %+v", clip)
	}
}

func TestAnExportNamesADamagedSegment(t *testing.T) {
	dir, segments := t.TempDir(), segmentsOf(1, 2*time.Second, 0, 6)
	record(t, dir, segments)
	if err := os.Truncate(filepath.Join(folderOf(dir, game), segments[2].Name), 100); err != nil {
		t.Fatal(err)
	}
	if err := testkit.Must(Read(dir, game)).Export(t.Context(), new(bytes.Buffer), hls.Opus); err == nil || !strings.Contains(err.Error(), segments[2].Name+" is damaged") {
		t.Errorf("got %v", err)
	}
}
