// Package host is the machine that a node runs on. A node reaches the network through it alone,
// which is all that it takes to run whole fleets on simulated machines (internal/sim).
package host

import (
	"context"
	"net"
	"net/netip"
	"time"
)

// Host is a machine. The zero Host is the real one.
type Host struct {
	Simulated Machine // nil for the real one
}

// Machine is a simulated machine. Its calls take the processor time that the real work would.
type Machine interface {
	Listen(addr netip.AddrPort) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
	// Bind opens a UDP port. If it is shared, it may be open already, and each peer then reaches one of its sockets.
	Bind(addr netip.AddrPort, shared bool) (Port, error)
	Cores() int
	// Yield waits behind the work that is ready for the processor.
	Yield()
}

// Port is a simulated machine's UDP socket, as package udp uses it.
type Port interface {
	Addr() netip.AddrPort
	// Receive takes up to limit waiting datagrams. They are valid until the next call.
	Receive(limit int) []Datagram
	// Wait blocks until a datagram is waiting, Wake is called or d has passed.
	Wait(d time.Duration)
	Wake()
	// Send sends data as datagrams of the given size, the last of which may be shorter.
	Send(to netip.AddrPort, data []byte, segment int)
	// Share returns a Port by which another goroutine may call Send.
	Share() Port
	// SendOne sends a datagram. Any goroutine may call it, as it may Wake and Drops.
	SendOne(to netip.AddrPort, datagram []byte)
	// Drops counts the datagrams that found the receive buffer full.
	Drops() uint64
	// ThreadTime returns the processor time that Receive and Send have taken for the goroutine that owns the port.
	ThreadTime() time.Duration
	Close() error
}

// Datagram is one that a Port has received.
type Datagram struct {
	From netip.AddrPort
	Data []byte
}

// Listen opens a TCP port.
func (h Host) Listen(addr netip.AddrPort) (net.Listener, error) {
	if h.Simulated != nil {
		return h.Simulated.Listen(addr)
	}
	return net.Listen("tcp", addr.String())
}

// Dial opens a TCP connection to HOST:PORT.
func (h Host) Dial(ctx context.Context, address string) (net.Conn, error) {
	return h.dial(ctx, new(net.Dialer), address)
}

// DialSmall is Dial for a connection whose packets, both ways, fit the 576 bytes that every path carries. It works on one that loses larger ones.
func (h Host) DialSmall(ctx context.Context, address string) (net.Conn, error) {
	return h.dial(ctx, &net.Dialer{Control: limitSegments}, address)
}

func (h Host) dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	if h.Simulated != nil {
		return h.Simulated.Dial(ctx, address)
	}
	return dialer.DialContext(ctx, "tcp", address)
}
