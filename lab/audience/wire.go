package audience

import (
	"bytes"
	"net/netip"
	"slices"
	"sync/atomic"

	"github.com/pion/rtp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/rtc/udp"
	"spillway.example/spillway/lab/check"
	"spillway.example/spillway/lab/link"
)

// wire is one session's sockets, behind its viewer's link. It is a dial.Wire to the session.
type wire struct {
	viewer      *Viewer
	receiver    dial.Receiver
	queue       *queue // on the edge's path, or nil
	ipv4, ipv6  *udp.Member
	greeted     bool // it has sent a DTLS datagram
	established bool // it has sent RTCP, so the handshake is done
	closing     bool // the session is over, though its goodbye may still be on the link
	shut        bool // the sockets are closed for good
	overflowed  bool // one of them has lost a datagram
	indexes     check.IndexTap
	unmetered   train

	backups []backup
	holders holders
	session int // its number at the viewer

	edge string              // that granted the session
	peer transport.Candidate // where it last sent to
	tcp  *dial.Sockets
	deaf atomic.Pointer[chan struct{}] // if set, TCP is not read until it is closed
}

func (w *wire) read() {
	var source transport.Candidate
	for _, socket := range [...]*udp.Member{w.ipv4, w.ipv6} {
		if socket != nil {
			socket.Read(func(at mono.Time, from netip.AddrPort, datagram []byte) {
				if from != source.Addr { // copying what has just been written would stall the processor for each packet
					source.Addr = from
				}
				if !w.overflowed && socket.Overflowed() { // the run is void, and the hole is not the server's
					w.overflowed = true
					w.viewer.scribe.Dropped(w.viewer.audience.time(at), check.Drop{Kind: check.Other})
				}
				w.enter(at, &source, datagram)
			})
		}
	}
	w.meter()
}

// train is datagrams of one size that an edge sent together.
type train struct {
	at          mono.Time
	edge        string
	size, count int
}

// meter tells the checker of the latest train. Telling it of each datagram would take its lock and a map's lookup every time.
func (w *wire) meter() {
	if t := &w.unmetered; t.count > 0 {
		w.viewer.scribe.CarriedTrain(w.viewer.audience.time(t.at), t.edge, t.size, t.count)
		t.count = 0
	}
}

// enter puts a datagram that left the server at the given real time on the downlink.
func (w *wire) enter(at mono.Time, from *transport.Candidate, datagram []byte) {
	v, path := w.viewer, &w.viewer.path
	if w.closing || v.stuck {
		return
	}
	if err := w.indexes.Note(from.Addr, datagram); err != nil { // before any cut or loss, since an eavesdropper may be nearer the edge
		v.scribe.ReusedIndex(v.audience.time(at), err)
	}
	edge, queue := w.edgeAt(from.Addr)
	if v.audience.cut(edge, at)&link.Down != 0 {
		if transport.Classify(datagram) == transport.KindRTP {
			var header rtp.Header // SRTP leaves it in the clear
			if _, err := header.Unmarshal(datagram); err == nil {
				v.scribe.CutOff(v.audience.time(at), edge, &header)
			}
		}
		return
	}
	v.worker.oldest = min(v.worker.oldest, at)
	if queue != nil {
		took, passed := queue.pass(at, len(datagram))
		if !passed { // the viewer's own link is not to blame, so this excuses nothing
			return
		}
		at = at.Add(took)
	}
	if pause := at.Sub(path.entered); pause > wheelStep {
		path.pause = pause
		if v.untold {
			v.tick() // the core reacts to one train before the next comes
		}
	}
	path.bytes, path.packets, path.entered = path.bytes+int64(len(datagram)), path.packets+1, max(path.entered, at)
	if v.audience.config.Metered {
		if t := &w.unmetered; t.at != at || t.size != len(datagram) || t.edge != edge {
			w.meter()
			t.at, t.size, t.edge = at, len(datagram), edge
		}
		w.unmetered.count++
	}
	arrival, copies := path.down.Send(path.entered, len(datagram))
	switch {
	case copies == 0:
		v.scribe.Dropped(v.audience.time(at.Add(path.delay)), w.dropped(datagram))
	case path.overtaking:
		for range copies {
			path.held.push(parcel{at: arrival, wire: w, peer: *from, datagram: v.worker.keep(datagram)})
		}
		v.advance(at.Add(path.delay))
	default: // nothing later can arrive sooner
		v.advance(arrival)
		v.clock = max(v.clock, arrival)
		w.hand(from, datagram)
	}
}

func (w *wire) hand(from *transport.Candidate, datagram []byte) {
	w.viewer.untold = true
	if len(w.backups) > 0 && from.Addr != w.holders.source {
		w.noteMigration(from.Addr, datagram)
	}
	w.receiver.Receive(w.viewer.clock, *from, datagram)
}

// Send implements dial.Wire. It puts a datagram on the uplink.
func (w *wire) Send(to transport.Candidate, datagram []byte) {
	v := w.viewer
	if w.closing || w.withholds(datagram) {
		return
	}
	w.peer, w.established = to, w.established || transport.Classify(datagram) == transport.KindRTCP
	arrival, copies := v.path.up.Send(v.clock, len(datagram))
	if copies == 0 {
		v.scribe.Dropped(v.audience.time(v.clock), w.dropped(datagram))
	}
	for range copies {
		v.worker.dispatch(parcel{at: arrival, wire: w, peer: to, datagram: v.worker.keep(datagram)})
	}
}

// Post implements dial.Wire.
func (w *wire) Post(task func(now mono.Time)) { w.viewer.post(task) }

// Close implements dial.Wire. The sockets stay until the uplink is empty.
func (w *wire) Close() {
	v := w.viewer
	if !w.closing {
		w.closing = true
		v.worker.dispatch(parcel{at: v.clock.Add(v.path.delay), wire: w})
		v.wires = slices.DeleteFunc(v.wires, func(other *wire) bool { return other == w })
	}
}

// transmit hands the kernel a parcel that has crossed the uplink.
func (w *wire) transmit(p parcel) {
	v := w.viewer
	edge, queue := w.edgeAt(p.peer.Addr)
	if queue != nil && !p.queued {
		w.enqueue(p, queue)
		return
	}
	if p.datagram == nil {
		w.closeSockets()
		return
	}
	defer v.worker.release(p.datagram)
	switch {
	case w.shut || v.audience.cut(edge, p.at)&link.Up != 0:
	case p.peer.TCP:
		if w.tcp == nil {
			w.tcp = dial.NewSockets(w.fromTCP)
		}
		w.tcp.Send(p.peer, p.datagram)
	default:
		w.sendUDP(p.peer.Addr, p.datagram)
	}
}

// enqueue puts a parcel through the queue on the edge's path. The one that closes the wire waits for all before it.
func (w *wire) enqueue(p parcel, queue *queue) {
	took, passed := 2*queue.longestWait(), true
	if p.datagram != nil {
		took, passed = queue.pass(p.at, len(p.datagram))
	}
	if !passed {
		w.viewer.worker.release(p.datagram)
		return
	}
	p.at, p.queued = p.at.Add(took), true
	w.viewer.worker.dispatch(p)
}

func (w *wire) sendUDP(to netip.AddrPort, datagram []byte) {
	v, socket := w.viewer, &w.ipv4
	if to.Addr().Is6() {
		socket = &w.ipv6
	}
	if *socket == nil {
		var err error
		if *socket, err = v.worker.sockets.Open(to.Addr(), v.spec.Offload, v.seat); err != nil {
			v.worker.unopened++
			v.scribe.Failed(v.clock, err)
			return
		}
	}
	if w.established && !v.scribe.witness && len(w.backups) == 0 { // before Linux 6.14, connecting can lose a packet
		(*socket).Connect(to)
	}
	(*socket).WriteTo(datagram, to)
}

// fromTCP runs on the connection's own goroutine.
func (w *wire) fromTCP(from transport.Candidate, datagram []byte) {
	if deaf := w.deaf.Load(); deaf != nil {
		<-*deaf
	}
	at, kept := mono.Now(), bytes.Clone(datagram)
	w.viewer.worker.post(func() {
		w.viewer.read()
		w.enter(at, &from, kept)
		w.meter()
		w.viewer.tick()
		w.viewer.plan()
	})
}

// rebind gives up the UDP sockets. The next datagram leaves from a new port.
func (w *wire) rebind() {
	for _, socket := range []*udp.Member{w.ipv4, w.ipv6} {
		if socket != nil {
			socket.Close()
		}
	}
	w.ipv4, w.ipv6 = nil, nil
}

func (w *wire) closeSockets() {
	w.rebind()
	w.shut = true
	if w.tcp != nil {
		w.tcp.Close()
	}
	if deaf := w.deaf.Load(); deaf != nil {
		close(*deaf)
	}
}
