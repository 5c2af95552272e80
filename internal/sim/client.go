package sim

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/sim/simnet"
)

// certificateFile and keyFile are every door's, in the directory that a run is started in.
const certificateFile, keyFile = "door.crt", "door.key"

// httpClient returns a client with connections of its own, as each browser has.
func httpClient(machine *simnet.Machine) *http.Client {
	return &http.Client{Transport: &http.Transport{
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return machine.Dial(ctx, address) },
		// A handshake's cost is charged by the model, so the quickest will do.
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.CurveP256}},
	}}
}

// wire is a dial.Wire on a simulated machine. It has no TCP.
type wire struct {
	socket *simnet.Socket
	post   func(func(now mono.Time))
}

// newWire returns a wire whose owner runs what is given to do at once, and what is given to post soon.
func newWire(machine *simnet.Machine, do, post func(func(now mono.Time)), receiver dial.Receiver) dial.Wire {
	var from transport.Candidate
	var datagram []byte
	receive := func(now mono.Time) { receiver.Receive(now, from, datagram) }
	return wire{post: post, socket: machine.Open(0, func(addr netip.AddrPort, data []byte) {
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
