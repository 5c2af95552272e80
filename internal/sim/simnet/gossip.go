package simnet

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	"github.com/hashicorp/memberlist"
)

// gossip is a memberlist.Transport on a simulated machine.
type gossip struct {
	machine  *Machine
	socket   *Socket
	listener net.Listener
	packets  chan *memberlist.Packet
	streams  chan net.Conn
}

// Gossip opens a port for a node's gossip.
func (m *Machine) Gossip(port uint16) (memberlist.Transport, error) {
	listener, err := m.Listen(netip.AddrPortFrom(m.addr, port))
	if err != nil {
		return nil, err
	}
	g := &gossip{machine: m, listener: listener, packets: make(chan *memberlist.Packet, 64), streams: make(chan net.Conn)}
	g.socket = m.Open(port, func(from netip.AddrPort, datagram []byte) {
		if len(g.packets) < cap(g.packets) && !m.gossipBlocked {
			g.packets <- &memberlist.Packet{Buf: bytes.Clone(datagram), From: net.UDPAddrFromAddrPort(from), Timestamp: time.Now()}
		}
	})
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			if !m.gossipBlocked {
				g.streams <- conn
			}
		}
	}()
	return g, nil
}

// BlockGossip loses all gossip to and from the machine from now on, and nothing else.
func (m *Machine) BlockGossip() { m.gossipBlocked = true }

func (g *gossip) FinalAdvertiseAddr(string, int) (net.IP, int, error) {
	return g.machine.Addr().AsSlice(), int(g.socket.addr.Port()), nil
}

func (g *gossip) WriteTo(datagram []byte, address string) (time.Time, error) {
	to, err := netip.ParseAddrPort(address)
	g.machine.AwaitResume()
	if !g.machine.gossipBlocked {
		g.socket.Send(to, datagram)
	}
	return time.Now(), err
}

func (g *gossip) DialTimeout(address string, timeout time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	if g.machine.gossipBlocked {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return g.machine.Dial(ctx, address)
}

func (g *gossip) PacketCh() <-chan *memberlist.Packet { return g.packets }
func (g *gossip) StreamCh() <-chan net.Conn           { return g.streams }
func (g *gossip) Shutdown() error                     { return errors.Join(g.socket.Close(), g.listener.Close()) }
