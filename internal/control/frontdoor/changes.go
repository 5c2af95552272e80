package frontdoor

import (
	"context"
	"maps"
	"net/http"
	"strings"
	"sync"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/intake"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/control/signal"
)

// Doors may bring a client's changes to its session in any order, and long after it has given one up. So each
// is dated by when it reached its door, and none may undo one with a later date.

// datings is how often a change is dated before it counts as overtaken. One slow reading of the node's clock makes it seem older than it is.
// After soundings of them, the quickest is taken for the usual round trip to the node.
const datings, soundings = 5, 2

var (
	errWaitedTooLong = signal.Refuse(signal.Busy, "the request has waited too long at this front door")
	errOvertaken     = signal.Refuse(signal.Unavailable, "nothing was changed, because a later request has overtaken this one")
	errLateChange    = signal.Refuse(signal.Unavailable, "nothing was changed, because the request was held up for too long")
)

// callToChange is callHolder for a request that changes a session.
func callToChange[Request change, Reply any](d *Door, r *http.Request, method rpc.Method[Request, Reply], request Request) (reply Reply, err error) {
	if intake.Stale(r) || !request.numbered() && intake.Undated(r) {
		return reply, errWaitedTooLong
	}
	if request.numbered() {
		return callHolder(d, r, method, request)
	}
	reached, quickest := mono.Now().Add(-intake.Waited(r)), signal.ChangeLife
	for i := range datings {
		date, began := reached, mono.Now()
		if i >= soundings { // every reading is early by the way back from the node, which is at most a round trip
			date = date.Add(quickest)
		}
		reply, err = callHolder(d, r.WithContext(rpc.Dated(r.Context(), date)), method, request)
		if !signal.IsRefusal(err) || signal.AsRefusal(err).Detail != errOvertaken.Detail {
			break
		}
		quickest = min(quickest, mono.Now().Sub(began)/2) // a dated call takes two
	}
	return reply, err
}

// changeOrder keeps the order of the changes to a node's sessions.
type changeOrder struct {
	edge Edge // nil if the node is not one

	mu       sync.Mutex
	sessions map[string]*lastChanges
	pruneAt  int
}

type lastChanges struct {
	askedAt mono.Time // guarded by the changeOrder

	mu    sync.Mutex // held during a change
	dates signal.ChangeDates
}

// make runs a change, unless it comes too late. The function reports whether it has altered anything.
func (o *changeOrder) make(ctx context.Context, c change, date mono.Time, apply func(context.Context) (bool, error)) error {
	last := o.of(c.session())
	last.mu.Lock()
	defer last.mu.Unlock()
	if mono.Now().Sub(date) > signal.ChangeLife {
		return errLateChange
	}
	if o.edge != nil {
		last.dates.Merge(o.edge.ChangeDates(c.session()))
	}
	next := last.dates
	for _, a := range c.touches() {
		if date < next[a] && !c.numbered() {
			return errOvertaken
		}
		next[a] = max(date, next[a])
	}
	changed, err := apply(signal.WithChangeDates(ctx, next))
	if changed {
		last.dates = next
	}
	return err
}

func (o *changeOrder) of(session string) *lastChanges {
	o.mu.Lock()
	defer o.mu.Unlock()
	now := mono.Now()
	if len(o.sessions) >= o.pruneAt {
		maps.DeleteFunc(o.sessions, func(_ string, last *lastChanges) bool { return now.Sub(last.askedAt) > signal.ChangeLife })
		o.pruneAt = 2*len(o.sessions) + 1
	}
	if o.sessions[session] == nil {
		o.sessions[session] = new(lastChanges)
	}
	o.sessions[session].askedAt = now
	return o.sessions[session]
}

// serveChanges makes the endpoint answer the calls that change a session.
func (d SessionService) serveChanges(calls *rpc.Endpoint) {
	order := &changeOrder{edge: d.Edge, sessions: map[string]*lastChanges{}}
	renew := inOrder(order, d.renew, func(renewReply) bool { return true })
	renewCall.Handle(calls, renew)
	renewOnTermsCall.Handle(calls, renew)
	layersCall.Handle(calls, inOrder(order, d.setLayers, func(layersReply) bool { return true }))
	iceCall.Handle(calls, inOrder(order, d.patchICE, func(reply iceReply) bool { return reply.Fragment != "" })) // candidates have no order
}

// change is a call that changes a session.
type change interface {
	session() string
	touches() []signal.Aspect
	numbered() bool // the client's serial or entity tag orders it, so that it needs no date
}

func inOrder[Request change, Reply any](order *changeOrder, handle func(context.Context, Request) (Reply, error), changed func(Reply) bool) rpc.Handler[Request, Reply] {
	return afterMigration(order.edge, Request.session, func(ctx context.Context, request Request) (reply Reply, err error) {
		err = order.make(ctx, request, rpc.DateOf(ctx), func(ctx context.Context) (bool, error) {
			reply, err = handle(ctx, request)
			return err == nil && changed(reply), err
		})
		return reply, err
	})
}

func (r renewRequest) session() string  { return r.Session }
func (r layersRequest) session() string { return r.Session }
func (r iceRequest) session() string    { return r.Session }

func (r renewRequest) numbered() bool  { return r.Serial != 0 }
func (r layersRequest) numbered() bool { return r.Choice.Serial != 0 }
func (r iceRequest) numbered() bool    { return r.IfMatch != "" && !strings.Contains(r.IfMatch, "*") }

func (r renewRequest) touches() []signal.Aspect { return []signal.Aspect{signal.ItsToken} }
func (r iceRequest) touches() []signal.Aspect   { return []signal.Aspect{signal.ItsCredentials} }

func (r layersRequest) touches() (touched []signal.Aspect) {
	c := &r.Choice
	for aspect, items := range [...]int{
		signal.ItsLayers: len(c.Layer), signal.ItsMuting: len(c.Mute), signal.ItsPausing: len(c.Pause), signal.ItsHeights: len(c.Height), signal.ItsStreams: len(c.Streams) + len(c.Drop),
	} {
		if items > 0 {
			touched = append(touched, signal.Aspect(aspect))
		}
	}
	return touched
}
