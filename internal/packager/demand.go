package packager

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/control/frontdoor"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

// In a fleet with many streams, a packager takes those that it records, and those that players have lately asked any packager for.
// So the second packager has a stream's segments when the first one dies.

const (
	// shareDemand tells another packager which streams the caller's players have asked for in the last sharedFor.
	shareDemand rpc.Method[[]media.StreamID, struct{}] = "hls-demand"

	sharedFor = 10 * time.Second
	// demandLife is how long a stream is kept after the last request. Players ask every few seconds.
	demandLife = time.Minute
	// firstSegmentTakes is how long a stream may need to have a whole segment, once it is asked for.
	firstSegmentTakes = 4 * time.Second
)

// demand is the streams that players want. Its zero value is empty.
type demand struct {
	mu      sync.Mutex
	streams map[media.StreamID]interest
}

// interest is when a stream was first and last asked for at any packager, and last at this one.
type interest struct{ first, last, lastHere mono.Time }

func (d *demand) note(streams []media.StreamID, here bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.streams == nil {
		d.streams = map[media.StreamID]interest{}
	}
	for _, id := range streams {
		in, known := d.streams[id]
		if in.last = mono.Now(); !known {
			in.first = in.last
		}
		if here {
			in.lastHere = in.last
		}
		d.streams[id] = in
	}
}

// where lists the wanted streams that pass a test.
func (d *demand) where(passes func(interest) bool) (streams []media.StreamID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := mono.Now()
	maps.DeleteFunc(d.streams, func(_ media.StreamID, in interest) bool { return now.Sub(in.last) > demandLife })
	for id, in := range d.streams {
		if passes(in) {
			streams = append(streams, id)
		}
	}
	return streams
}

// since returns since when a stream has been wanted, or zero if it is not.
func (d *demand) since(id media.StreamID) mono.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.streams[id].first
}

// Watched lists the streams that players want. Those that the packager records have a standing subscription in the tree, unless only an order says so.
func (p *Packager) Watched() []media.StreamID {
	return append(p.demand.where(func(interest) bool { return true }), p.orderedStreams()...)
}

// fetch notes a request for a stream, if that is live, and waits a moment for the stream if the packager does not have it.
func (p *Packager) fetch(id media.StreamID) {
	if !p.receives(id) && p.tree.Listed() != nil {
		p.tree.Fetch([]media.StreamID{id}, p.receives)
	}
	if p.stream(id) != nil {
		p.demand.note([]media.StreamID{id}, true)
	}
}

func (p *Packager) receives(id media.StreamID) (live bool) {
	if s := p.stream(id); s != nil {
		s.read(func(state *hls.Stream) { live = state.Live() })
	}
	return live
}

// isLive is receives, but also knows of the streams that the packager has not asked for.
func (p *Packager) isLive(id media.StreamID) bool {
	return p.receives(id) || slices.ContainsFunc(p.tree.Listed(), func(listing wire.Listing) bool { return listing.Stream == id })
}

// fetchCommentaries fetches those that go with a stream, in a fleet with many. It waits until the new ones can be offered.
func (p *Packager) fetchCommentaries(ctx context.Context, main media.StreamID) {
	var names []string
	var audioOnly, wanted []media.StreamID
	for _, listing := range p.tree.Listed() {
		if listing.Stream.Broadcast != main.Broadcast {
			continue
		}
		if names = append(names, listing.Stream.Stream); listing.AudioOnly {
			audioOnly = append(audioOnly, listing.Stream)
		}
	}
	for _, c := range frontdoor.Commentaries(main.Broadcast, names, audioOnly) {
		if c.Of == "" || c.Of == main.Stream {
			wanted = append(wanted, media.StreamID{Broadcast: main.Broadcast, Stream: c.Stream})
		}
	}
	p.demand.note(wanted, true)
	p.tree.Fetch(wanted, p.receives)
	for _, id := range wanted {
		if s := p.stream(id); s != nil {
			ctx, cancel := context.WithTimeout(ctx, p.demand.since(id).Add(firstSegmentTakes).Sub(mono.Now()))
			s.await(ctx, func(state *hls.Stream) bool { return len(state.Offers()) > 0 })
			cancel()
		}
	}
}

func (p *Packager) shareDemandWith(ctx context.Context, name string) error {
	streams := p.demand.where(func(in interest) bool { return mono.Now().Sub(in.lastHere) < sharedFor })
	if len(streams) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, compareTimeout)
	defer cancel()
	_, err := shareDemand.Call(ctx, p.config.Calls, name, streams)
	return err
}

func (p *Packager) takeDemand(_ context.Context, streams []media.StreamID) (struct{}, error) {
	p.demand.note(streams, false)
	return struct{}{}, nil
}
