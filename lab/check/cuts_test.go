package check_test

import (
	"slices"
	"testing"

	"github.com/pion/rtp"
)

// gap loses a frame on the wire, and has it asked for and repaired.
func (g *testViewer) gap(frame int) *testViewer { return g.cut("", frame, 0, 0) }

// cut is gap for a frame's packets from one place on, of which the cut from an edge has dropped the first so many.
func (g *testViewer) cut(edge string, frame, from, dropped int) *testViewer {
	payloads := slices.Clone(footage[high][frame])
	clear(payloads[from:])
	for i := from; i < min(from+dropped, len(payloads)); i++ {
		g.CutOff(when(frame), edge, &rtp.Header{SequenceNumber: g.sequence + 1 + uint16(i)})
	}
	g.send(frame, payloads)
	g.NACKed(when(frame), 1)
	g.Video(when(frame).Add(g.delay), 0, footage[high][frame])
	return g
}

func TestACutExcusesOnlyWhatItDropped(t *testing.T) {
	const all = 100
	cut := func(w *world, edge string) *testViewer {
		return w.seat().play(high, 0, 105).cut(edge, 105, 0, all).play(high, 106, 120)
	}
	// again has the session send a frame that the client does not pass on.
	again := func(g *testViewer, frame int) *testViewer {
		g.send(frame, footage[high][frame])
		return g
	}
	runTrials(t, []trial{
		{name: "a whole frame", serve: func(w *world) { cut(w, "edge-1").play(high, 120, lastFrame) }},
		{name: "the end of one", serve: func(w *world) { w.seat().play(high, 0, 105).cut("edge-1", 105, 1, all).play(high, 106, lastFrame) }},
		{name: "the first keyframe", serve: func(w *world) { w.seat().cut("edge-1", 0, 0, all).play(high, 1, lastFrame) }},
		{
			name: "a hand-over in the cut",
			serve: func(w *world) {
				w.seat().play(high, 0, 105).cut("edge-1", 105, 0, all).migrate(105, "edge-2").play(high, 106, lastFrame)
			},
		},
		{
			name: "one that skips more than was dropped", broken: "P1 clean", evidence: "depends on frame 105",
			serve: func(w *world) {
				w.seat().play(high, 0, 105).cut("edge-1", 105, 0, 1).migrate(105, "edge-2").play(high, 106, lastFrame)
			},
		},
		{
			name: "one after the first keyframe was dropped", broken: "P1 clean", evidence: "on the wire",
			serve: func(w *world) { w.seat().cut("edge-1", 0, 0, all).migrate(0, "edge-2").play(high, 1, lastFrame) },
		},
		{name: "another edge was cut", serve: func(w *world) { cut(w, "edge-2").play(high, 120, lastFrame) }, broken: "P1 P7 clean"},
		{
			name: "more is missing than was dropped", broken: "P1 clean", evidence: "1 packets are missing",
			serve: func(w *world) { w.seat().play(high, 0, 105).cut("edge-1", 105, 0, 1).play(high, 106, lastFrame) },
		},
		{
			name: "a later hole in that session", broken: "P1 P7 clean",
			serve: func(w *world) { cut(w, "edge-1").play(high, 120, 150).gap(150).play(high, 151, lastFrame) },
		},
		{
			name: "a later delta without its chain", broken: "P1 clean", evidence: "depends on frame 124",
			serve: func(w *world) { again(cut(w, "edge-1"), 125).play(high, 140, lastFrame) },
		},
		{
			name: "that session repeats a frame", broken: "P2 clean",
			serve: func(w *world) {
				again(w.seat().play(high, 0, 105).cut("edge-1", 105, 0, all), 103).play(high, 120, lastFrame)
			},
		},
		{
			name: "the next session on that edge", broken: "P1 P7 clean",
			serve: func(w *world) {
				cut(w, "edge-1").move(119, "edge-1").play(high, 120, 125).gap(125).play(high, 126, lastFrame)
			},
		},
		{
			name: "the next session repeats a frame from before the cut", broken: "P2 clean", evidence: "the previous edge had already sent",
			serve: func(w *world) { again(cut(w, "edge-1").move(119, "edge-2"), 100).play(high, 120, lastFrame) },
		},
		{
			name:  "the cut healed as the viewer moved",
			serve: func(w *world) { again(cut(w, "edge-1"), 120).move(119, "edge-2").play(high, 120, lastFrame) },
		},
		{
			name: "a later move repeats a frame", broken: "P2 clean", evidence: "the previous edge had already sent",
			serve: func(w *world) {
				again(cut(w, "edge-1").play(high, 120, 200), 200).move(199, "edge-2").play(high, 200, lastFrame)
			},
		},
	})
}
