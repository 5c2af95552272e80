package sim

import (
	"time"

	"spillway.example/spillway/internal/sim/simnet"
)

func init() { schedules["narrow-backup"] = schedule{narrowBackup, 4} }

// narrowBackup kills one of two edges for 2 s. The other backs up all its sessions, on a path that is short of packets
// and does not say so. Both audiences together would take about all of that path on the lowest layer.
func narrowBackup(w *world) {
	packets := between(w, 4000, 8000)
	l := twoEdges(thin, 400*time.Millisecond, simnet.Path{Packets: float64(packets), Queue: 20 * time.Millisecond})
	l.relays, l.seats, l.maxMbit = 2, 1750, packets*105/23_000
	w.start(l)
	w.arrive(int(float64(packets)*between(w, 0.055, 0.061)), 6*time.Second)
	time.Sleep(between(w, 10*time.Second, 10*time.Second+groupLength))
	_, others := w.viewers.watchingAt(now()).split(w.edges[0])
	killed := now()
	restart := w.kill(w.edges[0])
	time.Sleep(2 * time.Second)
	restart()
	time.Sleep(10 * time.Second)
	w.keepPicture(others, since(killed), freeze)
	w.expect(others, 0.01, "left a healthy edge", func(v *watcher) bool { return v.offersIn(since(killed)) > 0 })
}
