package simnet

import (
	"net/netip"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/rtc/transport"
)

// wire is a dial.Wire on a simulated machine. It has no TCP.
type wire struct {
	socket *Socket
	post   func(func(now mono.Time))
}

// Wire returns a wire whose owner runs what is given to do at once, and what is given to post soon.
func (m *Machine) Wire(do, post func(func(now mono.Time)), receiver dial.Receiver) dial.Wire {
	var from transport.Candidate
	var datagram []byte
	receive := func(now mono.Time) { receiver.Receive(now, from, datagram) }
	return wire{post: post, socket: m.Open(0, func(addr netip.AddrPort, data []byte) {
		from.Addr, datagram = addr, data
		do(receive)
	})}
}

func (w wire) Send(to transport.Candidate, datagram []byte) {
	if !to.TCP {
		w.socket.Send(to.Addr, datagram)
	}
}

func (w wire) Post(f func(now mono.Time)) { w.post(f) }
func (w wire) Close()                     { _ = w.socket.Close() }
