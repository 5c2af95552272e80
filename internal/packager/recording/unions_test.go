package recording

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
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

// Two packagers take turns. Each stops in the middle of a segment, and the other has begun at an earlier keyframe.
func TestTheUnionOfTwoPackagersHasEveryFrameThatEitherHas(t *testing.T) {
	frames := slices.Concat(trackOf(1, 0, 0, 40), trackOf(1, media.Audio, 0, 40))
	part := func(from, to float64) []*hls.Segment {
		return packaged(slices.DeleteFunc(slices.Clone(frames), func(f *media.Frame) bool { return f.Position < afterNoon(from) || f.Position >= afterNoon(to) }))
	}
	all := part(0, 40)
	for seed := range testkit.Seeds(uint64(10)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				dir, store, random := t.TempDir(), newMemoryStore(t, seed), rand.New(rand.NewPCG(seed, 6))
				var packagers []*spooler
				for from := 0.0; from < 40; from += 8 {
					// A segment that is cut short and begins first would otherwise displace the other packager's.
					segments, own, s := part(from, min(from+10.3+1.4*random.Float64(), 40)), t.TempDir(), new(spooler)
					if from > 0 {
						segments = slices.Concat(withoutStart(segments[:4], afterNoon(from+2.1)), segments[4:])
					}
					record(t, own, segments)
					copyFiles(folderOf(own, game), folderOf(dir, game))
					s.start(t, t.TempDir(), store)
					for _, segment := range segments {
						s.Add(game, segment)
					}
					s.End(game, true)
					packagers = append(packagers, s)
				}
				wantFrames(t, testkit.Must(Read(dir, game)), all)
				record(t, dir, nil)
				time.Sleep(2 * time.Minute)
				for _, whole := range []*Recording{testkit.Must((&reader{folder: folderOf(dir, game)}).read()), testkit.Must(packagers[0].Read(game))} {
					if wantFrames(t, whole, all); whole.Holes() != nil {
						t.Errorf("the holes are %v", whole.Holes())
					}
				}
			})
		})
	}
}

// withoutStart leaves the audio of some segments only its packets from a position on, as a packager has that starts there.
func withoutStart(segments []*hls.Segment, from media.Position) (rest []*hls.Segment) {
	for _, s := range segments {
		if !s.Rendition.IsVideo() && s.Start < from {
			late := *s
			late.Independent, late.Frames = false, slices.Clone(s.Frames)
			for i := range late.Frames {
				late.Frames[i].Key = late.Frames[i].Position >= from
			}
			if s = fromKeyframe(&late); s == nil {
				continue
			}
		}
		rest = append(rest, s)
	}
	return rest
}

func TestMissingFilesOfACopyDisplaceNoneThatAreThere(t *testing.T) {
	dir, other, segments := t.TempDir(), t.TempDir(), segmentsOf(1, 2*time.Second, 0, 12)
	record(t, dir, segments)
	var renamed []*hls.Segment
	for _, s := range segments {
		twin := *s
		twin.Name = strings.Replace(s.Name, ".m4s", "-other.m4s", 1)
		renamed = append(renamed, &twin)
	}
	record(t, other, renamed)
	for i, journal := range testkit.Must(filepath.Glob(filepath.Join(folderOf(other, game), takesFolder, "*"))) {
		testkit.Must(0, os.Rename(journal, filepath.Join(folderOf(dir, game), takesFolder, fmt.Sprint(i, journalSuffix)))) // it is read first
	}
	whole := testkit.Must(Read(dir, game))
	if wantFrames(t, whole, segments); whole.Holes() != nil {
		t.Errorf("the holes are %v", whole.Holes())
	}
}

func TestABackupThatLacksTheEndsOfTwoTakesCanBeAddedToAndExported(t *testing.T) {
	dir, first, second := t.TempDir(), segmentsOf(1, 2*time.Second, 0, 10), segmentsOf(2, 2*time.Second, 10, 14)
	record(t, dir, slices.Concat(first, second))
	for _, s := range slices.Concat(first[6:], second) {
		testkit.Must(0, os.Remove(filepath.Join(folderOf(dir, game), s.Name)))
	}
	record(t, dir, segmentsOf(2, 2*time.Second, 20, 24))
	whole := testkit.Must(Read(dir, game))
	if err, holes := whole.Export(t.Context(), io.Discard, hls.Opus), whole.Holes(); err != nil || len(holes) == 0 || !holes[0].From.Equal(hls.Time(afterNoon(6))) {
		t.Errorf("the export gives %v, and the holes %v", err, holes)
	}
}

func TestAnotherPackagersRetentionHidesNothingThatThisOneKeeps(t *testing.T) {
	dir, other, moved, segments := t.TempDir(), t.TempDir(), t.TempDir(), segmentsOf(1, 2*time.Second, 0, 30)
	record(t, dir, segments)
	record(t, other, segments)
	for _, s := range segments {
		testkit.Must(0, os.Chtimes(filepath.Join(folderOf(other, game), s.Name), time.Time{}, hls.Time(s.End)))
	}
	f := testkit.Must(openFolder(other, game, noSync))
	for _, until := range []float64{10, 20} {
		testkit.Must(0, f.expire(hls.Time(afterNoon(until))))
	}
	copyFiles(folderOf(other, game), folderOf(dir, game))
	wantFrames(t, testkit.Must(Read(dir, game)), segments)
	copyFiles(folderOf(other, game), folderOf(moved, game))
	if left := testkit.Must(Read(moved, game)); left.Holes() != nil || !bytes.Equal(fragmentsOf(t, left), fragmentsOf(t, testkit.Must(Read(other, game)))) {
		t.Errorf("a copy by itself has %v, and the holes %v", left.Length(), left.Holes())
	}
}

func TestWhatWaitsInMemoryIsUnfinishedAndTheNextRunAnswersForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, began := newRig(t), time.Now()
		r.fail(func(*os.File) error { return syscall.ENOSPC })
		r.add(segmentsOf(1, 2*time.Second, 0, 4)...)
		for range 60 {
			time.Sleep(time.Second)
			r.recorder.Account()
		}
		if stats := r.recorder.Stats(); stats.Unfinished != 1 {
			t.Errorf("the recorder says %+v", stats)
		}
		if since := r.recorder.dir.readStamp(); since.After(began) {
			t.Errorf("the next run would answer only from %v on", since.Sub(began))
		}
	})
}

func TestAStretchThatTwoPackagersLackIsOneHole(t *testing.T) {
	dir, other, segments := t.TempDir(), t.TempDir(), segmentsOf(1, 2*time.Second, 0, 12)
	record(t, dir, slices.Concat(segments[:4], segments[8:]))
	record(t, other, segments[:4])
	record(t, other, segments[8:])
	copyFiles(folderOf(other, game), folderOf(dir, game))
	if holes := testkit.Must(Read(dir, game)).Holes(); len(holes) != 1 {
		t.Errorf("the holes are %v", holes)
	}
}
