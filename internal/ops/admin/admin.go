// Package admin is a node's listener for operators: health, metrics, profiles,
// the fleet view, the audience, revoking and draining.
package admin

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/revocation"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/web"
)

// What one node's admin listener asks of any node.
const (
	reportCall rpc.Method[struct{}, status.Node]   = "report"
	absentCall rpc.Method[struct{}, []status.Node] = "absent"
	drainCall  rpc.Method[struct{}, status.Node]   = "drain"
)

// Config is what the listener needs of its node.
type Config struct {
	peers.Peers
	Revocations *revocation.Service
	Collector   *Collector
	Loopback    bool // only this machine can reach the listener, so it asks for no token
	Tokens      token.Verifier
	State       func() status.State
	InService   func() bool  // a balancer without a fallback should use its door
	Stuck       func() error // says which of the node's main loops has stopped, if one has
	Report      func() status.Node
	Drain       func() // begins to empty the node, and returns at once
	Metrics     prometheus.Collector
}

// New returns the listener's handler, and makes the node answer other nodes' listeners.
func New(config Config) http.Handler {
	reportCall.Handle(config.Calls, func(context.Context, struct{}) (status.Node, error) { return config.Report(), nil })
	absentCall.Handle(config.Calls, func(context.Context, struct{}) ([]status.Node, error) { return absentReports(config.Members()), nil })
	drainCall.Handle(config.Calls, func(context.Context, struct{}) (status.Node, error) {
		config.Drain()
		return config.Report(), nil
	})
	sessionsCall.Handle(config.Calls, config.Collector.findSessions)

	registry := prometheus.NewRegistry()
	registry.MustRegister(config.Metrics, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	survey := &survey{config: config}

	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /fleet.json", func(w http.ResponseWriter, r *http.Request) {
		view := survey.fleet
		if r.URL.Query().Has("anew") {
			view = survey.present
		}
		writeJSON(w, http.StatusOK, view())
	})
	mux.HandleFunc("GET /broadcasts/{broadcast}", config.Collector.serveBroadcast)
	mux.HandleFunc("GET /sessions", config.Collector.serveSessions)
	mux.HandleFunc("GET /revocations", config.listRevocations)
	mux.HandleFunc("POST /revocations", config.changeRevocations)
	mux.HandleFunc("GET /nodes/{node}", config.forward(reportCall, http.StatusOK))
	mux.HandleFunc("GET /nodes/{node}/drain-risks", func(w http.ResponseWriter, r *http.Request) {
		writeJSON(w, http.StatusOK, map[string][]string{"risks": survey.present().DrainRisks(r.PathValue("node"))})
	})
	mux.HandleFunc("POST /nodes/{node}/drain", config.forward(drainCall, http.StatusAccepted))
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	web.MountAdmin(mux)

	// Probes need no token, since its expiry would make a whole fleet look dead.
	outer := http.NewServeMux()
	outer.HandleFunc("GET /healthz", config.serveHealth)
	outer.HandleFunc("GET /readyz", config.serveReadiness)
	outer.Handle("/", config.guard(mux, promhttp.HandlerFor(onlyHealth{registry}, promhttp.HandlerOpts{})))
	return outer
}

func (c Config) readiness() status.Readiness {
	return status.Readiness{Name: c.Name, State: c.State(), Members: len(c.Members().Alive), RefusesTokens: c.Tokens.Doubt() != nil}
}

func (c Config) serveHealth(w http.ResponseWriter, _ *http.Request) {
	if err := c.Stuck(); err != nil {
		signal.Refuse(signal.Unavailable, "%v: restart it", err).Write(w)
		return
	}
	writeJSON(w, http.StatusOK, c.readiness())
}

func (c Config) serveReadiness(w http.ResponseWriter, r *http.Request) {
	readiness, code := c.readiness(), http.StatusOK
	passes := readiness.State == status.Ready && !c.Revocations.Starting()
	if r.URL.Query().Has("balancer") {
		passes = c.InService()
	}
	if !passes {
		code = http.StatusServiceUnavailable
	}
	writeJSON(w, code, readiness)
}

// forward calls the node that the path names, and answers with its report.
func (c Config) forward(method rpc.Method[struct{}, status.Node], code int) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), c.Timeout(r.PathValue("node")))
		defer cancel()
		report, err := method.Call(ctx, c.Calls, r.PathValue("node"), struct{}{})
		switch {
		case errors.Is(err, rpc.ErrUnknownNode):
			signal.Refuse(signal.NotFound, "no node is named %.70q", r.PathValue("node")).Write(w)
		case err != nil:
			signal.AsRefusal(err).Write(w)
		default:
			writeJSON(w, code, report)
		}
	}
}

func writeJSON(w http.ResponseWriter, code int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(code)
	_ = json.NewEncoder(w).Encode(body) // fails only if the client has gone
}
