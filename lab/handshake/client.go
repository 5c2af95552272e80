// Package handshake is a cheap DTLS 1.2 client for the lab's crowds, which must not lag when thousands of them move at once.
// It runs on its caller's goroutine. The lab's witnesses use Pion's whole connection (journal/join-cost.md).
package handshake

import (
	"bytes"
	"crypto/ecdh"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/client/dial"
	steps "spillway.example/spillway/internal/rtc/handshake"
	"spillway.example/spillway/internal/rtc/transport"
)

// crowdShare is the one key share of all of a process's handshakes. Test pictures need no forward
// secrecy, and a server has the same work. Each session still has keys of its own, from the server's share.
var crowdShare = sync.OnceValue(func() *ecdh.PrivateKey {
	share, _ := ecdh.P256().GenerateKey(rand.Reader) // without one, each handshake makes its own
	return share
})

// parsed holds the latest certificates, by a byte of their signature. A crowd meets the same few again and again.
var parsed [256]atomic.Pointer[x509.Certificate]

func (c *client) checkServer(der []byte) (*x509.Certificate, error) {
	if err := transport.CheckFingerprint(der, c.config.RemoteFingerprint); err != nil {
		return nil, err
	}
	place := &parsed[der[len(der)-1]]
	if known := place.Load(); known != nil && bytes.Equal(known.Raw, der) {
		return known, nil
	}
	certificate, err := x509.ParseCertificate(der)
	place.Store(certificate)
	return certificate, err
}

// client gives a Conn its timer, and the manners of a transport.DTLS.
type client struct {
	config transport.DTLSConfig

	mu      sync.Mutex
	conn    *steps.Conn
	over    bool
	flight  []byte // as last sent, until the handshake is done
	timer   *time.Timer
	wait    time.Duration // until the timer's next repeat
	expires mono.Time
}

// Start sends a client's hello. It suits dial.Options.Handshake.
func Start(config transport.DTLSConfig) dial.Handshake {
	c := &client{config: config, expires: mono.Now().Add(transport.HandshakeLimit)}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.timer = time.AfterFunc(transport.HandshakeLimit, c.timeOut)
	cheap := c.config.Steps()
	cheap.Share, cheap.Peer = crowdShare(), c.checkServer
	var err error
	if c.conn, err = steps.Client(cheap); err != nil {
		c.fail(err)
	} else {
		c.sendFlight(transport.FlightInterval)
	}
	return c
}

func (c *client) Receive(datagram []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.over {
		return
	}
	event, err := c.conn.Receive(datagram)
	advanced := event == steps.Advanced
	switch {
	case advanced && c.conn.Done():
		c.timer.Stop()
		c.flight, c.timer = nil, nil
		c.config.Done(transport.NewKeys(c.conn, c.conn.Profile(), true))
		c.conn.Settle() // the server has our last flight, since it has answered it
	case advanced && err == nil:
		c.sendFlight(transport.FlightInterval)
	}
	if errors.Is(err, steps.ErrPeerClosed) {
		c.over = true
		c.config.PeerClosed()
	} else if err != nil {
		c.fail(err)
	}
}

func (c *client) sendFlight(wait time.Duration) {
	c.flight, c.wait = c.conn.Flight(), wait
	c.config.Send(c.flight)
	c.timer.Reset(min(wait, c.expires.Sub(mono.Now())))
}

func (c *client) timeOut() {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.over || c.conn.Done():
	case mono.Now() >= c.expires:
		c.fail(os.ErrDeadlineExceeded)
	default:
		c.sendFlight(2 * c.wait)
	}
}

func (c *client) fail(err error) {
	c.over, c.flight = true, nil
	c.timer.Stop()
	c.config.Done(nil, err)
}

func (c *client) Repeat() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.flight != nil {
		c.config.Send(c.flight)
	}
}

func (c *client) Settle() {}

func (c *client) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.over:
	case c.conn.Done():
		c.over = true
		c.config.Send(c.conn.Goodbye())
	default:
		c.fail(net.ErrClosed)
	}
}

func (c *client) AfterClose(f func()) { f() }
