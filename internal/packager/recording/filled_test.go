package recording

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hls"
)

// missing returns the limits of a recording's holes, in tenths of a second after noon.
func missing(holes []Hole) (tenths []int) {
	for _, h := range holes {
		for _, at := range []time.Time{h.From, h.To} {
			tenths = append(tenths, int(at.Sub(hls.Time(noon)).Round(time.Second/10)/(time.Second/10)))
		}
	}
	return tenths
}

func TestAHoleCountsOnlyWhereAnotherPackagersRecordingDoesNotFillIt(t *testing.T) {
	sender := func(ordinal int64, from, to media.Position) []*hls.Segment {
		return segmentsOf(ordinal, 2*time.Second, from, to)
	}
	for name, test := range map[string]struct {
		other []*hls.Segment
		want  []int
	}{
		"nothing":                {nil, []int{100, 240, 300, 500}},
		"all":                    {slices.Concat(sender(1, 0, 34), sender(2, 40, 50)), nil},
		"the middle of a hole":   {sender(1, 14, 18), []int{100, 140, 180, 240, 300, 500}},
		"the end of one sender":  {sender(1, 26, 34), []int{100, 240, 340, 500}},
		"the start of the other": {slices.Concat(sender(1, 0, 34), sender(2, 40, 46)), []int{460, 500}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, other := newRig(t), t.TempDir()
				r.add(sender(1, 0, 10)...)
				r.kill()
				r.add(sender(1, 24, 30)...)
				r.kill()
				r.recorder.NoteAbsence(game, Absence{Kind: Reached, To: afterNoon(50), WhileDown: true})
				synctest.Wait()
				record(t, other, test.other)
				copyFiles(folderOf(other, game), folderOf(r.disk, game))
				holes := testkit.Must(Read(r.disk, game)).Holes()
				if !slices.EqualFunc(missing(holes), test.want, func(got, want int) bool { return max(got-want, want-got) <= 2 }) {
					t.Errorf("the holes are %v: %v", missing(holes), holes)
				}
			})
		})
	}
}

func TestSegmentsThatGiveWayToAnotherPackagersAreNotLost(t *testing.T) {
	withAAC := func(encoder string, delay media.Position) (segments []*hls.Segment) {
		stream := hls.NewStream(func(s *hls.Segment) { segments = append(segments, s) })
		aac := cmaf.AACInit.Silence(noon+delay, afterNoon(20))
		for _, frame := range trackOf(1, media.Audio, 0, 20) {
			for stream.Add(frame); aac[0].End() < frame.Position; aac = aac[1:] {
				stream.AddAAC(encoder, aac[0])
			}
		}
		stream.End(mono.Start)
		return segments
	}
	synctest.Test(t, func(t *testing.T) {
		r, other, own := newRig(t), t.TempDir(), withAAC("p2", media.Second/200)
		record(t, other, withAAC("p1", 0))
		r.add(own[:10]...)
		copyFiles(folderOf(other, game), folderOf(r.disk, game))
		r.send(own[10:])
		r.requireNoHole()
	})
}

func TestAHoleBeginsWhereTheFirstRenditionLostItsOpenSegment(t *testing.T) {
	for _, reached := range []float64{0, 11.6, 17} { // the first says that nobody knows
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			for _, s := range packaged(trackOf(1, 0, 1.5, 20), trackOf(1, media.Audio, 0, 20)) {
				if s.End < afterNoon(11.7) {
					r.add(s)
				}
			}
			r.kill()
			if reached > 0 {
				r.recorder.NoteAbsence(game, Absence{Kind: Reached, To: afterNoon(reached), WhileDown: true})
			}
			r.recorder.DoubtUnended(t.Context(), time.Second, func(media.StreamID) bool { return false })
			synctest.Wait()
			if holes := testkit.Must(Read(r.disk, game)).Holes(); len(holes) == 0 || missing(holes)[0] != 100 || r.recorder.Stats().Holes == 0 {
				t.Errorf("if the stream got to %v s, the holes are %v", reached, holes)
			}
		})
	}
}

func TestAnExportWithOpusListsNoHoleOfTheAAC(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, truth := newRig(t), segmentsOf(1, 2*time.Second, 0, 20)
		r.add(truth[:10]...)
		r.recorder.LoseFrame(game, Lost{Publication: 3, Rendition: hls.AAC, From: afterNoon(10), To: afterNoon(12)}, errors.New("no AAC"))
		r.send(truth[10:])
		whole := testkit.Must(Read(r.disk, game))
		if opus, aac := whole.ExportedHoles(hls.Opus), whole.ExportedHoles(hls.AAC); len(opus) != 0 || len(aac) != 1 {
			t.Errorf("with Opus the holes are %v, and with AAC %v", opus, aac)
		}
	})
}

func TestADroppedSegmentIsAHoleThoughTheNextComesAfterAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		for _, s := range packaged(trackOf(1, 0, 0, 30), trackOf(1, media.Audio, 0, 11), trackOf(1, media.Audio, 20, 30)) {
			if r.recorder.limit = maxQueuedBytes; s.Rendition == hls.Opus && s.Start == afterNoon(10) {
				r.recorder.limit = 0
			}
			r.add(s)
		}
		r.send(nil)
		if holes := testkit.Must(Read(r.disk, game)).Holes(); len(holes) != 1 || missing(holes)[0] != 100 || !strings.Contains(holes[0].Cause, "disk") {
			t.Errorf("the holes are %v", holes)
		}
	})
}

func TestAFolderThatIsReplacedByItsBackupHasOneHoleWithOneCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, backup, truth := newRig(t), t.TempDir(), segmentsOf(1, 2*time.Second, 0, 30)
		r.add(truth[:10]...)
		copyFiles(folderOf(r.disk, game), backup)
		r.add(truth[10:20]...)
		testkit.Must(0, os.RemoveAll(folderOf(r.disk, game)))
		copyFiles(backup, folderOf(r.disk, game))
		r.send(truth[20:])
		r.requireHole(causeVanished, 20)
	})
}

func TestASendersLastMomentsAreAHoleIfThePackagerWasDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.add(segmentsOf(1, 2*time.Second, 0, 10)...)
		r.kill()
		r.recorder.NoteAbsence(game, Absence{Kind: Reached, To: afterNoon(10.3), WhileDown: true})
		r.requireHole(causeDown, 10.3)
	})
}

func TestAMomentAtATakesEndsIsAHoleUnlessThePackagerSawTheChange(t *testing.T) {
	for _, absence := range []Absence{{Kind: Reached, From: afterNoon(10), To: afterNoon(10.3)}, {Kind: LostStart, Publication: 2, From: afterNoon(11.7), To: afterNoon(12)}} {
		for _, absence.Unseen = range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t)
				r.add(segmentsOf(1, 2*time.Second, 0, 10)...)
				r.recorder.NoteAbsence(game, absence)
				r.add(segmentsOf(2, 2*time.Second, 12, 16)...)
				r.recorder.End(game, true)
				synctest.Wait()
				if holes := testkit.Must(Read(r.disk, game)).Holes(); (len(holes) == 1) != absence.Unseen || len(holes) > 1 {
					t.Errorf("after %+v, the holes are %v", absence, holes)
				}
			})
		}
	}
}
