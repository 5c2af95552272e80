package intake

import (
	"crypto/tls"
	"net"
	"time"
)

// firstByteWithin is how long a connection has for its handshake, and to show what it speaks.
const firstByteWithin = 10 * time.Second

// Diversion takes the connections to an HTTPS port that speak another protocol.
type Diversion struct {
	// Protocol is its name in ALPN, which its clients need not give.
	Protocol string
	// Begins reports whether its messages can begin with a byte, as HTTP's must not.
	Begins func(first byte) bool
	// Take is given a connection whose reads still have a deadline. It stays under the bounds on memory until its Exempt is called.
	Take func(*Sniffed)
}

// Sniffed is a TLS connection whose first byte has been looked at.
type Sniffed struct {
	*tls.Conn
	first []byte
}

func (s *Sniffed) Read(p []byte) (int, error) {
	if n := copy(p, s.first); n > 0 {
		s.first = nil
		return n, nil
	}
	return s.Conn.Read(p)
}

// Exempt keeps a connection whose client is known from being dropped for others' sake.
func (s *Sniffed) Exempt() { s.NetConn().(*conn).account.close() }

// Divert returns a listener for Serve in place of ServeTLS, given one that Guard has returned.
// It makes the handshakes itself, since net/http shows nobody a connection before its first request.
func Divert(guarded net.Listener, config *tls.Config, to Diversion) net.Listener {
	config = config.Clone()
	config.NextProtos = append(config.NextProtos, to.Protocol)
	d := &diverter{Listener: guarded, config: config, to: to, outcomes: make(chan outcome), closed: make(chan struct{})}
	go d.acceptAll()
	return d
}

type diverter struct {
	net.Listener
	config   *tls.Config
	to       Diversion
	outcomes chan outcome
	closed   chan struct{}
}

type outcome struct {
	conn net.Conn
	err  error
}

func (d *diverter) Accept() (net.Conn, error) {
	select {
	case next := <-d.outcomes:
		return next.conn, next.err
	case <-d.closed:
		return nil, net.ErrClosed
	}
}

// Close may be called only once, as net/http does.
func (d *diverter) Close() error {
	close(d.closed)
	return d.Listener.Close()
}

// acceptAll leaves it to net/http to pause after an error, or to give up.
func (d *diverter) acceptAll() {
	for {
		accepted, err := d.Listener.Accept()
		if err == nil {
			go d.sort(accepted.(*conn))
		} else if !d.pass(outcome{err: err}) {
			return
		}
	}
}

func (d *diverter) pass(next outcome) bool {
	select {
	case d.outcomes <- next:
		return true
	case <-d.closed:
		return false
	}
}

// sort passes on a handshake that has failed too, since net/http tells a client that it should have used HTTPS.
func (d *diverter) sort(raw *conn) {
	raw.RemoteAddr()
	raw.secure.Store(true)
	secure := tls.Server(raw, d.config)
	_ = secure.SetDeadline(time.Now().Add(firstByteWithin)) // fails only if it is closed, and so will the handshake
	next := net.Conn(secure)
	if secure.Handshake() == nil {
		if protocol := secure.ConnectionState().NegotiatedProtocol; protocol == "" || protocol == d.to.Protocol {
			sniffed := &Sniffed{secure, make([]byte, 1)}
			if n, _ := secure.Read(sniffed.first); n == 0 {
				secure.Close()
				return
			} else if d.to.Begins(sniffed.first[0]) {
				d.to.Take(sniffed)
				return
			}
			next = sniffed
		}
	}
	if !d.pass(outcome{conn: next}) {
		next.Close()
	}
}
