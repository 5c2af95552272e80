package sim

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"time"

	"spillway.example/spillway/internal/node"
	"spillway.example/spillway/internal/sim/simnet"
)

func init() {
	schedules["migrate-far-from-the-origins"] = schedule{migrateFarFromTheOrigins, 10}
	schedules["migrate-far-from-all-arbiters"] = schedule{migrateFarFromAllArbiters, 10}
	schedules["lines-without-a-lease"] = schedule{linesWithoutALease, 10}
}

// startFarFromOrigins puts three edges, their viewers and some relays 300 to 600 ms from three origins. It returns the first edge's viewers.
func (w *world) startFarFromOrigins(relays int) (crowd audience, roundTrip time.Duration) {
	roundTrip = between(w, 300*time.Millisecond, 600*time.Millisecond)
	isOrigin := func(m *simnet.Machine) bool {
		return slices.ContainsFunc(w.origins, func(s *server) bool { return s.addr == m.Addr() })
	}
	w.network.Distance = func(from, to *simnet.Machine) (time.Duration, float64) {
		if isOrigin(from) != isOrigin(to) && from.Addr().As4()[0] == to.Addr().As4()[0] {
			return roundTrip / 2, 0
		}
		return 0, 0
	}
	w.startMigrating(3, func(l *layout) { l.origins, l.relays, l.deaf = 3, relays, false })
	time.Sleep(20 * time.Second)
	crowd, rest := w.seatMixed(18).split(w.edges[0])
	w.leave(rest)
	time.Sleep(between(w, time.Second, 2*time.Second))
	return crowd, roundTrip
}

// migrateFarFromTheOrigins kills a backup and then the owner. Nearby nodes decide both as fast as in any fleet.
// The backup still skips the frames that were on their way, since the owner may have had them sooner.
func migrateFarFromTheOrigins(w *world) {
	crowd, roundTrip := w.startFarFromOrigins(between(w, 2, 3))
	began := now()
	w.kill(w.edges[1])
	time.Sleep(5 * time.Second)
	w.expectGaps(crowd, began, bystanderGap, bystanderGap)
	w.kill(w.edges[0])
	time.Sleep(5 * time.Second)
	w.expectMigrations(crowd, began, 1)
	w.expectGaps(crowd, began, videoGap+roundTrip, audioGap+roundTrip)
}

// migrateFarFromAllArbiters kills a backup. The owner must wait for the verdict, however far that has to come.
func migrateFarFromAllArbiters(w *world) {
	crowd, _ := w.startFarFromOrigins(0)
	began := now()
	w.kill(w.edges[1])
	time.Sleep(8 * time.Second)
	w.expectGaps(crowd, began, resumeWithin, resumeWithin)
}

// linesWithoutALease has viewers leave while their edge's lease has lapsed. Whoever then wins the pact, each session gets one line.
func linesWithoutALease(w *world) {
	var logs []string
	w.configure = func(_ *server, config *node.Config) {
		config.SessionLog = filepath.Join(newDirectory(), "sessions")
		logs = append(logs, config.SessionLog)
	}
	w.startMigrating(3)
	crowd := w.seatMixed(12)
	resume := w.pause(w.edge(crowd[0].edgeAt(now())))
	time.Sleep(100 * time.Millisecond)
	w.leave(crowd)
	time.Sleep(oneOf(w, 300*time.Millisecond, 450*time.Millisecond, 2*time.Second))
	resume()
	time.Sleep(45 * time.Second)
	var text []byte
	for _, log := range logs[len(w.origins):] {
		text = append(text, must(os.ReadFile(log))...)
	}
	w.expectCount("lines", float64(bytes.Count(text, []byte("\n"))), float64(len(crowd)), 0)
}
