package treesim

import (
	"fmt"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/lab/link"
)

// heavyFeed is what one child takes of a link for a heavy stream, with all headers.
const heavyFeed = 9_200_000

// limit gives each of these hosts a link that carries so many heavy feeds.
func limit(hosts []*host, feeds float64, queue time.Duration) {
	for _, h := range hosts {
		h.uplink = new(link.NewModel(link.Settings{Rate: link.Rate(feeds * heavyFeed), Queue: queue}, link.Up, 0))
	}
}

// shortOrLonger gives odd seeds short links, and even ones longer.
func shortOrLonger(seed uint64) func(a, b *host) time.Duration {
	return everywhere([]time.Duration{40 * time.Millisecond, 2 * time.Millisecond}[seed%2])
}

// eachQueue runs a scenario behind a shallow queue and a deep one.
func eachQueue(t *testing.T, scenario func(w *world, queue time.Duration)) {
	for _, queue := range []time.Duration{20 * time.Millisecond, 200 * time.Millisecond} {
		t.Run(fmt.Sprint(queue), func(t *testing.T) {
			eachSeed(t, 2, func(w *world) {
				w.delay = shortOrLonger(w.seed)
				scenario(w, queue)
			})
		})
	}
}

// flowing lets time pass, and counts the edges that missed no frame and never stalled for a viewer's patience.
func (w *world) flowing(d time.Duration) (edges int) {
	w.measure(d)
	for _, edge := range w.edges {
		got := edge.sink.tracks(w.senders[0].stream)[0]
		if got.missed == 0 && max(got.stall, w.now.Sub(got.arrivedAt)) < viewerPatience {
			edges++
		}
	}
	w.log("measured").Info("flowing", "edges", edges)
	return edges
}

func TestTheTreeReturnsAfterAllRelaysStall(t *testing.T) {
	testkit.Slow(t)
	eachQueue(t, func(w *world, queue time.Duration) {
		w.playing(shape{origins: 2, relays: 3, edges: 18}, heavy)
		limit(w.hosts, 11.5, queue)
		for _, relay := range w.relays {
			relay.paused = true
			w.after(time.Second+w.upTo(500*time.Millisecond), relay.wake)
		}
		w.run(10 * time.Second)
		w.requireFlow(4*time.Second, viewerPatience)
		w.requireOriginsFeed(len(w.relays), 0)
	})
}

func TestOrphanedEdgesDoNotStarveTheTrunks(t *testing.T) {
	testkit.Slow(t)
	eachQueue(t, func(w *world, queue time.Duration) {
		w.playing(shape{origins: 2, relays: trunks, edges: 16}, heavy)
		limit(w.origins, 11.5, queue)
		all := w.edges
		cut := func(settings link.Settings) {
			for _, edge := range all[:10] {
				for _, relay := range w.relays {
					w.impair(edge, relay, settings)
				}
			}
		}
		cut(link.Settings{Cut: link.Both})
		w.edges = all[10:]
		w.requireFlow(10*time.Second, viewerPatience)
		w.edges = all
		for _, edge := range all {
			age := w.now.Sub(edge.sink.tracks(w.senders[0].stream)[0].arrivedAt)
			w.require(!edge.serving() || age < edgePatience+time.Second, "%s keeps its viewers before a picture %v old", edge.Name, age)
		}
		cut(link.Settings{})
		w.run(5 * time.Second)
		w.requireFlow(2*time.Second, viewerPatience)
		w.requireOriginsFeed(trunks, 0)
	})
}

func TestAFullRelayShedsToOthers(t *testing.T) {
	testkit.Slow(t)
	eachQueue(t, func(w *world, queue time.Duration) {
		w.playing(shape{origins: 2, relays: 3, edges: 18}, heavy)
		limit(w.relays[:1], 7.5, queue)
		w.relays[1].kill()
		w.requireFlow(3*time.Second, time.Second)
		w.requireFlow(10*time.Second, viewerPatience)
		w.requireOriginsFeed(2, 0)
	})
}

// runShortOfRoom leaves a fleet with links for 13 of its 18 edges, and returns how many then play.
func (w *world) runShortOfRoom(queue time.Duration) (playing int) {
	w.playing(shape{origins: 1, relays: 2, edges: 18}, heavy)
	limit(w.hosts, 7.5, queue)
	w.relays[1].kill()
	w.run(10 * time.Second)
	got := w.flowing(5 * time.Second)
	w.require(got >= 9, "%d edges play, where the links have room for 13", got)
	return got
}

func TestATrialOfOneMoreChildStallsFewOthers(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for seed := uint64(27); seed < 27+testkit.Seeds[uint64](373); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(seed)
			w.delay = shortOrLonger(seed)
			if w.runShortOfRoom(20 * time.Millisecond); w.failure != nil {
				t.Fatal(w.failure)
			}
		})
	}
}

// The origin and the relay can each feed six children safely, one of which is the relay.
// About one seed in seven on the longer links leaves fewer playing, so some seed of these does whatever the messages' sizes.
func TestTrialsCostNoEdgeItsSafeSeat(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	if testkit.ExpectFailure(t, `\d+ edges play, where 11 have safe seats`) {
		return
	}
	for seed := uint64(400); seed < 600; seed += 2 {
		w := newWorld(seed)
		w.delay = shortOrLonger(seed)
		if got := w.runShortOfRoom(20 * time.Millisecond); got < 11 {
			t.Fatalf("seed %d: %d edges play, where 11 have safe seats", seed, got)
		}
	}
}

func TestLaterTrialsOfOneMoreChildStallFewOthers(t *testing.T) {
	testkit.Slow(t)
	eachSeed(t, 8, func(w *world) {
		w.delay = shortOrLonger(w.seed)
		w.runShortOfRoom(20 * time.Millisecond)
		for range 3 {
			got := w.flowing(5 * time.Second)
			w.require(got >= 9, "%d edges play, where the links have room for 13", got)
		}
	})
}

func TestAFleetWithTooLittleRoomFeedsWhatFits(t *testing.T) {
	testkit.Slow(t)
	eachQueue(t, func(w *world, queue time.Duration) {
		w.runShortOfRoom(queue)
		w.relays[1].start()
		limit(w.hosts, 30, queue)
		w.run(8 * time.Second)
		w.requireFlow(2*time.Second, viewerPatience)
	})
}

func TestALossyLinkIsNotTakenForAFullOne(t *testing.T) {
	testkit.Slow(t)
	eachSeed(t, 2, func(w *world) {
		w.playing(shape{origins: 1, relays: 2, edges: 6}, heavy)
		for _, relay := range w.relays {
			w.impairAll(relay, harsh)
		}
		w.requireFlow(10*time.Second, viewerPatience)
	})
}

// Edges that are short of processor time overflow their sockets all at once, which looks like a full link.
func TestStarvedEdgesAreNotShed(t *testing.T) {
	testkit.Slow(t)
	eachSeed(t, 2, func(w *world) {
		w.playing(shape{origins: 1, relays: 2, edges: 12}, heavy)
		w.every(time.Second, func() {
			for _, edge := range w.edges {
				edge.paused = true
				w.after(130*time.Millisecond+w.upTo(50*time.Millisecond), edge.wake)
			}
		})
		w.requireFlow(6*time.Second, viewerPatience)
		w.requireOriginsFeed(len(w.relays), 0)
	})
}

func TestAFleetStartsAndLosesATrunkBehindTightLinks(t *testing.T) {
	testkit.Slow(t)
	eachQueue(t, func(w *world, queue time.Duration) {
		w.build(shape{origins: 2, relays: 9, edges: 45})
		limit(w.hosts, 11.5, queue)
		w.addSender(heavy)
		w.run(8 * time.Second)
		w.requireFlow(2*time.Second, viewerPatience)
		w.trunkInUse().kill()
		w.run(3 * time.Second)
		w.requireFlow(2*time.Second, viewerPatience)
	})
}
