package intake

import (
	"net"
	"sync"
)

// handshakeConn has a turn while the server computes its first TLS flight, and never while it waits for the client.
type handshakeConn struct {
	net.Conn
	turn Turn

	mu       sync.Mutex
	done     func() // nil unless it has a turn
	answered bool
}

func (c *handshakeConn) Read(p []byte) (int, error) {
	answered := c.release(false)
	n, err := c.Conn.Read(p)
	if err == nil && !answered {
		done := c.turn()
		c.mu.Lock()
		c.done = done
		c.mu.Unlock()
	}
	return n, err
}

// Write does not block the first time, since a flight fits the socket's buffer.
func (c *handshakeConn) Write(p []byte) (int, error) {
	defer c.release(true)
	return c.Conn.Write(p)
}

func (c *handshakeConn) Close() error {
	c.release(true)
	return c.Conn.Close()
}

// release ends the turn, if it has one, and reports whether the first flight is over.
func (c *handshakeConn) release(answered bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.done != nil {
		c.done()
	}
	c.done, c.answered = nil, c.answered || answered
	return c.answered
}

type handshakeListener struct {
	net.Listener
	turn Turn
}

func (l handshakeListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &handshakeConn{Conn: accepted, turn: l.turn}, nil
}
