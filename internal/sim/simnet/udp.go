package simnet

import (
	"net/netip"
	"slices"
	"syscall"
	"time"

	"spillway.example/spillway/internal/base/host"
	"spillway.example/spillway/internal/base/mono"
)

// handshakeRecord is the first byte of a DTLS or TLS handshake record, and changeCipher that of the one that ends a handshake.
const handshakeRecord, changeCipher = 22, 20

// Socket is a UDP socket that costs no processor time, and hands over each datagram as it arrives.
type Socket struct {
	machine *Machine
	addr    netip.AddrPort
	closed  bool
}

// Open opens a socket on the given port, or on any if that is zero. The receiver must neither block nor keep the datagram.
func (m *Machine) Open(port uint16, receive func(from netip.AddrPort, datagram []byte)) *Socket {
	return m.open(port, func(p *packet) {
		receive(p.From, p.Data)
		p.release()
	})
}

func (m *Machine) open(port uint16, receive func(*packet)) *Socket {
	s := &Socket{machine: m, addr: m.choosePort(port)}
	m.receivers[s.addr.Port()] = receive
	return s
}

// Addr returns the socket's address.
func (s *Socket) Addr() netip.AddrPort { return s.addr }

// Send sends a copy of the datagram.
func (s *Socket) Send(to netip.AddrPort, datagram []byte) {
	if s.closed || s.machine.dead {
		return
	}
	network := s.machine.network
	if network.Tap != nil {
		network.Tap(s.addr, to, datagram)
	}
	if network.Dropped != nil && network.Dropped(s.addr, to) || network.TooLarge != nil && network.TooLarge(s.addr, to, len(datagram)) {
		return
	}
	if at := network.arrival(s.machine, to.Addr(), len(datagram), network.isMedia(s.addr, to, datagram)); at != mono.Never {
		network.At(at, network.newPacket(s.addr, to, datagram).arrive)
	}
}

// Close frees the port.
func (s *Socket) Close() error {
	if !s.closed {
		s.closed = true
		delete(s.machine.receivers, s.addr.Port())
	}
	return nil
}

// port is a node's socket, which one goroutine reads and pays for.
type port struct {
	*Socket
	owner   task
	queue   []*packet
	batch   []host.Datagram // the first of the queue, which the owner is reading
	drops   uint64
	woken   bool
	signal  chan struct{}
	timeout *timer          // of Wait
	flights map[flight]bool // those that have been paid for
}

// flight tells a handshake's flights from each other, and not from their repeats.
type flight struct {
	to   netip.AddrPort
	size int
}

// Bind implements host.Machine. The last socket on a shared port gets half of the peers, and the first to close frees it.
func (m *Machine) Bind(addr netip.AddrPort, shared bool) (host.Port, error) {
	others := m.receivers[addr.Port()]
	if others != nil && !shared {
		return nil, syscall.EADDRINUSE
	}
	p := &port{owner: task{timed: true}, signal: make(chan struct{}, 1), flights: map[flight]bool{}}
	p.timeout = m.network.newTimer(func() { notify(p.signal) })
	p.Socket = m.open(addr.Port(), func(datagram *packet) {
		if others != nil && datagram.From.Port()%2 == 1 {
			others(datagram)
		} else {
			p.arrive(datagram)
		}
	})
	if addr.Port() == m.network.MediaPort {
		m.shard = &p.owner
	}
	return p, nil
}

func (p *port) arrive(datagram *packet) {
	const receiveBuffer = 4096 // datagrams
	if p.waiting() == receiveBuffer {
		p.drops++
		return
	}
	p.queue = append(p.queue, datagram)
	notify(p.signal)
}

func (p *port) waiting() int { return len(p.queue) - len(p.batch) }

func (p *port) Receive(limit int) []host.Datagram {
	p.machine.processor.spend(&p.owner, 0)
	for _, read := range p.queue[:len(p.batch)] {
		read.release()
	}
	p.queue, p.batch = slices.Delete(p.queue, 0, len(p.batch)), p.batch[:0]
	var cost time.Duration
	for _, d := range p.queue[:min(limit, len(p.queue))] {
		p.batch = append(p.batch, d.Datagram)
		cost += p.machine.network.thickened(p.machine.costs.Receive, d.From, p.addr, d.Data)
	}
	p.machine.processor.spend(&p.owner, cost)
	return p.batch
}

func (p *port) Wait(d time.Duration) {
	if len(p.signal) > 0 {
		<-p.signal
	}
	if p.waiting() == 0 && !p.woken && d > 0 {
		p.timeout.set(mono.Now().Add(d))
		<-p.signal
		p.timeout.stop()
	}
	p.woken = false
}

func (p *port) Wake() {
	p.woken = true
	notify(p.signal)
}

func (p *port) Send(to netip.AddrPort, data []byte, segment int) {
	costs := &p.machine.costs
	cost := costs.Send + costs.Kilobyte*time.Duration(len(data))/1000
	p.machine.processor.spend(&p.owner, p.machine.network.thickened(cost, p.addr, to, data))
	for datagram := range slices.Chunk(data, segment) {
		p.Socket.Send(to, datagram)
	}
}

func (p *port) Share() host.Port { return &port{Socket: p.Socket, owner: task{timed: true}} }

func (p *port) SendOne(to netip.AddrPort, datagram []byte) {
	var cost time.Duration
	if sent := (flight{to, len(datagram)}); (datagram[0] == handshakeRecord || datagram[0] == changeCipher) && !p.flights[sent] {
		p.flights[sent], cost = true, p.machine.costs.Flight
	}
	p.machine.spend(cost)
	p.Socket.Send(to, datagram)
}

func (p *port) ThreadTime() time.Duration { return p.owner.used }
func (p *port) Drops() uint64             { return p.drops }

// notify wakes whoever waits on a channel with room for one.
func notify(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
