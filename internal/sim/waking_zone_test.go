package sim

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/outlier"
	"spillway.example/spillway/internal/sim/simnet"
)

func init() {
	schedules["zone-wakes-beside-full-links"] = schedule{func(w *world) { zoneWakesBesideFullLinks(w, 0.8) }, 1}
	schedules["zone-wakes-beside-nearly-full-links"] = schedule{func(w *world) { zoneWakesBesideFullLinks(w, 0.85) }, 1}
	provoke("zone-wakes-beside-fuller-links", func(w *world) { zoneWakesBesideFullLinks(w, 0.98) }, `a gap over 400ms`, 30, longGap, `status says`)
}

// zoneWakesBesideFullLinks stops a zone, and wakes it once the others' links are nearly full with its viewers.
// Every session there then needs a backup again, or a pact with other arbiters. None may freeze for that, and all are soon covered.
func zoneWakesBesideFullLinks(w *world, fullness float64) {
	const perEdge, coveredWithin = 60, 2 * budget.RepairWithin
	w.startZones(func(l *layout) {
		l.edges, l.seats, l.sound, l.feedback = 2*zoneCount, 4*perEdge, false, 400*time.Millisecond
		l.stream.bitrates, l.costs = [...]int{32_000, 48_000, 64_000}, measured
		l.zones.delay, l.zones.placed = between(w, 10*time.Millisecond, 45*time.Millisecond), nil
	}).leave() // the primary would later take the stream back from it, which costs frames too
	var crowd audience
	for zone := 1; zone <= zoneCount; zone++ {
		crowd = append(crowd, w.arriveIn(zone, 2*perEdge, 2*time.Second)...)
	}
	for _, v := range crowd {
		v.stock, v.browser = v.id%3 == 1, v.id%6 == 1
	}
	time.Sleep(6 * time.Second)
	var wakes []func()
	for _, s := range w.inZone(w.servers(), 1) {
		wakes = append(wakes, w.pause(s))
	}
	time.Sleep(8 * time.Second)
	survivors := slices.Concat(w.inZone(w.edges, 2), w.inZone(w.edges, 3))
	rates := make([]float64, len(survivors))
	for i, s := range survivors {
		rates[i] = s.machine.Usage().Packets
	}
	time.Sleep(groupLength)
	for i, s := range survivors {
		rates[i] = (s.machine.Usage().Packets - rates[i]) / groupLength.Seconds()
	}
	began := now()
	for _, wake := range wakes {
		wake()
	}
	// The woken nodes first answer the connections that have waited. That costs as much with any audience, and would swamp a link for so few.
	time.Sleep(w.layout.zones.delay + 10*time.Millisecond)
	for i, s := range survivors {
		s.machine.SetPath(simnet.Path{Delay: 500 * time.Microsecond, Packets: rates[i] / fullness, Queue: time.Second})
	}
	time.Sleep(coveredWithin)
	w.keepPicture(crowd, since(began), outlier.Stall)
	for zone := 2; zone <= zoneCount; zone++ {
		if loss := w.forecast(zone); loss.Covered < loss.Viewers*9/10 { // some are on their way home
			w.failf("status says %+v", loss)
		}
	}
}
