package packager

import (
	"path"
	"slices"
	"time"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

// An operator can start and stop a broadcast's recording while its streams are live. What lies between a stop and a start counts as a pause, and not as a loss.

// stopTakes is how long the segments that were open at a stop may take to close, with those of the AAC.
const stopTakes = 5 * time.Second

// Order is an operator's latest word on a broadcast's recording.
type Order struct {
	Record    bool
	Withdrawn bool // the packager's patterns decide again
	At        time.Time
}

// Obey replaces the orders, which are by broadcast. Nobody may change the map afterwards.
func (p *Packager) Obey(orders map[string]Order) { p.orders.Store(&orders) }

// order says whether a broadcast is to be recorded, and since when an order has said so.
func (p *Packager) order(broadcast string) (order Order) {
	order.Withdrawn = true
	if orders := p.orders.Load(); orders != nil {
		if given, found := (*orders)[broadcast]; found {
			order = given
		}
	}
	if order.Withdrawn {
		order.Record = len(p.config.RecordOnly) == 0 || slices.ContainsFunc(p.config.RecordOnly, func(pattern string) bool {
			matches, _ := path.Match(pattern, broadcast) // the node has checked the pattern
			return matches
		})
	}
	order.Record = order.Record && p.recorder != nil
	return order
}

// records reports whether the recorder is to get a stream's segments, which it does for a moment after a stop.
func (p *Packager) records(id media.StreamID) bool {
	if p.order(id.Broadcast).Record {
		return true
	}
	s := p.stream(id)
	return s != nil && s.take.open.Load()
}

// Ordered says of the live broadcasts that have an order whether they are to be recorded.
func (p *Packager) Ordered() (ordered map[string]bool) {
	for _, id := range p.known() {
		if order := p.order(id.Broadcast); !order.Withdrawn {
			if ordered == nil {
				ordered = map[string]bool{}
			}
			ordered[id.Broadcast] = order.Record
		}
	}
	return ordered
}

// orderedStreams lists those that the packager must subscribe to for the sake of an order.
func (p *Packager) orderedStreams() []media.StreamID {
	return slices.DeleteFunc(p.known(), func(id media.StreamID) bool { return p.order(id.Broadcast).At.IsZero() || !p.records(id) })
}

// known lists the live streams, of which the packager may not have all. It returns none while there are no orders.
func (p *Packager) known() []media.StreamID {
	if orders := p.orders.Load(); orders == nil || len(*orders) == 0 || !p.started.Load() {
		return nil
	}
	streams, _ := p.Live()
	for _, listing := range p.tree.Listed() {
		streams = append(streams, listing.Stream)
	}
	return streams
}

// followOrder takes a stream's closed segments, and returns those that belong in its recording.
func (p *Packager) followOrder(id media.StreamID, s *stream, closed []*hls.Segment) []*hls.Segment {
	t, order := &s.take, p.order(id.Broadcast)
	switch {
	case order.Record:
		// In a fleet with many streams, one may come to the packager only because of the order.
		if t.lacksSome || !t.open.Load() && time.Since(order.At) < stopTakes {
			p.recorder.Resume(id)
		}
		t.open.Store(true)
		t.lacksSome, t.stopAt = false, 0
		return closed
	case !t.open.Load():
		t.lacksSome = p.recorder != nil
		return nil
	case t.stopAt == 0:
		t.stopAt, t.stoppedAt = s.frame.Position, time.Now()
	case time.Since(t.stoppedAt) > stopTakes:
		p.recorder.End(id, true)
		t.open.Store(false)
	}
	wanted := slices.DeleteFunc(slices.Clone(closed), func(segment *hls.Segment) bool { return !t.open.Load() || !hls.BeginsBy(segment, t.stopAt) })
	if t.lacksSome = t.lacksSome || len(wanted) < len(closed); len(wanted) > 0 { // what is complete only with the others must not be promised
		last := *wanted[len(wanted)-1]
		last.Settled, wanted[len(wanted)-1] = min(last.Settled, t.stopAt), &last
	}
	return wanted
}
