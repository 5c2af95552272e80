package sim

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"spillway.example/spillway/internal/sim/simnet"
)

// zoning spreads a world over zones. Each role's nodes are dealt out to them in turn. The zero zoning has no zones.
type zoning struct {
	count int
	// placed gives the zones of some nodes, which are then not dealt out.
	placed map[netip.Addr]int
	// These apply to all that passes between two zones: media, calls, gossip and viewers' packets.
	delay time.Duration // each way
	loss  float64
}

// viewerHome is where a viewer lives.
type viewerHome struct {
	zone    int
	witness bool // it is judged on the wire, and so loses no packet to any zone
}

// zoneOf returns a machine's zone, from 1. A client that is given none is near to all, and has 0.
func (w *world) zoneOf(addr netip.Addr) int {
	if bytes, zones := addr.As4(), w.layout.zones.count; bytes[0] == nodeNetwork && zones > 0 {
		return cmp.Or(w.layout.zones.placed[addr], int(bytes[3]-1)%zones+1)
	}
	return w.homes[addr].zone
}

// zoneName returns a server's --zone.
func (w *world) zoneName(s *server) string {
	if zone := w.zoneOf(s.addr); zone > 0 {
		return fmt.Sprint("zone-", zone)
	}
	return ""
}

// inZone returns those of the servers that are in a zone.
func (w *world) inZone(servers []*server, zone int) []*server {
	return slices.DeleteFunc(slices.Clone(servers), func(s *server) bool { return w.zoneOf(s.addr) != zone })
}

// distance is the network's Distance.
func (w *world) distance(from, to *simnet.Machine) (delay time.Duration, loss float64) {
	if a, b := w.zoneOf(from.Addr()), w.zoneOf(to.Addr()); a == b || a == 0 || b == 0 {
		return 0, 0
	}
	if w.homes[from.Addr()].witness || w.homes[to.Addr()].witness {
		return w.layout.zones.delay, 0
	}
	return w.layout.zones.delay, w.layout.zones.loss
}
