package sim

import (
	"flag"
	"slices"
	"time"

	"spillway.example/spillway/internal/node"
)

var fleetSize = flag.Int("nodes", 120, "the size of the fleet in the schedule large-start")

func init() {
	schedules["large-start"] = schedule{func(w *world) { largeFleetStartsCold(*fleetSize)(w) }, 1}
}

// largeFleetStartsCold starts every node of a new fleet in three zones at once. Each must soon know all the others, be ready and take tokens.
func largeFleetStartsCold(nodes int) func(*world) {
	const within = 30 * time.Second
	return func(w *world) {
		w.keepDisks(func(config *node.Config) { config.Public, config.Voters = false, config.Join })
		l, _ := w.smallLayout(seats, 0)
		l.origins, l.relays, l.doors, l.thinning = zoneCount, max(2*zoneCount, nodes/50), nodes/10, 1
		l.edges, l.zones = nodes-l.origins-l.relays-l.doors, zoning{count: zoneCount, delay: between(w, time.Millisecond, 50*time.Millisecond)}
		w.start(l)
		for _, stage := range []struct {
			what    string
			reached func(*server) bool
		}{
			{"know the whole fleet", func(s *server) bool { return s.node.Members() == nodes }},
			{"are ready", w.isReady},
			{"take tokens", func(s *server) bool { return s.role == "edge" || w.accepts(s, "bob") }},
		} {
			behind := w.servers()
			for ; now() < within; time.Sleep(time.Second / 2) {
				if behind = w.thoseThatFail(behind, stage.reached); len(behind) == 0 {
					break
				}
			}
			if w.step("all but %d %s", len(behind), stage.what); len(behind) > 0 {
				w.failf("after %v, all but %d nodes %s; %s is among those", now(), len(behind), stage.what, behind[0].name)
			}
		}
	}
}

// thoseThatFail tries all the servers at once.
func (w *world) thoseThatFail(servers []*server, passes func(*server) bool) (failed []*server) {
	results := make(chan *server)
	for _, s := range servers {
		go func() {
			if passes(s) {
				s = nil
			}
			results <- s
		}()
	}
	for range servers {
		failed = append(failed, <-results)
	}
	return slices.DeleteFunc(failed, func(s *server) bool { return s == nil })
}
