package frontdoor

import (
	"cmp"
	"context"
	"math"
	"sync"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/admission"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/placement"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/timed"
	"spillway.example/spillway/internal/rtc/offer"
	"spillway.example/spillway/internal/rtc/transport"
)

// What a door asks of a session service.
const (
	watchCall    rpc.Method[signal.WatchRequest, placement.Reply]   = "watch"
	publishCall  rpc.Method[signal.PublishRequest, placement.Reply] = "publish"
	limitCall    rpc.Method[signal.PublishRequest, timed.Message]   = "limit"
	loadCall     rpc.Method[fleet.Role, signal.Load]                = "load"
	streamsCall  rpc.Method[listingRequest, Listing]                = "streams"
	noShowCall   rpc.Method[uint64, bool]                           = "no-show"
	findCall     rpc.Method[string, struct{}]                       = "find"
	statusCall   rpc.Method[string, signal.SenderStatus]            = "sender"
	failedCall   rpc.Method[string, struct{}]                       = "source-failed"
	endCall      rpc.Method[string, struct{}]                       = "end"
	renewCall    rpc.Method[renewRequest, renewReply]               = "renew"
	layersCall   rpc.Method[layersRequest, layersReply]             = "layers"
	reopenCall   rpc.Method[string, bool]                           = "reopen"
	rehearseCall rpc.Method[string, struct{}]                       = "rehearse"
	iceCall      rpc.Method[iceRequest, iceReply]                   = "ice"
)

type iceRequest struct {
	Session  string
	IfMatch  string
	Fragment string
}

// iceReply is empty unless ICE was restarted.
type iceReply struct {
	Fragment string
	ETag     string
}

// Edge is what a session service needs of its node's edge.
type Edge interface {
	Watch(signal.WatchRequest) (signal.Grant, error)
	// These three return once the change would outlast the edge's failure.
	Choose(ctx context.Context, session string, choice signal.Choice) (lines int, err error)
	Renew(ctx context.Context, session string, holder signal.Holder, terms signal.Terms, serial uint32, ending bool) error
	EndSession(ctx context.Context, session string) error

	ChangeDates(session string) *signal.ChangeDates
	AwaitMigration(ctx context.Context, session string) error
	ConfirmOwner(ctx context.Context, session string) (isViewer bool, err error)
	RelistBackups(ctx context.Context, session, fragment string) (string, error)
	Rehearse(ctx context.Context, session string) error
	Reopen(ctx context.Context, session string) (can bool, err error)
	Load() signal.Load
	Left() *signal.Left
	Needs(signal.WatchRequest) signal.Rate
	NeverConnected(serial uint64) bool
}

// Origin is what a session service needs of its node's origin.
type Origin interface {
	Publish(signal.PublishRequest) (signal.Grant, error)
	NoteSourceFailed(session string)
	Renew(session string, holder signal.Holder)
	TakeLimit(signal.PublishRequest) error
	MessageState(media.StreamID) timed.State
	Status(session string) (signal.SenderStatus, bool)
}

// Session is what a session service needs of a sender's or a viewer's session.
type Session interface {
	Local() transport.Local
	Peer() transport.Credentials
	Restart(transport.Credentials) transport.Local
	RestartedFrom() string
	Close()
	CloseForPeer()
}

// SessionService is the far end of every front door: it serves them on the node that holds the sessions.
type SessionService struct {
	Name     string // of the node
	Edge     Edge   // nil if the node is not one
	Origin   Origin // likewise
	Session  func(id string) (Session, bool)
	Holders  *Holders
	Draining func() bool
	Credits  *admission.Credits // the edge's
	// Streams lists the live streams of some broadcasts, or of all if none is named. It fails on an unfed edge.
	Streams func(broadcasts []string) (Listing, error)
	// MinBitrate returns the rate of a stream's lowest layer in bit/s, or zero if it is not live.
	MinBitrate func(media.StreamID) int

	restarting *sync.Mutex // orders ICE restarts
}

// Open makes the session service answer calls at the endpoint.
func (d SessionService) Open(calls *rpc.Endpoint) {
	d.restarting = new(sync.Mutex)
	itself := func(session string) string { return session }
	if d.Edge != nil {
		watchCall.Handle(calls, d.watch)
		watchOnTermsCall.Handle(calls, func(ctx context.Context, w watchOnTerms) (placement.Reply, error) {
			w.Request.Terms = w.Terms
			return d.watch(ctx, w.Request)
		})
		noShowCall.Handle(calls, func(_ context.Context, serial uint64) (bool, error) { return d.Edge.NeverConnected(serial), nil })
		rehearseCall.Handle(calls, afterMigration(d.Edge, itself, func(ctx context.Context, session string) (struct{}, error) {
			return struct{}{}, d.Edge.Rehearse(ctx, session)
		}))
		reopenCall.Handle(calls, afterMigration(d.Edge, itself, d.Edge.Reopen))
		streamsCall.Handle(calls, func(_ context.Context, r listingRequest) (Listing, error) { return d.Streams(r.Broadcasts) })
	}
	if d.Origin != nil {
		publishCall.Handle(calls, d.publish)
		limitCall.Handle(calls, func(_ context.Context, request signal.PublishRequest) (timed.Message, error) {
			return d.Origin.MessageState(request.Stream).Message, d.Origin.TakeLimit(request)
		})
		failedCall.Handle(calls, func(ctx context.Context, session string) (struct{}, error) {
			d.Origin.NoteSourceFailed(session)
			return d.end(ctx, session)
		})
	}
	loadCall.Handle(calls, d.poll)
	findCall.Handle(calls, afterMigration(d.Edge, itself, d.find))
	statusCall.Handle(calls, d.status)
	endCall.Handle(calls, afterMigration(d.Edge, itself, d.end))
	d.serveChanges(calls)
}

func (d SessionService) poll(_ context.Context, role fleet.Role) (signal.Load, error) {
	if role == fleet.Edge {
		d.Credits.ChargePoll(mono.Now())
	}
	return d.load(role), nil
}

func (d SessionService) load(role fleet.Role) signal.Load {
	switch {
	case role == fleet.Edge && d.Edge != nil:
		load := d.Edge.Load()
		load.Credit, load.Left = d.Credits.Grant(mono.Now()), d.Edge.Left()
		return load
	case role == fleet.Origin && d.Origin != nil:
		return signal.Load{Seats: math.MaxInt16, Closed: d.Draining()} // senders are few, so they are not counted
	default:
		return signal.Load{Closed: true}
	}
}

func (d SessionService) watch(ctx context.Context, request signal.WatchRequest) (placement.Reply, error) {
	offer.CountLines(&request)
	reply, err := d.admit(ctx, fleet.Edge, viewerHolding(request), func() (signal.Grant, error) {
		grant, err := d.Edge.Watch(request)
		d.Credits.ChargeOffer(mono.Now(), request.Door, err == nil)
		return grant, err
	})
	reply.Load.Credit, reply.Needs = d.Credits.GrantTo(mono.Now(), request.Door), d.Edge.Needs(request)
	if err == nil {
		for _, wanted := range request.Streams {
			reply.Grant.MinBitrate += d.MinBitrate(media.StreamID{Broadcast: request.Broadcast, Stream: wanted.Stream})
		}
	}
	return reply, err
}

func (d SessionService) publish(ctx context.Context, request signal.PublishRequest) (placement.Reply, error) {
	if request.Holder.Token == "" {
		return placement.Reply{Load: d.load(fleet.Origin)}, signal.Refuse(signal.Unauthorized, "a sender must have shown a token")
	}
	held := holding{needs: token.Scope{Action: token.Publish, Broadcast: request.Stream.Broadcast, Stream: request.Stream.Stream}, holder: request.Holder}
	return d.admit(ctx, fleet.Origin, held, func() (signal.Grant, error) { return d.Origin.Publish(request) })
}

// admit opens a session, and closes it again if the door has stopped waiting,
// as it will have for all the offers that a paused node finds when it wakes. It does
// the same if the holder is revoked, which the door's own file may not say yet.
func (d SessionService) admit(ctx context.Context, role fleet.Role, held holding, open func() (signal.Grant, error)) (placement.Reply, error) {
	grant, err := open()
	reply := placement.Reply{Grant: grant, Load: d.load(role)}
	if err != nil {
		return reply, err
	}
	session, ok := d.Session(grant.Session)
	if !ok {
		return reply, signal.Refuse(signal.Unavailable, "the session ended as it began")
	}
	held.client, held.offer = token.ClientID(grant.Fingerprint), grant.Serial
	if err := cmp.Or(ctx.Err(), d.Holders.add(grant.Session, held)); err != nil {
		session.Close()
		return reply, err
	}
	reply.ETag = entityTag(session.Local().Ufrag)
	return reply, nil
}

func (d SessionService) find(_ context.Context, id string) (struct{}, error) {
	if _, ok := d.Session(id); !ok {
		return struct{}{}, errNoSession
	}
	return struct{}{}, nil
}

func (d SessionService) status(_ context.Context, id string) (signal.SenderStatus, error) {
	if held := d.Holders.of(id); held.owesReason() {
		return signal.SenderStatus{State: signal.Ended, Reason: held.revoked.Reason, Detail: held.revoked.Detail}, nil
	}
	if d.Origin != nil {
		if status, ok := d.Origin.Status(id); ok {
			return status, nil
		}
	}
	return signal.SenderStatus{}, errNoSession
}

func (d SessionService) end(ctx context.Context, id string) (struct{}, error) {
	session, ok := d.Session(id)
	if !ok {
		return struct{}{}, errNoSession
	}
	if d.Edge != nil {
		if err := d.Edge.EndSession(ctx, id); err == nil || signal.AsRefusal(err).Reason != signal.NoSession {
			return struct{}{}, err
		}
	}
	session.CloseForPeer() // it is a sender's, or has just ended
	return struct{}{}, nil
}
