package run

import (
	"net"
	"net/netip"
	"sync/atomic"

	"spillway.example/spillway/lab/link"
)

// portTries is how often to look for a port number that is free for both UDP and TCP.
const portTries = 20

// gate stands before a node's gossip port, which takes UDP and TCP, and can be shut.
type gate struct {
	datagrams *link.Proxy
	streams   net.Listener
	base      link.Settings // while it is open
	shut      atomic.Bool
}

func openGate(target netip.AddrPort, base link.Settings) (g *gate, err error) {
	g = &gate{base: base}
	for range portTries {
		if g.datagrams, err = link.Listen(link.ProxyConfig{Target: target, Settings: base, Seed: uint64(target.Port()) << 16}); err != nil {
			return nil, err
		}
		if g.streams, err = net.Listen("tcp", g.datagrams.Addr().String()); err == nil {
			go serve(g.streams, func(caller net.Conn) { g.forward(caller, target) })
			return g, nil
		}
		g.datagrams.Close()
	}
	return nil, err
}

// forward passes a caller on. Gossip's connections are brief, so shutting leaves open ones alone.
func (g *gate) forward(caller net.Conn, target netip.AddrPort) {
	if !g.shut.Load() {
		splice(caller, target, g.base)
	}
}

func (g *gate) setShut(shut bool) {
	g.shut.Store(shut)
	settings := g.base
	if shut {
		settings.Cut = link.Both
	}
	g.datagrams.Set(settings)
}

func (g *gate) close() {
	g.streams.Close()
	g.datagrams.Close()
}
