// Package turnrelay is a TURN server (RFC 8656) on a front door's own TLS port, for viewers whose firewall lets nothing else through.
// It relays only to the edges of a session that the fleet has granted. See journal/door-relay.md.
package turnrelay

import (
	"cmp"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/pion/logging"
	"github.com/pion/turn/v5"

	"spillway.example/spillway/internal/control/intake"
	"spillway.example/spillway/internal/control/secret"
)

const (
	realm = "spillway"
	// perPass allows for a browser that asks once on each of its networks.
	perPass = 4
	// silentFor ends a relay through which no edge sends. An edge answers checks every few seconds even while nothing is live.
	silentFor = 30 * time.Second
)

var errOnlyUDP = errors.New("only UDP is relayed")

// Config is what a relay needs of its node.
type Config struct {
	Ring    *secret.Ring
	Address netip.Addr // that clients are told their relay has. No edge sends to it but in answer to a check, so it need not be exact
	Most    int        // relays at once
	// Ended reports whether no edge within reach has a session, which then gets no new relay. It may wait for other nodes.
	Ended func(session string) bool
	// Disowned reports whether a session is known to be over, which also ends the relays that it has.
	Disowned func(session string) bool
	// AskEvery is how often that is asked for a relay in use. Zero means the time after which a silent one ends.
	AskEvery time.Duration
}

// Relay serves the connections that it is given.
type Relay struct {
	config Config
	server *turn.Server
	taken  chan net.Conn
	closed chan struct{}

	mu      sync.Mutex
	clients map[net.Addr]*client // by the very value that their RemoteAddr returns
	passes  map[string]int       // how many relays each has
	relays  int
}

// New starts a relay.
func New(config Config) (r *Relay, err error) {
	r = &Relay{config: config, taken: make(chan net.Conn), closed: make(chan struct{}), clients: map[net.Addr]*client{}, passes: map[string]int{}}
	r.server, err = turn.NewServer(turn.ServerConfig{
		Realm: realm, StrictAddressFamily: true, LoggerFactory: &logging.DefaultLoggerFactory{Writer: io.Discard},
		ListenerConfigs: []turn.ListenerConfig{{Listener: listener{r}, RelayAddressGenerator: allocator{r}}},
		AuthHandler: func(request *turn.RequestAttributes) (string, []byte, bool) {
			found, ok := r.passwordFor(request.SrcAddr, request.Username)
			return request.Username, turn.GenerateAuthKey(request.Username, request.Realm, found), ok
		},
		EventHandler: turn.EventHandler{
			OnAllocationCreated: func(from, _ net.Addr, _, _, _ string, _ net.Addr, _ int) { r.withClient(from, (*client).admit) },
			OnAllocationDeleted: func(from, _ net.Addr, _, _, _ string) { r.withClient(from, func(c *client) { go c.Close() }) },
		},
	})
	return r, err
}

// Diversion returns how a door's listener tells the relay's connections from HTTP's, and hands them over.
func (r *Relay) Diversion() intake.Diversion {
	return intake.Diversion{Protocol: "stun.turn", Begins: func(first byte) bool { return first <= 3 }, Take: r.take} // RFC 7983
}

func (r *Relay) take(conn *intake.Sniffed) {
	c := &client{Sniffed: conn, relay: r, address: conn.RemoteAddr()}
	r.mu.Lock()
	r.clients[c.address] = c
	r.mu.Unlock()
	select {
	case r.taken <- c:
	case <-r.closed:
		c.Close()
	}
}

// passwordFor returns a user name's password. A connection keeps the one that it began with, so its relay outlasts the secret.
func (r *Relay) passwordFor(from net.Addr, user string) (found string, ok bool) {
	r.withClient(from, func(c *client) {
		if c.user != user || c.password == "" {
			c.user = user
			c.password, _ = password(r.config.Ring, user, time.Now())
		}
		found = c.password
	})
	return found, found != ""
}

// follow closes a relay's socket once its session has ended, unless it is released first.
func (r *Relay) follow(user string, socket io.Closer, released <-chan struct{}) {
	for {
		select {
		case <-released:
			return
		case <-time.After(cmp.Or(r.config.AskEvery, silentFor)):
		}
		if session := sessionOf(user); session != "" && r.config.Disowned(session) {
			socket.Close()
			return
		}
	}
}

func (r *Relay) withClient(address net.Addr, do func(*client)) {
	r.mu.Lock()
	c := r.clients[address]
	r.mu.Unlock()
	if c != nil {
		do(c)
	}
}

// Relays returns how many there are, and whether there can be more.
func (r *Relay) Relays() (count int, room bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.relays, r.relays < r.config.Most
}

// Sessions returns those that have a relay, as their passes name them.
func (r *Relay) Sessions() (sessions []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for user := range r.passes {
		if session := sessionOf(user); session != "" {
			sessions = append(sessions, session)
		}
	}
	return sessions
}

// Close ends every relay.
func (r *Relay) Close() {
	_ = r.server.Close() // its listener cannot fail
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, c := range r.clients {
		go c.Close()
	}
}

// client is a connection, which lasts only as long as its one relay.
type client struct {
	*intake.Sniffed
	relay   *Relay
	address net.Addr

	user, password string // that it last showed, and what goes with that. They belong to the goroutine that reads it
}

func (c *client) RemoteAddr() net.Addr { return c.address }

func (c *client) admit() {
	c.Exempt()
	_ = c.SetDeadline(time.Time{}) // fails only if it is closed
}

// Write gives up on a client that has stopped reading, whose relay would otherwise never notice that its edge is silent.
func (c *client) Write(p []byte) (int, error) {
	_ = c.SetWriteDeadline(time.Now().Add(silentFor))
	n, err := c.Sniffed.Write(p)
	if err != nil {
		c.Close()
	}
	return n, err
}

func (c *client) Close() error {
	c.relay.mu.Lock()
	delete(c.relay.clients, c.address)
	c.relay.mu.Unlock()
	return c.NetConn().Close() // TLS's goodbye would wait for a write that is stuck
}

type listener struct{ *Relay }

func (l listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.taken:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l listener) Close() error {
	close(l.closed)
	return nil
}

func (listener) Addr() net.Addr { return new(net.TCPAddr) }

type allocator struct{ *Relay }

func (allocator) Validate() error { return nil }

func (allocator) AllocateListener(turn.AllocateListenerConfig) (net.Listener, net.Addr, error) {
	return nil, nil, errOnlyUDP
}

func (allocator) AllocateConn(turn.AllocateConnConfig) (net.Conn, error) { return nil, errOnlyUDP }

// AllocatePacketConn lets no client choose its port. The library asks without a user when it looks for an even one.
func (a allocator) AllocatePacketConn(request turn.AllocateListenerConfig) (net.PacketConn, net.Addr, error) {
	if session := sessionOf(request.UserID); session != "" && a.config.Ended(session) {
		return nil, nil, errors.New("the pass's session has ended")
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if request.UserID == "" || request.RequestedPort != 0 || a.relays >= a.config.Most || a.passes[request.UserID] >= perPass {
		return nil, nil, errors.New("there is no such relay to be had")
	}
	socket, err := net.ListenUDP("udp4", nil)
	if err != nil {
		return nil, nil, err
	}
	a.relays++
	a.passes[request.UserID]++
	released := make(chan struct{})
	go a.follow(request.UserID, socket, released)
	release := sync.OnceFunc(func() {
		close(released)
		a.mu.Lock()
		defer a.mu.Unlock()
		a.relays--
		if a.passes[request.UserID]--; a.passes[request.UserID] == 0 {
			delete(a.passes, request.UserID)
		}
	})
	told := netip.AddrPortFrom(a.config.Address, socket.LocalAddr().(*net.UDPAddr).AddrPort().Port())
	return &fenced{PacketConn: socket, peers: peersOf(request.UserID), release: release}, net.UDPAddrFromAddrPort(told), nil
}

// fenced is a socket that speaks only with some addresses. TURN's own permissions would not tell an edge's media port from its others.
type fenced struct {
	net.PacketConn
	peers   []netip.AddrPort
	release func()
}

func (f *fenced) allows(address net.Addr) bool {
	udp, ok := address.(*net.UDPAddr)
	return ok && slices.Contains(f.peers, netip.AddrPortFrom(udp.AddrPort().Addr().Unmap(), udp.AddrPort().Port()))
}

func (f *fenced) WriteTo(p []byte, to net.Addr) (int, error) {
	if !f.allows(to) {
		return 0, errors.New("the address is not that of one of the session's edges")
	}
	return f.PacketConn.WriteTo(p, to)
}

func (f *fenced) ReadFrom(p []byte) (n int, from net.Addr, err error) {
	for err = f.SetReadDeadline(time.Now().Add(silentFor)); err == nil && !f.allows(from); {
		n, from, err = f.PacketConn.ReadFrom(p)
	}
	return n, from, err
}

func (f *fenced) Close() error {
	f.release()
	return f.PacketConn.Close()
}
