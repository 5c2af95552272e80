//go:build !linux

package udp

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"time"
)

// system is the portable socket: one datagram to a call, and one socket to a port.
// The kernel chooses the address from which a datagram leaves.
type system struct {
	conn     *net.UDPConn
	received chan datagram
	woken    chan struct{}
	drops    atomic.Uint64
}

type datagram struct {
	from netip.AddrPort
	data []byte
}

// SharesPorts reports whether the kernel spreads a port's peers over several sockets.
const SharesPorts = false

func open(addr netip.AddrPort, _ Options) (*system, netip.AddrPort, error) {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(addr))
	if err != nil {
		return nil, addr, err
	}
	// The kernel may grant less, which the start-up check reports.
	_, _ = conn.SetReadBuffer(BufferSize), conn.SetWriteBuffer(BufferSize)
	s := &system{conn: conn, received: make(chan datagram, BufferSize/MaxDatagram), woken: make(chan struct{}, 1)}
	go s.receive()
	return s, netip.AddrPortFrom(addr.Addr(), conn.LocalAddr().(*net.UDPAddr).AddrPort().Port()), nil
}

func (s *system) receive() {
	buffer := make([]byte, MaxDatagram)
	for {
		n, from, err := s.conn.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			continue
		}
		select {
		case s.received <- datagram{netip.AddrPortFrom(from.Addr().Unmap(), from.Port()), bytes.Clone(buffer[:n])}:
			s.wake()
		default:
			s.drops.Add(1)
		}
	}
}

func (s *system) read(handle func(Path, []byte)) int {
	n := len(s.received)
	for range n {
		d := <-s.received
		handle(Path{Peer: d.from}, d.data)
	}
	return n
}

func (s *system) wait(d time.Duration) {
	select {
	case <-s.woken:
	case <-time.After(d):
	}
}

func (s *system) wake() {
	select {
	case s.woken <- struct{}{}:
	default:
	}
}

func (s *system) send(trains []train) (int, error) {
	for i, t := range trains {
		if err := s.writeTo(t.data, t.to); err != nil {
			return i, err
		}
	}
	return len(trains), nil
}

func (s *system) writeTo(data []byte, to Path) error {
	_, err := s.conn.WriteToUDPAddrPort(data, to.Peer)
	return err
}

func (s *system) share() *system    { return s }
func (s *system) canSegment() bool  { return false }
func (s *system) readDrops() uint64 { return s.drops.Load() }
func (s *system) close() error      { return s.conn.Close() }
func refusesSegments(error) bool    { return false }

func nap(d time.Duration) { time.Sleep(d) }
