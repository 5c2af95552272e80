package xdp

import (
	"net/netip"
	"sync/atomic"
)

// hardwareAddr is an Ethernet address.
type hardwareAddr [6]byte

// view is what the kernel last said of the card and its neighbours. It is replaced, and never changed.
type view struct {
	routing    int // changes whenever a route may have
	own        hardwareAddr
	mtu        int  // zero while the card is down
	mirror     bool // the card has no ARP, so frames are addressed to itself
	neighbours map[netip.Addr]hardwareAddr
}

func (v *view) neighbour(addr netip.Addr) (hardware hardwareAddr, known bool) {
	if v.mirror {
		return v.own, true
	}
	hardware, known = v.neighbours[addr]
	return hardware, known
}

// route is the kernel's way to one peer.
type route struct {
	source, nextHop netip.Addr // invalid unless it leaves through the card as it is
	mtu, hopLimit   int        // zero unless the route has its own
}

type ends struct{ from, to netip.AddrPort }

// flows remembers the headers for each of a ring's peers. It asks the kernel about each one, so policies and multipath routes hold as they do for sockets.
type flows struct {
	latest  *atomic.Pointer[view]
	ask     func(from, to netip.Addr) route
	routing int // as of which the known routes hold
	known   map[ends]flow
}

func (fs *flows) find(e ends) flow {
	v := fs.latest.Load()
	if v.routing != fs.routing {
		clear(fs.known)
		fs.routing = v.routing
	}
	f, known := fs.known[e]
	if f.view != v {
		if !known {
			f.route = fs.ask(e.from.Addr(), e.to.Addr())
		}
		f = newFlow(e, f.route, v)
		fs.known[e] = f
	}
	return f
}
