// Package rpc carries calls between nodes: MessagePack over HTTP/2, with mutual TLS
// under a key that is derived from the cluster secret.
//
// Fields go by name, so an older release skips those that it does not know. A call whose
// meaning changes gets a new name, which is used once protocol.Agreement has its version.
package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"spillway.example/spillway/internal/base/host"
	"spillway.example/spillway/internal/control/protocol"
	"spillway.example/spillway/internal/control/secret"
)

const (
	// protocolHeader holds the versions that the caller speaks.
	protocolHeader = "Spillway-Protocol"
	// connectWithin bounds each of the TCP and the TLS handshakes.
	connectWithin = 2 * time.Second
	// keepIdle spares most calls a handshake, without every node holding a
	// connection to every other for ever.
	keepIdle = 2 * time.Minute
	// maxMessage only guards against a wild length, since every caller has the fleet's secret. Reports and counts grow with a node's
	// senders and broadcasts, by up to 2 kB for each, and must fit however many it can carry.
	maxMessage = 64 << 20
	// maxStreamMessage is less, since a stream keeps the room of its largest.
	maxStreamMessage = 1 << 20
)

// liveness drops a connection that a partition has left hanging, since TCP's
// own retries back off for minutes. The streams let one connection carry a surge.
var liveness = http.HTTP2Config{SendPingTimeout: 5 * time.Second, PingTimeout: 2 * time.Second, MaxConcurrentStreams: 4096}

// Config describes one node's end of all calls.
type Config struct {
	Name  string
	Alias string // another that it answers to, if any
	Ring  *secret.Ring
	Find  func(node string) (netip.AddrPort, bool) // where a node takes calls
	Host  host.Host
	Log   *slog.Logger
	// Protocol admits callers. Nil means a new agreement of this release.
	Protocol *protocol.Agreement
	// Exchanged, if set, is told the size of each message to or from another node.
	Exchanged func(bytes int)
}

// Endpoint makes and takes calls. A method may be registered while others are being called.
type Endpoint struct {
	config   Config
	versions string   // for protocolHeader
	handlers sync.Map // by method name, for calls to this node itself
	mux      *http.ServeMux
	server   *http.Server
	keyed    atomic.Pointer[keyed]
	tethers  tethers
}

// keyed is what changes with the secret.
type keyed struct {
	identity  *identity
	transport *http.Transport
}

// New returns an endpoint that can call at once, and takes calls once it serves.
func New(config Config) (*Endpoint, error) {
	if config.Exchanged == nil {
		config.Exchanged = func(int) {}
	}
	if config.Protocol == nil {
		config.Protocol = protocol.NewAgreement(protocol.ThisRelease())
	}
	e := &Endpoint{config: config, versions: config.Protocol.Stamp().Sender.String(), mux: http.NewServeMux()}
	e.server = &http.Server{
		Handler:           http.HandlerFunc(e.admit),
		ReadHeaderTimeout: 2 * connectWithin,
		IdleTimeout:       2 * keepIdle,
		HTTP2:             &liveness,
		ErrorLog:          slog.NewLogLogger(config.Log.Handler(), slog.LevelDebug),
		TLSConfig: &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			return e.keyed.Load().identity.tlsConfig(), nil
		}},
	}
	return e, e.Rekey()
}

// Rekey takes up the secrets that are now in the ring. Calls under way finish undisturbed.
func (e *Endpoint) Rekey() error {
	id, err := newIdentity(e.config.Ring)
	if err != nil {
		return err
	}
	old := e.keyed.Swap(&keyed{id, &http.Transport{
		DialContext:         e.dial,
		TLSClientConfig:     id.tlsConfig(),
		TLSHandshakeTimeout: connectWithin,
		ForceAttemptHTTP2:   true,
		HTTP2:               &liveness,
		MaxConnsPerHost:     2, // or a surge dials once per call until the first handshake ends
		IdleConnTimeout:     keepIdle,
		DisableCompression:  true,
	}})
	if old != nil {
		old.transport.CloseIdleConnections()
	}
	return nil
}

func (e *Endpoint) dial(ctx context.Context, _, address string) (net.Conn, error) {
	return e.dialWith(ctx, e.config.Host.Dial, address)
}

func (e *Endpoint) dialWith(ctx context.Context, dial func(context.Context, string) (net.Conn, error), address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectWithin)
	defer cancel()
	conn, err := dial(ctx, address)
	if _, unclosed := e.Tethered(address); unclosed && errors.Is(err, syscall.ECONNREFUSED) {
		return nil, errBlocked
	}
	return conn, err
}

// Serve takes calls until the endpoint is closed.
func (e *Endpoint) Serve(listener net.Listener) error { return e.server.ServeTLS(listener, "", "") }

// Close stops taking calls, and gives those under way until the context ends.
func (e *Endpoint) Close(ctx context.Context) {
	if e.server.Shutdown(ctx) != nil {
		e.server.Close()
	}
	e.keyed.Load().transport.CloseIdleConnections()
}

func (e *Endpoint) admit(w http.ResponseWriter, r *http.Request) {
	// A connection can outlive the secret that opened it.
	if err := e.keyed.Load().identity.verify(*r.TLS); err != nil {
		w.Header().Set("Connection", "close")
		http.Error(w, err.Error(), http.StatusForbidden)
		return
	}
	if err := e.admitVersions(r.Header.Get(protocolHeader)); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	tellClock(w, r)
	e.mux.ServeHTTP(w, r)
}

func (e *Endpoint) admitVersions(header string) error {
	var caller protocol.Range
	if err := caller.UnmarshalText([]byte(header)); err != nil {
		return err
	}
	return e.config.Protocol.Admit(caller)
}
