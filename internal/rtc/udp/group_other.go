//go:build !linux

package udp

import (
	"bytes"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"

	"spillway.example/spillway/internal/base/mono"
)

// groupQueue bounds the datagrams that wait for a group's Poll.
const groupQueue = 1 << 14

// Group is many client sockets that one goroutine reads by polling. Here each has a goroutine behind it.
type Group struct {
	members map[*Member]struct{}
	queue   chan arrival
	drops   atomic.Uint64
}

// Member is one socket of a group.
type Member struct {
	group   *Group
	conn    *net.UDPConn
	tag     int32
	waiting []arrival // polled, and not yet read
}

type arrival struct {
	member   *Member
	at       mono.Time
	from     netip.AddrPort
	datagram []byte
}

// NewGroup returns an empty group.
func NewGroup() (*Group, error) {
	return &Group{members: map[*Member]struct{}{}, queue: make(chan arrival, groupQueue)}, nil
}

// Open adds a socket, which Poll reports by its tag. It reaches any address, and never coalesces.
func (g *Group) Open(_ netip.Addr, _ bool, tag int32) (*Member, error) {
	conn, err := net.ListenUDP("udp", nil)
	if err != nil {
		return nil, err
	}
	_ = conn.SetReadBuffer(BufferSize) // its goroutine keeps a smaller one empty too
	m := &Member{group: g, conn: conn, tag: tag}
	g.members[m] = struct{}{}
	go m.receive()
	return m, nil
}

func (m *Member) receive() {
	buffer := make([]byte, MaxDatagram)
	for {
		n, from, err := m.conn.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			continue
		}
		select {
		case m.group.queue <- arrival{m, mono.Now(), netip.AddrPortFrom(from.Addr().Unmap(), from.Port()), bytes.Clone(buffer[:n])}:
		default:
			m.group.drops.Add(1)
		}
	}
}

// Poll reports the tags of the sockets at which datagrams have arrived since the last call. It never blocks.
func (g *Group) Poll(ready func(tag int32)) {
	for range len(g.queue) {
		a := <-g.queue
		a.member.waiting = append(a.member.waiting, a)
		ready(a.member.tag)
	}
}

// Read hands over every datagram that Poll has seen. It never blocks. The reader may open and close members, but not read one.
func (m *Member) Read(reader Reader) {
	for _, a := range m.waiting {
		reader(a.at, a.from, a.datagram)
	}
	m.waiting = nil
}

// Drops returns how many datagrams found the group's queue full.
func (g *Group) Drops() uint64 { return g.drops.Load() }

// Overflowed reports whether the socket may have lost a datagram. Here its group's losses are not told apart.
func (m *Member) Overflowed() bool { return m.group.Drops() > 0 }

// Close closes the group and its sockets.
func (g *Group) Close() {
	for m := range g.members {
		m.Close()
	}
}

// Connect does nothing here.
func (m *Member) Connect(netip.AddrPort) {}

// WriteTo sends one datagram.
func (m *Member) WriteTo(datagram []byte, to netip.AddrPort) {
	_, _ = m.conn.WriteToUDPAddrPort(datagram, to)
}

// Close closes the socket.
func (m *Member) Close() {
	delete(m.group.members, m)
	m.conn.Close()
}
