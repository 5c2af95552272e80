package sim

import (
	"net/netip"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/lease"
)

func init() {
	schedules["migrate-past-a-lapsed-standby"] = schedule{edgeDiesAsStandbysLapse(lease.RenewInterval/2, lease.RenewInterval), 8}
	addKnownIssue("an-edge-dies-as-it-hears-of-a-lapse", edgeDiesAsStandbysLapse(5*time.Millisecond, 8*time.Millisecond), `was lost although one backup`)
}

// edgeDiesAsStandbysLapse has half of a crowd unable to reach one backup, which gives each of those sessions up after 4 s.
// Their edge dies in the middle of that, within the given times after a renewal.
func edgeDiesAsStandbysLapse(least, most time.Duration) func(*world) {
	return func(w *world) {
		w.startMigrating(3)
		crowd := w.arrive(48, time.Second)
		for _, v := range crowd {
			v.stock, v.browser, v.query = true, true, "?edge="+w.edges[0].name
		}
		w.network.Dropped = func(from, to netip.AddrPort) bool {
			return to == netip.AddrPortFrom(w.edges[1].addr, mediaPort) &&
				slices.ContainsFunc(crowd, func(v *watcher) bool { return v.id%2 == 0 && v.machine != nil && v.machine.Addr() == from.Addr() })
		}
		time.Sleep(4700 * time.Millisecond)
		time.Sleep(mono.Now().NextBeat(lease.RenewInterval).Sub(mono.Now()) + between(w, least, most))
		w.kill(w.edges[0])
		time.Sleep(resumeWithin)
		w.expect(crowd, 0, "was lost although one backup reached it", func(v *watcher) bool { return !v.watchesAt(now()) })
	}
}
