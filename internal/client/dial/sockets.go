package dial

import (
	"bufio"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/mailbox"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/rtc/udp"
)

// tcpQueue bounds the datagrams waiting for a TCP connection. More are dropped, as UDP would.
const tcpQueue = 1024

// tcpLinger is how long those that are waiting at the close may take to leave. The last is the goodbye, which frees the seat.
const tcpLinger = time.Second

// udpLife is how long a datagram may wait for room in the socket's buffer, as it does on an interface that is too narrow.
const udpLife = time.Second

// Sockets reaches one session's candidates through the standard library: a UDP
// socket, and a TCP connection per TCP candidate (RFC 4571), each opened at its
// first use. Send and Close belong to one owner.
type Sockets struct {
	deliver func(from transport.Candidate, datagram []byte)
	ctx     context.Context
	cancel  context.CancelFunc
	udp     *udpWriter
	tcp     map[netip.AddrPort]chan []byte
	trains  bool           // see SegmentedWire
	writers sync.WaitGroup // after Close, those that still have something to send
}

// NewSockets returns sockets that hand what they read to deliver, on goroutines
// of their own. The datagram is valid only during the call.
func NewSockets(deliver func(from transport.Candidate, datagram []byte)) *Sockets {
	s := &Sockets{deliver: deliver, tcp: map[netip.AddrPort]chan []byte{}}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

// Send transmits a datagram without blocking. A failure is a lost datagram,
// which the protocols above recover from or time out on.
func (s *Sockets) Send(to transport.Candidate, datagram []byte) {
	switch {
	case s.ctx.Err() != nil:
	case to.TCP:
		s.sendTCP(to, datagram)
	case s.udp != nil || s.listen():
		s.udp.send(to.Addr, datagram)
	}
}

// Close closes every socket, once what is waiting has left. Deliveries already under way may still finish.
func (s *Sockets) Close() {
	if s.udp != nil && s.ctx.Err() == nil {
		s.writers.Go(s.udp.close)
	}
	s.cancel()
}

func (s *Sockets) listen() bool {
	conn, err := net.ListenUDP("udp", nil)
	if err != nil {
		return false
	}
	_ = conn.SetReadBuffer(udp.BufferSize) // a smaller one only costs repairs
	s.udp = &udpWriter{conn: conn, trains: s.trains}
	go func() {
		buffer := make([]byte, udp.MaxDatagram)
		for {
			n, from, err := conn.ReadFromUDPAddrPort(buffer)
			if errors.Is(err, net.ErrClosed) {
				return
			} else if err == nil && s.ctx.Err() == nil {
				s.deliver(transport.Candidate{Addr: netip.AddrPortFrom(from.Addr().Unmap(), from.Port())}, buffer[:n])
			}
		}
	}()
	return true
}

// udpWriter keeps the wait for a full socket away from the session's owner.
type udpWriter struct {
	conn    *net.UDPConn
	queue   mailbox.Box[outgoing]
	writing sync.Mutex // keeps the order, and guards the rest
	trains  bool       // it sends runs of datagrams as trains
	train   []byte     // scratch
}

type outgoing struct {
	to       netip.AddrPort
	datagram []byte
	expires  time.Time
}

func (w *udpWriter) send(to netip.AddrPort, datagram []byte) {
	if first := w.queue.Put(outgoing{to, slices.Clone(datagram), time.Now().Add(udpLife)}); first {
		go w.flush()
	}
}

func (w *udpWriter) flush() {
	w.writing.Lock()
	defer w.writing.Unlock()
	for waiting := w.queue.Take(); len(waiting) > 0; {
		_ = w.conn.SetWriteDeadline(waiting[0].expires)
		waiting = waiting[w.write(waiting):]
	}
}

// write sends the first datagram, with those that can follow it in a train, and returns how many it has sent.
func (w *udpWriter) write(waiting []outgoing) (count int) {
	first := waiting[0]
	if w.trains {
		count = trainLength(waiting)
	}
	if count > 1 {
		w.train = w.train[:0]
		for _, o := range waiting[:count] {
			w.train = append(w.train, o.datagram...)
		}
		if w.trains = udp.WriteTrain(w.conn, w.train, len(first.datagram), first.to); w.trains {
			return count
		}
	}
	_, _ = w.conn.WriteToUDPAddrPort(first.datagram, first.to)
	return 1
}

// trainLength returns how many of the first datagrams make a train.
func trainLength(waiting []outgoing) int {
	segment, count := len(waiting[0].datagram), 1
	for limit := min(len(waiting), udp.TrainLength(segment)); count < limit; count++ {
		if next := waiting[count]; next.to != waiting[0].to || len(next.datagram) > segment || len(waiting[count-1].datagram) < segment {
			break
		}
	}
	return count
}

func (w *udpWriter) close() {
	w.flush()
	w.conn.Close()
}

func (s *Sockets) sendTCP(to transport.Candidate, datagram []byte) {
	queue, ok := s.tcp[to.Addr]
	if !ok {
		queue = make(chan []byte, tcpQueue)
		s.tcp[to.Addr] = queue
		s.writers.Go(func() { s.writeTCP(to, queue) })
	}
	select {
	case queue <- transport.AppendFramed(nil, datagram):
	default:
	}
}

func (s *Sockets) writeTCP(to transport.Candidate, queue <-chan []byte) {
	conn, err := new(net.Dialer).DialContext(s.ctx, "tcp", to.Addr.String())
	if err != nil {
		return
	}
	defer conn.Close()
	context.AfterFunc(s.ctx, func() { _ = conn.SetWriteDeadline(time.Now().Add(tcpLinger)) })
	go s.readTCP(to, bufio.NewReaderSize(conn, 32<<10))
	for err == nil && (s.ctx.Err() == nil || len(queue) > 0) {
		select {
		case framed := <-queue:
			_, err = conn.Write(framed)
		case <-s.ctx.Done():
		}
	}
}

func (s *Sockets) readTCP(from transport.Candidate, stream *bufio.Reader) {
	for {
		packet, err := transport.ReadFramed(stream)
		if err != nil || len(packet) > udp.MaxDatagram || s.ctx.Err() != nil {
			return
		}
		s.deliver(from, slices.Clip(packet))
	}
}

// Receiver is the side of a session that a wire delivers to.
type Receiver interface {
	Receive(now mono.Time, from transport.Candidate, datagram []byte)
}

// Wire returns a wire whose receiver is owned by the loop.
func (l *Loop) Wire(receiver Receiver) Wire { return DefaultWire(l, receiver) }

// DefaultWire opens real sockets. It is to media what http.DefaultTransport is to requests: a test in virtual time replaces both.
var DefaultWire = func(l *Loop, receiver Receiver) Wire { return newLoopWire(l, receiver) }

// SegmentedWire is an Options.Wire on real sockets, which hands a frame's packets to the kernel in one send. That saves a sender of many streams
// processor time (journal/ingest-gateway.md). It is not the default, because a queue on the sender's own machine then drops whole frames.
func SegmentedWire(l *Loop, receiver Receiver) Wire {
	wire := newLoopWire(l, receiver)
	wire.trains = true
	return wire
}

func newLoopWire(l *Loop, receiver Receiver) loopWire {
	return loopWire{l, NewSockets(func(from transport.Candidate, datagram []byte) {
		l.Do(func(now mono.Time) { receiver.Receive(now, from, datagram) })
	})}
}

type loopWire struct {
	*Loop
	*Sockets
}
