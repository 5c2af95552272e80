package sim

import (
	"slices"
	"testing"
	"time"

	"spillway.example/spillway/internal/base/testkit"
)

// slowMoves are known issues: a mover must wait for a keyframe that is too far off.
var slowMoves = map[string]struct {
	play   func(*world)
	reason string
}{
	"move-in-a-long-group": {moveInALongGroup, `P5 or P6: a long gap`},
	"move-twice-from-afar": {moveTwiceFromAfar, `P4: a mover had no picture in 3 s`},
}

func TestAMoverHasAPictureInTime(t *testing.T) {
	testkit.Slow(t)
	for name, move := range slowMoves {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if testkit.ExpectFailure(t, move.reason) {
				return
			}
			if output, ok := run(t, name, 1, false); !ok {
				t.Error(output)
			}
		})
	}
}

// moveInALongGroup kills an edge early in a group of 10 s, whose sender ignores requests.
func moveInALongGroup(w *world) {
	l, _ := w.smallLayout(seats, 2)
	l.deaf, l.group = true, 10*time.Second
	w.start(l)
	v := w.seat(1, 1)[0]
	time.Sleep(11*time.Second - now())
	w.kill(w.edge(v.edgeAt(now())))
	time.Sleep(12 * time.Second)
}

// moveTwiceFromAfar kills an edge just after a keyframe was asked for, and the other just before the next.
func moveTwiceFromAfar(w *world) {
	l, _ := w.smallLayout(seats, 2)
	l.stream.frameRate, l.noMigration = 50, true
	l.group, l.viewerPath.Delay, l.viewerPath.Loss = time.Hour, 180*time.Millisecond, 0
	w.start(l)
	v := w.seat(1, 1)[0]
	time.Sleep(5 * time.Second)
	before := w.sender.lastAsks
	for v.do(v.core.AskKeyframes); w.sender.lastAsks == before; {
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(150 * time.Millisecond)
	offers := len(v.offers)
	first := w.edge(v.edgeAt(now()))
	restart := w.kill(first)
	time.Sleep(time.Second)
	restart()
	time.Sleep(time.Second)
	w.kill(w.edges[1-slices.Index(w.edges, first)])
	time.Sleep(6 * time.Second)
	asked := v.offers[offers]
	w.expect(w.viewers, 0, "P4: a mover had no picture in 3 s", func(v *watcher) bool { return len(v.framesIn(span{asked, asked + startWithin})) == 0 })
}
