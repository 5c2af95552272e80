package node

import (
	"context"
	"log/slog"
	"net/http"
	"time"

	"spillway.example/spillway/internal/control/intake"
)

const (
	// readWithin is ample for the largest offer on the thinnest link that can watch.
	readWithin = 10 * time.Second
	// Every viewer leaves an idle connection behind. It is kept for longer than any Retry-After,
	// and than the player waits between looks for new streams, since a new one costs a handshake.
	keepIdle = 15 * time.Second
	// maxHeader holds a token, a ticket and a browser's own headers several times over.
	maxHeader = 16 << 10
)

func (n *Node) newServer(handler http.Handler) *http.Server {
	return &http.Server{
		Handler: handler, ReadTimeout: readWithin, IdleTimeout: keepIdle, MaxHeaderBytes: maxHeader,
		// It logs every failed handshake, which would grow with the audience.
		ErrorLog: slog.NewLogLogger(n.log.Handler(), slog.LevelDebug),
	}
}

func (n *Node) serveDoor() {
	server := n.newServer(n.door)
	server.WriteTimeout = 2 * readWithin
	listener := intake.Guard(server, n.listeners.http, intake.Pace{
		Turn: n.joins.Connection, Secure: n.tls != nil, Regulars: n.door.MostHLSRequests(), Exchanged: n.makeWay, Closed: n.yieldToGoodbye,
	})
	n.run(n.doorService(server, listener), func(ctx context.Context) {
		if server.Shutdown(ctx) != nil {
			server.Close()
		}
	})
}

func (n *Node) serveAdmin(handler http.Handler) {
	server := n.newServer(handler)
	server.ReadHeaderTimeout, server.ReadTimeout = readWithin, 0 // a profile takes as long as was asked for
	listener := intake.Guard(server, n.listeners.admin, intake.Pace{})
	serve := func() error { return server.Serve(listener) }
	if n.plan.adminCertificate != nil {
		server.TLSConfig = n.plan.adminCertificate.TLSConfig()
		serve = func() error { return server.ServeTLS(listener, "", "") }
	}
	n.run(serve, func(context.Context) { server.Close() })
}

// run serves until the node closes.
func (n *Node) run(serve func() error, stop func(context.Context)) {
	go func() {
		select {
		case n.failed <- serve():
		default:
		}
	}()
	n.onClose(func() {
		ctx, cancel := context.WithTimeout(context.Background(), closeWithin)
		defer cancel()
		stop(ctx)
	})
}
