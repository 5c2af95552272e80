package sim

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/transport"
)

// These schedules check the layer on which a session goes on, if its next edge cannot measure the viewer's link.

func init() {
	schedules["hand-over-unmeasured"] = schedule{handOverWithoutTransportCC, 4}
	schedules["migrate-below-on-a-thin-link"] = schedule{interimEdgeMeetsAThinLink, 4}
}

func (w *world) expectLayer(crowd audience, began time.Duration, layer uint8) {
	w.expect(crowd, 0, "did not stay on its layer", func(v *watcher) bool {
		return !v.watchesAt(now()) || slices.ContainsFunc(v.framesIn(since(began)), func(f shown) bool { return f.layer != layer })
	})
}

func handOverWithoutTransportCC(w *world) {
	w.startMigrating(2, func(l *layout) { l.deaf = false })
	crowd := w.arrive(4, time.Second)
	for _, v := range crowd {
		v.stock, v.unnumbered, v.query = true, true, "?edge=edge-1"
	}
	time.Sleep(between(w, 9*time.Second, 9*time.Second+groupLength))
	w.awaitKeyframe(crowd[0])
	time.Sleep(groupLength - 300*time.Millisecond)
	began := now()
	w.drain(w.edges[0])
	time.Sleep(resumeWithin)
	w.expectLayer(crowd, began, media.MaxLayers-1)
}

func interimEdgeMeetsAThinLink(w *world) {
	w.startMigrating(2, func(l *layout) { l.stream.bitrates = [...]int{200_000, 700_000, 2_500_000} })
	w.leave(w.arrive(1, 0)) // the first viewer is a witness, whose link must lose nothing
	crowd := w.arrive(2, time.Second)
	for _, v := range crowd {
		v.stock, v.query = true, "?edge=edge-1"
		v.wire = func(open func(dial.Receiver) dial.Wire, receiver dial.Receiver) dial.Wire {
			return open(&thinLink{Receiver: receiver, viewer: v})
		}
	}
	time.Sleep(4 * time.Second)
	w.drain(w.edges[0])()
	time.Sleep(between(w, 8*time.Second, 12*time.Second))
	began := now()
	w.kill(w.edges[1])
	time.Sleep(15 * time.Second)
	w.expectLayer(crowd, began+2*resumeWithin, 1)
}

// thinLink brings a viewer 1.5 Mbit/s, through a queue of 200 ms.
type thinLink struct {
	dial.Receiver
	viewer    *watcher
	busyUntil mono.Time
}

func (l *thinLink) Receive(at mono.Time, from transport.Candidate, datagram []byte) {
	if l.busyUntil.Sub(at) > 200*time.Millisecond {
		return
	}
	l.busyUntil, datagram = max(l.busyUntil, at).Add(time.Duration(len(datagram))*8*time.Second/1_500_000), slices.Clone(datagram)
	l.viewer.world.network.At(l.busyUntil, func() { l.viewer.do(func(now mono.Time) { l.Receiver.Receive(now, from, datagram) }) })
}
