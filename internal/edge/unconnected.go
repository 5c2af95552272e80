package edge

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/admission"
)

const (
	// connectWithin is how long an offer holds its seat. One that connects later takes a seat again, if there is one.
	connectWithin = 1500 * time.Millisecond
	// fewNoShows are always borne, however few play.
	fewNoShows = 2
	// noShowsLast is how long they prevail after the last: the offers that follow it take connectWithin to be overdue.
	noShowsLast = 2 * connectWithin
	// showsInARow end that sooner, as when a cut heals.
	showsInARow = 8
	// mostUnconnected bounds the memory of a shard's offers that hold no seat. At the most that a core answers, each has about a second.
	mostUnconnected = 4096
)

// noShows notices that offers which never connect keep others out. While they prevail, an offer
// needs a free seat but reserves nothing, and the seat goes to whoever connects first.
//
// That breaks a crowd's promise of a seat, so viewers whose media is blocked must not bring it about. No-shows
// prevail only once they have held most of a full edge, and only while they would go on holding half of it.
// It does not ask whose they are, since a crowd may share one address.
type noShows struct {
	unreserved atomic.Int64 // offers that reserved nothing, and are not yet overdue
	playing    atomic.Int64 // seated viewers that have connected, at the last sweep

	mu        sync.Mutex
	held      float64 // about how many seats they held, or would have, in the connectWithin before missedAt
	shows     int     // since missedAt
	missedAt  mono.Time
	refusedAt mono.Time // when the edge was last full
	fullWith  int       // the seats that were taken then
	until     mono.Time
}

func (n *noShows) refuse(now mono.Time, taken int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.refusedAt, n.fullWith = now, taken
}

func (n *noShows) show() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.shows++; n.shows >= showsInARow {
		n.until = 0
	}
}

// miss counts an offer that has waited in vain since the given time.
func (n *noShows) miss(now, since mono.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	share := func(d time.Duration) float64 { return max(d, 0).Seconds() / connectWithin.Seconds() }
	n.held = n.held*math.Exp(-share(now.Sub(n.missedAt))) + min(share(now.Sub(since)), 1)
	n.missedAt, n.shows = now, 0
	filled := n.refusedAt >= since && n.held > float64(n.playing.Load())
	goOn := now < n.until && n.held > float64(n.fullWith)/2
	if n.held > fewNoShows && (filled || goOn) {
		n.until = now.Add(noShowsLast)
	}
}

func (n *noShows) prevail(now mono.Time) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return now < n.until
}

// arrive notes that the viewer has connected, and reports whether it has a seat. One whose offer holds none takes one
// only if the edge can carry it: all the offers of a cut connect together when it heals.
func (v *viewer) arrive() bool {
	e := v.edge
	v.demand.connected.Store(true)
	v.endWait()
	e.serials.update(v.serial, v.demand.connected.Load)
	e.reach.confirm()
	e.noShows.show()
	return e.roster.hold(v, min(e.limit(v.played.Load()), e.control.decided().Movers.Viewers))
}

// endWait returns the viewer's join, to the first who finds that it has connected or is overdue.
func (v *viewer) endWait() *admission.Join {
	join := v.join.Swap(nil)
	if join != nil && v.unreserved {
		v.edge.noShows.unreserved.Add(-1)
	}
	return join
}

// lapse gives back what the viewer's offer has reserved, unless it has connected.
func (v *viewer) lapse(now mono.Time) {
	join := v.endWait()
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
		e.noShows.refuse(now, e.roster.len()) // doors pass it over, and ask only one full edge for the reason
	}
	var playing int64
	e.roster.each(func(v *viewer) {
		if v.demand.connected.Load() && v.seated.Load() {
			playing++
		}
	})
	e.noShows.playing.Store(playing)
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
