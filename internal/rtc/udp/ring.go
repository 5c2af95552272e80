package udp

import (
	"net/netip"

	"spillway.example/spillway/internal/rtc/xdp"
)

// RingTo returns the socket's ring, aimed at a peer. It returns nil if there is none, or the peer is not reached through its card.
// What is sent there leaves from the socket's port, with the socket's next Flush.
func (s *Socket) RingTo(to Path) *xdp.Ring {
	if s.ring == nil {
		return nil
	}
	from := s.addr.Addr().Unmap()
	if to.hasLocal() {
		from = to.local.Value()
	}
	if !s.ring.Aim(netip.AddrPortFrom(from, s.addr.Port()), to.Peer) {
		return nil
	}
	return s.ring
}

// ringStats returns the ring's part of the socket's counters.
func (s *Socket) ringStats() Stats {
	if s.ring == nil {
		return Stats{}
	}
	r := s.ring.Stats()
	return Stats{Datagrams: r.Datagrams, Bytes: r.Bytes, SendDrops: r.Drops}
}
