package recording

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

// requireHole fails unless the recording has just one hole, from 10 s to about the given seconds. An end of zero is one that nobody knows.
func (r *rig) requireHole(cause string, to float64) {
	r.Helper()
	synctest.Wait()
	near := func(at time.Time, seconds float64) bool {
		return seconds == 0 && at.IsZero() || at.Sub(hls.Time(afterNoon(seconds))).Abs() < 300*time.Millisecond
	}
	holes, stats := testkit.Must(Read(r.disk, game)).Holes(), r.recorder.Stats()
	if len(holes) != 1 || !strings.Contains(holes[0].Cause, cause) || !near(holes[0].From, 10) || !near(holes[0].To, to) {
		r.Errorf("the holes are %v", holes)
	}
	if stats.Holes == 0 || stats.LostFrames+stats.Dropped == 0 || stats.Loss == "" {
		r.Errorf("the recorder says %+v", stats)
	}
}

func (r *rig) requireNoHole() {
	r.Helper()
	synctest.Wait()
	if holes, stats := testkit.Must(Read(r.disk, game)).Holes(), r.recorder.Stats(); len(holes) > 0 || stats.Holes+stats.LostFrames+stats.Dropped > 0 {
		r.Errorf("the holes are %v, and the recorder says %+v", holes, stats)
	}
}

func TestARecorderThatStartsAgainStoresAndCountsWhatItMissed(t *testing.T) {
	for name, test := range map[string]func(*rig){
		"the sender goes on": func(r *rig) {
			r.send(segmentsOf(1, 2*time.Second, 24, 30))
			r.requireHole(causeDown, 24)
		},
		"the sender has left": func(r *rig) {
			for range 2 {
				r.recorder.NoteAbsence(game, Absence{Kind: Reached, To: afterNoon(17), Began: noon, WhileDown: true})
			}
			r.requireHole(causeDown, 17)
		},
		"another has come": func(r *rig) {
			r.recorder.NoteAbsence(game, Absence{Kind: Reached, To: afterNoon(17), WhileDown: true})
			r.recorder.NoteAbsence(game, Absence{Kind: LostStart, Publication: 5, From: afterNoon(17.2), To: afterNoon(24), WhileDown: true})
			r.send(segmentsOf(2, 2*time.Second, 24, 30))
			r.requireHole(causeDown, 24)
		},
		"another has come, and nobody knows of the first": func(r *rig) {
			r.send(segmentsOf(2, 2*time.Second, 24, 30))
			r.requireHole(causeUnconfirmed, 0)
		},
		"nobody knows of the stream": func(r *rig) {
			r.recorder.DoubtUnended(r.Context(), time.Second, func(media.StreamID) bool { return false })
			r.requireHole(causeUnconfirmed, 0)
		},
		"the sender had left already": func(r *rig) {
			r.recorder.NoteAbsence(game, Absence{Kind: Reached, To: afterNoon(9.8), WhileDown: true}) // its last frame
			r.recorder.DoubtUnended(r.Context(), time.Second, func(media.StreamID) bool { return false })
			r.requireNoHole()
		},
		"it is back within the group": func(r *rig) {
			r.send(segmentsOf(1, 2*time.Second, 8, 30))
			r.requireNoHole()
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t)
				r.add(segmentsOf(1, 2*time.Second, 0, 10)...)
				r.kill()
				test(r)
			})
		})
	}
}

func TestASendersOwnPausesAndChangesAreNoHoles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, frames := newRig(t), slices.Concat(trackOf(1, 0, 0, 30), trackOf(1, 1, 0, 3), trackOf(1, 1, 24, 30), standingStill(5, 7, trackOf(1, media.Audio, 0, 23)))
		between := func(from, to float64) []*hls.Segment {
			return packaged(slices.DeleteFunc(slices.Clone(frames), func(f *media.Frame) bool { return f.Position < afterNoon(from) || f.Position >= afterNoon(to) }))
		}
		r.add(between(0, 17)...)
		r.kill()
		r.add(between(16, 30)...)
		r.recorder.NoteAbsence(game, Absence{Kind: Reached, To: afterNoon(30.2)})
		r.send(segmentsOf(2, 2*time.Second, 33, 40))
		r.requireNoHole()
	})
}

func TestSegmentsThatTheDiskDidNotTakeLeaveAHoleThatSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, truth := newRig(t), segmentsOf(1, 2*time.Second, 0, 20)
		r.add(truth[:4]...)
		r.recorder.limit = 2 * len(truth[0].Data)
		r.fail(func(*os.File) error { return &os.PathError{Op: "sync", Path: "a file", Err: syscall.ENOSPC} })
		r.add(slices.DeleteFunc(slices.Clone(truth[4:10]), func(s *hls.Segment) bool { return s.Rendition != 0 })...)
		r.recorder.limit = maxQueuedBytes
		r.fail(noSync)
		r.send(slices.Concat(slices.DeleteFunc(slices.Clone(truth[4:10]), func(s *hls.Segment) bool { return s.Rendition == 0 }), truth[10:]))
		holes := testkit.Must(Read(r.disk, game)).Holes()
		if len(holes) == 0 || slices.ContainsFunc(holes, func(h Hole) bool { return !strings.Contains(h.Cause, "disk") }) {
			t.Errorf("the holes are %v", holes)
		}
	})
}

func TestARunOfLostFramesIsOneHoleThatAClipListsOnlyIfItTouchesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, truth := newRig(t), segmentsOf(1, 2*time.Second, 0, 20)
		r.add(truth[:10]...)
		for at := afterNoon(10); at < afterNoon(12); at += media.Second / 50 {
			r.recorder.LoseFrame(game, Lost{Publication: 3, Rendition: hls.AAC, From: at, To: at}, errors.New("no AAC"))
		}
		r.send(truth[10:])
		r.requireHole("no AAC", 12)
		whole := testkit.Must(Read(r.disk, game))
		if after, before := whole.Between(hls.Time(afterNoon(13)), time.Time{}).Holes(), whole.Between(time.Time{}, hls.Time(afterNoon(9))).Holes(); len(after)+len(before) > 0 {
			t.Errorf("clips beside it list %v and %v", before, after)
		}
	})
}

func TestAURLIsNoDirectory(t *testing.T) {
	for dir, isURL := range map[string]bool{"s3://bucket/cup": true, "HTTPS://example.com": true, "gs+x://b": true, "s3:/bucket/cup": true, "/mnt/s3://x": false, "recordings": false, "a:b": false} {
		if err := CheckDirectory(dir); (err != nil) != isURL {
			t.Errorf("%s gives %v", dir, err)
		}
	}
}

func TestDamageAnywhereInAJournalIsNamedUnlessACrashCanHaveDoneIt(t *testing.T) {
	dir := t.TempDir()
	record(t, dir, segmentsOf(1, 2*time.Second, 0, 4))
	path := testkit.Must(filepath.Glob(filepath.Join(folderOf(dir, game), takesFolder, "*")))[0]
	good := testkit.Must(os.ReadFile(path))
	lastLine := strings.LastIndex(strings.TrimSpace(string(good)), "\n")
	for i := 0; i < lastLine; i += 7 {
		testkit.Must(0, os.WriteFile(path, slices.Replace(slices.Clone(good), i, i+1, good[i]^1), 0o600))
		if _, err := Read(dir, game); err == nil || !strings.Contains(err.Error(), path) {
			t.Fatalf("a change of byte %d gives the error %v", i, err)
		}
		testkit.Must(0, os.WriteFile(path, good[:i], 0o600))
		if got := testkit.Must(Read(dir, game)).Length(); got < 3800*time.Millisecond {
			t.Fatalf("with a journal that ends at byte %d, the recording has %v", i, got)
		}
	}
}

func TestRetentionDeletesTheJournalsOfAStreamThatNeverEndsAndKeepsItsNumbers(t *testing.T) {
	f, numbers := testkit.Must(openFolder(t.TempDir(), game, noSync)), map[string][2]int{}
	for minute := range media.Position(15) { // each stands for ten, and the rest of those is a break
		for _, s := range segmentsOf(1, 2*time.Second, 600*minute, 600*minute+6) {
			testkit.Must(0, f.store(s))
			testkit.Must(0, os.Chtimes(filepath.Join(f.path, lastOf(f.recent).name), time.Time{}, hls.Time(s.End)))
		}
		testkit.Must(0, f.expire(hls.Time(noon+(600*minute-1197)*media.Second)))
		for name, number := range numbersOf(testkit.Must(f.reader.read()).Playlist(0, false, true).Text(ownName)) {
			if before, known := numbers[name]; known && before != number {
				t.Fatalf("%s had the numbers %v, and now has %v", name, before, number)
			}
			numbers[name] = number
		}
	}
	if files := filesIn(filepath.Join(f.path, takesFolder)); len(files) > 3 || len(numbers) < 40 || strings.Contains(strings.Join(files, " "), hls.Time(noon).Format("T150405")) {
		t.Errorf("after %d entries, the folder has %v", len(numbers), files)
	}
}
