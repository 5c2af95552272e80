package sim

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/sim/simnet"
)

func init() {
	schedules["handshake-bursts"] = schedule{play: handshakeBursts, seeds: 6}
	schedules["silent-handshakes"] = schedule{play: silentHandshakes, seeds: 2}
}

// burstyWire loses so many datagrams in a row one way, from a DTLS flight on.
type burstyWire struct {
	dial.Wire
	receiver dial.Receiver
	up       bool
	flight   int // the first that is lost, from 1
	length   int
	checked  func() // if set, it is told of the edge's checks
}

func (b *burstyWire) loses(datagram []byte) bool {
	if transport.Classify(datagram) == transport.KindDTLS {
		b.flight--
	}
	if b.flight > 0 {
		return false
	}
	b.length--
	return b.length >= 0
}

func (b *burstyWire) Send(to transport.Candidate, datagram []byte) {
	if !b.up || !b.loses(datagram) {
		b.Wire.Send(to, datagram)
	}
}

func (b *burstyWire) Receive(now mono.Time, from transport.Candidate, datagram []byte) {
	if request := transport.Classify(datagram) == transport.KindSTUN && datagram[0] == 0; request && b.checked != nil {
		b.checked()
	}
	if b.up || !b.loses(datagram) {
		b.receiver.Receive(now, from, datagram)
	}
}

// through makes a viewer a browser, whose first session has this wire.
func (b *burstyWire) through(v *watcher) {
	v.browser = true
	v.wire = func(open func(dial.Receiver) dial.Wire, receiver dial.Receiver) dial.Wire {
		b.receiver, v.wire = receiver, nil
		b.Wire = open(b)
		return b
	}
}

func startForHandshakes(w *world) {
	l := twoEdges(thin, 100*time.Millisecond, simnet.Path{})
	l.viewerPath = simnet.Path{Delay: between(w, 5*time.Millisecond, 40*time.Millisecond)}
	w.start(l)
}

// handshakeBursts has browsers lose up to 20 datagrams in a row, either way, from each flight of the handshake.
func handshakeBursts(w *world) {
	const longest, flights = 20, 2
	startForHandshakes(w)
	var all audience
	for length := 1; length <= longest; length++ {
		for i := range 2 * flights {
			v := w.arrive(1, 100*time.Millisecond)[0]
			(&burstyWire{up: i < flights, flight: 1 + i%flights, length: length}).through(v)
			all = append(all, v)
			time.Sleep(250 * time.Millisecond)
		}
	}
	time.Sleep(4 * time.Second)
	w.expect(all, 0, "left a healthy edge in the handshake", func(v *watcher) bool { return len(v.sessions) != 1 || len(v.frames) == 0 })
}

// silentHandshakes holds the edges' checks to their bounds: none for a handshake that goes well, and few for a crowd that is not heard.
func silentHandshakes(w *world) {
	startForHandshakes(w)
	checks := 0
	come := func(count, lost int) {
		checks = 0
		for _, v := range w.arrive(count, 500*time.Millisecond) {
			(&burstyWire{up: true, flight: 1, length: lost, checked: func() { checks++ }}).through(v)
		}
		time.Sleep(4 * time.Second)
	}
	if come(20, 0); checks > 0 {
		w.failf("%d checks for viewers that lost nothing", checks)
	}
	if come(1, 1000); checks == 0 || checks > 20 {
		w.failf("%d checks for one silent viewer", checks)
	}
	if come(40, 1000); checks > 2*200 { // each edge has under 2 s for them
		w.failf("%d checks for 40 silent viewers", checks)
	}
}
