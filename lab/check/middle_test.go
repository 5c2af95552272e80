package check_test

import "testing"

func TestAMiddleLevelIsJudgedByItsRealReferences(t *testing.T) {
	footage := shoot(stream, high, 3)
	without := func(frames ...int) func(*world) {
		return func(w *world) {
			g := w.seat()
			for n := range lastFrame {
				if !these(frames...)(n) {
					g.send(n, footage[n])
					g.Video(when(n).Add(g.delay), 0, footage[n])
				}
			}
		}
	}
	runTrials(t, []trial{
		{name: "every frame", serve: without()},
		{name: "a middle frame dropped with the one that needs it", serve: without(33, 34, 35, 38, 39)},
		{name: "a middle frame dropped alone", serve: without(34), broken: "P1 clean", evidence: "frame 35: broken-chain on the wire: it depends on frame 34"},
		{name: "a base frame dropped before a middle one", serve: without(32, 33), broken: "P1 clean", evidence: "frame 34: broken-chain"},
		{name: "a base frame dropped behind a middle one", serve: without(32, 33, 34, 35), broken: "P1 clean", evidence: "frame 36: broken-chain"},
	})
}
