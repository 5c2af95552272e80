package sim

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

func init() {
	schedules["layers-apart"] = schedule{play: layersApart, seeds: 60}
	schedules["sender-path-stalls"] = schedule{play: senderPathStalls, seeds: 30}
}

// restless has each of a crowd change its layer, or ask for a keyframe, every second or two for a time.
func (w *world) restless(crowd audience, length time.Duration) {
	for _, v := range crowd {
		for at := between(w, 0, 2*time.Second); at < length; at += between(w, 500*time.Millisecond, 3*time.Second) {
			layers, asks := []int{between(w, 0, media.MaxLayers-1)}, between(w, 0, 3) == 0
			w.network.After(at, func() {
				v.do(func(now mono.Time) {
					if asks {
						v.core.AskKeyframes(now)
						return
					}
					must(0, v.core.Want(now, must(v.core.Target().WithLayers(layers)).Wishes(), nil))
				})
			})
		}
	}
}

// layersApart has one layer late, misreported, stalled or paused, while viewers change layers and an edge may die.
func layersApart(w *world) {
	l, _ := w.smallLayout(seats, 2)
	layer := between(w, 0, media.MaxLayers-1)
	odd, frames := &l.encoders[layer], func(least, most int) time.Duration {
		return time.Duration(between(w, least, most)) * l.stream.interval()
	}
	trouble := func(*encoder) {}
	switch between(w, 0, 5) {
	case 0:
		odd.lag = frames(1, 7)
	case 1:
		odd.lag = frames(1, 5)
		odd.reportError = odd.lag
	case 2:
		for i := range l.encoders {
			l.encoders[i].firstTimestamp = new(uint32(1))
		}
		odd.begins = frames(4, 12)
	case 3:
		odd.noReports = true
		trouble = func(e *encoder) { e.offTill, e.stopsClock = now()+frames(2, 8), true }
	case 4:
		trouble = func(e *encoder) { e.offTill = now() + frames(2, 40) }
	case 5:
		trouble = func(e *encoder) { e.stalledTill = now() + frames(2, 40) }
	}
	w.start(l)
	crowd := w.seat(8, 1)
	w.restless(crowd, 12*time.Second)
	time.Sleep(between(w, time.Second, 3*time.Second))
	w.step("layer %d has its trouble", layer)
	trouble(&w.sender.encoders[layer])
	if time.Sleep(between(w, 0, 4*time.Second)); between(w, 0, 2) == 0 {
		oneOf(w, w.kill, w.drain)(w.edges[0])
	}
	time.Sleep(10 * time.Second)
	w.await(crowd, longestStall, "no picture after the trouble")
}

// senderPathStalls holds the sender's packets up, one way or both, while viewers want keyframes. It is too briefly for it to leave.
func senderPathStalls(w *world) {
	l, _ := w.smallLayout(seats, 1)
	l.deaf = oneOf(w, false, true)
	w.start(l)
	w.restless(w.seat(8, 1), 20*time.Second)
	for range 16 {
		time.Sleep(between(w, 700*time.Millisecond, time.Second))
		stall := between(w, 250*time.Millisecond, 450*time.Millisecond)
		out, in := oneOf(w, 0, stall), oneOf(w, 0, stall, stall)
		w.step("the sender's path holds packets for %v up and %v down", out, in)
		w.sender.machine.Hold(out, in)
	}
}
