package treesim

import (
	"testing"
	"time"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/lab/link"
)

// separate leaves each edge one origin, whose clock differs from the others' by whole frames. So all sides would put their pictures on the same ticks.
func (w *world) separate() {
	for i, edge := range w.edges {
		for j, origin := range w.origins {
			if i != j {
				w.impair(edge, origin, link.Settings{Cut: link.Both})
			}
		}
	}
	w.origins[int(w.seed)%len(w.origins)].skew = time.Duration(25+w.random.IntN(50)) * stockEncoder.interval
}

// estrange builds two sides that have no sign of each other.
func (w *world) estrange() {
	w.build(shape{origins: 2, edges: 2})
	w.separate()
	for i, edge := range w.edges {
		edge.doubts, edge.estranged = []*host{w.origins[1-i]}, true
	}
	w.run(4 * time.Second)
}

// connectAt gives a stock encoder a connection of each priority, which stays with its origin.
func (w *world) connectAt(priorities ...int) []*sender {
	var ranks []signal.Rank
	for _, priority := range priorities {
		ranks = append(ranks, signal.Rank{Priority: priority, StandsBy: priority != 0})
	}
	connections := w.connect(stockEncoder, ranks...)
	for _, s := range connections {
		s.stock = true
	}
	return connections
}

// cross has viewers move between the edges at random.
func (w *world) cross() {
	w.addViewers()
	w.viewers[0].stock = true
	w.run(4 * time.Second)
	for range 10 {
		w.run(time.Second + w.upTo(2*time.Second))
		for _, v := range w.viewers {
			v.absent, v.sink = true, nil
			w.after(w.upTo(100*time.Millisecond), func() { v.absent = false })
		}
	}
	w.run(7 * time.Second) // a cursor may be 5 s ahead, and a group takes 2 s
	for _, v := range w.viewers {
		w.require(v.moves >= 5 && w.now.Sub(v.arrivedAt) < time.Second, "after %d moves a viewer has no picture", v.moves)
	}
}

func TestAMoverWhoseCursorFromAnotherTimelineFallsOnAFrameSeesNoPictureTwice(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		w.estrange()
		w.connectAt(2*w.random.IntN(2), 1-2*w.random.IntN(2))
		w.cross()
	})
}

func TestAMoverToASideWhoseSenderHasRestartedSeesNoPictureTwice(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		w.estrange()
		connections := w.connectAt(2, 1)
		w.run(4 * time.Second)
		pick(w, connections).leave(true)
		w.run(2 * time.Second)
		w.cross()
	})
}

// The senders connect during the split.
func TestAMoverBetweenSidesThatKeepToTheSameTicksSeesNoPictureTwice(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		w.build(shape{origins: 2, edges: 2})
		w.run(time.Duration(w.random.IntN(2)) * 4 * time.Second)
		w.separate()
		w.run(4 * time.Second)
		w.connectAt(2*w.random.IntN(2), 2*w.random.IntN(2)-2)
		w.cross()
	})
}

func TestAMoverBetweenThreeSidesSeesNoPictureTwice(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		w.build(shape{origins: 3, edges: 3})
		w.run(time.Second)
		connections := w.connectAt(3, 2, 1)
		connections[1].lag = time.Duration(w.random.IntN(6)) * stockEncoder.interval
		w.run(9 * time.Second)
		w.separate()
		w.run(4 * time.Second)
		w.cross()
	})
}

// Each side then looks like a whole fleet.
func TestAMoverBetweenSidesWithTheSameTicksAndNoSignOfASplitSeesNoPictureTwice(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		w.estrange()
		w.connectAt(2*w.random.IntN(2), 2-2*w.random.IntN(2))
		w.cross()
	})
}
