package transport

import (
	"bytes"
	"net"
	"os"
	"sync"
	"time"

	"github.com/pion/transport/v5/deadline"
)

// pipe is the net.PacketConn that Pion's DTLS wants, on datagrams that someone else moves.
type pipe struct {
	send     func([]byte)
	incoming chan []byte
	deadline *deadline.Deadline
	closed   chan struct{}
	close    func()
}

// longestFlight is in datagrams. More than this waiting is a flood.
const longestFlight = 16

// pipeAddr stands in for addresses, which are no business of the handshake's.
var pipeAddr = &net.UDPAddr{}

func newPipe(send func([]byte)) *pipe {
	p := &pipe{send: send, incoming: make(chan []byte, longestFlight), deadline: deadline.New(), closed: make(chan struct{})}
	p.close = sync.OnceFunc(func() { close(p.closed) })
	return p
}

func (p *pipe) receive(datagram []byte) {
	select {
	case p.incoming <- bytes.Clone(datagram):
	default:
	}
}

func (p *pipe) ReadFrom(b []byte) (int, net.Addr, error) {
	select {
	case datagram := <-p.incoming:
		return copy(b, datagram), pipeAddr, nil
	case <-p.deadline.Done():
		return 0, nil, os.ErrDeadlineExceeded
	case <-p.closed:
		return 0, nil, net.ErrClosed
	}
}

func (p *pipe) WriteTo(b []byte, _ net.Addr) (int, error) { p.send(b); return len(b), nil }
func (p *pipe) Close() error                              { p.close(); return nil }
func (p *pipe) LocalAddr() net.Addr                       { return pipeAddr }
func (p *pipe) SetDeadline(t time.Time) error             { return p.SetReadDeadline(t) }
func (p *pipe) SetReadDeadline(t time.Time) error         { p.deadline.Set(t); return nil }
func (p *pipe) SetWriteDeadline(time.Time) error          { return nil }
