package frontdoor

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

const (
	// listersAtOnce is how many edges are asked together, so that a dead one delays nobody.
	listersAtOnce = 4
	// After listerPatience without a whole list, the door makes do with partial ones, or else asks more edges.
	listerPatience = 200 * time.Millisecond
	listWithin     = 4 * listerPatience
)

// listerAnswer is an edge's answer to a listingRequest.
type listerAnswer struct {
	edge    string
	listing Listing
	err     error
}

// gathered is the best that some edges' answers add up to.
type gathered struct {
	Listing
	answered bool
}

// inService reports whether an edge that seats viewers has answered.
func (g *gathered) inService() bool { return g.answered && !g.Draining }

// add takes an answer. A whole list needs no other, and partial ones are joined.
func (g *gathered) add(l Listing) {
	draining := l.Draining && !g.inService()
	if !g.answered || !l.Partial {
		g.Listing = l
	} else if g.Partial {
		g.Streams, g.AudioOnly = union(g.Streams, l.Streams), union(g.AudioOnly, l.AudioOnly)
	}
	g.answered, g.Draining = true, draining
}

// union keeps the order of the longer list.
func union(a, b []media.StreamID) []media.StreamID {
	if len(b) > len(a) {
		a, b = b, a
	}
	seen := make(map[media.StreamID]bool, len(a))
	return slices.DeleteFunc(slices.Concat(a, b), func(id media.StreamID) (repeated bool) {
		repeated, seen[id] = seen[id], true
		return repeated
	})
}

// askForStreams asks this node if it is a fed edge, and other edges unless that one knows of every stream.
func (d *Door) askForStreams(request listingRequest) (Listing, error) {
	ctx, cancel := context.WithTimeout(context.Background(), listWithin)
	defer cancel()
	var got gathered
	wantsWhole := !slices.Equal(request.Broadcasts, []string{noBroadcast})
	enough := func() bool { return !got.Partial || !wantsWhole }
	if d.known(d.config.Name, fleet.Edge) != "" {
		if own, err := streamsCall.Call(ctx, d.config.Calls, d.config.Name, request); err == nil {
			if got.add(own); enough() {
				return own, nil
			}
		}
	}
	if d.askOtherEdges(ctx, request, &got, enough); got.answered {
		return got.Listing, nil
	}
	if d.config.Packager != nil { // its viewers need no edge
		if streams, audioOnly := d.config.Packager.Live(); len(streams) > 0 {
			return Listing{Streams: streams, AudioOnly: audioOnly, Partial: true}, nil
		}
	}
	return Listing{}, signal.Refuse(signal.Unavailable, "no edge that reaches an origin answers")
}

// askOtherEdges asks a few edges at a time, until one in service has answered.
func (d *Door) askOtherEdges(ctx context.Context, request listingRequest, got *gathered, enough func() bool) {
	edges := d.listers()
	answers, awaited := make(chan listerAnswer, len(edges)), 0
	for len(edges)+awaited > 0 && ctx.Err() == nil {
		wave := edges[:min(len(edges), listersAtOnce)]
		edges, awaited = edges[len(wave):], awaited+len(wave)
		for _, edge := range wave {
			go func() {
				listing, err := streamsCall.Call(ctx, d.config.Calls, edge, request)
				answers <- listerAnswer{edge, listing, err}
			}()
		}
		for late, patient := time.After(listerPatience), true; patient && awaited > 0; {
			select {
			case <-late:
				patient = false
			case answer := <-answers:
				if awaited--; answer.err != nil {
					continue
				}
				if got.add(answer.listing); got.inService() && enough() {
					d.lastLister.Store(&answer.edge)
					return
				}
			}
		}
		if got.inService() {
			return
		}
	}
}

// listers returns other edges in the order in which to ask them: the last that answered, the emptiest few, and the rest at random.
// Edges that doors cannot call get no viewers, and so stay the emptiest.
func (d *Door) listers() (edges []string) {
	if last := d.lastLister.Load(); last != nil {
		edges = append(edges, *last)
	}
	for _, edge := range d.candidates(fleet.Edge, d.config.Hints()) {
		if edge.Name != d.config.Name && (len(edges) == 0 || edge.Name != edges[0]) {
			edges = append(edges, edge.Name)
		}
	}
	rest := edges[min(len(edges), listersAtOnce):]
	rand.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	return edges
}
