package node

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	// readWithin is ample for the largest offer on the thinnest link that can watch.
	readWithin = 10 * time.Second
	// Every viewer leaves an idle connection behind, and each is an open file.
	// Beyond maxKept of them, a connection ends with its response.
	keepIdle, maxKept = time.Minute, 4096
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
	var open atomic.Int64
	server := n.newServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if open.Load() > maxKept {
			w.Header().Set("Connection", "close")
		}
		n.door.ServeHTTP(w, r)
	}))
	server.ConnState = func(_ net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			open.Add(1)
		case http.StateClosed:
			open.Add(-1)
		}
	}
	server.WriteTimeout = 2 * readWithin
	serve := func() error { return server.Serve(n.listeners.http) }
	if n.plan.certificate != nil {
		server.TLSConfig = n.plan.certificate.TLSConfig()
		serve = func() error { return server.ServeTLS(n.listeners.http, "", "") }
	}
	n.run(serve, func(ctx context.Context) {
		if server.Shutdown(ctx) != nil {
			server.Close()
		}
	})
}

func (n *Node) serveAdmin(handler http.Handler) {
	server := n.newServer(handler)
	server.ReadHeaderTimeout, server.ReadTimeout = readWithin, 0 // a profile takes as long as was asked for
	n.run(func() error { return server.Serve(n.listeners.admin) }, func(context.Context) { server.Close() })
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
