// Package frontdoor is a node's public HTTP: WHIP (RFC 9725), WHEP and the pages.
//
// A Door checks a request and forwards it to the SessionService of the node that is to
// hold the session, which may be its own. It keeps no sessions, so any door
// can serve any client at any time.
package frontdoor

import (
	"cmp"
	"log/slog"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/admission"
	"spillway.example/spillway/internal/control/affinity"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/messages"
	"spillway.example/spillway/internal/control/placement"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/ops/gateways"
	"spillway.example/spillway/web"
)

// Config is what a door needs of its node.
type Config struct {
	Name, Zone      string
	ZoneOnly        bool   // viewers are seated in no other zone
	URL             string // as clients reach it, if that is known. A path in it is a prefix of all of the door's.
	Proxied         bool   // the operator has given the URL, so requests may come through a balancer
	Cores           int
	Joins           *admission.Queue
	Tokens          token.Verifier
	Public          bool // watching needs no token
	ICEServers      []ICEServer
	Relays          bool // the door's TLS port has a TURN server
	Calls           *rpc.Endpoint
	Members         func() *fleet.View
	Parted          func() []fleet.Member                      // the absent that may be on the other side of a cut
	Hints           func() []placement.Candidate               // the tree's sample of edges
	Homes           func(signal.WatchRequest) []affinity.Group // the edges on which a viewer belongs, if not on any
	Unaccounted     func(edge string) bool                     // whether it might have room though the hints do not say so
	FedAt           func() mono.Time                           // when the source of the hints last reached an origin
	Draining        func() bool
	HasFleetsSecret func() bool // whether the node is known to have the secret that its fleet signs with
	MayLackMembers  func() bool // whether nodes may be running that Members does not name
	Messages        *messages.Service
	Packager        Packager        // nil unless the node is one
	Reports         Reports         // nil if it takes none
	Feeds           *gateways.Board // likewise
	Log             *slog.Logger

	// Refused, if it is set, is told of each refused viewer who had a right to watch the broadcast.
	Refused func(broadcast string, reason signal.Reason)
}

// Door is the handler of a node's public listener.
type Door struct {
	config                   Config
	prefix                   string // of paths, as a load balancer shows them to clients
	mux                      *http.ServeMux
	edges                    *placement.Pool
	origins                  *placement.Pool
	limits                   *limits
	sessionPace              *sessionPace
	lineup                   *lineup
	waiting                  *waiting
	subset                   atomic.Pointer[subset]
	lastLister               atomic.Pointer[string] // the edge whose list was last taken
	refusals, senderRefusals tally
	unheard                  unheard
	senders                  knownSenders
}

// New returns a front door.
func New(config Config) *Door {
	d := &Door{config: config, mux: http.NewServeMux(), limits: newLimits(), sessionPace: newSessionPace()}
	if base, err := url.Parse(config.URL); err == nil {
		d.prefix = base.EscapedPath()
	}
	d.lineup, d.waiting = newLineup(d.askForStreams), newWaiting(config.Cores)
	d.edges = d.newPool(fleet.Edge, config.Hints, config.Unaccounted, config.FedAt)
	d.origins = d.newPool(fleet.Origin, func() []placement.Candidate { return nil }, func(string) bool { return false }, nil)

	whip := resource{http.MethodPost: d.publish, http.MethodGet: d.checkSender, http.MethodOptions: d.tellSenderOfICEServers}
	whep := resource{http.MethodPost: d.watch, http.MethodGet: describeWHEPEndpoint, http.MethodOptions: d.tellViewerOfICEServers}
	d.route("/whip/{broadcast}/{stream}", whip)
	d.route("/whep/{broadcast}/{stream}", whep)
	d.route("/whep/{broadcast}", whep)
	d.route("/session/{node}/{session}", resource{
		http.MethodGet: d.findSession, http.MethodPatch: d.patchSession, http.MethodDelete: d.endSession,
	})
	d.route("/messages/{broadcast}/{stream}", resource{http.MethodPost: d.postMessage})
	d.route("/streams/{broadcast}", resource{http.MethodGet: d.listStreams})
	d.route("/streams/{broadcast}/{pass}", resource{http.MethodGet: d.listShared})
	d.routeHLS()
	d.routeReports()
	d.routeFeeds()
	d.mux.HandleFunc("GET /readyz", d.ready)
	web.MountPublic(d.mux)
	d.mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		allowAnyOrigin(w.Header())
		d.refuse(w, r, signal.Refuse(signal.NotFound,
			"publish at /whip/{broadcast}/{stream}; watch at /whep/{broadcast}/{stream}, or on the page /watch/{broadcast}"))
	})
	return d
}

// ServeHTTP takes paths with the prefix or without, since a load balancer may or may not strip it.
func (d *Door) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if d.hasPrefix(r) {
		http.StripPrefix(d.prefix, d.mux).ServeHTTP(w, r)
		return
	}
	d.mux.ServeHTTP(w, r)
}

// hasPrefix reports whether the path is the prefix and then one of the door's own, which may begin with the same word.
func (d *Door) hasPrefix(r *http.Request) bool {
	if d.prefix == "" || !strings.HasPrefix(r.URL.Path, d.prefix+"/") {
		return false
	}
	_, pattern := d.mux.Handler(&http.Request{Method: r.Method, URL: &url.URL{Path: r.URL.Path[len(d.prefix):], RawPath: strings.TrimPrefix(r.URL.RawPath, d.prefix)}})
	return pattern != "/"
}

// ready tells a load balancer whether to send clients here. A door of a full fleet is ready, since it can tell them so.
func (d *Door) ready(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Cache-Control", "no-store")
	if d.config.Draining() {
		signal.Refuse(signal.Draining, "the node is being emptied").Write(w)
	} else if err := cmp.Or(d.config.Tokens.Doubt(), d.config.Tokens.Issuer.Doubt()); err != nil {
		signal.AsRefusal(err).Write(w)
	} else if live, err := d.lineup.of(noBroadcast); err != nil {
		signal.AsRefusal(err).Write(w)
	} else if live.Draining {
		signal.Refuse(signal.Draining, "the edges that answer this door are being emptied").Write(w)
	}
}

// resource maps methods to handlers. A handler writes nothing if it returns an error.
type resource map[string]func(http.ResponseWriter, *http.Request) error

func (d *Door) route(pattern string, methods resource) { d.routeWithin(d.limits, pattern, methods) }

func (d *Door) routeWithin(limits *limits, pattern string, methods resource) {
	allowed := []string{http.MethodOptions, http.MethodHead}
	for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodPatch, http.MethodDelete} {
		if methods[method] != nil {
			allowed = append(allowed, method)
		}
	}
	allow := strings.Join(allowed, ", ")
	methods[http.MethodHead] = methods[http.MethodGet]
	options := methods[http.MethodOptions]
	methods[http.MethodOptions] = func(w http.ResponseWriter, r *http.Request) error {
		answerPreflight(w.Header(), allow, methods)
		if options != nil && r.Header.Get("Access-Control-Request-Method") == "" { // a page cannot read the answer to a CORS preflight
			return options(w, r)
		}
		return nil
	}
	d.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		allowAnyOrigin(w.Header())
		if methods[r.Method] == nil {
			w.Header().Set("Allow", allow)
			d.refuse(w, r, signal.Refuse(signal.BadMethod, "the methods here are %s", allow))
			return
		}
		leave, err := limits.enter(r.RemoteAddr)
		if err == nil {
			defer leave()
			err = methods[r.Method](w, r)
		}
		if err != nil {
			d.refuse(w, r, err)
		}
	})
}

// allowAnyOrigin is safe because authority lies in tokens and session URLs, never in cookies.
func allowAnyOrigin(header http.Header) {
	header.Set("Access-Control-Allow-Origin", "*")
	header.Set("Access-Control-Expose-Headers",
		"Location, ETag, Link, Retry-After, Accept-Post, Accept-Patch, WWW-Authenticate, "+
			"Spillway-Edge, Spillway-Origin, Spillway-Origins, Spillway-Resume, Spillway-Only, Spillway-Lines, Spillway-Shared, Spillway-Ticket, Spillway-Not-Live, Spillway-Keyless, Spillway-Min-Bitrate, Spillway-Stagger, Spillway-Held")
	header.Set("Cache-Control", "no-store")
}

func answerPreflight(header http.Header, allow string, methods resource) {
	header.Set("Allow", allow)
	header.Set("Access-Control-Allow-Methods", allow)
	header.Set("Access-Control-Allow-Headers", "Authorization, Content-Type, If-Match, Idempotency-Key")
	header.Set("Access-Control-Max-Age", "7200") // the most that Chromium honours
	if methods[http.MethodPost] != nil {
		header.Set("Accept-Post", sdpType)
	}
	if methods[http.MethodPatch] != nil {
		header.Set("Accept-Patch", patchTypes)
	}
}

// describeEndpoint answers GET and HEAD, by which clients tell what an address is.
func describeEndpoint(w http.ResponseWriter, _ *http.Request) error {
	w.Header().Set("Content-Type", sdpType)
	return nil
}
