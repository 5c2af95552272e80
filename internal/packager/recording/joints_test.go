package recording

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

// recordApart has a packager of its own record some runs of one take, and lays its folder over another.
func recordApart(t *testing.T, dir string, runs ...[]*hls.Segment) {
	t.Helper()
	own := t.TempDir()
	for _, segments := range runs {
		record(t, own, segments)
	}
	copyFiles(folderOf(own, game), folderOf(dir, game))
}

// secondsOf returns the seconds after noon in which an export has pictures, in its order.
func secondsOf(whole *Recording) (seconds []int) {
	for _, scene := range whole.part() {
		for _, s := range scene.pictures {
			for at := s.start; at < s.framesEnd()-minPause; at += media.Second {
				seconds = append(seconds, int((at-noon+minPause)/media.Second))
			}
		}
	}
	return seconds
}

// Each side's packager is down now and then. Retention then takes the recording off bit by bit.
func TestOverlappingTakesFillEachOthersHoles(t *testing.T) {
	t.Parallel()
	for seed := range testkit.Seeds(uint64(100)) {
		dir, random := t.TempDir(), rand.New(rand.NewPCG(seed, 7))
		var stored, lacking []int
		for ordinal := range int64(2 + random.IntN(3)) {
			group, at := time.Duration(1+random.IntN(6))*time.Second, random.IntN(20)
			var runs [][]*hls.Segment
			for run := range 1 + random.IntN(3) {
				for range min(run, 1) * (2 + random.IntN(20)) {
					lacking, at = append(lacking, at), at+1
				}
				from := at
				for range 2 + random.IntN(12) {
					stored, at = append(stored, at), at+1
				}
				runs = append(runs, segmentsOf(ordinal+1, group, media.Position(from), media.Position(at)))
			}
			recordApart(t, dir, runs...)
		}
		record(t, dir, nil)
		slices.Sort(stored)
		stored = slices.Compact(stored)
		whole := testkit.Must(Read(dir, game))
		if got, pictures := secondsOf(whole), decodedPictures(t, whole); !slices.Equal(got, stored) || pictures != 5*len(stored) {
			t.Fatalf("seed %d: of the seconds %v, the export has %v in %d pictures", seed, stored, got, pictures)
		}
		holes := whole.Holes()
		for second := range 100 {
			at := hls.Time(afterNoon(float64(second) + .5))
			named := slices.ContainsFunc(holes, func(h Hole) bool { return h.From.Before(at) && (h.To.IsZero() || h.To.After(at)) })
			if has := slices.Contains(stored, second); has && named || !has && !named && slices.Contains(lacking, second) {
				t.Fatalf("seed %d: of the seconds %v, the holes are wrong at %d: %v", seed, stored, second, holes)
			}
		}
		for _, r := range []hls.Rendition{0, hls.Opus} {
			var reached media.Position
			for _, e := range whole.Playlist(r, true, false).Entries {
				if _, err := fetch(dir, e.Name); e.Start < reached-minPause || err != nil {
					t.Fatalf("seed %d: the replay goes back by %v to %s, with %v", seed, (reached - e.Start).Duration(), e.Name, err)
				}
				reached = e.Start + e.Length
			}
		}
		for _, take := range testkit.Must((&reader{folder: folderOf(dir, game)}).current()).takes {
			for _, s := range slices.Concat(take.segments[:]...) {
				testkit.Must(0, os.Chtimes(filepath.Join(folderOf(dir, game), s.name), time.Time{}, hls.Time(s.end)))
			}
		}
		f := testkit.Must(openFolder(dir, game, noSync))
		for until := random.IntN(9); until < stored[len(stored)-1]; until += 9 {
			testkit.Must(0, f.expire(hls.Time(afterNoon(float64(until)))))
			left := testkit.Must(Read(dir, game))
			got := secondsOf(left)
			if first, _ := slices.BinarySearch(stored, until); len(got) < len(stored)-first || !slices.Equal(got[len(got)-len(stored)+first:], stored[first:]) || decodedPictures(t, left) != 5*len(got) {
				t.Fatalf("seed %d: of the seconds %v, retention until %d has left %v", seed, stored, until, got)
			}
			if slices.ContainsFunc(left.Holes(), func(h Hole) bool { return h.Cause == causeVanished }) {
				t.Fatalf("seed %d: retention until %d has made the holes %v", seed, until, left.Holes())
			}
		}
	}
}

func TestALaterTakesLeadComesOffThatTake(t *testing.T) {
	for _, c := range []struct{ lead, ends, want media.Position }{{12, 33, 30}, {4, 33, 30}, {12, 60, 48}, {2, 33, 31}} {
		dir, standby := t.TempDir(), segmentsOf(2, time.Second, 10, c.ends)
		for _, s := range standby {
			s.Lead = c.lead * media.Second
		}
		recordApart(t, dir, segmentsOf(1, time.Second, 0, 30))
		recordApart(t, dir, standby)
		// The joint is at the start of a segment, which lasts 2 s.
		if got := secondsOf(testkit.Must(Read(dir, game))); len(got) != int(c.want) || got[27] != 27 {
			t.Errorf("with a lead of %d s and an end at %d s, the export has the seconds %v", c.lead, c.ends, got)
		}
	}
}

func TestATakeThatOutlastsAnotherByAFewFramesReplacesNoneOfIt(t *testing.T) {
	dir, primary := t.TempDir(), packaged(trackOf(1, 0, 0, 20), trackOf(1, media.Audio, 0, 20))
	recordApart(t, dir, primary)
	recordApart(t, dir, packaged(trackWithGroups(10*time.Second, 2, 0, 2, 20.3), trackOf(2, media.Audio, 2, 20.3)))
	wantFrames(t, testkit.Must(Read(dir, game)), primary)
}

func TestSoundGoesOnWhereNoTakeHasPictures(t *testing.T) {
	dir := t.TempDir()
	recordApart(t, dir, packaged(trackOf(1, 0, 0, 10), trackOf(1, media.Audio, 0, 40)))
	recordApart(t, dir, packaged(trackOf(2, 0, 4, 20), trackOf(2, media.Audio, 4, 20)))
	if whole := testkit.Must(Read(dir, game)); len(secondsOf(whole)) != 20 || whole.Covered() < 40*time.Second-InFlight.Duration() || whole.Length() > 40*time.Second+InFlight.Duration() {
		t.Errorf("the export has pictures of %v, and %v of sound in %v", secondsOf(whole), whole.Covered(), whole.Length())
	}
}

// A packager comes back in a split, and lists the store before it begins at its own side's cached keyframe.
func TestAnotherSidesNewerFramesAreNoSignOfAClockThatHasGoneBack(t *testing.T) {
	for _, from := range []media.Position{4, 22, 28} {
		synctest.Test(t, func(t *testing.T) {
			store, primary, standby := newMemoryStore(t, 1), new(spooler), new(spooler)
			time.Sleep(time.Until(hls.Time(afterNoon(30))))
			primary.start(t, t.TempDir(), store)
			primary.add(segmentsOf(1, time.Second, 0, 30))
			primary.End(game, true)
			time.Sleep(2 * time.Second)
			standby.start(t, t.TempDir(), store)
			if listed, err := standby.Read(game); err != nil || listed.Empty() {
				t.Fatalf("the store was not listed: %v", err)
			}
			standby.add(segmentsOf(2, time.Second, from, 32))
			standby.End(game, true)
			time.Sleep(time.Minute)
			if got := secondsOf(testkit.Must(ReadStore(t.Context(), store, game))); len(got) != 32 {
				t.Errorf("from %d s on, the export has the seconds %v", from, got)
			}
		})
	}
}

// Takes begin and break off at any moment, have two layers and leads, and one track may stop before the others.
func TestRaggedTakesNeverRepeatAndLoseOnlyTheirLeads(t *testing.T) {
	t.Parallel()
	for seed := range testkit.Seeds(uint64(60)) {
		dir, random := t.TempDir(), rand.New(rand.NewPCG(seed, 8))
		var longest, lead time.Duration
		for ordinal := range int64(2 + random.IntN(2)) {
			group, own, at := time.Duration(1+random.IntN(6))*time.Second, time.Duration(random.IntN(3)*random.IntN(2000))*time.Millisecond, 10*random.Float64()
			var runs [][]*hls.Segment
			for range 1 + random.IntN(2) {
				var tracks [][]*media.Frame
				length := 3 + 12*random.Float64()
				for _, track := range []media.TrackID{0, 1, media.Audio} {
					tracks = append(tracks, trackWithGroups(group, ordinal+1, track, at, at+length-float64(random.IntN(2)*random.IntN(3))))
				}
				runs, at = append(runs, packaged(tracks...)), at+length+1+8*random.Float64()
			}
			for _, s := range slices.Concat(runs...) {
				s.Lead = media.Ticks(own)
			}
			alone := t.TempDir()
			recordApart(t, alone, runs...)
			copyFiles(folderOf(alone, game), folderOf(dir, game))
			longest, lead = max(longest, time.Duration(decodedPictures(t, testkit.Must(Read(alone, game))))*time.Second/10), max(lead, own)
		}
		record(t, dir, nil)
		whole := testkit.Must(Read(dir, game))
		if got := time.Duration(picturesInRuns(t, whole)) * time.Second / 10; got < longest-time.Duration(len(whole.takes)-1)*(lead+minPause.Duration()) {
			t.Errorf("seed %d: the export has pictures of %v in %d parts, and one take alone has %v", seed, got, len(whole.takes), longest)
		}
		for _, r := range []hls.Rendition{0, 1, hls.Opus} {
			var reached media.Position
			for _, e := range whole.Playlist(r, true, false).Entries {
				if _, err := fetch(dir, e.Name); e.Start < reached-minPause || err != nil {
					t.Errorf("seed %d: the replay goes back by %v to %s, with %v", seed, (reached - e.Start).Duration(), e.Name, err)
				}
				reached = e.Start + e.Length
			}
		}
	}
}

func TestWhatAnotherTakeLeavesOfAHoleIsNamed(t *testing.T) {
	both := func(ordinal int64, from, to float64) []*hls.Segment {
		return packaged(trackOf(ordinal, 0, from, to), trackOf(ordinal, media.Audio, from, to))
	}
	for _, c := range []struct{ from, to, lacks float64 }{{10.4, 25, 10.2}, {5, 19.6, 19.8}} {
		dir, at := t.TempDir(), hls.Time(afterNoon(c.lacks))
		recordApart(t, dir, both(1, 0, 10), both(1, 20, 30))
		recordApart(t, dir, both(2, c.from, c.to))
		holes := testkit.Must(Read(dir, game)).Holes()
		if len(holes) != 1 || holes[0].From.After(at) || holes[0].To.Before(at) || holes[0].To.Sub(holes[0].From) > InFlight.Duration() {
			t.Errorf("with a second take from %v to %v s, the holes are %v", c.from, c.to, holes)
		}
	}
}
