package recording

import (
	"cmp"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
	"spillway.example/spillway/internal/packager/hlstest"
)

func TestARankedReplayKeepsToEachTakesOwnLadder(t *testing.T) {
	for seed := range uint64(testkit.Seeds(20)) {
		random := rand.New(rand.NewPCG(seed, 0))
		var frames []*media.Frame
		var ladders [][]int
		for take := range int64(3) {
			heights := []int{90, 180, 360}
			random.Shuffle(len(heights), func(i, j int) { heights[i], heights[j] = heights[j], heights[i] })
			heights = heights[:1+random.IntN(3)]
			for slot, height := range heights {
				sender := hlstest.Sender{Publication: media.Publication{Name: media.PublicationName(2*take + 3), Ordinal: take + 1}, FrameRate: 2, Group: 2 * time.Second, Height: height}
				for _, frame := range sender.Frames(afterNoon(float64(20*take)), afterNoon(float64(20*take+6))) {
					if frame.Track != media.Audio {
						frame.Track, frames = media.TrackID(slot), append(frames, frame)
					}
				}
			}
			ladders = append(ladders, slices.Sorted(slices.Values(heights)))
		}
		slices.SortStableFunc(frames, func(a, b *media.Frame) int { return cmp.Compare(a.Position, b.Position) })
		_, whole := recorded(t, frames)
		ranked := testkit.Must(whole.Ranked(2))
		for rank := range hls.Rendition(2) {
			entries := ranked.Playlist(rank, true, false).Entries
			if len(entries) < 9 {
				t.Errorf("seed %d: rank %d has %d segments", seed, rank, len(entries))
			}
			for _, entry := range entries {
				ladder := ladders[(entry.Start-noon+media.Second)/(20*media.Second)]
				if height := testkit.Must(ranked.readInit(stored{init: entry.Init})).Height; height != ladder[min(int(rank), len(ladder)-1)] {
					t.Fatalf("seed %d: of %v, rank %d has a height of %d", seed, ladder, rank, height)
				}
			}
		}
	}
}

func TestALayerThatHasExpiredLetsNoHigherOneIntoItsRank(t *testing.T) {
	var frames []*media.Frame
	publication := media.Publication{Name: 3, Ordinal: 1}
	for slot, seconds := range []float64{20, 4, 20} {
		sender := hlstest.Sender{Publication: publication, FrameRate: 2, Group: 2 * time.Second, Height: 90 << slot}
		for _, frame := range sender.Frames(noon, afterNoon(seconds)) {
			if frame.Track != media.Audio {
				frame.Track, frames = media.TrackID(slot), append(frames, frame)
			}
		}
	}
	slices.SortStableFunc(frames, func(a, b *media.Frame) int { return cmp.Compare(a.Position, b.Position) })
	_, whole := recorded(t, frames)
	gone := [hls.Renditions]media.Position{afterNoon(8), afterNoon(8), afterNoon(8)}
	whole.expiry.Takes = map[media.PublicationName]expiredPart{publication.Name: {Kept: gone, Listed: gone}}
	ranked := testkit.Must(whole.Ranked(2))
	entries := ranked.Playlist(1, true, true).Entries
	if len(entries) == 0 || slices.ContainsFunc(entries, func(e hls.Entry) bool { return testkit.Must(ranked.readInit(stored{init: e.Init})).Height != 90 }) {
		t.Errorf("rank 1 has %v", entries)
	}
}

func TestARankedReplayCountsTheLayersOfOtherCodecs(t *testing.T) {
	for _, c := range []struct {
		own  []int
		want [media.MaxLayers]int // the height for each limit, or zero for no video
	}{
		{[]int{360}, [...]int{0, 0, 360}},
		{[]int{360, 180}, [...]int{0, 180, 360}},
		{[]int{90, 360}, [...]int{90, 90, 360}},
	} {
		var frames []*media.Frame
		var others hls.OtherSizes
		for slot, height := range c.own {
			sender := hlstest.Sender{Publication: media.Publication{Name: 3}, FrameRate: 2, Group: 2 * time.Second, Height: height}
			for _, frame := range sender.Frames(noon, afterNoon(8)) {
				if frame.Track != media.Audio {
					frame.Track, frames = media.TrackID(slot), append(frames, frame)
				}
			}
		}
		for i, height := range []int{90, 180, 360} {
			others[media.MaxLayers+i] = height * height * 16 / 9
		}
		dir, segments := t.TempDir(), packaged(frames)
		for _, s := range segments {
			s.Others = others
		}
		// Retention may take the first of a take's journals.
		record(t, dir, segments[:len(segments)/2])
		first := testkit.Must(filepath.Glob(filepath.Join(folderOf(dir, game), takesFolder, "*")))
		record(t, dir, segments[len(segments)/2:])
		testkit.Must(0, os.Remove(first[0]))
		for top, want := range c.want {
			ranked, got := testkit.Must(testkit.Must(Read(dir, game)).Ranked(top+1)), 0
			for rank := range hls.Rendition(top + 1) {
				for _, entry := range ranked.Playlist(rank, true, false).Entries {
					got = max(got, testkit.Must(ranked.readInit(stored{init: entry.Init})).Height)
				}
			}
			if got != want {
				t.Errorf("of %v, max_layer %d gets a height of %d, want %d", c.own, top, got, want)
			}
		}
	}
}
