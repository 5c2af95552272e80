package sim

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/sim/simnet"
)

func init() { schedules["surge-during-a-takeover"] = schedule{surgeDuringATakeover, 3} }

// surgeDuringATakeover kills one of two edges while newcomers arrive. Each is about half busy, mostly with sends.
// The survivor has room for everybody, because it makes fewer sends for each viewer as it fills.
func surgeDuringATakeover(w *world) {
	l := twoEdges(stream{frameRate: 60, bitrates: [...]int{100_000, 200_000, 400_000}}, between(w, 200*time.Millisecond, 250*time.Millisecond), simnet.Path{})
	l.doors, l.maxMbit, l.thinning = 1, 50_000, between(w, 4.0, 6)
	l.costs = simnet.Costs{Send: measured.Send, Kilobyte: between[time.Duration](w, 15, 45) * measured.Kilobyte}
	w.start(l)
	each := l.thinning * (63*l.costs.Send.Seconds() + 55*l.costs.Kilobyte.Seconds())
	first := w.arrive(int(2*between(w, 0.45, 0.58)/each), 3*time.Second)
	time.Sleep(between(w, 13*time.Second, 13*time.Second+groupLength))
	w.kill(w.edges[0])
	newcomers := w.arrive(len(first)/6, 2*time.Second)
	time.Sleep(5 * time.Second)
	w.expect(newcomers, 0, "refused although there was room", func(v *watcher) bool {
		return slices.ContainsFunc(v.setbacks, func(s setback) bool { return s.reason != "" })
	})
}
