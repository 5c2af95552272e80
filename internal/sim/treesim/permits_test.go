package treesim

import (
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
	"spillway.example/spillway/internal/origin/permit"
)

// isolate cuts some nodes off from all the others.
func (w *world) isolate(side ...*host) {
	for _, a := range side {
		for _, b := range w.hosts {
			if !slices.Contains(side, b) {
				w.impair(a, b, severed)
				w.impair(b, a, severed)
			}
		}
	}
}

// requireKeyframes has an edge ask for keyframes at random moments, as for viewers who fail over. Each must come within P4's 3 s.
func (w *world) requireKeyframes(edge *host) {
	stream := w.senders[0].stream
	for range 8 {
		began := w.now
		edge.do(func() { edge.asEdge().RequestKeyframe(w.now, stream, 0) })
		before := edge.sink.tracks(stream)[0].key
		for w.failure == nil && edge.sink.tracks(stream)[0].key == before {
			w.require(w.now.Sub(began) < 3*time.Second, "%s got no keyframe in 3 s", edge.Name)
			w.run(20 * time.Millisecond)
		}
		w.run(w.upTo(pick(w, []time.Duration{100 * time.Millisecond, 3 * time.Second})))
	}
}

// The voters are both origins and the first edge. The encoder makes keyframes only when asked, and its connections are made before the split or during it.
func TestTheMajoritysSideOfASplitGetsItsKeyframesInTime(t *testing.T) {
	eachSeed(t, 40, func(w *world) {
		w.delay = everywhere(pick(w, []time.Duration{2 * time.Millisecond, 40 * time.Millisecond, 100 * time.Millisecond}))
		w.build(shape{origins: 2, edges: 2})
		w.run(time.Second)
		minority := w.random.IntN(2)
		cut := func() { w.isolate(w.origins[minority], w.edges[1]) }
		if w.seed%2 == 0 {
			cut()
			w.run(4 * time.Second)
		}
		connections := w.connect(browser, pairings[0][:]...)
		for _, s := range connections {
			s.stock, s.trip = true, w.upTo(60*time.Millisecond)
		}
		w.every(100*time.Millisecond, func() { w.edges[1].do(func() { w.edges[1].asEdge().RequestKeyframe(w.now, connections[0].stream, 0) }) })
		w.run(9*time.Second + w.upTo(3*time.Second))
		w.awaitReceipt(connections[minority])
		cut()
		seen := &w.edges[0].sink.tracks(connections[0].stream)[0]
		seen.stall = 0
		w.run(3 * time.Second)
		w.requireKeyframes(w.edges[0])
		w.require(seen.stall < 3*time.Second, "the video froze for %v", seen.stall)
	})
}

func TestASenderThatNeedsNoPermitIsAskedWithoutAMajority(t *testing.T) {
	eachSeed(t, 10, func(w *world) {
		w.build(shape{origins: 2, edges: 2})
		w.run(time.Second)
		ranks := pairings[w.seed%2]
		ranks[0].OwnEncoder, ranks[1].OwnEncoder = true, true // the door says so of a browser without a priority
		connections := w.connect(browser, ranks[:1+w.random.IntN(2)]...)
		for i, s := range connections {
			s.stock, s.encoder, s.dialAt = true, new(encoder), w.now.Add(time.Duration(i)*2*time.Second)
		}
		w.run(8 * time.Second)
		w.isolate(w.origins[0], w.edges[1])
		w.requireKeyframes(w.edges[1])
	})
}

// Nothing tells the voters whether the request is still on its way. A sender that publishes again does.
func TestAnOriginThatFailsWithAnOpenPermitCostsItsLapseAndNoMore(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		primary, standby := w.inTurn(browser, pairings[0][0], pairings[0][1])
		standby.dialAt, primary.stock, primary.trip = 0, w.seed%2 == 0, 20*time.Millisecond
		w.run(5 * time.Second)
		w.askAlways()
		w.awaitRequest(primary)
		primary.holds = primary.stock
		primary.prefer.kill()
		w.after(w.upTo(30*time.Second), primary.release)
		limit := 3 * time.Second
		if primary.stock {
			limit = permit.Lapse + time.Second
		}
		gap := w.measure(limit + time.Second).stall
		w.require(gap < limit, "the video froze for %v", gap)
		w.requireKeyframes(w.edges[0])
	})
}

// See journal/bugs/open-permit-stops-requests.md.
func TestAStandbyIsSoonAskedAfterAnOriginHasDiedWithAnOpenPermit(t *testing.T) {
	if testkit.ExpectFailure(t, `the video froze`) {
		return
	}
	eachSeed(t, 5, func(w *world) {
		primary, standby := w.inTurn(browser, pairings[0][0], pairings[0][1])
		standby.dialAt, primary.stock, primary.trip = 0, true, 20*time.Millisecond
		w.run(5 * time.Second)
		w.askAlways()
		w.awaitRequest(primary)
		primary.holds = true
		primary.prefer.kill()
		gap := w.measure(7 * time.Second).stall
		w.require(gap < 5*time.Second, "the video froze for %v", gap)
	})
}
