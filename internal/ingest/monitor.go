package ingest

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/net/netutil"
	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

const (
	// The monitoring port takes so many connections, each of which may be idle or slow for monitorTimeout.
	maxMonitors, monitorTimeout = 64, 20 * time.Second
	maxMonitorHeaderBytes       = 8 << 10
	// However often the gateway is probed, it asks the doors once in readinessLife at most.
	readinessLife = time.Second
)

// listenMonitor serves the probes and the metrics until the gateway stops.
func (g *Gateway) listenMonitor(address string) error {
	if address == "" {
		return nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("--monitor: %w", err)
	}
	g.urls = append(g.urls, "http://"+listener.Addr().String())
	server := &http.Server{Handler: g.monitor(), ReadTimeout: monitorTimeout, WriteTimeout: monitorTimeout, MaxHeaderBytes: maxMonitorHeaderBytes}
	context.AfterFunc(g.life, func() { server.Close() })
	g.running.Go(func() { _ = server.Serve(netutil.LimitListener(listener, maxMonitors)) }) // it ends only by Close
	return nil
}

func (g *Gateway) monitor() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(&g.feeds, g.refused, g.failed, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	var ready atomic.Bool
	probes := rate.Sometimes{Interval: readinessLife}

	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { writeState(w, http.StatusOK, "running") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if probes.Do(func() { ready.Store(g.reachesDoor()) }); ready.Load() {
			writeState(w, http.StatusOK, "ready")
		} else {
			writeState(w, http.StatusServiceUnavailable, "no-door")
		}
	})
	return mux
}

// reachesDoor reports whether a front door would judge an encoder's token now. The gateway has none of its own, so a door that does asks for one.
func (g *Gateway) reachesDoor() bool {
	_, err := g.doors.check(g.life, media.StreamID{Broadcast: "probe", Stream: "probe"}, "")
	return err == nil || refusalOf(err).Reason == signal.Unauthorized
}

func writeState(w http.ResponseWriter, code int, state string) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(code)
	_ = json.NewEncoder(w).Encode(map[string]string{"state": state}) // fails only if the client has gone
}
