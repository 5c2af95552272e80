package sim

import (
	"context"
	"net/netip"
	"time"
)

// These schedules each bring about some trouble for one stock client.
func init() {
	schedules["totals-count-a-lost-session"] = schedule{sessionDiesBeforeItIsCounted, 6}
	schedules["totals-count-a-young-session"] = schedule{edgeDiesBeforeCountingASession, 6}
	schedules["unheard-stock-client"] = schedule{stockClientLosesItsFeedback, 6}
}

// joinUntil brings a stock client to the first edge, and returns once its join has reached a step.
func (w *world) joinUntil(reached func(*watcher) bool) audience {
	joining := w.arrive(1, 0)
	v := joining[0]
	v.stock, v.browser, v.query, v.given = true, true, "?edge="+w.edges[0].name, w.edges[:1]
	for !reached(v) && now() < v.came+startWithin {
		time.Sleep(time.Millisecond)
	}
	return joining
}

func hasConnected(v *watcher) bool { return v.connected != 0 }

// edgeDiesBeforeCountingASession has a session migrate just after it has connected.
func edgeDiesBeforeCountingASession(w *world) {
	w.startMigrating(3)
	joining := w.joinUntil(hasConnected)
	w.kill(w.edges[0])
	time.Sleep(2 * resumeWithin)
	figures := must(w.operator(w.origins[0]).Broadcast(context.Background(), broadcast))
	w.expectCount("sessions", float64(figures.Sessions), float64(len(joining.watchingAt(now()))), 0)
}

// sessionDiesBeforeItIsCounted does the same to a session that cannot migrate. Its viewer opens a second.
func sessionDiesBeforeItIsCounted(w *world) {
	w.startMigrating(3, func(l *layout) { l.noMigration = true })
	v := w.arrive(1, 0)[0]
	for began := now(); len(v.frames) == 0 && now() < began+startWithin; {
		time.Sleep(time.Millisecond)
	}
	w.kill(w.edge(v.edgeAt(now())))
	time.Sleep(2 * resumeWithin)
	figures := must(w.operator(w.origins[0]).Broadcast(context.Background(), broadcast))
	w.expectCount("sessions", float64(figures.Sessions), 2, 0)
}

// stockClientLosesItsFeedback drops a run of a client's packets, as many as it usually sends in 2.5 s.
// If the edge stopped its media, the client would send fewer, and the run would last longer.
func stockClientLosesItsFeedback(w *world) {
	w.startMigrating(2, func(l *layout) { l.feedback = 50 * time.Millisecond })
	unheard := w.seatOn(w.edges[0], 12)[:1]
	began, toLose := now(), 50
	w.network.Dropped = func(from, _ netip.AddrPort) bool {
		if from.Addr() != unheard[0].machine.Addr() {
			return false
		}
		toLose--
		return toLose >= 0
	}
	time.Sleep(2 * resumeWithin)
	w.expectGaps(unheard, began, longestStall, forever)
}

// backupRestartsDuringAJoin restarts one backup before the client has checked it. Later, only that backup survives.
func backupRestartsDuringAJoin(w *world) {
	w.startMigrating(3, w.withSpares)
	joining := w.joinUntil(func(v *watcher) bool { return len(v.sessions) > 0 })
	w.kill(w.edges[1])()
	time.Sleep(20 * time.Second)
	began := now()
	w.kill(w.edges[0])
	w.kill(w.edges[2])
	time.Sleep(2 * resumeWithin)
	w.expectGaps(joining, began, resumeWithin, forever)
}
