package sim

import (
	"slices"
	"time"
)

// These schedules follow failures that real runs showed, and that nobody has traced.
func init() {
	schedules["join-in-a-late-feed"] = schedule{joinInALateFeed, 10}
	schedules["edges-fail-in-pairs"] = schedule{edgesFailInPairs, 0}
	knownIssues["a-session-leaves-a-healthy-edge"] = knownIssue{"edges-fail-in-pairs", `migrated from a healthy edge`, 1, 10}
}

// joinInALateFeed has stock clients join while the relays hold their edges' feeds back.
func joinInALateFeed(w *world) {
	w.startMigrating(between(w, 2, 3), func(l *layout) { l.relays = 2 })
	w.seatMixed(4)
	crowd := w.arrive(16, 3*time.Second)
	for _, v := range crowd {
		v.stock, v.browser = true, true
	}
	late := w.relays[:between(w, 1, 2)]
	for range 3 {
		hold := between(w, 300*time.Millisecond, 1300*time.Millisecond)
		for _, relay := range late {
			relay.machine.Hold(hold, oneOf(w, 0, hold))
		}
		time.Sleep(hold + between(w, 10*time.Millisecond, 200*time.Millisecond))
	}
	time.Sleep(2 * resumeWithin)
	w.expect(crowd, 0, "lost its video for good", func(v *watcher) bool { return !v.watchesAt(now()) })
}

// edgesFailInPairs takes edges away in pairs, and brings them back. The encoder makes keyframes only when it is asked.
func edgesFailInPairs(w *world) {
	w.startMigrating(3, w.withSpares, func(l *layout) { l.deaf, l.group = false, time.Hour })
	crowd := w.seatMixed(12)
	for range 2 {
		order := w.random.Perm(len(w.edges))
		mendFirst := w.silence(w.edges[order[0]])
		time.Sleep(between(w, 1500*time.Millisecond, 2500*time.Millisecond))
		mendSecond := w.silence(w.edges[order[1]])
		time.Sleep(3 * time.Second)
		mendFirst()
		mendSecond()
		time.Sleep(resumeWithin)
	}
	w.expect(crowd, 0, "lost its video for good", func(v *watcher) bool { return v.stock && !v.watchesAt(now()) })
	w.expect(w.viewers, 0, "migrated from a healthy edge", func(v *watcher) bool {
		return slices.ContainsFunc(v.migrations, func(m session) bool {
			return !w.failedIn(w.edge(v.edgeAt(m.granted-1)), span{m.granted - 2*time.Second, m.granted})
		})
	})
}
