package admin

import (
	"encoding/json"
	"maps"
	"net/http"
	"net/http/pprof"
	"net/url"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/web"
)

// Handler returns that of the listener, which passes the API's requests on once it has checked their tokens.
func (s *Service) Handler(api http.Handler) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(s.Metrics, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))

	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.Handle("GET /api/", api)
	for _, method := range []string{"POST", "PUT", "PATCH", "DELETE"} {
		mux.Handle(method+" /api/", api)
	}
	for _, pattern := range releasedPaths {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			if query := r.URL.Query(); r.URL.Path == "/sessions" && query.Get("holder")+query.Get("broadcast") == "" {
				signal.Refuse(signal.BadRequest, "give a holder, a broadcast or both").Write(w)
				return
			}
			api.ServeHTTP(w, underAPI(r))
		})
	}
	mux.HandleFunc(profiles, pprof.Index)
	mux.HandleFunc(profiles+"profile", pprof.Profile)
	mux.HandleFunc(profiles+"symbol", pprof.Symbol)
	mux.HandleFunc(profiles+"trace", pprof.Trace)
	web.MountAdmin(mux)

	// Probes need no token, since its expiry would make a whole fleet look dead.
	outer := http.NewServeMux()
	outer.HandleFunc("GET /healthz", s.serveHealth)
	outer.HandleFunc("GET /readyz", s.serveReadiness)
	outer.Handle("/", s.guard(mux, promhttp.HandlerFor(onlyHealth{registry}, promhttp.HandlerOpts{})))
	return outer
}

const profiles = "/debug/pprof/"

// releasedPaths are the addresses that release 0.7.1 had for some of the API's operations.
var releasedPaths = []string{
	"GET /fleet.json", "GET /broadcasts/{broadcast}", "GET /sessions", "GET /revocations", "POST /revocations",
	"GET /nodes/{node}", "GET /nodes/{node}/drain-risks", "POST /nodes/{node}/drain",
}

// underAPI turns a request at one of the releasedPaths into the API's. Those ignored the keys that they did not know.
func underAPI(r *http.Request) *http.Request {
	r = r.Clone(r.Context())
	query, malformed := url.ParseQuery(r.URL.RawQuery)
	var known []string
	switch r.URL.Path {
	case "/sessions":
		known = []string{"holder", "broadcast"}
	case "/fleet.json":
		if r.URL.Path, known = "/fleet", []string{"anew"}; query.Has("anew") {
			query.Set("anew", "true")
		}
	}
	maps.DeleteFunc(query, func(key string, _ []string) bool { return !slices.Contains(known, key) })
	if r.URL.Path, r.URL.RawPath = status.API+r.URL.Path, ""; malformed == nil || len(known) == 0 { // otherwise the API refuses it
		r.URL.RawQuery = query.Encode()
	}
	return r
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

func writeJSON(w http.ResponseWriter, code int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(code)
	_ = json.NewEncoder(w).Encode(body) // fails only if the client has gone
}
