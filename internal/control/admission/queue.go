// Package admission gives joins the processor time that media leaves, and tells front doors how many offers to send.
//
// The costly steps of a join take turns in one queue, one turn at a time for each core (journal/join-queue.md).
// Credits keep that queue short, so that a crowd waits at the doors (journal/one-wait.md).
package admission

import (
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/host"
	"spillway.example/spillway/internal/base/mono"
)

const (
	// While media is late, a turn is paid for with lateCost times its length. The bounds leave each core
	// over 300 turns a second, so that movers get in and a full node can say so.
	lateCost            = 5
	leastCost, mostCost = 500 * time.Microsecond, 2500 * time.Microsecond
	// Turns that are due may run up a debt, so that the few newcomers of a keyframe's round wait for nothing.
	mostDebt = 100 * time.Millisecond
	// Connections may be connectionLead ahead of joins in the time that they take, or a flood would leave none to admit anyone with.
	connectionLead = 20 * time.Millisecond
	// They wait for a handshake that has taken overdueAfter. Most of a connection's work is done outside its turn, and would slow that further.
	overdueAfter = 3 * offerLimit
	// Rates are means over recentSpan, which takes in a keyframe's round and the time between two.
	recentSpan = 2 * time.Second

	// The queue is backlogged for backlogLasts after a join has waited backlogWait for a turn.
	backlogWait, backlogLasts = 50 * time.Millisecond, 500 * time.Millisecond
)

// Queue orders the work of a node's joins. Any goroutine may use it.
type Queue struct {
	// Credits bound how fast offers come to it.
	Credits Credits

	host  host.Host
	cores int
	late  func() bool

	backloggedTill atomic.Int64
	offersWaiting  atomic.Int64

	mu          sync.Mutex
	free        int           // turns that may begin now
	joins       []*turn       // by deadline
	connections []*turn       // in order
	lead        time.Duration // of connections over joins
	paidAt      mono.Time     // when the turns that were taken from late media will have been paid for
	resting     bool          // a timer will dispatch again

	offered, admitted, refused, refusedMovers recentSum
}

// turn is a step that waits for the processor.
type turn struct {
	join     *Join // nil for a connection's
	deadline mono.Time
	begun    chan struct{}
}

// NewQueue returns the queue of a node. Late reports whether its media is waiting for the processor.
func NewQueue(machine host.Host, late func() bool) *Queue {
	cores := machine.Cores()
	return &Queue{host: machine, cores: cores, late: late, free: cores, Credits: Credits{processor: window{cores: cores, size: float64(usualWindow * cores)}}}
}

// Connection waits for a turn to take some new connections, or to answer a TLS hello. The caller must call
// done once, and before it waits for anyone. None is refused: the listener asks for one at a time, and holds the rest.
func (q *Queue) Connection() (done func()) { return q.await(&turn{}, nil) }

// Backlogged reports whether joins have lately had to wait for the processor. It takes no lock.
func (q *Queue) Backlogged(now mono.Time) bool { return now < mono.Time(q.backloggedTill.Load()) }

// await returns nil if the limit comes before the turn does.
func (q *Queue) await(t *turn, limit <-chan time.Time) (done func()) {
	t.begun = make(chan struct{})
	asked := mono.Now()
	q.mu.Lock()
	if t.join == nil {
		q.connections = append(q.connections, t)
	} else {
		place := sort.Search(len(q.joins), func(i int) bool { return q.joins[i].deadline > t.deadline })
		q.joins = slices.Insert(q.joins, place, t)
	}
	q.dispatch()
	q.mu.Unlock()
	select {
	case <-t.begun:
	case <-limit:
		if q.withdraw(t) {
			return nil
		}
	}
	// What the last turns have set going outside the queue, such as reading and writing HTTP, goes first. So it slows the queue too.
	q.host.Yield()
	began := mono.Now()
	if t.join != nil && began.Sub(asked) > backlogWait {
		q.backloggedTill.Store(int64(began.Add(backlogLasts)))
	}
	return func() { q.finish(t, mono.Now().Sub(began)) }
}

// withdraw takes a join's turn out of the queue, and reports false if it has already begun.
func (q *Queue) withdraw(t *turn) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	waiting := len(q.joins)
	q.joins = slices.DeleteFunc(q.joins, func(other *turn) bool { return other == t })
	return len(q.joins) < waiting
}

func (q *Queue) finish(t *turn, took time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.late() {
		took = min(max(lateCost*took, leastCost), mostCost)
		q.paidAt = max(q.paidAt, mono.Now()).Add(took / time.Duration(q.cores))
	}
	if t.join != nil {
		took = -took
	}
	q.lead = min(max(q.lead+took, 0), 2*connectionLead)
	q.free++
	q.dispatch()
}

// dispatch begins as many turns as it may.
func (q *Queue) dispatch() {
	for ; q.free > 0 && len(q.joins)+len(q.connections) > 0; q.free-- {
		now := mono.Now()
		due := len(q.connections) > 0 || q.joins[0].deadline <= now
		if debt := q.paidAt.Sub(now); (debt > mostDebt || debt > 0 && !due) && q.late() {
			q.rest()
			return
		}
		if len(q.connections) > 0 && (len(q.joins) == 0 || q.lead < connectionLead && now.Sub(q.joins[0].deadline) < overdueAfter) {
			close(pop(&q.connections).begun)
			continue
		}
		close(pop(&q.joins).begun)
	}
}

// rest has the queue look again soon.
func (q *Queue) rest() {
	if q.resting {
		return
	}
	q.resting = true
	time.AfterFunc(mostCost, func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.resting = false
		q.dispatch()
	})
}

// recentSum adds up what has happened in about the last recentSpan.
type recentSum struct {
	sum  float64
	last mono.Time
}

func (s *recentSum) at(now mono.Time) float64 {
	return s.sum * math.Exp(-now.Sub(s.last).Seconds()/recentSpan.Seconds())
}

func (s *recentSum) count(now mono.Time) { s.sum, s.last = s.at(now)+1, now }

func (s *recentSum) perSecond(now mono.Time) float64 { return s.at(now) / recentSpan.Seconds() }

func pop(turns *[]*turn) *turn {
	first := (*turns)[0]
	*turns = (*turns)[1:]
	return first
}
