package recording

import (
	"bytes"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
	"spillway.example/spillway/internal/packager/hlstest"
)

// packaged returns the segments that one run of a packager gives its recorder of some frames.
func packaged(frames ...[]*media.Frame) (segments []*hls.Segment) {
	var closed []*hls.Segment
	stream := hls.NewStream(func(s *hls.Segment) { closed = append(closed, s) })
	for _, frame := range inOrder(frames) {
		stream.Add(frame)
		segments, closed = append(segments, stream.Settle(closed, 0)...), nil
	}
	stream.End(mono.Start)
	return append(segments, closed...)
}

// live returns the segments that live viewers get, which have each frame once.
func live(frames ...[]*media.Frame) (segments []*hls.Segment) {
	stream := hls.NewStream(func(s *hls.Segment) { segments = append(segments, s) })
	for _, frame := range inOrder(frames) {
		stream.Add(frame)
	}
	stream.End(mono.Start)
	return segments
}

func inOrder(tracks [][]*media.Frame) []*media.Frame {
	return slices.SortedStableFunc(slices.Values(slices.Concat(tracks...)), func(a, b *media.Frame) int { return int(a.Position - b.Position) })
}

// trackOf returns one track of a publication, between two times after noon in seconds. Each layer is larger than the one below.
func trackOf(ordinal int64, track media.TrackID, from, to float64) []*media.Frame {
	return trackWithGroups(2*time.Second, ordinal, track, from, to)
}

func trackWithGroups(group time.Duration, ordinal int64, track media.TrackID, from, to float64) (frames []*media.Frame) {
	size := 1 + int(hls.RenditionOfTrack(track))
	sender := hlstest.Sender{
		Publication: media.Publication{Name: media.PublicationName(2*ordinal + 1), Ordinal: ordinal},
		FrameRate:   10, Group: group, Height: 90 * size, PictureBytes: 500 * size,
	}
	for _, frame := range sender.Frames(noon+media.Position(from*float64(media.Second)), noon+media.Position(to*float64(media.Second))) {
		if (frame.Track == media.Audio) == (track == media.Audio) {
			frame.Track = track
			frames = append(frames, frame)
		}
	}
	return frames
}

func TestAPackagerThatRestartsWithinAGroupLosesNoFrame(t *testing.T) {
	t.Parallel()
	for _, rate := range []int{25, 30, 60} {
		frames := hlstest.Sender{Publication: media.Publication{Name: 1}, FrameRate: rate, Group: 10 * time.Second, Height: 90}.Frames(noon, noon+7*media.Second)
		truth := packaged(frames)
		for stop, frame := range frames {
			if at := (frame.Position - noon).Duration(); stop%50 != 1 && (at-4*time.Second).Abs() > 100*time.Millisecond {
				continue
			}
			dir := t.TempDir()
			record(t, dir, packaged(frames[:stop]))
			record(t, dir, truth)
			for track, got := range exportedFrames(t, testkit.Must(Read(dir, game))) {
				if want := framesOf(t, truth, []hls.Rendition{0, hls.Opus}[track]); !slices.EqualFunc(got, want, bytes.Equal) {
					t.Errorf("at %d pictures a second, after a stop at frame %d, track %d has %d frames of %d", rate, stop, track, len(got), len(want))
				}
			}
		}
	}
}

func TestAnExportOfAnEndedRecordingNamesAMissingFile(t *testing.T) {
	truth := segmentsOf(1, 2*time.Second, 0, 20)
	for _, name := range []string{truth[0].Init.Name, truth[1].Init.Name, truth[10].Name} {
		for _, expired := range []int{0, 4} {
			dir := t.TempDir()
			record(t, dir, truth)
			f := testkit.Must(openFolder(dir, game, noSync))
			for _, s := range truth[:expired] {
				testkit.Must(0, os.Chtimes(filepath.Join(f.path, s.Name), time.Time{}, time.Unix(1, 0)))
			}
			testkit.Must(0, f.expire(time.Unix(2, 0)))
			testkit.Must(0, f.remove(name))
			rest := testkit.Must(Read(dir, game))
			if err := rest.Export(t.Context(), io.Discard, hls.Opus); err == nil || !strings.Contains(err.Error(), name) {
				t.Errorf("without %s, and with %d expired segments, the export says %v", name, expired, err)
			}
		}
	}
}

func TestAClipHasOnlyTheBestLayerThoughAnotherHasOtherKeyframes(t *testing.T) {
	dir, truth := t.TempDir(), packaged(trackOf(1, 0, 0, 20), trackOf(1, 1, 1, 20), trackOf(1, media.Audio, 0, 20))
	record(t, dir, truth)
	whole, top := testkit.Must(Read(dir, game)), framesOf(t, truth, 1)
	if tracks, _, _ := whole.layOut(hls.Opus); tracks[0].Height != 180 {
		t.Errorf("the header says that the picture is %d high", tracks[0].Height)
	}
	for after := 4 * time.Second; after < 7*time.Second; after += 300 * time.Millisecond {
		from := hls.Time(noon).Add(after)
		got := exportedFrames(t, whole.Between(from, from.Add(5*time.Second)))
		first := slices.IndexFunc(top, func(frame []byte) bool { return bytes.Equal(frame, got[0][0]) })
		if n := len(got[0]); first < 0 || n < 50 || !slices.EqualFunc(got[0], top[first:first+n], bytes.Equal) || len(got[1]) != 5*n {
			t.Errorf("the clip from %v has %d audio packets, and %d pictures that should all be the top layer's", after, len(got[1]), n)
		}
	}
}

func TestRetentionLeavesAYoungRecordingAloneWhileItIsRestored(t *testing.T) {
	backup, truth, limit := t.TempDir(), segmentsOf(1, 2*time.Second, 0, 8), hls.Time(noon)
	record(t, backup, truth)
	files := filesIn(folderOf(backup, game))
	for first := range files {
		dir := t.TempDir()
		f := testkit.Must(openFolder(dir, game, noSync))
		testkit.Must(0, os.MkdirAll(filepath.Join(f.path, takesFolder), 0o750))
		for _, file := range slices.Concat(files[first:], files[:first]) {
			path, written := filepath.Join(f.path, file), limit.Add(time.Second)
			testkit.Must(0, os.WriteFile(path, testkit.Must(os.ReadFile(filepath.Join(folderOf(backup, game), file))), 0o600))
			testkit.Must(0, os.Chtimes(f.path, written, written))
			if filepath.Ext(path) == ".mp4" {
				written = limit.Add(-time.Hour)
			}
			testkit.Must(0, os.Chtimes(path, written, written))
			testkit.Must(0, f.expire(limit))
		}
		if left := len(named(t, dir, truth)); left != len(truth) {
			t.Errorf("if %s comes first, %d of %d segments are left", files[first], left, len(truth))
		}
	}
}

func TestAFolderWithSeveralTakesThatIsCopiedBackKeepsWhatCameMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, truth := newRig(t), slices.Concat(segmentsOf(1, 2*time.Second, 0, 4), segmentsOf(2, 2*time.Second, 6, 16), segmentsOf(3, 2*time.Second, 18, 24))
		folder, aside := folderOf(r.disk, game), filepath.Join(t.TempDir(), "aside")
		r.add(truth[:8]...)
		testkit.Must(0, os.Rename(folder, aside))
		r.add(truth[8:17]...)
		copyFiles(aside, folder)
		r.add(truth[17:]...)
		if got, takes := len(named(t, r.disk, truth)), len(testkit.Must(Read(r.disk, game)).takes); got != len(truth) || takes != 3 {
			t.Errorf("%d of %d segments are listed, in %d takes", got, len(truth), takes)
		}
	})
}

func TestARecorderThatStartedOnAReadOnlyDiskMissesIt(t *testing.T) {
	if !inOwnMounts(t) {
		return
	}
	dir := t.TempDir()
	shell(t, `mount -t tmpfs -o ro none "$0"`, dir)
	recorder := testkit.Must(Open(filepath.Join(dir, "recordings"), slog.New(slog.DiscardHandler)))
	defer recorder.Close()
	shell(t, `umount -l "$0"`, dir)
	if err, hidden := recorder.dir.claim(), testkit.Must(os.ReadDir(dir)); err == nil || len(hidden) > 0 {
		t.Errorf("the bare mount point has %v, and the claim says %v", hidden, err)
	}
}

func TestABackupThatIsCopiedIntoALiveFolderKeepsEveryTakeApartAndInOrder(t *testing.T) {
	sender := func(ordinal int64, from, to float64) []*media.Frame {
		return slices.Concat(trackOf(ordinal, 0, from, to), trackOf(ordinal, media.Audio, from, to))
	}
	backup, old := t.TempDir(), packaged(sender(1, 100, 106), sender(2, 108, 114))
	for _, s := range old {
		s.Ahead = 200 * media.Second
	}
	record(t, backup, old)
	files := filesIn(folderOf(backup, game))
	for seed := range uint64(24) {
		random, dir, orderly := rand.New(rand.NewPCG(seed, 0)), t.TempDir(), t.TempDir()
		ordinal, from := []int64{2, 3, 3}[seed%3], []float64{160, 160, 0}[seed%3] // the same sender, another, and one on an earlier timeline
		live := packaged(sender(ordinal, from, from+40), trackOf(ordinal, 1, from, from+40))
		record(t, orderly, slices.Concat(old, live))
		f := testkit.Must(openFolder(dir, game, noSync))
		store := func(count int) {
			for ; count > 0; count, live = count-1, live[1:] {
				testkit.Must(0, f.store(live[0]))
			}
		}
		store(6)
		for _, playlists := range []bool{false, true} {
			for _, i := range random.Perm(len(files)) {
				if name := files[i]; (filepath.Ext(name) != ".m4s" && filepath.Ext(name) != ".mp4") == playlists {
					testkit.Must(0, os.WriteFile(filepath.Join(f.path, name), testkit.Must(os.ReadFile(filepath.Join(folderOf(backup, game), name))), 0o600))
					store(random.IntN(3) * int(seed%2))
				}
			}
		}
		store(len(live))
		if got, want := testkit.Must(Read(dir, game)), testkit.Must(Read(orderly, game)); !bytes.Equal(fragmentsOf(t, got), fragmentsOf(t, want)) {
			t.Errorf("seed %d: the export has %v in %d takes, and not %v in %d", seed, got.Length(), len(got.takes), want.Length(), len(want.takes))
		}
	}
}

func TestAnEndedRecordingMayLackFilesInItsMiddleOnlyIfItWentOnWithoutThem(t *testing.T) {
	for _, wentOnWithout := range []bool{false, true} {
		dir, first := t.TempDir(), segmentsOf(1, 2*time.Second, 0, 10)
		remove := func() {
			for _, s := range first[6:] {
				testkit.Must(0, os.RemoveAll(filepath.Join(folderOf(dir, game), s.Name)))
			}
		}
		if record(t, dir, first); wentOnWithout {
			remove()
		}
		record(t, dir, segmentsOf(2, 2*time.Second, 12, 20))
		remove()
		rest := testkit.Must(Read(dir, game))
		if err := rest.Export(t.Context(), io.Discard, hls.Opus); (err == nil) != wentOnWithout {
			t.Errorf("if it went on without them (%v), the export says %v", wentOnWithout, err)
		}
	}
}

// send records all segments of a sender, which then leaves.
func (r *rig) send(segments []*hls.Segment) {
	r.add(segments...)
	r.recorder.End(game, true)
	synctest.Wait()
}

func TestABackupThatIsCopiedInBetweenTwoSendersLosesNoTake(t *testing.T) {
	for _, layers := range []media.TrackID{1, 2} {
		for _, swept := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				sender := func(ordinal int64, layers media.TrackID) []*hls.Segment {
					from := float64(20 * ordinal)
					frames := trackOf(ordinal, media.Audio, from, from+6)
					for layer := range layers {
						frames = append(frames, trackOf(ordinal, layer, from, from+6)...)
					}
					return packaged(frames)
				}
				r, backup, orderly := newRig(t), t.TempDir(), t.TempDir()
				old, before, after := slices.Concat(sender(1, 1), sender(2, 1)), sender(3, layers), sender(4, layers)
				record(t, backup, old)
				record(t, orderly, slices.Concat(old, before, after))
				r.send(before)
				copyFiles(folderOf(backup, game), folderOf(r.disk, game))
				if time.Sleep(rememberFor - time.Minute); swept {
					r.recorder.sweep(t.Context(), time.Unix(1, 0))
				}
				r.send(after)
				got, want := testkit.Must(Read(r.disk, game)), testkit.Must(Read(orderly, game))
				if dropped := r.recorder.Stats().Dropped; dropped > 0 || !bytes.Equal(fragmentsOf(t, got), fragmentsOf(t, want)) {
					t.Errorf("with %d layers (swept: %v), the export has %v of %v, and %d segments are dropped", layers, swept, got.Length(), want.Length(), dropped)
				}
			})
		}
	}
}

func TestWhatIsRemovedOnPurposeBetweenTwoSendersIsNoLoss(t *testing.T) {
	for _, byRetention := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r, first := newRig(t), segmentsOf(1, 2*time.Second, 0, 20)
			if r.send(first); byRetention {
				for _, s := range first[:4] {
					testkit.Must(0, os.Chtimes(filepath.Join(folderOf(r.disk, game), s.Name), time.Time{}, time.Unix(1, 0)))
				}
				r.recorder.sweep(t.Context(), time.Unix(2, 0))
				synctest.Wait()
			} else {
				testkit.Must(0, os.RemoveAll(folderOf(r.disk, game)))
			}
			r.send(segmentsOf(2, 2*time.Second, 30, 40))
			if dropped, listed := r.recorder.Stats().Dropped, r.listed()[first[0].Name]; dropped > 0 || listed {
				t.Errorf("by retention (%v): %d segments are dropped, and the first is listed: %v", byRetention, dropped, listed)
			}
		})
	}
}

func TestABackupThatIsCopiedInAfterTheLastSenderLosesNoTake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, backup := newRig(t), t.TempDir()
		record(t, backup, segmentsOf(1, 2*time.Second, 0, 6))
		r.send(segmentsOf(2, 2*time.Second, 20, 26))
		copyFiles(folderOf(backup, game), folderOf(r.disk, game))
		time.Sleep(time.Minute)
		if takes := len(testkit.Must(r.recorder.Read(game)).takes); takes != 2 {
			t.Errorf("the recording has %d of 2 takes", takes)
		}
	})
}

func TestABackupThatExpiresBetweenTwoSendersTakesNoNewerTakeWithIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, backup := newRig(t), t.TempDir()
		old, before, after := segmentsOf(1, 2*time.Second, 0, 6), segmentsOf(2, 2*time.Second, 60, 66), segmentsOf(3, 2*time.Second, 90, 96)
		record(t, backup, old)
		r.send(before)
		copyFiles(folderOf(backup, game), folderOf(r.disk, game))
		for _, s := range slices.Concat(old, before) {
			testkit.Must(0, os.Chtimes(filepath.Join(folderOf(r.disk, game), s.Name), time.Time{}, hls.Time(s.End)))
		}
		for range 2 {
			r.recorder.sweep(t.Context(), hls.Time(noon+30*media.Second))
		}
		r.send(after)
		if got := named(t, r.disk, slices.Concat(old, before, after)); len(got) != len(before)+len(after) {
			t.Errorf("the recording has %v", got)
		}
	})
}

func TestAnExportNamesASegmentWhoseFramesAreDamaged(t *testing.T) {
	truth := segmentsOf(1, 2*time.Second, 0, 6)
	for _, s := range truth {
		dir, data := t.TempDir(), bytes.Clone(s.Data)
		record(t, dir, truth)
		data[len(data)-3] ^= 1
		testkit.Must(0, os.WriteFile(filepath.Join(folderOf(dir, game), s.Name), data, 0))
		if err := testkit.Must(Read(dir, game)).Export(t.Context(), io.Discard, hls.Opus); err == nil || !strings.Contains(err.Error(), s.Name+" is damaged") {
			t.Errorf("with a changed bit in %s, the export says %v", s.Name, err)
		}
	}
}

func TestARecordingKnowsHowMuchOfItsAudioHasNoAAC(t *testing.T) {
	dir, segments := t.TempDir(), packaged(trackOf(1, media.Audio, 0, 20))
	for _, opus := range segments[:3] {
		aac := *opus
		aac.Rendition, aac.Name = hls.AAC, "aac-"+opus.Name
		segments = append(segments, &aac)
	}
	record(t, dir, segments)
	if missing := testkit.Must(Read(dir, game)).MissingAAC(); missing.Round(time.Second) != 14*time.Second {
		t.Errorf("it says %v", missing)
	}
}
