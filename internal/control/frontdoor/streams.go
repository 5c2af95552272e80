package frontdoor

import (
	"encoding/json"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/media"
)

const (
	// lineupLife makes a surge of pages cost the edges a few calls a second.
	lineupLife = 200 * time.Millisecond
	// inquiriesPerSecond bounds how often a door asks the edges.
	inquiriesPerSecond = 10
	// noBroadcast is asked for to learn only whether an edge answers.
	noBroadcast = ""
)

// Listing is the live streams of some broadcasts, each broadcast's main picture first.
type Listing struct {
	Streams   []media.StreamID
	AudioOnly []media.StreamID `codec:",omitempty"` // those of them that have no video
	Partial   bool             // a part of the fleet is out of its reach, and may have others
	Draining  bool             // the edge seats nobody
}

// listingRequest names the broadcasts whose streams are wanted. If it names none, all are.
type listingRequest struct{ Broadcasts []string }

// lineup is what a door has lately heard of broadcasts' streams. That comes from an edge, since an origin knows only its own senders.
// Requests share their calls, so the edges' work grows neither with a crowd nor with the names that it asks for.
type lineup struct {
	ask  func(listingRequest) (Listing, error)
	pace *rate.Limiter

	mu        sync.Mutex
	inquiries map[string]*inquiry // the latest for each broadcast, until its answer is stale
	next      *inquiry            // nil unless one is still taking names
}

// inquiry is one question to the edges.
type inquiry struct {
	listingRequest
	answered chan struct{} // closed once the rest is set
	listing  Listing
	err      error
}

func newLineup(ask func(listingRequest) (Listing, error)) *lineup {
	return &lineup{ask: ask, inquiries: map[string]*inquiry{}, pace: rate.NewLimiter(inquiriesPerSecond, inquiriesPerSecond)}
}

// listStreams tells the watch page what there is to watch.
func (d *Door) listStreams(w http.ResponseWriter, r *http.Request) error {
	query, malformed := url.ParseQuery(r.URL.RawQuery)
	caller, err := d.identify(r, query)
	if err != nil {
		return err
	}
	if malformed != nil {
		return signal.Refuse(signal.BadRequest, "the query is malformed")
	}
	broadcast := r.PathValue("broadcast")
	if err := checkNames(broadcast); err != nil {
		return err
	}
	list := streamList{Streams: []string{}, HLS: d.hlsServers(r)}
	if query.Get("only") != "hls" { // a replay needs neither an edge nor an origin
		if list, err = d.list(r, broadcast, caller.scope); err != nil {
			return err
		}
		w.Header().Set("Spillway-Shared", d.sharedAddress(broadcast, caller.scope, time.Now()))
	} else if caller.scope.Terms.Screens > 0 {
		return errScreensOpenNoHLS
	}
	if query.Has("waits") {
		d.waiting.count(mono.Now(), broadcast)
	}
	d.linkOtherDoors(w.Header(), r, nil, caller.ticket.Edges()...) // a page may wait for hours, and this door may not last
	list.write(w, caller.scope)
	return nil
}

// list returns the live streams that a scope allows.
func (d *Door) list(r *http.Request, broadcast string, scope token.Scope) (streamList, error) {
	live, err := d.lineup.of(broadcast)
	if err != nil {
		return streamList{}, err
	}
	names := []string{}
	for _, id := range live.Streams {
		if id.Broadcast == broadcast && scope.Allows(id.Stream) == nil {
			names = append(names, id.Stream)
		}
	}
	if len(names) == 0 && live.Partial {
		return streamList{}, signal.Refuse(signal.Unavailable, "the edge has no word from a part of the fleet, which may have the broadcast")
	}
	return streamList{Streams: names, Commentaries: Commentaries(broadcast, names, live.AudioOnly), HLS: d.hlsServers(r), Partial: live.Partial}, nil
}

func (l streamList) write(w http.ResponseWriter, scope token.Scope) {
	if only := scope.Only(); only != "" {
		w.Header().Set("Spillway-Only", string(only))
	}
	if scope.Terms.Screens > 0 { // its player must not fall back to what it cannot open
		l.HLS = nil
	}
	w.Header().Set("Content-Type", jsonType)
	_ = json.NewEncoder(w).Encode(l) // fails only if the client has gone
}

// of returns a listing that has all the live streams of a broadcast, and perhaps those of others.
func (l *lineup) of(broadcast string) (Listing, error) {
	l.mu.Lock()
	q := l.inquiries[broadcast]
	if q == nil {
		if l.next == nil {
			l.next = &inquiry{answered: make(chan struct{})}
			go l.inquire(l.next)
		}
		q = l.next
		l.inquiries[broadcast], q.Broadcasts = q, append(q.Broadcasts, broadcast)
	}
	l.mu.Unlock()
	<-q.answered
	return q.listing, q.err
}

// denies reports whether an edge that would know of a stream does not list it.
func (l *lineup) denies(stream media.StreamID) bool {
	live, err := l.of(stream.Broadcast)
	return err == nil && !live.Partial && !slices.Contains(live.Streams, stream)
}

// inquire waits for its turn, gets the answer, and forgets it once it is stale.
func (l *lineup) inquire(q *inquiry) {
	time.Sleep(l.pace.Reserve().Delay())
	l.mu.Lock()
	l.next = nil
	l.mu.Unlock()
	q.listing, q.err = l.ask(q.listingRequest)
	close(q.answered)
	time.AfterFunc(lineupLife, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		for _, broadcast := range q.Broadcasts {
			delete(l.inquiries, broadcast)
		}
	})
}
