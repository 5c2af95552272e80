package frontdoor

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

const (
	// lineupLife makes a surge of pages cost the edges a few calls a second.
	lineupLife = 200 * time.Millisecond
	// lineupSources is how many edges are asked at once, so that a dead one delays nobody.
	lineupSources = 4
	lineupWithin  = 800 * time.Millisecond
)

// Listing is the streams that an edge carries, each broadcast's main picture first.
type Listing struct {
	Streams   []media.StreamID
	AudioOnly []media.StreamID `codec:",omitempty"` // those of them that have no video
	Partial   bool             // a part of the fleet is out of its reach, and may have others
	Draining  bool             // the edge seats nobody
}

// lineup is every live stream of every broadcast. It comes from an edge, since
// an origin knows only its own senders.
type lineup struct {
	mu      sync.Mutex // held while asking, so that those who come meanwhile share the answer
	streams Listing
	err     error
	staleAt mono.Time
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
	live, err := d.liveStreams()
	if err != nil {
		return err
	}
	names := []string{}
	for _, id := range live.Streams {
		if id.Broadcast == broadcast && caller.scope.Allows(id.Stream) == nil {
			names = append(names, id.Stream)
		}
	}
	if len(names) == 0 && live.Partial {
		return signal.Refuse(signal.Unavailable, "the edge has no word from a part of the fleet, which may have the broadcast")
	}
	d.linkOtherDoors(w.Header(), r, nil, caller.ticket.Edges()...) // a page may wait for hours, and this door may not last
	if caller.scope.Stream != "" {
		w.Header().Set("Spillway-Only", caller.scope.Stream)
	}
	w.Header().Set("Content-Type", jsonType)
	_ = json.NewEncoder(w).Encode(streamList{names, Commentaries(broadcast, names, live.AudioOnly), d.hlsServers(r)}) // fails only if the client has gone
	return nil
}

func (d *Door) liveStreams() (Listing, error) {
	l := &d.lineup
	l.mu.Lock()
	defer l.mu.Unlock()
	if mono.Now() >= l.staleAt {
		l.streams, l.err = d.askForStreams()
		l.staleAt = mono.Now().Add(lineupLife)
	}
	return l.streams, l.err
}

// askForStreams asks this node if it is a fed edge, and otherwise takes the first answer of a few others, passing over those that drain.
func (d *Door) askForStreams() (Listing, error) {
	ctx, cancel := context.WithTimeout(context.Background(), lineupWithin)
	defer cancel()
	if d.known(d.config.Name, fleet.Edge) != "" {
		if streams, err := streamsCall.Call(ctx, d.config.Calls, d.config.Name, struct{}{}); err == nil {
			return streams, nil
		}
	}
	edges := d.candidates(fleet.Edge, d.config.Hints()) // hints come first: the emptiest of the edges lately heard of
	edges = edges[:min(len(edges), lineupSources)]
	answers := make(chan Listing, len(edges))
	var calls sync.WaitGroup
	for _, edge := range edges {
		calls.Go(func() {
			if streams, err := streamsCall.Call(ctx, d.config.Calls, edge.Name, struct{}{}); err == nil {
				answers <- streams
			}
		})
	}
	go func() {
		calls.Wait()
		close(answers)
	}()
	var streams Listing
	var err error = signal.Refuse(signal.Unavailable, "no edge that reaches an origin answers")
	for streams = range answers {
		if err = nil; !streams.Draining {
			break
		}
	}
	if err != nil && d.config.Packager != nil { // its viewers need no edge
		if streams.Streams, streams.AudioOnly = d.config.Packager.Live(); len(streams.Streams) > 0 {
			streams.Partial, err = true, nil
		}
	}
	return streams, err
}
