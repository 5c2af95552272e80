package transport

import (
	"bytes"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"
	"github.com/pion/transport/v5/deadline"
)

const (
	// longestFlight is in datagrams. More than this waiting is a flood.
	longestFlight = 16
	// longestTurn is far more than a flight takes, even on a busy node. It bounds what a peer gains by making the reader hang.
	longestTurn = 20 * time.Millisecond
)

// pipeAddr stands in for addresses, which are no business of the handshake's.
var pipeAddr = &net.UDPAddr{}

// pipe is the net.PacketConn that Pion's DTLS wants, on datagrams that someone else moves.
//
// The reader gets each flight in a turn, which lasts until it asks for more: Pion does so only when it has sent its reply.
// Flights computed by the hundred at once would keep the shard and the offers waiting for a thread until viewers gave up.
type pipe struct {
	send     func([]byte)
	turns    Turns         // nil if flights need not wait
	arrived  chan struct{} // holds a token once held has grown
	closed   chan struct{}
	deadline *deadline.Deadline
	flight   [][]byte // what is left to read in this turn; it belongs to the reader

	mu       sync.Mutex
	held     [][]byte // for the next turn
	done     func()   // ends the turn, if there is one
	overtime *time.Timer
	isClosed bool
}

func newPipe(send func([]byte), turns Turns) *pipe {
	return &pipe{send: send, turns: turns, arrived: make(chan struct{}, 1), closed: make(chan struct{}), deadline: deadline.New()}
}

// receive keeps a copy of a datagram for the reader.
func (p *pipe) receive(datagram []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.held) == longestFlight || slices.ContainsFunc(p.held, func(held []byte) bool { return repeats(datagram, held) }) {
		return
	}
	p.held = append(p.held, bytes.Clone(datagram))
	select {
	case p.arrived <- struct{}{}:
	default:
	}
}

// repeats reports whether two datagrams differ in their first record's header at most, as a hello and its retransmission do.
func repeats(a, b []byte) bool {
	const header = recordlayer.FixedHeaderSize
	return len(a) == len(b) && len(a) > header && bytes.Equal(a[header:], b[header:])
}

// waiting reports whether the peer is waiting for us.
func (p *pipe) waiting() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.held) > 0
}

// takeTurn waits for the turn of the datagrams that are held, if there are any.
func (p *pipe) takeTurn() {
	if !p.waiting() {
		return
	}
	var done func()
	if p.turns != nil {
		done = p.turns.Flight()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	switch p.flight, p.held = p.held, nil; {
	case done == nil:
	case p.isClosed:
		done()
	default:
		p.done, p.overtime = done, time.AfterFunc(longestTurn, p.endTurn)
	}
}

func (p *pipe) endTurn() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.done != nil {
		p.overtime.Stop()
		p.done()
		p.done = nil
	}
}

func (p *pipe) ReadFrom(b []byte) (int, net.Addr, error) {
	for len(p.flight) == 0 {
		p.endTurn()
		select {
		case <-p.arrived:
			p.takeTurn()
		case <-p.deadline.Done():
			return 0, nil, os.ErrDeadlineExceeded
		case <-p.closed:
			return 0, nil, net.ErrClosed
		}
	}
	n := copy(b, p.flight[0])
	p.flight = p.flight[1:]
	return n, pipeAddr, nil
}

// nextFlight is for a reader that takes whole flights. It ends the turn, and waits for the next. It returns nil if a timer or an end comes first.
func (p *pipe) nextFlight(timer <-chan time.Time, end <-chan struct{}) (flight [][]byte) {
	for len(p.flight) == 0 {
		p.endTurn()
		select {
		case <-p.arrived:
			p.takeTurn()
		case <-timer:
			return nil
		case <-end:
			return nil
		}
	}
	flight, p.flight = p.flight, nil
	return flight
}

// Close drops what is held, and ends the turn.
func (p *pipe) Close() error {
	defer p.endTurn()
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.isClosed {
		p.isClosed, p.held = true, nil
		close(p.closed)
	}
	return nil
}

// WriteToNonBlock spares Pion the watching of a context for each write.
func (p *pipe) WriteToNonBlock(b []byte, to net.Addr) (n int, ok bool, err error) {
	n, err = p.WriteTo(b, to)
	return n, true, err
}

func (p *pipe) WriteTo(b []byte, _ net.Addr) (int, error) { p.send(b); return len(b), nil }
func (p *pipe) LocalAddr() net.Addr                       { return pipeAddr }
func (p *pipe) SetDeadline(t time.Time) error             { return p.SetReadDeadline(t) }
func (p *pipe) SetReadDeadline(t time.Time) error         { p.deadline.Set(t); return nil }
func (p *pipe) SetWriteDeadline(time.Time) error          { return nil }
