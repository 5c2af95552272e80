package transport

import (
	"crypto/rand"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"spillway.example/spillway/internal/base/host"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/rtc/udp"
	"spillway.example/spillway/internal/rtc/xdp"
)

// ErrClosed is returned by an endpoint that has been closed.
var ErrClosed = errors.New("the media port is closed")

// cores is read once, before a node adds threads to spare.
var cores = runtime.GOMAXPROCS(0)

// Config describes an endpoint.
type Config struct {
	Addr        netip.AddrPort // for UDP and TCP alike; port 0 picks a free one
	Announce    []netip.Addr   // where peers are told to send; Addr's own if empty
	Shards      int            // one per core if zero
	Unsegmented bool           // send packet by packet, even if the kernel takes trains
	Card        *xdp.Card      // if it is set, RTP leaves by its rings where it can; it must outlive the endpoint
	TrueSizes   bool           // the path's packets have a limit of their own, stated or learnt, so LeastCharge does not apply
	PoolsSizes  bool           // its bitrate is stated, so LeastCharge applies to the mean of a few datagrams, and not to each
	Spool       bool           // a shard that is behind keeps datagrams in memory; for a port that has only senders
	NewID       func() string  // makes a session's ID; rand.Text if nil
	Host        host.Host
	Log         *slog.Logger
}

// Endpoint is a node's media port. Its methods may be called from any goroutine.
type Endpoint struct {
	identity       *Identity
	newID          func() string
	candidates     []Candidate
	shards         []*shard
	bytes, packets bucket
	trueSizes      bool
	poolsSizes     bool
	spools         bool
	hasRings       bool
	tcp            net.Listener
	running        sync.WaitGroup
	chore          atomic.Pointer[func()]

	ended       sync.Map     // the ICE passwords of viewers' sessions that have lately ended, by ufrag
	recalls     sync.Map     // the recalls that await an answer, by transaction id
	lingerUntil atomic.Int64 // see Linger

	sessions directory
	closing  sync.RWMutex // keeps Close from missing a session that is being opened
	closed   bool
}

// Listen opens the port and starts the shards.
func Listen(config Config) (*Endpoint, error) {
	// The port that the kernel picks for TCP may be taken for UDP.
	const attempts = 32
	for attempt := 1; ; attempt++ {
		e, err := listen(config)
		if config.Addr.Port() != 0 || !errors.Is(err, syscall.EADDRINUSE) || attempt == attempts {
			return e, err
		}
	}
}

func listen(config Config) (*Endpoint, error) {
	identity, err := NewIdentity()
	if err != nil {
		return nil, err
	}
	e := &Endpoint{trueSizes: config.TrueSizes, poolsSizes: config.PoolsSizes, spools: config.Spool, hasRings: config.Card != nil, identity: identity, newID: config.NewID}
	if e.newID == nil {
		e.newID = rand.Text
	}
	// TCP binds first and alone, so a second node on this port fails instead of sharing it.
	if e.tcp, err = config.Host.Listen(config.Addr); err != nil {
		return nil, err
	}
	addr := netip.AddrPortFrom(config.Addr.Addr(), e.tcp.Addr().(*net.TCPAddr).AddrPort().Port())
	for shard := range config.shardCount() {
		socket, err := udp.Listen(addr, udp.Options{ReusePort: true, Unsegmented: config.Unsegmented, Ring: config.Card.Ring(shard), Host: config.Host, Log: config.Log})
		if err != nil {
			return nil, errors.Join(err, e.Close())
		}
		e.shards = append(e.shards, newShard(e, socket))
	}
	e.candidates = candidates(addr, config.Announce)
	for _, s := range e.shards {
		e.running.Go(s.run)
	}
	e.running.Go(e.acceptTCP)
	return e, nil
}

func (c Config) shardCount() int {
	switch {
	case !udp.SharesPorts:
		return 1
	case c.Shards > 0:
		return c.Shards
	default:
		return cores
	}
}

func candidates(bound netip.AddrPort, announce []netip.Addr) []Candidate {
	if len(announce) == 0 {
		announce = []netip.Addr{bound.Addr()}
	}
	var list []Candidate
	for _, tcp := range []bool{false, true} {
		for _, addr := range announce {
			list = append(list, Candidate{netip.AddrPortFrom(addr, bound.Port()), tcp})
		}
	}
	return list
}

// Addr returns the bound address.
func (e *Endpoint) Addr() netip.AddrPort { return e.shards[0].socket.Addr() }

// Candidates returns where peers reach the endpoint.
func (e *Endpoint) Candidates() []Candidate { return e.candidates }

// Shards returns the number of shards.
func (e *Endpoint) Shards() int { return len(e.shards) }

// SetChore has each crowded shard call a function before it serves its sessions, so every few milliseconds. It must not block.
func (e *Endpoint) SetChore(chore func()) { e.chore.Store(&chore) }

// Open prepares a session for a peer whose offer was accepted. Unless it
// returns an error, the handler's Closed will be called exactly once.
func (e *Endpoint) Open(remote Remote, handler Handler) (*Session, error) {
	s := e.newSession(e.newID(), NewCredentials(), remote, handler)

	e.closing.RLock()
	defer e.closing.RUnlock()
	if e.closed {
		return nil, ErrClosed
	}
	s.unconnected = time.AfterFunc(connectLimit, s.closeUnlessConnected)
	e.sessions.add(s)
	return s, nil
}

func (e *Endpoint) newSession(id string, local Credentials, remote Remote, handler Handler) *Session {
	s := &Session{id: id, endpoint: e, remote: remote}
	s.conn = Conn{session: s, handler: handler}
	s.local.Store(&local)
	s.peer.Store(&s.remote.Credentials)
	return s
}

// Session returns the open session with the given id, or nil.
func (e *Endpoint) Session(id string) *Session { return e.sessions.withID(id) }

// Stats describe an endpoint's traffic and strain.
type Stats struct {
	udp.Stats
	Sessions int
	Strain   // of the worst shard
}

// Stats returns the endpoint's figures.
func (e *Endpoint) Stats() Stats {
	stats := Stats{Sessions: int(e.sessions.count.Load())}
	for _, s := range e.shards {
		_, strain := s.meter.read()
		stats.Stats, stats.Strain = stats.Add(s.socket.Stats()), Strain{max(stats.Busy, strain.Busy), max(stats.Lag, strain.Lag)}
	}
	return stats
}

// Work returns what a shard has done so far.
func (e *Endpoint) Work(shard int) Work {
	work, _ := e.shards[shard].meter.read()
	return work
}

// Lag returns for how long the latest of the shards has kept a tick waiting for the processor.
func (e *Endpoint) Lag() (lag time.Duration) {
	now := mono.Now()
	for _, s := range e.shards {
		if due := mono.Time(s.meter.due.Load()); due != 0 && due < now {
			lag = max(lag, now.Sub(due))
		}
	}
	return lag
}

// Limit holds sending to so many bits a second, and so many packets with those that are received. Either may be infinite.
func (e *Endpoint) Limit(bits, packets float64) {
	e.bytes.limit(bits / 8)
	e.packets.limit(packets)
}

// Close ends every session and releases the port.
func (e *Endpoint) Close() error {
	e.closing.Lock()
	e.closed = true
	e.closing.Unlock()
	e.sessions.closeAll()
	err := e.tcp.Close()
	for _, s := range e.shards {
		s.stop()
	}
	e.running.Wait()
	for _, s := range e.shards {
		err = errors.Join(err, s.socket.Close())
	}
	return err
}
