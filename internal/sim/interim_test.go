package sim

import (
	"time"

	"spillway.example/spillway/internal/client/retry"
)

func init() { schedules["migrate-to-an-interim-that-fails"] = schedule{migrateToAnInterimThatFails, 4} }

// migrateToAnInterimThatFails has one of our clients migrate to an earlier edge, which does not change its ICE path.
// That edge is cut from it while it still waits for a keyframe, so it has no time for its stagger.
func migrateToAnInterimThatFails(w *world) {
	w.startMigrating(2, func(l *layout) {
		l.deaf, l.group, l.stream.frameRate, l.sound = false, time.Hour, 50, oneOf(w, false, true)
	})
	v := w.seat(1, 1)[0]
	w.crashInTurn(v, 1)
	for range 2 { // an edge ignores the first request after a migration
		v.do(v.core.AskKeyframes)
		time.Sleep(200 * time.Millisecond)
	}
	w.kill(w.edge(v.edgeAt(now())))
	time.Sleep(between(w, 700*time.Millisecond, 1400*time.Millisecond))
	w.expect(w.viewers, 0, "did not migrate twice", func(v *watcher) bool { return len(v.migrations) != 2 })
	began := now()
	w.cut(w.edge(v.edgeAt(now())), toViewers)
	time.Sleep(retry.LeastSilence + 100*time.Millisecond)
	w.expect(w.viewers, 0, "waits out its stagger", func(v *watcher) bool { return v.offersIn(since(began)) == 0 })
}
