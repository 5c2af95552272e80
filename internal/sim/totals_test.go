package sim

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"time"

	"spillway.example/spillway/internal/node"
	counts "spillway.example/spillway/internal/ops/audience"
	"spillway.example/spillway/internal/ops/status"
)

func init() {
	schedules["totals-through-restarts"] = schedule{totalsThroughRestarts, 10}
	schedules["totals-of-a-joining-crowd"] = schedule{totalsOfAJoiningCrowd, 10}
	schedules["lines-after-a-death"] = schedule{linesAfterADeath, 10}
}

// totalsThroughRestarts has crowds come and go while an origin is paused or cut off. After each, nodes restart in any order,
// each as soon as the last is ready. The fleet's figures must then equal the viewers' own.
func totalsThroughRestarts(w *world) {
	// A round waits for a silent node, and origins then copy from each other. Only a killed node needs that time: a drain hands over.
	const copied = 8 * time.Second
	w.startMigrating(between(w, 2, 3), func(l *layout) { l.origins, l.relays, l.deaf = between(w, 2, 4), 1, false })
	peak := 0
	for range 3 {
		spare := func(*server) func() { return func() {} }
		mend := oneOf(w, spare, w.pause, func(s *server) func() { return w.cut(s, everyone) })(oneOf(w, w.origins...))
		time.Sleep(between(w, 6*time.Second, 12*time.Second))
		crowd := w.arrive(between(w, 2, 8), time.Second)
		for deadline := now() + time.Minute; len(crowd.watchingAt(now())) < len(crowd) && now() < deadline; {
			time.Sleep(time.Second)
		}
		time.Sleep(copied)
		w.leave(crowd)
		peak = max(peak, len(crowd))
		w.drain(oneOf(w, w.edges...))()
		mend()
		w.awaitFleet()
		for left := w.servers(); len(left) > 0; w.awaitFleet() {
			next := oneOf(w, left...)
			if left = slices.DeleteFunc(left, func(s *server) bool { return s == next }); oneOf(w, true, false, false, false) {
				time.Sleep(copied)
				w.kill(next)()
			} else {
				w.drain(next)()
			}
		}
		time.Sleep(copied)
		w.expectCounts(peak, time.Duration(len(w.viewers))*1500*time.Millisecond)
	}
}

// totalsOfAJoiningCrowd takes an edge away when rounds have read some of its sessions, and not the others. Each must count once.
func totalsOfAJoiningCrowd(w *world) {
	w.startMigrating(3)
	crowd := w.arrive(16, 2*time.Second)
	for _, v := range crowd {
		v.stock, v.browser, v.query = true, true, "?edge="+w.edges[0].name
	}
	for until := now() + 2*startWithin; crowd.count(hasConnected) < len(crowd) && now() < until; {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(oneOf(w, 0, between(w, 0, time.Second)))
	mend := oneOf(w, w.kill, w.silence, w.drain)(w.edges[0])
	time.Sleep(between(w, time.Second, resumeWithin))
	mend()
	time.Sleep(2 * resumeWithin)
	figures := must(w.operator(w.origins[0]).Broadcast(context.Background(), broadcast))
	w.expectCount("sessions", float64(figures.Sessions), float64(len(crowd)), 0)
}

// awaitFleet returns once every node is ready and knows all the others.
func (w *world) awaitFleet() {
	deadline := now() + time.Minute
	for _, s := range w.servers() {
		for operator := w.operator(s); ; time.Sleep(20 * time.Millisecond) {
			if self, _ := operator.Self(context.Background()); self.State == status.Ready && self.Members == len(w.servers()) {
				break
			}
			if now() > deadline {
				w.failf("at %v %s is not ready, or lacks members", now(), s.name)
				return
			}
		}
	}
}

// linesAfterADeath kills an edge whose stream is so thin that no session has needed a new lease. The lines must be whole all the same.
func linesAfterADeath(w *world) {
	logs := map[*server]string{}
	w.configure = func(s *server, config *node.Config) {
		config.SessionLog = filepath.Join(newDirectory(), "sessions")
		logs[s] = config.SessionLog
	}
	w.startMigrating(2, func(l *layout) { l.sound, l.thinning, l.deaf = false, 10, false })
	crowd := w.seatMixed(10)
	time.Sleep(between(w, time.Second, 15*time.Second))
	dead := w.edge(crowd[0].edgeAt(now()))
	w.kill(dead)
	delete(logs, dead)
	time.Sleep(5 * time.Second)
	w.leave(crowd)
	time.Sleep(10 * time.Second)
	migrated := 0
	for _, log := range logs {
		for line := range bytes.Lines(must(os.ReadFile(log))) {
			var s counts.Session
			migrated += must(&s, json.Unmarshal(line, &s)).Migrations
			if layers := s.LayerSeconds; s.FirstFrameMS == 0 || s.WatchSeconds-layers[0]-layers[1]-layers[2] > 2*groupLength.Seconds() {
				w.failf("a line lacks its first frame or its layers: %s", line)
			}
		}
	}
	if migrated == 0 && !*noMigration {
		w.failf("no session has migrated")
	}
}
