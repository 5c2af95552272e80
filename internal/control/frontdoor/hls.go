package frontdoor

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/media"
)

const (
	// maxHLSServers is how many addresses of packagers or CDNs a player is given.
	maxHLSServers = 4
	// cacheAccess is how long a cache may remember that a token is good. A revocation takes that much longer behind it.
	cacheAccess = 10 * time.Second
	// MaxLayerParameter gives the highest layer in the addresses of playlists, so that a cache keeps them apart for a token that has one.
	MaxLayerParameter = "max_layer"
)

// Packager serves HLS. Its methods write nothing if they return an error.
type Packager interface {
	ServePlaylist(w http.ResponseWriter, r *http.Request, request PlaylistRequest) error
	// ServeFile serves a segment, whose signature takes the place of a token.
	ServeFile(w http.ResponseWriter, r *http.Request, stream media.StreamID, signature, name string) error
	// Recorded lists the recordings that a player gets at its address, the likeliest main picture first.
	Recorded(ctx context.Context, broadcast string) ([]Recording, error)
	// Live lists the streams that it has, and those of them that have no video.
	Live() (streams, audioOnly []media.StreamID)
}

// Recording says how much there is to replay of one stream.
type Recording struct {
	Stream string
	Length time.Duration
}

// PlaylistRequest is a request whose token allows its stream.
type PlaylistRequest struct {
	Stream media.StreamID
	Name   string
	Query  url.Values
	Scope  token.Scope
	Layers int // how many of the lowest may be served; zero for all
	// Narrowed says that the address allows more layers than its token, so no index has given it to this viewer.
	Narrowed bool
}

// routeHLS adds the /hls/ addresses. Their requests wait for parts, so they are counted apart from offers.
func (d *Door) routeHLS() {
	d.mux.HandleFunc("GET /hls/readyz", d.readyForHLS)
	limits := newLimits()
	d.routeWithin(limits, "/hls/{broadcast}/recordings", resource{http.MethodGet: d.listRecordings})
	d.routeWithin(limits, "/hls/{broadcast}/{stream}/access", resource{http.MethodGet: d.checkAccess})
	d.routeWithin(limits, "/hls/{broadcast}/{stream}/{name}", resource{http.MethodGet: d.servePlaylist})
	d.routeWithin(limits, "/hls/{broadcast}/{stream}/{signature}/{name}", resource{http.MethodGet: d.serveSegment})
}

// MostHLSRequests returns how many requests may wait for this node's packager at once. Each may have a connection of its own.
func (d *Door) MostHLSRequests() int {
	if d.config.Packager == nil {
		return 0
	}
	return maxUnderWay
}

// readyForHLS tells a cache whether to ask here. Replays and the check of a token need no origin, so it asks for none.
func (d *Door) readyForHLS(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Cache-Control", "no-store")
	if d.config.Draining() {
		signal.Refuse(signal.Draining, "the node is being emptied").Write(w)
	} else if err := d.config.Tokens.Doubt(); err != nil && !d.config.Public {
		signal.AsRefusal(err).Write(w)
	}
}

var errScreensOpenNoHLS = signal.Refuse(signal.Forbidden, "a token with screens opens no HLS or recording, since a cache cannot count them")

var errNoPackager = signal.Refuse(signal.NotFound, "this node is no packager; GET /streams/{broadcast} lists those that the fleet has")

func streamOf(r *http.Request) (media.StreamID, error) {
	id := media.StreamID{Broadcast: r.PathValue("broadcast"), Stream: r.PathValue("stream")}
	return id, checkNames(id.Broadcast, id.Stream)
}

// readPlaylistRequest checks the token. It may be in the query, since most HLS players cannot set a header.
func (d *Door) readPlaylistRequest(r *http.Request) (request PlaylistRequest, err error) {
	if request.Stream, err = streamOf(r); err != nil {
		return request, err
	}
	if request.Query, err = url.ParseQuery(r.URL.RawQuery); err != nil {
		return request, signal.Refuse(signal.BadRequest, "the query is malformed")
	}
	request.Name = r.PathValue("name")
	if request.Scope, err = d.checkHLSToken(r, request.Query); err != nil {
		return request, err
	}
	return request, cmp.Or(request.Scope.Allows(request.Stream.Stream), request.limitLayers())
}

// limitLayers takes the lower of the address's limit and the token's, and puts that in the query.
func (p *PlaylistRequest) limitLayers() error {
	if p.Query.Has(MaxLayerParameter) {
		highest, err := strconv.ParseUint(p.Query.Get(MaxLayerParameter), 10, 8)
		if p.Layers = int(highest) + 1; err != nil || len(p.Query[MaxLayerParameter]) > 1 { // a cache might have had the other one checked
			return signal.Refuse(signal.BadRequest, "%s= must be given once, as a layer's number from 0", MaxLayerParameter)
		}
	}
	if allowed := p.Scope.Terms.Layers; allowed > 0 && (p.Layers == 0 || p.Layers > allowed) {
		if p.Name == "" { // a cache asks, and would then serve its copy of any layer
			return signal.Refuse(signal.Forbidden, "the token allows only addresses with %s=%d or lower", MaxLayerParameter, allowed-1)
		}
		p.Layers, p.Narrowed = allowed, true
		p.Query.Set(MaxLayerParameter, strconv.Itoa(allowed-1))
	}
	return nil
}

// checkHLSToken also puts the token in the query, so that the addresses in a playlist have it.
func (d *Door) checkHLSToken(r *http.Request, query url.Values) (scope token.Scope, err error) {
	if d.config.Public {
		return scope, nil
	}
	shown := cmp.Or(query.Get("token"), token.Bearer(r))
	if shown == "" {
		return scope, signal.Refuse(signal.Unauthorized, "a token to watch is needed, as ?token=")
	}
	query.Set("token", shown)
	scope, _, err = d.config.Tokens.CheckViewer(shown, token.Ticket{}, r.PathValue("broadcast"), time.Now())
	if scope.Terms.Screens > 0 && err == nil {
		err = errScreensOpenNoHLS
	}
	return scope, err
}

// listRecordings tells a player which of a broadcast's streams it can replay at this address, and how much of each, so that it can choose the fullest recording.
func (d *Door) listRecordings(w http.ResponseWriter, r *http.Request) error {
	if d.config.Packager == nil {
		return errNoPackager
	}
	broadcast := r.PathValue("broadcast")
	scope, err := d.checkHLSToken(r, r.URL.Query())
	if err := cmp.Or(checkNames(broadcast), err); err != nil {
		return err
	}
	recordings, err := d.config.Packager.Recorded(r.Context(), broadcast)
	list := struct {
		Streams []string       `json:"streams"`
		Seconds map[string]int `json:"seconds"`
	}{Seconds: map[string]int{}}
	for _, recording := range recordings {
		if scope.Allows(recording.Stream) == nil {
			list.Streams, list.Seconds[recording.Stream] = append(list.Streams, recording.Stream), int(recording.Length.Seconds())
		}
	}
	if len(list.Streams) == 0 {
		return cmp.Or[error](err, signal.Refuse(signal.NotFound, "this packager has no recording of %s", broadcast))
	}
	w.Header().Set("Content-Type", jsonType)
	_ = json.NewEncoder(w).Encode(list) // fails only if the client has gone
	return nil
}

// checkAccess tells a cache whether a token allows a stream. Any door answers, so the packager's load need not grow with the audience.
func (d *Door) checkAccess(w http.ResponseWriter, r *http.Request) error {
	request, err := d.readPlaylistRequest(r)
	if err != nil {
		return err
	}
	life := cacheAccess
	if until := request.Scope.Terms.Until; until != 0 {
		life = min(life, time.Until(time.Unix(until, 0)))
	}
	w.Header().Set("Vary", "Authorization")
	w.Header().Set("Cache-Control", "max-age="+strconv.Itoa(int(life.Seconds())))
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func (d *Door) servePlaylist(w http.ResponseWriter, r *http.Request) error {
	if d.config.Packager == nil {
		return errNoPackager
	}
	request, err := d.readPlaylistRequest(r)
	if err != nil {
		return err
	}
	if d.config.Draining() {
		return signal.Refuse(signal.Draining, "the packager is being taken out of service")
	}
	w.Header().Set("Vary", "Authorization") // or a cache would give strangers what a token in that header has fetched
	w.Header().Set("Access-Control-Expose-Headers", "Age")
	return d.config.Packager.ServePlaylist(w, r, request)
}

func (d *Door) serveSegment(w http.ResponseWriter, r *http.Request) error {
	if d.config.Packager == nil {
		return errNoPackager
	}
	id, err := streamOf(r)
	if err != nil {
		return err
	}
	w.Header().Del("Access-Control-Expose-Headers")
	return d.config.Packager.ServeFile(w, r, id, r.PathValue("signature"), r.PathValue("name"))
}

// hlsServers returns the base URLs at which a player gets HLS, those of this zone first.
func (d *Door) hlsServers(r *http.Request) (urls []string) {
	view := d.config.Members()
	for _, packagers := range [][]fleet.Member{view.InZone(fleet.Packager, d.config.Zone), view.WithRole(fleet.Packager)} {
		for _, member := range fleet.Sample(packagers, 2*maxHLSServers) {
			usable := member.HLS != "" && (isHTTPS(member.HLS) || !d.secure(r)) && !member.Drained && !view.IsAbsent(member.Name)
			if usable && len(urls) < maxHLSServers && !slices.Contains(urls, member.HLS) {
				urls = append(urls, member.HLS)
			}
		}
	}
	return urls
}
