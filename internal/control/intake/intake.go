// Package intake bounds what callers can make an HTTP server spend before it knows who they are:
// processor time on new connections, and memory on connections and unfinished requests.
//
// At a bound on memory it drops whoever has been unfinished for longest. Refusing the newest
// instead would let a few slow callers lock out all the prompt ones.
package intake

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
)

const (
	// connectionMemory is about 4,000 idle connections of plain HTTP, 2,300 of HTTP/2, or 800 that have loaded a page. requestMemory is about 2,000 browsers' offers.
	connectionMemory = 96 << 20
	requestMemory    = 64 << 20
)

// Turn waits for the processor, and returns the function that gives it back.
type Turn func() (done func())

// Pace says how a server takes new connections. The zero Pace takes them as they come.
type Pace struct {
	Turn   Turn // taken for every few connections
	Secure bool // and for each TLS handshake
	// Regulars is how many clients may keep a connection in steady use, as HLS players do. The bound on connections grows by their memory.
	Regulars int
	// Exchanged, if set, is told of the bytes that the connections send and receive.
	Exchanged func(bytes int)
	// Closed, if set, is told of each connection's end.
	Closed func()
}

// Guard puts a server's handler under the bounds, and returns the listener that it must serve.
func Guard(server *http.Server, listener net.Listener, pace Pace) net.Listener {
	server.Handler = &handler{next: server.Handler, memory: newLedger(requestMemory)}
	server.ConnContext = func(ctx context.Context, accepted net.Conn) context.Context {
		if secure, ok := accepted.(interface{ NetConn() net.Conn }); ok {
			accepted = secure.NetConn()
			accepted.(*conn).secure.Store(true)
		}
		return context.WithValue(ctx, connKey{}, accepted)
	}
	server.ConnState = func(accepted net.Conn, state http.ConnState) {
		// HTTP/2 reports a connection as active and then idle as soon as it has its preface.
		if secure, ok := accepted.(*tls.Conn); ok && state == http.StateIdle && secure.ConnectionState().NegotiatedProtocol == "h2" {
			c := secure.NetConn().(*conn)
			c.grow(c.noteMultiplexed())
		}
	}
	// By default HTTP/2 buffers a megabyte for a frame, and another for bodies that nobody has read.
	server.HTTP2 = &http.HTTP2Config{MaxReadFrameSize: frameSize, MaxReceiveBufferPerConnection: 64 << 10}
	if pace.Turn != nil {
		listener = newQueue(listener, pace.Turn, mostPerTurn)
	}
	if pace.Secure {
		listener = handshakeListener{listener, pace.Turn}
	}
	if pace.Exchanged == nil {
		pace.Exchanged = func(int) {}
	}
	if pace.Closed == nil {
		pace.Closed = func() {}
	}
	open, stop := context.WithCancel(context.Background())
	watch := new(standstills)
	if pace.Secure {
		go watch.watch(open.Done())
	}
	return chargingListener{listener, newLedger(connectionMemory + pace.Regulars*regularSize), pace.Exchanged, pace.Closed, watch, stop}
}

// connKey finds a request's *conn in its context.
type connKey struct{}
