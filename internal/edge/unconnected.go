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
	// One whose handshake has not begun after doubtAfter may well never connect.
	doubtAfter = connectWithin / 3
	// fewNoShows are always borne, however few play.
	fewNoShows = 2
	// noShowsLast is how long they prevail after the last: the offers that follow it take connectWithin to be overdue.
	noShowsLast = 2 * connectWithin
	// showsInARow end that sooner, as when a cut heals, unless more are about to be overdue.
	showsInARow = 8
	// mostUnconnected bounds the memory of a shard's offers that hold no seat. At the most that a core answers, each has about a second.
	mostUnconnected = 4096
)

// noShows notices offers that never connect. Newcomers wait in line for the seats that those hold, which keeps every grant a promise of a seat.
//
// A flood would win those seats too. So no-shows prevail once they have held every free seat with more waiting, and those never came either.
// An offer then needs a free seat but reserves nothing, and the seat goes to whoever connects first. That breaks a crowd's promise,
// so it takes more of them than there are viewers, and lasts only while they would hold every free seat and half of all.
// It does not ask whose they are, since a crowd may share one address.
type noShows struct {
	reserved   atomic.Int64 // offers that hold a seat, and have yet to connect
	unreserved atomic.Int64 // offers that reserved nothing, and are not yet overdue
	playing    atomic.Int64 // seated viewers that have connected, at the last sweep
	doubtful   atomic.Int64 // offers whose handshake is late, at the last sweep

	mu        sync.Mutex
	held      float64 // about how many seats they held, or would have, in the connectWithin before missedAt
	pressed   float64 // the same, of those that had to wait, or came just after others had
	shows     int     // since missedAt
	missedAt  mono.Time
	pressedAt mono.Time // when an offer last had to wait
	fullWith  int       // the seats that were taken then
	until     mono.Time
}

// press notes that an offer has to wait.
func (n *noShows) press(now mono.Time, taken int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.pressedAt, n.fullWith = now, taken
}

// pressing reports whether an offer that is granted now may have had to.
func (n *noShows) pressing(now mono.Time) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.pressedAt != 0 && now.Sub(n.pressedAt) <= longestInLine
}

// expected returns how many seats may be held in vain, less those that are taken beyond the newcomers' limit.
func (n *noShows) expected(now mono.Time, beyond int) int {
	n.mu.Lock()
	defer n.mu.Unlock()
	expected := int(n.doubtful.Load())
	if now.Sub(n.missedAt) <= noShowsLast {
		expected = max(expected, int(math.Round(n.held)))
	}
	return max(min(expected, int(n.reserved.Load())-beyond), 0)
}

func (n *noShows) show() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.shows++; n.shows >= showsInARow && n.doubtful.Load() <= fewNoShows {
		n.until = 0
	}
}

// miss counts an offer that has waited in vain since the given time.
func (n *noShows) miss(now, since mono.Time, pressed bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	share := func(d time.Duration) float64 { return max(d, 0).Seconds() / connectWithin.Seconds() }
	left, more := math.Exp(-share(now.Sub(n.missedAt))), min(share(now.Sub(since)), 1)
	n.held, n.pressed, n.missedAt, n.shows = n.held*left+more, n.pressed*left, now, 0
	if pressed {
		n.pressed += more
	}
	playing := float64(n.playing.Load())
	goOn := now < n.until && n.held > max(float64(n.fullWith)-playing, float64(n.fullWith)/2)
	if n.pressed > max(fewNoShows, playing) || goOn {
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
	} else if join != nil {
		v.edge.noShows.reserved.Add(-1)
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
		v.edge.noShows.miss(now, v.demand.came, v.pressed)
	}
}

// sweepOffers lets the offers lapse that are overdue, and ends the oldest of those without a seat if they are too many.
func (e *Edge) sweepOffers(now mono.Time) {
	var playing, doubtful int64
	e.roster.each(func(v *viewer) {
		if v.demand.connected.Load() && v.seated.Load() {
			playing++
		} else if join := v.join.Load(); join != nil && now.Sub(v.demand.came) > doubtAfter && !join.Begun() {
			doubtful++
		}
	})
	e.noShows.doubtful.Store(doubtful)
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
