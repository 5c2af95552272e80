package intake

import (
	"context"
	"net"
	"net/http"
	"sync"
)

// Every viewer leaves an idle connection behind, for which net/http keeps two buffers and a large stack: nearly as much as its session takes.
// So an idle connection of plain HTTP is parked. net/http is told that it has ended, and is given it anew when the next request begins.
// That cannot be done over TLS, which net/http would close (journal/a-viewers-memory.md).

const (
	// A connection that has brought more than fewRequests is a balancer's or an HLS player's. It is soon used again, and so is not parked.
	fewRequests = 16
	// Old clients send up to strayBytes of line ends after a body (RFC 9112, section 2.2). net/http skips those only on a connection that it knows.
	strayBytes = 4
)

// lull is how far a connection has got between two requests.
type lull = int32

const (
	active   lull = iota
	answered      // net/http has called it idle
	awaiting      // and has set the deadline for the next request. It sets another once that has begun
	leaving       // net/http has been told that it has ended, and will close it
)

// parking is the listener from which a server takes its parked connections back.
type parking struct {
	open    context.Context // until the server's own listener is closed
	close   func()
	addr    net.Addr
	serve   func()
	resumed chan net.Conn
}

func newParking(open context.Context, stop func(), server *http.Server, addr net.Addr) *parking {
	p := &parking{open: open, close: stop, addr: addr, resumed: make(chan net.Conn)}
	// The server is set up by the time of its first request. Serve returns only once the listener is closed.
	p.serve = sync.OnceFunc(func() { go func() { _ = server.Serve(p) }() })
	return p
}

func (p *parking) Accept() (net.Conn, error) {
	select {
	case c := <-p.resumed:
		return c, nil
	case <-p.open.Done():
		return nil, net.ErrClosed
	}
}

func (p *parking) Close() error   { p.close(); return nil }
func (p *parking) Addr() net.Addr { return p.addr }

// park takes a connection that net/http has let go of. It keeps the deadline that it was given for its next request.
func (p *parking) park(c *conn) {
	p.serve()
	keep := context.AfterFunc(p.open, func() { c.Close() })
	go func() {
		if began := c.awaitRequest(); !keep() || !began {
			c.Close()
			return
		}
		select {
		case p.resumed <- c:
		case <-p.open.Done():
			c.Close()
		}
	}()
}

// awaitRequest reads a request's first byte ahead, and reports whether one has come.
func (c *conn) awaitRequest() bool {
	for skipped := 0; ; skipped++ {
		if n, _ := c.Conn.Read(c.first[:]); n == 0 {
			return false
		}
		if c.first[0] != '\r' && c.first[0] != '\n' || skipped == strayBytes {
			c.hasFirst = true
			return true
		}
	}
}

// leaves reports whether a read with so much room waits for the next request, of which net/http has nothing in its buffer.
func (c *conn) leaves(room int) bool {
	if c.emptyRoom == 0 {
		c.emptyRoom = room
	}
	return room == c.emptyRoom && c.lull.CompareAndSwap(awaiting, leaving)
}
