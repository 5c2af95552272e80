package frontdoor

import (
	"context"
	"maps"
	"net/http"
	"strings"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/intake"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/control/signal"
)

// Doors may bring a client's changes to its session in any order, and long after it has given one up. So each
// is dated by when it reached its door, and none may undo one with a later date.

// changeLife is how long after it reached its door a change may be made, and so how long one is remembered.
// It outlasts the search for a session that is moving.
const changeLife = 4 * time.Second

// datings is how often a change is dated before it counts as overtaken. One slow reading of the node's clock makes it seem older than it is.
const datings = 5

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
	r = r.WithContext(rpc.Dated(r.Context(), mono.Now().Add(-intake.Waited(r))))
	for range datings {
		if reply, err = callHolder(d, r, method, request); !signal.IsRefusal(err) || signal.AsRefusal(err).Detail != errOvertaken.Detail {
			break
		}
	}
	return reply, err
}

// aspect is a part of a session that is changed apart from the others.
type aspect int

const (
	itsToken aspect = iota
	itsLayers
	itsMuting
	itsCredentials
	aspects
)

// changeOrder keeps the order of the changes to a node's sessions.
type changeOrder struct {
	mu       sync.Mutex
	sessions map[string]*lastChanges
	pruneAt  int
}

type lastChanges struct {
	askedAt mono.Time // guarded by the changeOrder

	mu    sync.Mutex // held during a change
	dates [aspects]mono.Time
}

// make runs a change, unless it comes too late. The function reports whether it has altered anything.
func (o *changeOrder) make(c change, date mono.Time, apply func() (bool, error)) error {
	last, touched := o.of(c.session()), c.touches()
	last.mu.Lock()
	defer last.mu.Unlock()
	if mono.Now().Sub(date) > changeLife {
		return errLateChange
	}
	for _, a := range touched {
		if date < last.dates[a] && !c.numbered() {
			return errOvertaken
		}
	}
	changed, err := apply()
	if changed {
		for _, a := range touched {
			last.dates[a] = max(date, last.dates[a])
		}
	}
	return err
}

func (o *changeOrder) of(session string) *lastChanges {
	o.mu.Lock()
	defer o.mu.Unlock()
	now := mono.Now()
	if len(o.sessions) >= o.pruneAt {
		maps.DeleteFunc(o.sessions, func(_ string, last *lastChanges) bool { return now.Sub(last.askedAt) > changeLife })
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
	order := &changeOrder{sessions: map[string]*lastChanges{}}
	renewCall.Handle(calls, inOrder(d.Edge, order, d.renew, func(renewReply) bool { return true }))
	layersCall.Handle(calls, inOrder(d.Edge, order, d.setLayers, func(struct{}) bool { return true }))
	iceCall.Handle(calls, inOrder(d.Edge, order, d.patchICE, func(reply iceReply) bool { return reply.Fragment != "" })) // candidates have no order
}

// change is a call that changes a session.
type change interface {
	session() string
	touches() []aspect
	numbered() bool // the client's serial or entity tag orders it, so that it needs no date
}

func inOrder[Request change, Reply any](edge Edge, order *changeOrder, handle func(context.Context, Request) (Reply, error), changed func(Reply) bool) rpc.Handler[Request, Reply] {
	return afterMigration(edge, Request.session, func(ctx context.Context, request Request) (reply Reply, err error) {
		err = order.make(request, rpc.DateOf(ctx), func() (bool, error) {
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

func (r renewRequest) touches() []aspect { return []aspect{itsToken} }
func (r iceRequest) touches() []aspect   { return []aspect{itsCredentials} }

func (r layersRequest) touches() (touched []aspect) {
	if len(r.Choice.Layer) > 0 {
		touched = append(touched, itsLayers)
	}
	if len(r.Choice.Mute) > 0 {
		touched = append(touched, itsMuting)
	}
	return touched
}
