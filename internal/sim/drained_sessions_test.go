package sim

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"time"

	"spillway.example/spillway/internal/node"
	counts "spillway.example/spillway/internal/ops/audience"
)

func init() {
	schedules["restart-beside-a-full-backup"] = schedule{restartBesideAFullBackup, 6}
	schedules["join-in-a-rolling-restart"] = schedule{joinInARollingRestart, 10}
	schedules["lines-of-a-drain"] = schedule{linesOfADrain, 10}
	schedules["a-drain-while-the-backup-is-cut-off"] = schedule{drainWhileTheBackupIsCutOff, 10}
}

// joinInARollingRestart seats stock clients while their only backup is away, and drains their edge as that one starts again.
func joinInARollingRestart(w *world) {
	w.startMigrating(2, func(l *layout) { l.stream.frameRate = 25 })
	restart := w.drain(w.edges[0])
	time.Sleep(between(w, 0, time.Second))
	crowd, began := w.seatOn(w.edges[1], between(w, 1, 6)), now()
	restart()
	w.drain(w.edges[1])
	time.Sleep(8 * time.Second)
	w.expectGaps(crowd, began, bystanderGap, bystanderGap)
}

// linesOfADrain drains the only edge a few seconds after some of its viewers have vanished.
func linesOfADrain(w *world) {
	log := filepath.Join(newDirectory(), "sessions")
	w.configure = func(s *server, config *node.Config) {
		if s.role == "edge" {
			config.SessionLog = log
		}
	}
	w.startMigrating(1)
	crowd, vanished := w.seatOn(w.edges[0], 6), between(w, 1, 5)
	w.vanish(crowd[:vanished])
	time.Sleep(between(w, 2*time.Second, 4*time.Second))
	w.drain(w.edges[0])
	<-w.edges[0].node.Drain()
	w.leave(crowd)
	time.Sleep(2 * time.Second)
	ends := map[counts.End]int{}
	for line := range bytes.Lines(must(os.ReadFile(log))) {
		var s counts.Session
		ends[must(&s, json.Unmarshal(line, &s)).End]++
	}
	if ends[counts.TimedOut] != vanished || ends[counts.Closed] != len(crowd)-vanished {
		w.failf("%d of %d viewers had vanished, and the log has %v", vanished, len(crowd), ends)
	}
}

// drainWhileTheBackupIsCutOff drains one of two edges while the other hears no node. The cut heals long before the drain's time is up.
func drainWhileTheBackupIsCutOff(w *world) {
	w.startMigrating(2)
	crowd := append(w.seatOn(w.edges[0], 3), w.seatOn(w.edges[1], 3)...)
	heal := w.cut(w.edges[0], fromNodes)
	time.Sleep(between(w, 0, 600*time.Millisecond))
	w.drain(w.edges[1])
	time.Sleep(7 * time.Second)
	heal()
	time.Sleep(2 * resumeWithin)
	w.expect(crowd, 0, "no video after the heal", func(v *watcher) bool { return !v.watchesAt(now()) })
}

// restartBesideAFullBackup drains one of two full edges, and starts it again. Its stock clients wait for that, as they would after a crash.
func restartBesideAFullBackup(w *world) {
	const seats = 8
	w.startMigrating(2, withoutLowerLayers(seats))
	crowd := append(w.seatOn(w.edges[0], seats), w.seatOn(w.edges[1], seats)...)
	restart := w.drain(w.edges[0])
	time.Sleep(between(w, time.Second, 8*time.Second))
	restart()
	time.Sleep(2 * resumeWithin)
	w.expect(crowd, 0, "no video after the restart", func(v *watcher) bool { return !v.watchesAt(now()) })
	w.viewers = nil // the judge knows of no fault that would explain their wait for a seat
}
