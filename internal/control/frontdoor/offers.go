package frontdoor

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/intake"
	"spillway.example/spillway/internal/control/placement"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/audience"
	"spillway.example/spillway/internal/rtc/offer"
	"spillway.example/spillway/internal/rtc/sdp"
)

// publish answers a WHIP offer.
func (d *Door) publish(w http.ResponseWriter, r *http.Request) error {
	id := media.StreamID{Broadcast: r.PathValue("broadcast"), Stream: r.PathValue("stream")}
	d.holdAtStart(r)
	holder, err := d.identifySender(r)
	if err != nil {
		return err
	}
	if err := checkNames(id.Broadcast, id.Stream); err != nil {
		return err
	}
	rank, err := parseRank(r.URL.RawQuery)
	if err != nil {
		return err
	}
	past, err := signal.ParsePast(r.URL.Query())
	if err != nil {
		return err
	}
	exact, err := parseMarkers(r.URL.Query())
	if err != nil {
		return err
	}
	label, apartFrom, err := parseLabels(r.URL.Query())
	if err != nil {
		return err
	}
	if err := d.limits.publish(past); err != nil {
		return err
	}
	offer, err := readOffer(w, r)
	if err != nil {
		return err
	}
	rank.OwnEncoder = rank.OwnEncoder || !rank.StandsBy && sentByBrowser(r, offer)
	rank.Twins = cmp.Or(rank.Twins, sourceOf(r, offer))
	came := mono.Now()
	message, err := d.checkLastSession(r.Context(), signal.PublishRequest{Stream: id, Rank: rank})
	if err != nil {
		return err
	}
	// An origin that loses the race cannot supersede the winner: a publication
	// begins with its first keyframe, and the sender never sees that answer.
	fled, apart := items(r.URL.Query(), "avoid"), r.URL.Query().Has("apart")
	origin, reply, err := d.origins.Place(r.Context(), d.fleeing(fled, fleet.Origin, placement.Offer{
		Prefer: d.known(r.URL.Query().Get("origin"), fleet.Origin), Came: came,
		Ask: func(ctx context.Context, node string) (placement.Reply, error) {
			return publishCall.Call(ctx, d.config.Calls, node, signal.PublishRequest{Stream: id, Rank: rank, Past: past, Apart: apart, From: d.senderAddress(r), Message: message, Label: label, ApartFrom: apartFrom, ExactMarkers: exact, Holder: holder, Offer: offer, MayTurn: isChromium(r)})
		},
		Undo: d.abandon,
	}))
	if err != nil {
		return err
	}
	d.senders.add(knownSender{id, holder.String()})
	w.Header().Set("Spillway-Origin", origin)
	w.Header().Set("Spillway-Resume", reply.Grant.Resume)
	d.created(w, r, origin, d.config.Zone, reply)
	return nil
}

// holdAtStart holds an offer whose token the door will soon be able to check. A stock client would not ask again.
func (d *Door) holdAtStart(r *http.Request) {
	if d.config.Tokens.AwaitStart() {
		intake.Excuse(r)
	}
}

// notablyHeld is the time at a door from which a client is told of it, so that it does not take it for a long path.
const notablyHeld = 150 * time.Millisecond

// watch answers a WHEP offer. Whatever can refuse it by its head comes before its body is read.
func (d *Door) watch(w http.ResponseWriter, r *http.Request) error {
	broadcast := r.PathValue("broadcast")
	query, malformed := url.ParseQuery(r.URL.RawQuery)
	if !d.config.Public {
		d.holdAtStart(r)
	}
	caller, err := d.identify(r, query)
	if err != nil {
		return err
	}
	if malformed != nil {
		return signal.Refuse(signal.BadRequest, "the query is malformed")
	}
	request := signal.WatchRequest{Broadcast: broadcast, Holder: caller.holder, Chromium: isChromium(r), Device: audience.DeviceOf(r.UserAgent())}
	caller.name = caller.holder.Token + " " + subscriber(r.RemoteAddr).String()
	if request.Streams, err = parseSubscriptions(broadcast, r.PathValue("stream"), query); err != nil {
		return err
	}
	if request.PlayoutDelay, err = parsePlayoutDelay(query); err != nil {
		return err
	}
	for _, wanted := range request.Streams {
		if err := caller.scope.Allows(wanted.Stream); err != nil {
			return err
		}
	}
	if d.needsRelay(r, caller, query) && d.config.Draining() {
		return errRelayDrains
	}
	d.config.Joins.CountOffer()
	if request.Offer, err = readOffer(w, r); err != nil {
		return err
	}
	if err := d.checkOwner(r, &caller, request.Offer); err != nil {
		return err
	}
	request.Moved, request.Replaces, request.Vouched = caller.moved(), caller.replaces, caller.comesFrom(d.config.Members())
	request.Terms = caller.terms()
	offer.CountLines(&request)
	request.Follows = sdp.HasFlag(request.Offer, sdp.Lines)
	request.Open = request.Follows && !caller.scope.Only().Sole()
	request.Unpinned, request.Home = !query.Has("edge"), d.homeOf(caller.ticket, request)
	stalled := query.Has("stalled") && request.Moved
	if stalled && !d.mayLeave(caller.ticket.Edge) {
		return errNoBetterEdge
	}
	if caller.replaces != "" {
		caller.prefer = d.holderOf(r.Context(), caller.replaces, caller.ticket)
	}
	left := caller.left()
	fled := left.Edges()
	caller.came = mono.Now().Add(-intake.Waited(r))
	edge, reply, err := d.seatScreen(r.Context(), &caller, &request)
	if err == nil && request.Moved && (reply.Load.Queued || !reply.Load.HasRoomFor(false, reply.Needs)) && d.neverConnected(r.Context(), caller.ticket.Played) {
		d.abandon(edge, reply.Grant.Session) // its seat was one that no newcomer could have had
		caller.played, request.Moved = false, false
		edge, reply, err = d.seat(r.Context(), &caller, &request)
	}
	if err != nil {
		return d.config.Joins.Defer(d.sendOn(err, fled), request.Moved)
	}
	if stalled && edge == caller.ticket.Edge {
		d.abandon(edge, reply.Grant.Session)
		return errNoBetterEdge
	}
	ticket := token.Ticket{Broadcast: broadcast, Edge: edge, Backups: strings.Join(reply.Grant.Backups, ","), Holder: caller.holder, Screen: request.Terms.Screen, Screens: request.Terms.Screens, Played: token.Stay{Edge: edge, Serial: reply.Grant.Serial}}
	if ticket.Home = request.Home; stillPlays(request) && d.zoneOf(edge) == caller.ticket.Home && d.zoneOf(left.Edge) != caller.ticket.Home {
		ticket.Abroad = d.zoneOf(left.Edge)
	}
	if ticket.Client = token.ClientID(reply.Grant.Fingerprint); caller.played {
		ticket.Played = caller.ticket.Played // it may fail here, and a false claim must not be made good by moving
	}
	ticket.Relayed = d.needsRelay(r, caller, query)
	next, err := d.config.Tokens.SignTicket(ticket, left, time.Now())
	if err != nil {
		d.abandon(edge, reply.Grant.Session)
		return err
	}
	if ticket.Relayed {
		d.linkRelay(w.Header(), r, edge, reply.Grant)
	}
	w.Header().Set("Spillway-Edge", edge)
	w.Header().Set("Spillway-Ticket", next)
	w.Header().Set("Spillway-Min-Bitrate", strconv.Itoa(reply.Grant.MinBitrate))
	w.Header().Set("Spillway-Stagger", strconv.FormatInt(stagger(reply.Grant, d.neighbours()).Milliseconds(), 10))
	if held := mono.Now().Sub(caller.came); held >= notablyHeld {
		w.Header().Set("Spillway-Held", strconv.FormatInt(held.Milliseconds(), 10))
	}
	if only := request.Terms.Streams; only != "" {
		w.Header().Set("Spillway-Only", string(only))
	}
	if len(reply.Grant.NotLive) > 0 {
		w.Header().Set("Spillway-Not-Live", strings.Join(reply.Grant.NotLive, ","))
	}
	if len(reply.Grant.Keyless) > 0 {
		w.Header().Set("Spillway-Keyless", strings.Join(reply.Grant.Keyless, ","))
	}
	zone := d.config.Zone
	if d.zoneOf(edge) == request.Home {
		zone = request.Home
	}
	d.created(w, r, edge, zone, reply, fled...)
	return nil
}

// seat finds an edge for a viewer: one that gets all its streams, or else one that gets some.
// That is also better than an edge which the viewer has just failed to reach.
func (d *Door) seat(ctx context.Context, caller *caller, wanted *signal.WatchRequest) (edge string, reply placement.Reply, err error) {
	var partial atomic.Pointer[string]
	request := *wanted
	request.Door = d.config.Name
	came, nameless := time.Now(), slices.ContainsFunc(request.Streams, func(s signal.Subscription) bool { return s.After != nil && s.Seen.Name == 0 })
	offer := func(prefer string, request signal.WatchRequest) placement.Offer {
		ask := func(ctx context.Context, node string) (placement.Reply, error) {
			request := request // several edges may be asked at once
			if nameless {
				request.Waited = time.Since(came)
			}
			reply, err := d.askToWatch(ctx, node, request)
			if signal.IsRefusal(err) && signal.AsRefusal(err).Partial {
				partial.Store(new(node))
			}
			return reply, err
		}
		homes := d.homes(request)
		return placement.Offer{
			Prefer: prefer, Homes: homes, Towards: d.welcoming(request, homes), Moved: request.Moved, Replaces: request.Replaces != "", AsksAgain: sdp.HasFlag(request.Offer, sdp.AsksAgain),
			Returns: caller.returns, Stumbled: caller.stumbled, Came: caller.came, Subject: subject(request), Caller: caller.name, Ask: ask, Undo: d.abandon,
		}
	}
	whole := d.fleeing(caller.left().Edges(), fleet.Edge, offer(d.allowed(d.known(caller.prefer, fleet.Edge)), request))
	whole.MayRetry = caller.left().MayRetry()
	edge, reply, err = d.edges.Place(ctx, whole)
	if partial.Load() == nil || err == nil && !slices.Contains(whole.Doubts, edge) {
		return edge, reply, err
	}
	request.Partial = true
	other, otherReply, refusal := d.edges.Place(ctx, offer(*partial.Load(), request))
	if refusal != nil {
		return edge, reply, err
	}
	if err == nil {
		d.abandon(edge, reply.Grant.Session)
	}
	return other, otherReply, nil
}

// created answers with the session that a node has granted, to a client that may have fled others. It lists the doors of a zone first.
func (d *Door) created(w http.ResponseWriter, r *http.Request, node, zone string, reply placement.Reply, fled ...string) {
	header := w.Header()
	header.Set("Location", d.prefix+"/session/"+holderList(node, reply.Grant.Backups)+"/"+url.PathEscape(reply.Grant.Session))
	header.Set("ETag", reply.ETag)
	header.Set("Accept-Patch", patchTypes)
	header.Set("Content-Type", sdpType)
	header.Set("Content-Length", strconv.Itoa(len(reply.Grant.Answer)))
	d.linkICEServers(header)
	d.linkDoors(header, r, zone, nil, append(fled, node)...)
	if fromViewer(r) {
		header.Add("Link", "<"+header.Get("Location")+`>; rel="`+whepExtension+`"`)
	}
	w.WriteHeader(http.StatusCreated)
	_, _ = io.WriteString(w, reply.Grant.Answer) // if the client has gone, its seat times out
}
