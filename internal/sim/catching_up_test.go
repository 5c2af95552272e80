package sim

import (
	"slices"
	"time"
)

// moveWhileCatchingUp kills the edge of a newcomer who is still being sent a long group, just before that ends.
// The sender ignores requests, so the keyframe that comes during the move is the only one in time.
func moveWhileCatchingUp(w *world) {
	l, _ := w.smallLayout(seats, 2)
	l.stream.frameRate = oneOf(w, 10, 25, 40)
	l.deaf, l.group, l.viewerPath.Loss = true, time.Duration(between(w, 8, 12))*time.Second, 0
	w.start(l)
	first := w.seat(1, 1)[0]
	time.Sleep(l.group)
	key := slices.MaxFunc(first.frames, func(a, b shown) int { return int(keyNumber(a)) - int(keyNumber(b)) })
	next := time.Duration(key.number)*l.stream.interval() + l.group
	for next < now()+2*time.Second {
		next += l.group
	}
	time.Sleep(next - between(w, time.Second, 2*time.Second) - now())
	mover := w.arrive(1, 0)
	time.Sleep(next - between(w, 20*time.Millisecond, 200*time.Millisecond) - now())
	w.expect(mover, 0, "no picture although there is room", func(v *watcher) bool { return len(v.frames) == 0 })
	killed := now()
	w.kill(w.edge(mover[0].edgeAt(killed)))
	time.Sleep(l.group)
	w.expect(mover, 0, "a mover passed over the keyframe that came during its move", func(v *watcher) bool {
		return len(v.framesIn(span{next, killed + startWithin})) == 0
	})
}

func keyNumber(f shown) uint32 {
	if !f.key {
		return 0
	}
	return f.number
}
