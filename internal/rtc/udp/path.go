package udp

import (
	"net/netip"
	"unique"
)

// Path is the two ends of a datagram's way. A reply that is sent on the path of its request leaves from
// the address that was called, which is the only one that a connected peer, an ICE agent or a NAT takes.
type Path struct {
	Peer netip.AddrPort
	// local is interned, so that a path stays small and quick to compare. It is zero where the kernel
	// chooses: on a socket that is bound to one address, and towards a peer that has not called.
	local unique.Handle[netip.Addr]
}

func (p Path) hasLocal() bool { return p.local != unique.Handle[netip.Addr]{} }

// Ends are a Path as one process tells it to another. Local is invalid where the kernel chooses.
type Ends struct {
	Peer  netip.AddrPort
	Local netip.Addr
}

// Ends returns the path's.
func (p Path) Ends() Ends {
	if !p.hasLocal() {
		return Ends{Peer: p.Peer}
	}
	return Ends{p.Peer, p.local.Value()}
}

// Path returns the path between the ends.
func (e Ends) Path() Path {
	if !e.Local.IsValid() {
		return Path{Peer: e.Peer}
	}
	return Path{e.Peer, unique.Make(e.Local)}
}
