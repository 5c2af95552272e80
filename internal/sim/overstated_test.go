package sim

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/control/signal"
)

func init() {
	schedules["overstated-crowd"] = schedule{overstatedCrowd, 5}
}

// overstatedCrowd brings a crowd to an edge that was told of a wider path than it has, so that it must learn the limit.
// Video may freeze while it does, but "full" must still be true.
func overstatedCrowd(w *world) {
	l, fits := w.statedLayout(1)
	excess := between(w, 1.15, 1.6)
	l.maxMbit, l.maxPackets = int(excess*float64(l.maxMbit)), int(excess*float64(l.maxPackets))
	l.path.Burst = 0
	w.start(l)
	w.arrive(int(fits*between(w, 0.4, 0.6)), 5*time.Second)
	time.Sleep(between(w, 7*time.Second, 7*time.Second+groupLength))
	w.arrive(int(fits), between(w, time.Second, 5*time.Second))
	time.Sleep(20 * time.Second)
	w.expect(w.viewers, 0, `P4: told "full" although the path had carried clearly more`, func(v *watcher) bool {
		return slices.ContainsFunc(v.setbacks, func(s setback) bool { return s.reason == string(signal.Full) && !w.pathWasFull(s.at) })
	})
}

// pathWasFull applies the lab's rule to the first edge: in some second around a time, one more viewer would have
// taken its path to 90% of the most that it had carried, and that was at least 75% of its limit.
func (w *world) pathWasFull(at time.Duration) bool {
	var most, lately float64
	for _, s := range w.seconds {
		e := s.edges[0]
		if s.at > at+2*time.Second {
			break
		}
		if most = max(most, e.bits, e.packets); s.at > at-3*time.Second {
			lately = max(lately, max(e.bits, e.packets)*(1+1/float64(max(e.seated, 1))))
		}
	}
	return most >= 0.75 && lately >= 0.9*most
}
