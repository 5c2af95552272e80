// Package api is the management API under /api/v1. It gives the operations of package admin their addresses, checks their input,
// and describes them in OpenAPI. The commands and the fleet page call it like any other client. See journal/api.md.
package api

import (
	"context"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"sync"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/ops/admin"
	"spillway.example/spillway/internal/ops/audience"
	"spillway.example/spillway/internal/ops/status"
)

type api struct {
	fleet *admin.Service
	huma  huma.API
	mux   *http.ServeMux
}

// New returns the API's handler. It is put together at its first request, so a node that nobody asks spends nothing on it.
func New(fleet *admin.Service) http.Handler {
	built := sync.OnceValue(func() *api { return build(fleet) })
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { built().serve(w, r) })
}

// Description returns what /api/v1/openapi.json has.
func Description() *huma.OpenAPI { return build(nil).huma.OpenAPI() }

func build(fleet *admin.Service) *api {
	useProblems()
	a := &api{fleet: fleet, mux: http.NewServeMux()}
	// A body is JSON whatever its Content-Type says, since curl -d says that it is a form.
	asJSON := huma.Format{Marshal: func(w io.Writer, v any) error { return json.NewEncoder(w).Encode(v) }, Unmarshal: json.Unmarshal}
	a.huma = humago.NewWithPrefix(a.mux, status.API, huma.Config{
		OpenAPI: &huma.OpenAPI{
			OpenAPI: "3.1.0", Info: &huma.Info{Title: "Spillway", Version: "1"}, Servers: []*huma.Server{{URL: status.API}},
			Security: []map[string][]string{{"token": {}}},
			Components: &huma.Components{
				Schemas: huma.NewMapRegistry("#/components/schemas/", nameSchema),
				SecuritySchemes: map[string]*huma.SecurityScheme{"token": {
					Type: "http", Scheme: "bearer", Description: "From `spillway token --action admin`. One with `--action read` will do for GET. On loopback none is needed.",
				}},
			},
		},
		OpenAPIPath: "/openapi", Formats: map[string]huma.Format{jsonType: asJSON, "json": asJSON}, DefaultFormat: jsonType,
		RejectUnknownQueryParameters: true, // a misspelt filter must not match everybody
	})
	a.addBroadcasts()
	a.addStreams()
	a.addSessions()
	a.addRevocations()
	a.addNodes()
	return a
}

const jsonType = "application/json"

// nameSchema tells apart the types of two packages that have one name.
func nameSchema(t reflect.Type, hint string) string {
	if t == reflect.TypeFor[audience.Stream]() {
		return "WatchedStream"
	} else if t == reflect.TypeFor[audience.Broadcast]() {
		return "BroadcastFigures"
	}
	return huma.DefaultSchemaNamer(t, hint)
}

func (a *api) serve(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	if _, pattern := a.mux.Handler(r); pattern == "" {
		a.refuseUnknown(w, r)
		return
	}
	if refusal := refuseQuery(r.URL.RawQuery); refusal != nil {
		refusal.Write(w)
		return
	}
	r = r.Clone(r.Context())
	r.Header.Set("Content-Type", jsonType)
	r.Body = io.NopCloser(transform.NewReader(r.Body, unicode.BOMOverride(transform.Nop)))
	a.mux.ServeHTTP(w, r)
}

// refuseQuery returns nil unless a part of a query would be passed over. A filter would then match everybody.
func refuseQuery(query string) *signal.Refusal {
	parameters, err := url.ParseQuery(query)
	if err != nil {
		return signal.Refuse(signal.BadRequest, "the query cannot be decoded: %.100v", err)
	}
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		if values := parameters[name]; len(values) > 1 {
			return signal.Refuse(signal.BadRequest, "the query has %.70q more than once", name)
		} else if values[0] == "" && (name == "holder" || name == "broadcast" && parameters.Get("holder") == "") { // the commands of release 0.8.0 send a holder with an empty broadcast
			return signal.Refuse(signal.BadRequest, "%s is empty; leave it out to list all", name)
		}
	}
	return nil
}

// refuseUnknown answers a request that no operation takes.
func (a *api) refuseUnknown(w http.ResponseWriter, r *http.Request) {
	for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodPut, http.MethodDelete} {
		if _, pattern := a.mux.Handler(&http.Request{Method: method, URL: r.URL}); pattern != "" {
			w.Header().Add("Allow", method)
		}
	}
	if w.Header().Get("Allow") != "" {
		signal.Refuse(signal.BadMethod, "that address does not take %.20s", r.Method).Write(w)
		return
	}
	signal.Refuse(signal.NotFound, "the API has no such address; %s/openapi.json lists them", status.API).Write(w)
}

// add registers an operation whose answer is JSON.
func add[In, Out any](a *api, operation huma.Operation, do func(context.Context, *In) (Out, error)) {
	addRaw(a, operation, func(ctx context.Context, in *In) (*struct{ Body Out }, error) {
		out, err := do(ctx, in)
		return &struct{ Body Out }{out}, err
	})
}

// addRaw registers an operation that says itself what its answer has.
func addRaw[In, Out any](a *api, operation huma.Operation, do func(context.Context, *In) (*Out, error)) {
	huma.Register(a.huma, operation, func(ctx context.Context, in *In) (*Out, error) {
		out, err := do(ctx, in)
		if err != nil {
			return nil, asProblem(signal.AsRefusal(err))
		}
		return out, nil
	})
}
