package link

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"
)

const (
	// maxClients bounds a proxy's sockets. Datagrams from further addresses are ignored.
	maxClients = 4096
	// clientIdle is how long a client is kept with no datagram either way. WebRTC gives up sooner.
	clientIdle = time.Minute
)

var anyLoopbackPort = netip.MustParseAddrPort("127.0.0.1:0")

// ProxyConfig describes a Proxy.
type ProxyConfig struct {
	Listen   netip.AddrPort // the zero value is a free port on loopback
	Target   netip.AddrPort
	Settings Settings
	Seed     uint64
}

// Traffic counts a link's two directions.
type Traffic struct {
	Up   Counters `json:"up"`
	Down Counters `json:"down"`
}

// Plus returns the sum of two counts.
func (t Traffic) Plus(u Traffic) Traffic { return Traffic{t.Up.Plus(u.Up), t.Down.Plus(u.Down)} }

// Proxy relays UDP to one target. Each client gets a link of its own, and a socket of its
// own, so the target can tell them apart. Any goroutine may use it.
type Proxy struct {
	socket  *net.UDPConn
	target  netip.AddrPort
	running sync.WaitGroup

	mu       sync.Mutex
	settings Settings
	seed     uint64 // the next client's
	clients  map[netip.AddrPort]*client
	departed Traffic
}

type client struct {
	socket   *net.UDPConn
	up, down *Lane
}

func (c *client) traffic() Traffic { return Traffic{c.up.Counters(), c.down.Counters()} }

// Listen starts a proxy.
func Listen(config ProxyConfig) (*Proxy, error) {
	if err := config.Settings.Validate(); err != nil {
		return nil, err
	}
	if !config.Target.IsValid() || config.Target.Port() == 0 {
		return nil, errors.New("a link needs a target address and port")
	}
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(cmp.Or(config.Listen, anyLoopbackPort)))
	if err != nil {
		return nil, fmt.Errorf("link: %w", err)
	}
	p := &Proxy{
		socket: socket, target: config.Target, settings: config.Settings, seed: config.Seed,
		clients: map[netip.AddrPort]*client{},
	}
	reader := newStampedReader(socket)
	p.running.Go(func() { p.relayUp(reader) })
	return p, nil
}

// Addr returns the address that clients send to.
func (p *Proxy) Addr() netip.AddrPort { return p.socket.LocalAddr().(*net.UDPAddr).AddrPort() }

// Set changes every client's link.
func (p *Proxy) Set(settings Settings) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.settings = settings
	for _, c := range p.clients {
		c.up.Set(settings)
		c.down.Set(settings)
	}
}

// Rebind gives every client a new port toward the target, as a change of network would.
func (p *Proxy) Rebind() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.clients {
		c.socket.Close()
	}
}

// Counters returns the totals over all clients so far.
func (p *Proxy) Counters() Traffic {
	p.mu.Lock()
	defer p.mu.Unlock()
	total := p.departed
	for _, c := range p.clients {
		total = total.Plus(c.traffic())
	}
	return total
}

// Close stops the proxy and waits for its goroutines.
func (p *Proxy) Close() {
	p.socket.Close()
	p.running.Wait()
}

func (p *Proxy) relayUp(reader *stampedReader) {
	defer p.Rebind() // with nobody to open new sockets, that ends every client
	for {
		datagram, from, at, err := reader.read()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			continue
		}
		if c := p.clientAt(from); c != nil {
			c.up.Send(at, datagram)
		}
	}
}

// clientAt finds or admits a client. It returns nil if there is no room.
func (p *Proxy) clientAt(addr netip.AddrPort) *client {
	p.mu.Lock()
	defer p.mu.Unlock()
	if c, known := p.clients[addr]; known || len(p.clients) >= maxClients {
		return c
	}
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(p.target))
	if err != nil {
		return nil
	}
	reader := newStampedReader(socket)
	// A write that fails is one more lost packet, which is what UDP's users expect.
	c := &client{
		socket: socket,
		up:     NewLane(NewModel(p.settings, Up, p.seed), func(b []byte) { _, _ = socket.Write(b) }),
		down:   NewLane(NewModel(p.settings, Down, p.seed), func(b []byte) { _, _ = p.socket.WriteToUDPAddrPort(b, addr) }),
	}
	p.seed++
	p.clients[addr] = c
	p.running.Go(func() {
		c.relayDown(reader)
		p.remove(addr, c)
	})
	return c
}

// relayDown returns when the client's socket is closed or has long been idle.
func (c *client) relayDown(reader *stampedReader) {
	var last Traffic
	_ = c.socket.SetReadDeadline(time.Now().Add(clientIdle))
	for {
		datagram, _, at, err := reader.read()
		switch {
		case err == nil:
			c.down.Send(at, datagram)
		case errors.Is(err, net.ErrClosed):
			return
		case errors.Is(err, os.ErrDeadlineExceeded):
			if c.traffic() == last {
				return
			}
			last = c.traffic()
			_ = c.socket.SetReadDeadline(time.Now().Add(clientIdle))
		} // anything else is the target being down, which may pass
	}
}

func (p *Proxy) remove(addr netip.AddrPort, c *client) {
	c.socket.Close()
	c.up.Close()
	c.down.Close()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.departed = p.departed.Plus(c.traffic())
	delete(p.clients, addr)
}
