package rpc

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A machine refuses connections when its node has stopped, and so does a firewall that rejects them. But only a node that
// stops, even by a crash, also closes the connections that it had. A tether is an idle connection that is kept to see that.

// renewAgainAfter paces the tries to renew a tether to a node that does not answer.
const renewAgainAfter = 5 * time.Second

// errBlocked takes the place of a refusal that does not show that the node has stopped.
var errBlocked = errors.New("connections are refused, though the node has closed none: a firewall may be rejecting them")

type tethers struct {
	mu        sync.Mutex
	byAddress map[string]*tether
}

type tether struct {
	ctx      context.Context
	cut      context.CancelFunc
	held     atomic.Bool // a goroutine has its connection, or is making one
	ever     atomic.Bool
	unclosed atomic.Bool // the node has not closed its last connection, whatever else became of that
}

// Tether keeps tethers to these nodes and no others, until the context ends. Each call makes those again that have broken.
func (e *Endpoint) Tether(ctx context.Context, nodes []string) {
	e.tethers.mu.Lock()
	defer e.tethers.mu.Unlock()
	kept := map[string]*tether{}
	for _, node := range nodes {
		found, ok := e.config.Find(node)
		address := found.String()
		if !ok || kept[address] != nil {
			continue
		}
		t := e.tethers.byAddress[address]
		if t == nil {
			t = new(tether)
			t.ctx, t.cut = context.WithCancel(ctx)
		}
		if kept[address] = t; !t.held.Swap(true) {
			go func() {
				defer t.held.Store(false)
				e.hold(t, address)
			}()
		}
	}
	for address, t := range e.tethers.byAddress {
		if kept[address] == nil {
			t.cut()
		}
	}
	e.tethers.byAddress = kept
}

// hold keeps a tether's connection until that ends. It makes a new one every keepIdle, since a running node would close it too, some time later.
// The old one stays until then, or nothing would see a node that hangs come to its end.
func (e *Endpoint) hold(t *tether, address string) {
	conn, err := e.connectTether(t.ctx, address)
	if err != nil {
		return
	}
	defer func() { conn.Close() }()
	t.unclosed.Store(true)
	t.ever.Store(true)
	for wait, refused := keepIdle, false; ; {
		if err := awaitClose(t.ctx, conn, wait); !errors.Is(err, os.ErrDeadlineExceeded) || refused {
			t.unclosed.Store(err != nil)
			return
		}
		next, err := e.connectTether(t.ctx, address)
		if wait, refused = renewAgainAfter, errors.Is(err, syscall.ECONNREFUSED); err == nil {
			conn.Close()
			conn, wait = next, keepIdle
		}
	}
}

// awaitClose returns nil if the other end closes the connection within d.
func awaitClose(ctx context.Context, conn *tls.Conn, d time.Duration) error {
	defer context.AfterFunc(ctx, func() { conn.NetConn().Close() })()
	if err := conn.SetReadDeadline(time.Now().Add(d)); err != nil {
		return err
	}
	_, err := io.Copy(io.Discard, conn)
	return err
}

// connectTether returns a connection that the node has agreed to keep.
func (e *Endpoint) connectTether(ctx context.Context, address string) (*tls.Conn, error) {
	plain, err := e.dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*connectWithin)
	defer cancel()
	keep := context.AfterFunc(ctx, func() { plain.Close() })
	config := e.keyed.Load().identity.tlsConfig()
	config.NextProtos = nil // HTTP/1.1, in which neither side sends anything between requests
	conn := tls.Client(plain, config)
	if _, err := io.WriteString(conn, "HEAD / HTTP/1.1\r\nHost: "+address+"\r\n\r\n"); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: http.MethodHead})
	if err != nil {
		return nil, err
	}
	if response.Body.Close(); response.Close || !keep() {
		return nil, errors.New("the connection is not kept")
	}
	return conn, nil
}

// Tethered reports whether there has been a tether to an address, and whether its node has yet to close that. It may then be running even if connections are refused.
func (e *Endpoint) Tethered(address string) (ever, unclosed bool) {
	e.tethers.mu.Lock()
	defer e.tethers.mu.Unlock()
	t := e.tethers.byAddress[address]
	return t != nil && t.ever.Load(), t != nil && t.unclosed.Load()
}
