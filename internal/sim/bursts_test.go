package sim

import (
	"time"

	"spillway.example/spillway/internal/sim/simnet"
)

func init() {
	schedules["bitrate-bursts"] = schedule{play: bitrateBursts(9, time.Second), seeds: 12}
	// Here a burst queues for so long that pictures must skip to stay live.
	schedules["bitrate-bursts-tight"] = schedule{play: bitrateBursts(8, 3*time.Second), seeds: 20}
}

// bitrateBursts has a stream with nothing lower to fall to outgrow an edge's --max-mbit for under a second, again and again. Its mean fits with ease.
func bitrateBursts(maxMbit int, longestGap time.Duration) func(*world) {
	return func(w *world) {
		l := twoEdges(stream{frameRate: 30, bitrates: [...]int{380_000, 380_000, 380_000}}, 100*time.Millisecond, simnet.Path{})
		l.edges, l.maxMbit = 1, maxMbit
		w.start(l)
		all := w.arrive(10, 2*time.Second)
		time.Sleep(between(w, 12*time.Second, 12*time.Second+groupLength))
		began, gain := now(), between(w, 3.0, 4.0)
		w.step("the bitrate bursts to %.1f times", gain)
		for range 4 {
			w.sender.gain = gain
			time.Sleep(time.Duration(1.7 / (gain - 1) * float64(time.Second)))
			w.sender.gain = 1
			time.Sleep(4400 * time.Millisecond)
		}
		w.expect(all, 0, "sent away by a passing burst", func(v *watcher) bool { return len(v.sessions) != 1 })
		w.keepPicture(all, since(began), longestGap)
	}
}
