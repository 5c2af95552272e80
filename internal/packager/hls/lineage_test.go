package hls

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hlstest"
)

// world is some packagers, each with frames of its own. It holds all the playlists of each lineage to each other.
type world struct {
	*testing.T
	packagers []*packager
	frames    [][]*media.Frame
	seconds   float64                   // since noon
	reaches   func(from, to int) bool   // whether a message arrives
	judges    map[string]*hlstest.Judge // by lineage
}

func newWorld(t *testing.T, frames ...[]*media.Frame) *world {
	w := &world{T: t, frames: frames, reaches: everywhere, judges: map[string]*hlstest.Judge{}}
	for i := range frames {
		w.packagers = append(w.packagers, newPackager(fmt.Sprint("packager-", i)))
	}
	return w
}

func everywhere(int, int) bool { return true }
func nowhere(int, int) bool    { return false }

func (w *world) now() mono.Time {
	return mono.Start.Add(time.Duration(w.seconds * float64(time.Second)))
}

func (w *world) runTo(seconds float64) {
	w.Helper()
	for ; w.seconds < seconds; w.seconds += 0.25 {
		for i, p := range w.packagers {
			for ; len(w.frames[i]) > 0 && (w.frames[i][0].Position-noon).Duration().Seconds() <= w.seconds; w.frames[i] = w.frames[i][1:] {
				p.receive(w.T, w.frames[i][0], nil)
			}
			p.Tick(w.now())
			for j, other := range w.packagers {
				if i != j && w.reaches(i, j) {
					other.Hear(w.now(), other.name, p.name, p.Histories())
				}
			}
			if id := p.Lineage(0); w.judges[id] == nil {
				w.judges[id] = hlstest.NewJudge(w)
			}
			for id, judge := range w.judges {
				if math.Mod(w.seconds, 1) == 0 && w.progress(i, id) == Reached {
					judge.CheckHistory(p.name, hlstest.Parse(string(p.Playlist(w.now(), 0, id, 0).Text(ownName))))
				}
			}
		}
	}
}

func (w *world) progress(packager int, lineage string) Progress {
	return w.packagers[packager].Progress(w.now(), 0, lineage, Target{})
}

func (w *world) expect(lineage string, want ...Progress) {
	w.Helper()
	for i := range want {
		if got := w.progress(i, lineage); got != want[i] {
			w.Errorf("after %v s, packager %d answers %v, and not %v", w.seconds, i, got, want[i])
		}
	}
}

func takeover(end, start float64) []*media.Frame {
	return slices.Concat(sent(1, 2*time.Second, 0, end), sent(2, 2*time.Second, start, start+20))
}

func TestPackagersAgreeAcrossASplit(t *testing.T) {
	w := newWorld(t, sent(1, 2*time.Second, 0, 14), takeover(5, 7))
	w.runTo(5)
	before := w.packagers[1].Lineage(0)
	w.expect(before, Reached, Reached)
	w.reaches = nowhere
	w.runTo(14)
	w.expect(before, Reached, Foreign)
	w.expect(w.packagers[1].Lineage(0), Foreign, Reached)
}

func TestAPackagerListsNoGapWhereAnotherHasASegment(t *testing.T) {
	w := newWorld(t, takeover(7, 7.5), takeover(7, 7.5))
	w.runTo(5)
	before := w.packagers[0].Lineage(0)
	w.packagers[1].deafTo = noon + 7*media.Second
	w.runTo(8.5)
	w.expect(before, Reached, Waiting)
	w.runTo(14)
	w.expect(before, Reached, Reached)
}

func TestALostPackagerEndsOnlyTheLineagesThatItHeld(t *testing.T) {
	for _, drained := range []bool{false, true} {
		w := newWorld(t, takeover(10, 11), sent(1, 2*time.Second, 0, 5))
		w.runTo(5)
		before, want := w.packagers[0].Lineage(0), Foreign
		if w.reaches = nowhere; drained {
			w.packagers[0].Release(w.packagers[1].name)
			want = Reached
		}
		w.runTo(9)
		after := w.packagers[0].Lineage(0)
		w.runTo(14)
		w.expect(before, want)
		w.expect(after, Reached)
	}
}

// See journal/bugs/playlist-ends-with-a-lost-packager.md.
func TestAPlaylistOutlivesAChangeOfSenderWhileAPackagerIsDead(t *testing.T) {
	if testkit.ExpectFailure(t, `packager 0 answers`) {
		return
	}
	w := newWorld(t, takeover(10, 11), sent(1, 2*time.Second, 0, 5))
	w.runTo(5)
	before := w.packagers[0].Lineage(0)
	w.reaches = nowhere
	w.runTo(14)
	w.expect(before, Reached)
}

// A packager that has missed the first sender's end cannot know how much more of it the other one has served.
func TestALineageOutlivesARestartBetweenTwoSenders(t *testing.T) {
	for missed, want := range map[bool]Progress{false: Reached, true: Foreign} {
		w := newWorld(t, takeover(6, 12), takeover(6, 12))
		w.runTo(8)
		before := w.packagers[0].Lineage(0)
		if missed {
			w.packagers[0].NoteMissed()
		}
		w.packagers[0].End(w.now())
		w.packagers[1] = newPackager(w.packagers[1].name)
		w.runTo(18)
		w.expect(before, want, want)
	}
}

func TestALineageOutlivesTheRestartOfEveryPackagerInTurn(t *testing.T) {
	w := newWorld(t, takeover(17, 18), takeover(17, 18))
	w.runTo(4)
	first := w.packagers[0].Lineage(0)
	for i, p := range w.packagers {
		w.packagers[i] = newPackager(p.name)
		w.runTo(w.seconds + 5)
	}
	w.runTo(20)
	w.expect(first, Reached, Reached)
}

// Each packager goes through its own choice of five publications, at its own moments. Messages are lost, and packagers restarted, at random.
func TestAllPlaylistsOfALineageAgreeWhateverEachPackagerGets(t *testing.T) {
	t.Parallel()
	for seed := range testkit.Seeds(uint64(80)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			frames := make([][]*media.Frame, 3)
			for i := range int64(5) {
				start := 7*float64(i) + random.Float64()
				publication := sent(i+pick[int64](random, 2, 2, 2, 2, 0), pick[time.Duration](random, 700, 2000, 3000)*time.Millisecond, start, start+16)
				for p := range frames {
					if random.IntN(8) == 0 {
						continue
					}
					from := publication[0].Position + pick[media.Position](random, 0, 0, 0, 0, 1, 4)*media.Second
					end := from - pick(random, 0, 0, 0, media.Second/20, 3*media.Second) - media.Second/5
					frames[p] = slices.DeleteFunc(frames[p], func(f *media.Frame) bool { return f.Position > end })
					var leaf hlstest.Leaf
					for _, frame := range publication {
						if frame.Position < from {
							leaf.Miss(frame)
						} else if frame = leaf.Take(frame); frame != nil {
							frames[p] = append(frames[p], frame)
						}
					}
				}
			}
			w := newWorld(t, frames...)
			var cut [3][3]bool
			w.reaches = func(from, to int) bool { return !cut[from][to] && !cut[to][from] && random.IntN(5) > 0 }
			for w.seconds < 36 {
				cut[random.IntN(3)][random.IntN(3)] = random.IntN(4) == 0
				if i := random.IntN(60); i < 3 {
					w.packagers[i] = newPackager(w.packagers[i].name)
					for _, frame := range slices.Backward(w.frames[i]) {
						w.packagers[i].leaf.Miss(frame)
					}
				}
				w.runTo(w.seconds + 1)
			}
		})
	}
}
