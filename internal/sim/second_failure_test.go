package sim

import (
	"time"

	"spillway.example/spillway/internal/client/retry"
)

func init() {
	schedules["migrate-to-an-interim-that-fails"] = schedule{migrateToAnInterimThatFails, 4}
	schedules["migrate-after-asking-again"] = schedule{migrateAfterAskingAgain, 8}
}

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

// migrateAfterAskingAgain has a viewer fail over to a new session, and takes that edge away at about the time of the keyframe that it is waiting for.
// If that had not been sent, the backup begins with it.
func migrateAfterAskingAgain(w *world) {
	w.startMigrating(4, func(l *layout) {
		l.deaf, l.group, l.doors, l.viewerPath.Delay = false, time.Hour, 1, l.viewerPath.Delay/2
	})
	v := w.seat(1, 1)[0]
	time.Sleep(3 * time.Second)
	v.do(v.core.AskKeyframes)
	w.awaitKeyframe(v)
	began, keyAt := now(), now()+2200*time.Millisecond
	heal := w.cut(w.edge(v.edgeAt(now())), toViewers)
	time.Sleep(1400 * time.Millisecond)
	heal()
	lead := oneOf(w, between(w, -200*time.Millisecond, 50*time.Millisecond), between(w, 50*time.Millisecond, 150*time.Millisecond))
	time.Sleep(keyAt - lead - now())
	w.expect(w.viewers, 0, "has no second session", func(v *watcher) bool { return len(v.sessions) != 2 })
	w.kill(w.edge(v.edgeAt(now())))
	time.Sleep(3 * time.Second)
	if lead > 50*time.Millisecond {
		w.keepPicture(w.viewers, since(began), longestStall)
	}
}
