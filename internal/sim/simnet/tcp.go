package simnet

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/pion/transport/v5/deadline"
)

// TCP here keeps order and repeats what is lost, on Linux's timers. It has no windows, and sends no acknowledgements.
const (
	segmentSize       = 1400
	firstTimeout      = 250 * time.Millisecond
	firstSYNTimeout   = time.Second
	longestTimeout    = 30 * time.Second
	listenerBacklog   = 4096
	errReset          = syscall.ECONNRESET
	grantedStatusLine = "HTTP/1.1 201"
)

// listener is a net.Listener.
type listener struct {
	machine  *Machine
	addr     netip.AddrPort
	backlog  chan *conn
	closed   chan struct{}
	acceptor task
}

// Listen implements host.Machine.
func (m *Machine) Listen(addr netip.AddrPort) (net.Listener, error) {
	if m.listeners[addr.Port()] != nil {
		return nil, syscall.EADDRINUSE
	}
	l := &listener{machine: m, addr: m.choosePort(addr.Port()), backlog: make(chan *conn, listenerBacklog), closed: make(chan struct{})}
	m.listeners[l.addr.Port()] = l
	return l, nil
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.backlog:
		l.machine.processor.spend(&l.acceptor, l.machine.costs.Connect)
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	if l.machine.listeners[l.addr.Port()] == l {
		delete(l.machine.listeners, l.addr.Port())
		close(l.closed)
	}
	return nil
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.addr) }

// Dial implements host.Machine.
func (m *Machine) Dial(ctx context.Context, address string) (net.Conn, error) {
	to, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	m.spend(m.costs.Connect)
	c := m.newConn(m.choosePort(0), to)
	answered := make(chan struct{}, 1)
	for timeout := firstSYNTimeout; ; timeout *= 2 {
		lost := m.network.carry(m, to.Addr(), 0, func(there *Machine) {
			there.network.carry(there, m.addr, 0, func(*Machine) {
				if c.peer == nil && c.ended == nil && there.admit(c) {
					notify(answered)
				}
			})
		})
		if lost && m.network.Rejects {
			m.network.After(time.Millisecond, func() { notify(answered) })
		}
		select {
		case <-answered:
			if c.peer == nil {
				return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: c.RemoteAddr(), Err: syscall.ECONNREFUSED}
			}
			return c, nil
		case <-ctx.Done():
			return nil, errors.Join(ctx.Err(), c.Close())
		case <-time.After(timeout):
		}
	}
}

// admit gives a dialled connection its other end, if the port is open. It reports false if the backlog is full.
func (m *Machine) admit(c *conn) (answered bool) {
	l := m.listeners[c.remote.Port()]
	if l == nil {
		return true
	}
	if len(l.backlog) == cap(l.backlog) {
		return false
	}
	c.peer = m.newConn(c.remote, c.local)
	c.peer.peer = c
	l.backlog <- c.peer
	return true
}

// conn is one end of a connection.
type conn struct {
	machine       *Machine
	local, remote netip.AddrPort
	peer          *conn
	secured       bool  // its TLS handshake has been paid for
	ended         error // why nothing more comes, once unread is empty
	closed        bool
	heard         time.Time // when bytes last came

	coming   []*segment // in order
	unread   bytes.Buffer
	signal   chan struct{}
	deadline *deadline.Deadline
}

// segment is some bytes on their way, or the end of the connection.
type segment struct {
	data    []byte
	end     error
	arrived bool
}

func (m *Machine) newConn(local, remote netip.AddrPort) *conn {
	c := &conn{machine: m, local: local, remote: remote, heard: time.Now(), signal: make(chan struct{}, 1), deadline: deadline.New()}
	m.conns = append(m.conns, c)
	return c
}

func (c *conn) Read(b []byte) (int, error) {
	for c.unread.Len() == 0 && c.ended == nil {
		select {
		case <-c.signal:
		case <-c.deadline.Done():
			return 0, os.ErrDeadlineExceeded
		}
	}
	if c.unread.Len() == 0 || c.closed {
		c.machine.spend(0)
		return 0, c.ended
	}
	var cost time.Duration
	if c.unread.Len() <= len(b) {
		cost = c.machine.costs.Message + c.sessionsCost(c.unread.Len())
	}
	c.machine.spend(cost)
	return c.unread.Read(b)
}

func (c *conn) Write(b []byte) (int, error) {
	costs := &c.machine.costs
	cost := costs.Message + c.sessionsCost(len(b))
	switch {
	case len(b) > 0 && b[0] == handshakeRecord && !c.secured:
		c.secured, cost = true, cost+costs.TLS
	case bytes.HasPrefix(b, []byte(grantedStatusLine)):
		cost += costs.Grant
	}
	c.machine.spend(cost)
	if c.closed {
		return 0, net.ErrClosed
	}
	for data := range slices.Chunk(bytes.Clone(b), segmentSize) {
		c.send(&segment{data: data})
	}
	return len(b), nil
}

// sessionsCost returns what a message of some size costs beyond a bare renewal, on a connection between nodes.
func (c *conn) sessionsCost(size int) time.Duration {
	const bare = 300 // bytes
	if link := c.machine.network.LinkPort; c.local.Port() != link && c.remote.Port() != link || size <= bare {
		return 0
	}
	return time.Duration(float64(c.machine.costs.Sessions) * c.machine.network.Thinning * float64(size-bare) / 1000)
}

func (c *conn) send(s *segment) {
	c.peer.coming = append(c.peer.coming, s)
	c.transmit(s, firstTimeout)
}

func (c *conn) transmit(s *segment, timeout time.Duration) {
	network := c.machine.network
	lost := network.carry(c.machine, c.remote.Addr(), len(s.data), func(*Machine) {
		s.arrived = true
		c.peer.collect()
	})
	if lost && timeout < longestTimeout {
		network.After(timeout, func() { c.transmit(s, 2*timeout) })
	}
}

// collect takes in the segments that have no hole before them.
func (c *conn) collect() {
	for ; len(c.coming) > 0 && c.coming[0].arrived; c.coming = c.coming[1:] {
		if c.ended == nil {
			if c.unread.Write(c.coming[0].data); c.coming[0].end == nil {
				c.heard = time.Now()
			}
			c.ended = c.coming[0].end
		}
		notify(c.signal)
	}
}

// QueuedFor returns how long ago bytes last came, as Linux tells a door.
func (c *conn) QueuedFor() time.Duration { return time.Since(c.heard) }

// hangUp closes this end. The other's reads end with the given error.
func (c *conn) hangUp(err error) {
	if !c.closed && c.peer != nil {
		c.send(&segment{end: err})
	}
	c.closed, c.ended = true, net.ErrClosed
	notify(c.signal)
}

func (c *conn) Close() error                      { c.hangUp(io.EOF); return nil }
func (c *conn) LocalAddr() net.Addr               { return net.TCPAddrFromAddrPort(c.local) }
func (c *conn) RemoteAddr() net.Addr              { return net.TCPAddrFromAddrPort(c.remote) }
func (c *conn) SetDeadline(t time.Time) error     { return c.SetReadDeadline(t) }
func (c *conn) SetReadDeadline(t time.Time) error { c.deadline.Set(t); return nil }
func (c *conn) SetWriteDeadline(time.Time) error  { return nil }
