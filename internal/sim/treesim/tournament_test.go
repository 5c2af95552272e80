package treesim

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/tree"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/lab/link"
)

// busyTournament starts a fleet in which two thirds of the streams are on three edges each, and then has
// viewers come to further streams, and streams begin, at about the pace of scenarios/tournament.yaml.
func (w *world) busyTournament(streams int) {
	w.delay = everywhere(time.Millisecond / 2)
	w.unwatched, w.selective = true, true
	w.playing(shape{origins: 6, relays: 4, edges: 14}, slices.Repeat([]encoding{sparse}, streams)...)
	watch := func(i int) {
		for home := range 3 {
			w.seat(w.edges[(i+home)%len(w.edges)], w.senders[i])
		}
	}
	order := rand.New(rand.NewPCG(w.seed, 1)).Perm(streams)
	for _, i := range order[:streams*2/3] {
		watch(i)
	}
	w.run(3 * time.Second)
	for n, i := range order[streams*2/3:] {
		w.after(time.Duration(n)*100*time.Second/time.Duration(streams), func() { watch(i) })
	}
	w.every(1000*time.Second/time.Duration(streams), func() { w.addSender(sparse) })
}

// BenchmarkTournament gives the processor time that all nodes' trees take for a second of a fleet with 2,000 thin streams.
func BenchmarkTournament(b *testing.B) {
	w := newWorld(1)
	w.busyTournament(2000)
	before := w.traffic()
	for b.Loop() {
		w.run(time.Second)
	}
	if w.failure != nil {
		b.Fatal(w.failure)
	}
	for name, hosts := range map[string][]*host{"origin": w.origins, "relay": w.relays, "edge": w.edges} {
		var bytes float64
		for _, h := range hosts {
			bytes += float64(w.traffic()[h] - before[h])
		}
		b.ReportMetric(bytes*8/1e6/float64(len(hosts)*b.N), name+"-Mbit/s")
	}
}

func TestMessagesBetweenRoundsHoldOnlyWhatHasChanged(t *testing.T) {
	eachSeed(t, 2, func(w *world) {
		const streams = 60
		w.selective = true
		w.tournament(shape{origins: 2, relays: 2, edges: 1}, streams+10, sparse)
		edge := w.edges[0]
		for _, s := range w.senders[:streams] {
			w.seat(edge, s)
		}
		for _, relay := range w.relays {
			w.impair(edge, relay, link.Settings{Loss: 0.02})
		}
		w.run(3 * time.Second)
		before, began := w.traffic()[edge], w.now
		for _, s := range w.senders[streams:] {
			w.requireFirstPicture(edge, s)
		}
		each := float64(w.traffic()[edge]-before) * 8 / streams / w.now.Sub(began).Seconds()
		w.require(each < 130_000, "the edge's links carry %.0f bit/s for each stream of 40,000", each)
		w.requirePlay(3*time.Second, 600*time.Millisecond)
	})
}

func TestAnIdleEdgeTakesLittleWhileItsRelaysMissAnOrigin(t *testing.T) {
	testkit.Slow(t)
	eachSeed(t, 1, func(w *world) {
		w.selective = true
		w.tournament(shape{origins: 3, relays: 4, edges: 1}, 400, sparse)
		edge := w.edges[0]
		rate := func() float64 {
			before := w.traffic()[edge]
			w.run(3 * time.Second)
			return float64(w.traffic()[edge]-before) * 8 / 3
		}
		calm := rate()
		w.origins[2].kill()
		w.run(4 * time.Second)
		after := rate()
		w.require(after < 3*calm, "its links carry %.0f bit/s, and carried %.0f", after, calm)
	})
}

// With 400 streams, each one's record has its turn in the reports only every 5 s.
func TestManyStreamsGoOnAtOnceAtAnotherOrigin(t *testing.T) {
	testkit.Slow(t)
	eachSeed(t, 1, func(w *world) {
		w.selective = true
		w.tournament(shape{origins: 2, relays: 2, edges: 1}, 400, sparse)
		for i := 0; i < len(w.senders); i += 19 {
			w.seat(w.edges[0], w.senders[i])
		}
		w.run(3 * time.Second)
		w.senders[0].session.origin.kill()
		w.requirePlay(5*time.Second, 1500*time.Millisecond)
	})
}

// stutter has a host work in long steps, as on a busy machine. It reads at the start of each, sends at the end, and loses nothing.
func (h *host) stutter(longest time.Duration) {
	h.busyUntil = h.world.now.Add(h.world.upTo(longest))
	h.wake()
	for _, v := range h.world.viewers {
		v.watch()
	}
	h.paused, h.room = true, math.MaxInt
	h.world.at(h.busyUntil, func() { h.stutter(longest) })
}

// Round trips then grow while the load does, as they would on a full link.
func TestBusyNodesDoNotTakeTheirLinksForFull(t *testing.T) {
	testkit.Slow(t)
	eachSeed(t, 3, func(w *world) {
		w.selective, w.delay = true, everywhere(time.Millisecond)
		w.tournament(shape{origins: 2, relays: 2, edges: 8}, 6, heavy)
		longest := 60*time.Millisecond + w.upTo(40*time.Millisecond)
		for _, h := range slices.Concat(w.relays, w.edges) {
			h.stutter(longest)
		}
		for _, s := range w.senders {
			for _, edge := range w.edges {
				w.seat(edge, s)
			}
			for range 5 {
				w.run(100 * time.Millisecond)
				for _, edge := range w.edges {
					w.require(slices.Contains(w.relays, cmp.Or(edge.feeder(), edge.parentIn(status.Silent))), "%s has lost its seat at its relay", edge.Name)
				}
			}
		}
		w.run(time.Second)
		w.requirePlay(2*time.Second, time.Second)
	})
}

// Each origin then hears of the others' streams in only some rounds.
func TestVeryManyWatchedStreamsOutliveACutAndAnOrigin(t *testing.T) {
	testkit.Slow(t)
	eachSeed(t, 1, func(w *world) {
		w.selective = true
		w.tournament(shape{origins: 3, relays: 2, edges: 1}, hop.VeryManyStreams, sparse)
		edge := w.edges[0]
		for _, s := range w.senders {
			w.seat(edge, s)
		}
		w.run(3 * time.Second)
		relay := edge.feeder()
		w.requirePlay(2*time.Second, 600*time.Millisecond)
		w.impair(relay, w.origins[0], link.Settings{Cut: link.Both})
		w.requirePlay(3*time.Second, time.Second)
		w.origins[1].kill()
		w.requirePlay(3*time.Second, 1500*time.Millisecond)
	})
}

func TestTheFinalIsFetchedQuicklyAmongVeryManyStreams(t *testing.T) {
	testkit.Slow(t)
	eachSeed(t, 1, func(w *world) {
		w.selective, w.delay = true, everywhere(5*time.Millisecond)
		w.tournament(shape{origins: 1, relays: 2, edges: 1}, hop.VeryManyStreams, sparse)
		for range 4 {
			w.addSender(dense)
		}
		w.run(3800 * time.Millisecond) // their groups are then nearly whole
		edge, began := w.edges[0], w.now
		for _, s := range w.senders[hop.VeryManyStreams:] {
			w.seat(edge, s)
		}
		for _, s := range w.senders[hop.VeryManyStreams:] {
			for edge.asEdge().Subscribe(w.now, s.stream) == tree.Fetching {
				w.run(10 * time.Millisecond)
			}
		}
		w.require(w.now.Sub(began) < 700*time.Millisecond, "the final's streams took %v to arrive", w.now.Sub(began))
		w.log("measured").Info("took", "d", w.now.Sub(began))
	})
}
