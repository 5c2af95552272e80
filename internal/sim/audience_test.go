package sim

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/node"
	counts "spillway.example/spillway/internal/ops/audience"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/sim/simnet"
	"spillway.example/spillway/lab/link"
)

func init() {
	schedules["counts-through-failovers"] = schedule{countsThroughFailovers, 20}
	schedules["counts-when-full"] = schedule{countsWhenFull, 20}
	schedules["layers-explained"] = schedule{layersExplained, 20}
	schedules["counts-end-with-the-broadcast"] = schedule{countsEndWithTheBroadcast, 6}
	schedules["counts-through-a-senders-stall"] = schedule{countsThroughASendersStall, 6}
	schedules["counts-as-an-edge-wakes"] = schedule{countsAsAnEdgeWakes, 10}
	schedules["status-of-a-full-link"] = schedule{statusOfAFullLink, 6}
	schedules["line-of-a-narrowed-link"] = schedule{lineOfANarrowedLink, 6}
}

func (w *world) token(holder string, action token.Action) string {
	return must(token.SignFor(w.ring, holder, token.Scope{Action: action, Broadcast: token.AnyBroadcast}, time.Now().Add(time.Hour)))
}

// operator returns a client of a node's admin listener.
func (w *world) operator(s *server) status.Client {
	return status.Client{URL: s.at(adminPort), Token: w.token("", token.Admin), HTTP: httpClient(w.newClient(simnet.Path{Delay: time.Millisecond}))}
}

// newDirectory returns an empty one. Other runs share the working directory, and draw the same random names.
func newDirectory() string {
	own := filepath.Join("disks", fmt.Sprintf("%08d", os.Getpid()))
	directories++
	path := filepath.Join(own, fmt.Sprint(directories))
	return must(path, errors.Join(os.RemoveAll(path), os.MkdirAll(path, 0o700)))
}

var directories int

func (w *world) expectCount(what string, counted, recorded, slack float64) {
	if math.Abs(counted-recorded) > slack {
		w.failf("at %v the fleet counts %.1f %s, and the viewers recorded %.1f", now(), counted, what, recorded)
	}
}

// expectCounts holds the fleet's figures to the viewers' own records.
func (w *world) expectCounts(peak int, slack time.Duration) counts.Broadcast {
	var sessions, refusals int
	var watched time.Duration
	for _, v := range w.viewers {
		sessions, watched = sessions+len(v.sessions), watched+v.watched()
		refusals += len(slices.DeleteFunc(slices.Clone(v.setbacks), func(s setback) bool { return s.reason != string(signal.Full) }))
	}
	figures := must(w.operator(oneOf(w, w.servers()...)).Broadcast(context.Background(), broadcast))
	w.expectCount("viewers", float64(figures.Viewers), float64(len(w.viewers.watchingAt(now()))), 0)
	w.expectCount("at the peak", float64(figures.Peak), float64(peak), 0)
	w.expectCount("sessions", float64(figures.Sessions), float64(sessions), 0)
	w.expectCount("refusals", float64(figures.Refusals[signal.Full]), float64(refusals), 0)
	w.expectCount("seconds watched", figures.WatchSeconds, watched.Seconds(), slack.Seconds())
	return figures
}

func (r *record) watched() time.Duration {
	if len(r.frames) == 0 {
		return 0
	}
	return min(r.left, now()) - r.frames[0].at
}

// countsThroughFailovers fails an edge, and then restarts each origin, so that no process has seen the whole broadcast.
func countsThroughFailovers(w *world) {
	logs := map[*server][]string{}
	w.configure = func(s *server, config *node.Config) {
		config.SessionLog = filepath.Join(newDirectory(), "sessions")
		logs[s] = append(logs[s], config.SessionLog)
	}
	w.startMigrating(3, func(l *layout) { l.origins, l.relays, l.deaf = 2, 1, false })
	crowd := w.seatMixed(between(w, 9, 15))
	w.leave(crowd[:3])
	time.Sleep(2 * time.Second)
	edge := w.edge(crowd[3].edgeAt(now()))
	kill := func(s *server) func() { // the goroutines of a killed node go on, and must write no more
		log := logs[s][0]
		logs[s][0] = must(log+".killed", os.Rename(log, log+".killed"))
		return w.kill(s)
	}
	mend := oneOf(w, kill, kill, w.pause, w.drain, func(s *server) func() { return w.cut(s, everyone) })(edge)
	time.Sleep(between(w, 2*time.Second, 5*time.Second))
	mend()
	for _, origin := range w.origins {
		time.Sleep(5 * time.Second)
		w.expectCounts(len(crowd), time.Duration(len(crowd))*2*time.Second)
		w.drain(origin)()
	}
	time.Sleep(5 * time.Second)
	w.leave(crowd)
	time.Sleep(10 * time.Second)
	// Edges look at their viewers twice a second. Each viewer of the edge that failed may have lost a round of counting, and the time that its migration took.
	moved := crowd.count(func(v *watcher) bool { return len(v.migrations)+len(v.sessions) > 1 })
	w.expectCounts(len(crowd), time.Duration(moved)*2*time.Second+time.Duration(len(crowd))*200*time.Millisecond)
	var text []byte
	for _, edge := range w.edges {
		for _, log := range logs[edge] {
			text = append(text, must(os.ReadFile(log))...)
		}
	}
	w.expectLines(text, moved)
}

// expectLines holds the session logs to the viewers' records.
func (w *world) expectLines(text []byte, moved int) {
	var logged, recorded struct{ sessions, migrations, seconds float64 }
	distinct := map[string]bool{}
	for line := range bytes.Lines(text) {
		var session counts.Session
		distinct[must(&session, json.Unmarshal(line, &session)).ID] = true
		logged.sessions, logged.migrations, logged.seconds = logged.sessions+1, logged.migrations+float64(session.Migrations), logged.seconds+session.WatchSeconds
		w.log.Info(string(line))
	}
	for _, v := range w.viewers {
		recorded.sessions += float64(len(v.sessions))
		recorded.migrations += float64(len(v.migrations))
		recorded.seconds += v.watched().Seconds()
	}
	w.expectCount("lines", logged.sessions, recorded.sessions, 0)
	w.expectCount("sessions in its lines", float64(len(distinct)), recorded.sessions, 0)
	w.expectCount("migrations in its lines", logged.migrations, recorded.migrations, 0)
	w.expectCount("seconds in its lines", logged.seconds, recorded.seconds, float64(moved)+0.2*recorded.sessions)
}

// countsWhenFull overfills a lone edge.
func countsWhenFull(w *world) {
	l, capacity := w.smallLayout(seats, 1)
	l.thinning, l.viewerPath.Loss = 1, 0
	w.start(l)
	seated := w.arrive(capacity, time.Second)
	time.Sleep(4 * time.Second)
	refused := w.arrive(between(w, 1, 5), time.Second)
	time.Sleep(1500 * time.Millisecond)
	w.leave(refused)
	time.Sleep(8 * time.Second)
	figures := w.expectCounts(capacity, time.Duration(capacity)*1500*time.Millisecond)
	var layers [len(figures.Layers)]int
	var slowest time.Duration
	for _, v := range seated {
		layers[v.frames[len(v.frames)-1].layer]++
		slowest = max(slowest, v.frames[0].at-v.came)
	}
	if figures.Layers != layers || figures.OnBest != layers[2] || figures.Freezes > 0 || figures.FirstFrameMS.P50 <= 0 || figures.FirstFrameMS.P50 > 1000*slowest.Seconds() {
		w.failf("the fleet says %+v of viewers on the layers %v, who waited up to %v", figures, layers, slowest)
	}
}

// layersExplained has more viewers than the edge can give the best layer.
func layersExplained(w *world) {
	crowd := w.arrive(w.startSmall(statedBits, 1)*3/2, 4*time.Second)
	time.Sleep(15 * time.Second)
	given := map[counts.Why]int{}
	for _, session := range must(w.operator(w.origins[0]).Sessions(context.Background(), "", broadcast)).Sessions {
		given[session.Streams[0].Why]++
	}
	lowered := crowd.watchingAt(now()).count(func(v *watcher) bool { return v.frames[len(v.frames)-1].layer < 2 })
	if 2*(given[counts.EdgeLoad]+given[counts.Switching]) <= lowered {
		w.failf("%d viewers lack the best layer, and the edge explains %v", lowered, given)
	}
}

// countsEndWithTheBroadcast has viewers stay connected after the last sender has left, through their edge's death, and until the next sender.
func countsEndWithTheBroadcast(w *world) {
	w.startMigrating(3, w.withSpares)
	crowd := w.seatOn(w.edges[0], between(w, 1, 6))
	figures := func() counts.Broadcast {
		return must(w.operator(w.origins[0]).Broadcast(context.Background(), broadcast))
	}
	left := now()
	w.sender.leave()
	time.Sleep(8 * time.Second)
	ended := figures()
	w.kill(w.edges[0])
	time.Sleep(between(w, 5*time.Second, 20*time.Second))
	w.expectCount("viewers of an ended broadcast", float64(figures().Viewers), 0, 0)
	w.expectCount("seconds watched", figures().WatchSeconds, ended.WatchSeconds, 0)
	w.skipped = now() - left
	w.publish("")
	time.Sleep(resumeWithin)
	w.expectCount("viewers", float64(figures().Viewers), float64(len(crowd)), 0)
	w.expectCount("sessions", float64(figures().Sessions), float64(len(crowd)), 0)
}

// countsThroughASendersStall has a sender fall silent, and then deliver all that it has held back. No viewer is to blame for that.
func countsThroughASendersStall(w *world) {
	w.startMigrating(1)
	crowd, stall := w.seatOn(w.edges[0], between(w, 1, 4)), between(w, 2*time.Second, 5*time.Second)
	time.Sleep(3 * time.Second)
	w.sender.machine.Hold(stall, 0)
	time.Sleep(stall + 2*resumeWithin)
	figures := must(w.operator(w.origins[0]).Broadcast(context.Background(), broadcast))
	w.expectCount("viewers", float64(figures.Viewers), float64(len(crowd)), 0)
	w.expectCount("freezes", float64(figures.Freezes), 0, 0)
	w.viewers = nil // the promises do not hold behind such a sender
}

// countsAsAnEdgeWakes has a paused edge find the operator's question waiting, and yet to learn that its sessions have migrated.
func countsAsAnEdgeWakes(w *world) {
	w.startMigrating(3)
	crowd, operator := w.seatOn(w.edges[0], between(w, 2, 8)), w.operator(w.origins[0])
	resume := w.pause(w.edges[0])
	time.Sleep(between(w, 1500*time.Millisecond, 4*time.Second))
	time.AfterFunc(between(w, 10*time.Millisecond, 200*time.Millisecond), resume)
	for range 10 {
		w.expectCount("viewers in its status", float64(must(operator.Fleet(context.Background())).Totals.Viewers), float64(len(crowd)), 0)
	}
	time.Sleep(2 * time.Second)
}

// statusOfAFullLink has more viewers come than a stated link carries, at an edge with seats for all.
func statusOfAFullLink(w *world) {
	crowd := w.arrive(w.startSmall(statedBits, 1)*between(w, 5, 8), 4*time.Second)
	time.Sleep(15 * time.Second)
	view, seated := must(w.operator(w.origins[0]).Fleet(context.Background())), float64(len(crowd.watchingAt(now())))
	if view.Totals.Refusals[signal.Full] == 0 || view.Nodes[len(view.Nodes)-1].Full == "" {
		w.failf("the edge is not shown as full: %+v", view.Nodes)
	}
	w.expectCount("seats in service", float64(view.Totals.InService()), seated, seated/10)
}

// lineOfANarrowedLink has one of two viewers' links narrow for a while, long before both leave.
func lineOfANarrowedLink(w *world) {
	log := filepath.Join(newDirectory(), "sessions")
	w.configure = func(_ *server, config *node.Config) { config.SessionLog = log }
	w.startMigrating(1, func(l *layout) {
		l.stream = stream{frameRate: 30, bitrates: [...]int{300_000, 1_000_000, 2_500_000}}
		l.sound, l.feedback, l.deaf = false, 100*time.Millisecond, false
	})
	crowd := w.arrive(2, time.Second)
	poor, lasting := crowd[1], between(w, 10*time.Second, 30*time.Second) // the first is a witness, which may lose nothing
	poor.stock, poor.browser, crowd[0].browser = true, true, true
	mile := poor.behind(link.Settings{})
	time.Sleep(10 * time.Second)
	mile.set(link.Settings{Rate: link.Rate(between(w, 450, 900)) * link.Kbit, Queue: 200 * time.Millisecond})
	time.Sleep(lasting)
	mile.set(link.Settings{})
	time.Sleep(time.Minute)
	w.leave(crowd)
	time.Sleep(5 * time.Second)
	for line := range bytes.Lines(must(os.ReadFile(log))) {
		var s counts.Session
		limited := must(&s, json.Unmarshal(line, &s)).LimitedSeconds[counts.ThinLink]
		overflowed := mile.down.Counters().Overflowed // a queue may take all that was too much
		told := s.Streams[0].Why == counts.ThinLink && (s.Loss > 0) == (overflowed > 0) && s.Freezes > 0 && limited > lasting.Seconds()/2
		spared := s.Streams[0].Why == counts.Best && s.Loss == 0 && s.Freezes == 0 && limited == 0
		if isPoor := strings.HasPrefix(s.Address, poor.machine.Addr().String()+":"); isPoor && !told || !isPoor && !spared {
			w.failf("after %v on a narrow link at %v that dropped %d packets, a line says %s", lasting, poor.machine.Addr(), overflowed, line)
		}
		w.log.Info(string(line))
	}
	w.viewers = crowd[:1] // the promises do not hold on the other's link
}
