package check_test

import (
	"slices"
	"testing"

	"spillway.example/spillway/lab/check"
)

// layered is footage whose odd frames are disposable.
var layered = [2][][][]byte{shoot(stream, low, 2), shoot(stream, high, 2)}

// playOnly is play for that footage. It leaves out the frames that drop names, and closes up the packets' numbers.
func (g *testViewer) playOnly(layer, first, end int, drop func(frame int) bool) *testViewer {
	for n := first; n < end; n++ {
		if !drop(n) {
			g.send(n, layered[layer][n])
			g.Video(when(n).Add(g.delay), 0, layered[layer][n])
		}
	}
	return g
}

func these(frames ...int) func(int) bool {
	return func(n int) bool { return slices.Contains(frames, n) }
}

func TestFramesAreJudgedByTheirRealReferences(t *testing.T) {
	without := func(frames ...int) func(*world) {
		return func(w *world) { w.seat().playOnly(high, 0, lastFrame, these(frames...)) }
	}
	runTrials(t, []trial{
		{name: "every frame", serve: without()},
		{name: "some disposable frames dropped", serve: without(1, 35, 37, 39, 41)},
		{name: "a reference dropped", serve: without(36), broken: "P1 clean", evidence: "frame 37: broken-chain on the wire: it depends on frame 36"},
		{name: "a reference dropped with its disposable frame", serve: without(36, 37), broken: "P1 clean", evidence: "frame 38: broken-chain"},
		{name: "the last reference of a group dropped", serve: without(38), broken: "P1 clean", evidence: "frame 39: broken-chain"},
		{name: "a keyframe dropped", serve: without(40), broken: "P1 clean", evidence: "frame 41: broken-chain"},
		{name: "a start on a disposable frame", serve: func(w *world) { w.seat().playOnly(high, 19, lastFrame, these()) }, broken: "P1 clean", evidence: "frame 19: broken-chain"},
		{
			name: "a reference dropped at an ordinary viewer's decoder", broken: "P1 clean", evidence: "frame 39: broken-chain at the decoder",
			serve: func(w *world) { w.join(0, check.Profile{}).move(0, "edge-1").playOnly(high, 0, lastFrame, these(38)) },
		},
		{
			name: "a disposable frame of another layer", broken: "P1 clean", evidence: "frame 39: broken-chain",
			serve: func(w *world) { w.seat().playOnly(low, 0, 39, these()).playOnly(high, 39, lastFrame, these()) },
		},
		{
			name: "a switch after a disposable frame", broken: "P1 clean", evidence: "frame 38: broken-chain",
			serve: func(w *world) { w.seat().playOnly(low, 0, 38, these()).playOnly(high, 38, lastFrame, these()) },
		},
		{
			name: "a disposable frame after the next", broken: "P2 clean", evidence: "frame 37: reorder",
			serve: func(w *world) {
				w.seat().playOnly(high, 0, 39, these(37)).playOnly(high, 37, lastFrame, these(38))
			},
		},
		{
			name: "a disposable frame twice", broken: "P2 clean", evidence: "frame 37: repeat",
			serve: func(w *world) { w.seat().playOnly(high, 0, 38, these()).playOnly(high, 37, lastFrame, these()) },
		},
		{
			name: "a disposable frame dropped with a gap in the numbers", broken: "P1 clean", evidence: "hole on the wire",
			serve: func(w *world) {
				g := w.seat().playOnly(high, 0, 37, these())
				g.send(37, make([][]byte, len(layered[high][37])))
				g.playOnly(high, 38, lastFrame, these())
			},
		},
		{
			name: "part of a disposable frame", broken: "P1 clean", evidence: "frame 37: damaged on the wire",
			serve: func(w *world) {
				g := w.seat().playOnly(high, 0, 37, these())
				g.send(37, layered[high][37][:1])
				g.playOnly(high, 38, lastFrame, these())
			},
		},
		{
			name: "every disposable frame dropped from a viewer with room", broken: "clean",
			serve: func(w *world) { w.seat().playOnly(high, 0, lastFrame, func(n int) bool { return n%2 == 1 }) },
		},
	})
}
