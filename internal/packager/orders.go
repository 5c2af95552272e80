package packager

import (
	"path"
	"slices"
	"time"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
	"spillway.example/spillway/internal/packager/recording"
)

// An operator can start and stop a broadcast's recording while its streams are live. What lies between a stop and a start counts as a pause, and not as a loss.

const (
	// stopTakes is how long the segments that were open at a stop may take to close, with those of the AAC.
	stopTakes = 5 * time.Second
	// maxOverrun is how far a recording goes on, if by the packager's clock the stream has yet to reach its stop.
	maxOverrun = 3 * media.Second / 2
)

// Order is an operator's word on a broadcast's recording.
type Order struct {
	Record    bool
	Withdrawn bool // the packager's patterns decide again
	At        time.Time
}

// Obey replaces the orders. Each broadcast has those that changed anything, oldest first. Nobody may change the map afterwards.
func (p *Packager) Obey(orders map[string][]Order) { p.orders.Store(&orders) }

// order says whether a broadcast is to be recorded, and since when an order has said so.
func (p *Packager) order(broadcast string) Order {
	order := Order{Withdrawn: true}
	if orders := p.orders.Load(); orders != nil && len((*orders)[broadcast]) > 0 {
		order = (*orders)[broadcast][len((*orders)[broadcast])-1]
	}
	return p.resolve(broadcast, order)
}

// resolve has an order say whether this packager is to record.
func (p *Packager) resolve(broadcast string, order Order) Order {
	if order.Withdrawn {
		order.Record = len(p.config.RecordOnly) == 0 || slices.ContainsFunc(p.config.RecordOnly, func(pattern string) bool {
			matches, _ := path.Match(pattern, broadcast) // the node has checked the pattern
			return matches
		})
	}
	order.Record = order.Record && p.recorder != nil
	return order
}

// wanted returns the periods in which the packager was to record a broadcast.
func (p *Packager) wanted(broadcast string) (periods []recording.Period) {
	all, records := []Order{{Withdrawn: true}}, false
	if orders := p.orders.Load(); orders != nil {
		all = append(all, (*orders)[broadcast]...)
	}
	for _, order := range all {
		if order = p.resolve(broadcast, order); order.Record && !records {
			periods = append(periods, recording.Period{From: order.At})
		} else if !order.Record && records {
			periods[len(periods)-1].To = order.At
		}
		records = order.Record
	}
	return periods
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
// Only a stream's frames show when it began, so those are among them whose recording was stopped while the packager was away.
func (p *Packager) orderedStreams() []media.StreamID {
	return slices.DeleteFunc(p.known(), func(id media.StreamID) bool {
		at := p.order(id.Broadcast).At
		if at.IsZero() || p.recorder == nil {
			return true
		}
		since, _ := p.recorder.Since()
		return !p.records(id) && (p.accounted.Load() || at.Before(since))
	})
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

// followOrder takes a stream's closed segments and its latest frame, and returns what belongs in its recording.
func (p *Packager) followOrder(id media.StreamID, s *stream, closed []*hls.Segment, frame *media.Frame) (wanted []*hls.Segment) {
	t, order := &s.take, p.order(id.Broadcast)
	switch {
	case order.Record:
		p.noteSkipped(id, s)
		t.open.Store(true)
		t.stopAt = 0
		return closed
	case !t.open.Load():
		t.skip(frame)
		return nil
	case t.stopAt == 0:
		t.stopAt = min(max(recording.PositionAt(order.At)+s.state.Ahead(), frame.Position), frame.Position+maxOverrun)
		t.overAt, t.lostAtStop = time.Time{}, frame.AfterLoss
	case t.overAt.IsZero() && frame.Position >= t.stopAt:
		t.overAt = time.Now()
	case !t.overAt.IsZero() && time.Since(t.overAt) > stopTakes:
		if t.open.Store(false); t.lostAtStop {
			t.stopAt = 0
		}
		p.recorder.Stop(id, t.stopAt)
		return nil
	}
	for _, segment := range closed {
		if part := recording.Until(segment, t.stopAt); part != nil {
			wanted = append(wanted, part)
		}
	}
	if len(wanted) > 0 { // what is complete only with the others must not be promised
		last := *wanted[len(wanted)-1]
		last.Settled, wanted[len(wanted)-1] = min(last.Settled, t.stopAt), &last
	}
	return wanted
}
