package simnet

import (
	"net/netip"

	"spillway.example/spillway/internal/base/host"
)

// packet is a datagram on its way, or in a socket's queue. Packets are reused, since fresh memory is much of a run's cost.
type packet struct {
	host.Datagram
	to      netip.AddrPort
	network *Network
	arrive  func() // its deliver
}

func (n *Network) newPacket(from, to netip.AddrPort, datagram []byte) (p *packet) {
	if last := len(n.packets) - 1; last < 0 {
		p = &packet{network: n}
		p.arrive = p.deliver
	} else {
		p, n.packets = n.packets[last], n.packets[:last]
	}
	p.From, p.to, p.Data = from, to, append(p.Data[:0], datagram...)
	return p
}

// deliver hands the packet to whoever has its port by now, who releases it.
func (p *packet) deliver() {
	if receive := p.network.machines[p.to.Addr()].receivers[p.to.Port()]; receive != nil {
		receive(p)
	} else {
		p.release()
	}
}

func (p *packet) release() { p.network.packets = append(p.network.packets, p) }
