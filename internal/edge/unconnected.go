package edge

import (
	"sync"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// connectWithin is how long an offer holds its seat. One that connects later takes a seat again, if there is one.
	connectWithin = 1500 * time.Millisecond
	// No-shows prevail once they are more than one offer ahead of those that connect, and are never counted as over mostAhead ahead.
	mostAhead = 8
	// noShowsLast is how long they are remembered. A caller that pauses for that long can hold the seats for a twentieth of the time.
	noShowsLast = 20 * connectWithin
	// mostUnconnected bounds the memory of a shard's offers that hold no seat. At the most that a core answers, each has about a second.
	mostUnconnected = 4096
)

// noShows notices that offers which never connect keep others out. While they prevail, an offer
// needs a free seat but reserves nothing, and the seat goes to whoever connects first.
//
// It does not ask whose they are, since a crowd may share one address.
type noShows struct {
	mu        sync.Mutex
	ahead     time.Duration // the time for which they held seats, less connectWithin for each offer that connected
	refusedAt mono.Time     // when the edge was last full
	until     mono.Time
}

func (n *noShows) refuse(now mono.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.refusedAt = now
}

func (n *noShows) show() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.ahead = max(n.ahead-connectWithin, 0)
}

// miss counts an offer that has waited in vain since the given time.
func (n *noShows) miss(now, since mono.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.ahead = min(n.ahead+min(max(now.Sub(since), 0), connectWithin), mostAhead*connectWithin)
	if n.ahead > connectWithin && (n.refusedAt >= since || now < n.until) {
		n.until = now.Add(noShowsLast)
	}
}

func (n *noShows) prevail(now mono.Time) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.ahead > connectWithin && now < n.until
}

// arrive notes that the viewer has connected, and reports whether it has a seat. One whose offer holds none takes one
// only if the edge can carry it: all the offers of a cut connect together when it heals.
func (v *viewer) arrive() bool {
	e := v.edge
	v.demand.connected.Store(true)
	v.join.Store(nil)
	e.serials.update(v.serial, v.demand.connected.Load)
	e.reach.confirm()
	e.noShows.show()
	return e.roster.hold(v, min(e.limit(v.played.Load()), e.control.decided().Movers.Viewers))
}

// lapse gives back what the viewer's offer has reserved, unless it has connected.
func (v *viewer) lapse(now mono.Time) {
	join := v.join.Swap(nil)
	if join == nil {
		return
	}
	v.edge.serials.update(v.serial, v.demand.connected.Load)
	if v.edge.roster.release(v); !join.Lapse() {
		v.edge.noShows.miss(now, v.demand.came)
	}
}

// sweepOffers lets the offers lapse that are overdue, and ends the oldest of those without a seat if they are too many.
func (e *Edge) sweepOffers(now mono.Time) {
	if load := e.Load(); !load.Closed && !load.HasRoom(false) {
		e.noShows.refuse(now) // doors pass it over, and ask only one full edge for the reason
	}
	var unseated []*viewer
	e.roster.each(func(v *viewer) {
		if v.demand.connected.Load() {
			return
		}
		if now.Sub(v.demand.came) > connectWithin {
			v.lapse(now)
		}
		if !v.seated.Load() {
			unseated = append(unseated, v)
		}
	})
	for _, v := range unseated[:max(len(unseated)-mostUnconnected*len(e.shards), 0)] {
		v.session.Close()
	}
}
