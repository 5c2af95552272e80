package intake

import (
	"net"
	"sync/atomic"

	"spillway.example/spillway/internal/base/stack"
)

const (
	// parsedSize is what a byte of a request's head may take once it is parsed: a field of five bytes is an entry in a map.
	parsedSize = 32
	// multiplexedSize bounds what HTTP/2 keeps of all that it has read, beside its buffers: one parsed head.
	// It drops the rest, such as the body of a request that has been refused.
	multiplexedSize = 48 << 10
	// Opening a connection takes one packet each way, and closing it two, as so many bytes would.
	openingSize, closingSize = 1300, 2700
)

// chargingListener opens an account for each connection.
type chargingListener struct {
	net.Listener
	memory      *ledger
	exchanged   func(bytes int)
	ended       func()
	standstills *standstills
	stop        func() // the watch for those
}

func (l chargingListener) Close() error {
	l.stop()
	return l.Listener.Close()
}

func (l chargingListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: accepted, account: l.memory.open(func() { go accepted.Close() }), exchanged: l.exchanged, ended: l.ended, standstills: l.standstills}
	c.exchanged(openingSize)
	c.account.charge(connectionSize)
	return c, nil
}

// conn is charged for what it reads while no request is being served: a TLS handshake, or a request's head.
type conn struct {
	net.Conn
	account     *account
	exchanged   func(bytes int)
	ended       func()
	standstills *standstills
	serving     atomic.Int32 // requests
	served      atomic.Int64 // requests so far, those included
	wrote       atomic.Bool
	closed      atomic.Bool
	footprint
}

// grow charges for a footprint that has grown.
func (c *conn) grow(bytes int) {
	if bytes > 0 {
		c.account.charge(bytes)
	}
}

// RemoteAddr is the first call that net/http makes on a connection's goroutine.
func (c *conn) RemoteAddr() net.Addr {
	stack.Reserve()
	return c.Conn.RemoteAddr()
}

func (c *conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.exchanged(n)
	c.grow(c.noteRead(len(p)))
	switch {
	case n == 0 || c.serving.Load() > 0:
	case c.multiplexed.Load():
		c.account.chargeUpTo(n*parsedSize, c.size()+multiplexedSize)
	default:
		c.account.charge(n * parsedSize)
	}
	return n, err
}

// Write lowers the charge the first time. A TLS hello has then been answered, and the client's reply is a round trip away.
func (c *conn) Write(p []byte) (int, error) {
	if !c.wrote.Swap(true) {
		c.account.renew(c.size())
	}
	c.grow(c.noteWrite(len(p)))
	c.exchanged(len(p))
	return c.Conn.Write(p)
}

// CloseWrite lets net/http finish a response to a request that it has not read, which a reset would destroy.
func (c *conn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

func (c *conn) Close() error {
	if !c.closed.Swap(true) {
		c.exchanged(closingSize)
		c.ended()
	}
	c.account.close()
	return c.Conn.Close()
}
