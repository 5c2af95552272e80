package cascade

import (
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/mono"
)

// longPause is more than any load holds a node up. By then its clients have turned to others.
const longPause = time.Second

// waking knows when a loop last came back from a long pause. Any goroutine may read it.
type waking struct{ steppedAt, wokeAt atomic.Int64 }

func (w *waking) step(now mono.Time) {
	if last := mono.Time(w.steppedAt.Load()); last != 0 && now.Sub(last) > longPause {
		w.wokeAt.Store(int64(now))
	}
	w.steppedAt.Store(int64(now))
}

// awakeFor is zero if the loop has yet to notice the pause: the reader may be the first to run.
func (w *waking) awakeFor(now mono.Time) time.Duration {
	if last := mono.Time(w.steppedAt.Load()); last != 0 && now.Sub(last) > longPause {
		return 0
	}
	return now.Sub(mono.Time(w.wokeAt.Load()))
}

// AwakeFor returns how long ago the process last stood still for over a second.
func (n *Node) AwakeFor() time.Duration { return n.waking.awakeFor(mono.Now()) }
