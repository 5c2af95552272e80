// Package admission gives joins the processor time that media leaves, and refuses those that would wait too long for it.
//
// The costly steps of a join take turns in one queue, one turn at a time for each core. Nothing is estimated in advance:
// the queue measures how fast it drains, so it is right however slow or shared the cores are (journal/join-queue.md).
package admission

import (
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

const (
	// While media is late, a turn is followed by a rest of restFactor times its length. The bounds leave each core
	// over 300 turns a second, so that movers get in and a full node can say so.
	restFactor          = 4
	leastRest, mostRest = 400 * time.Microsecond, 2 * time.Millisecond
	// Connections may be connectionLead ahead of joins in the time that they take, or a flood would leave none to admit anyone with.
	connectionLead = 20 * time.Millisecond
	// The time from one turn to the next is a mean of about turnsRemembered, from firstGap on. Beyond longestGap the process stood still.
	turnsRemembered      = 200
	firstGap, longestGap = time.Millisecond, 50 * time.Millisecond
)

// Queue orders the work of a node's joins. Any goroutine may use it.
type Queue struct {
	cores int
	late  func() bool
	path  *rate.Limiter // of joins

	mu          sync.Mutex
	free        int           // turns that may begin now
	joins       []*turn       // by deadline
	connections []*turn       // in order
	lead        time.Duration // of connections over joins
	owed        [classes]int  // turns, to the joins that wait
	gap         time.Duration // between those turns, while some wait
	passedAt    mono.Time     // when one last began while others waited; zero if none did

	pathLimit                  signal.Limit
	offered, admitted, refused frequency
}

// turn is a step that waits for the processor.
type turn struct {
	join     *Join // nil for a connection's
	deadline mono.Time
	owed     int // this turn and those that its join has yet to take
	begun    chan struct{}
}

// NewQueue returns the queue of a node. Late reports whether its media is waiting for the processor.
func NewQueue(cores int, late func() bool) *Queue {
	return &Queue{cores: cores, late: late, path: rate.NewLimiter(rate.Inf, 0), free: cores, gap: firstGap / time.Duration(cores)}
}

// Connection waits for a turn to take a new connection, or to answer its TLS hello. The caller must call
// done once, and before it waits for anyone. None is refused: the listener asks for one at a time, and holds the rest.
func (q *Queue) Connection() (done func()) { return q.await(&turn{}) }

func (q *Queue) await(t *turn) (done func()) {
	t.begun = make(chan struct{})
	q.mu.Lock()
	if t.join == nil {
		q.connections = append(q.connections, t)
	} else {
		place := sort.Search(len(q.joins), func(i int) bool { return q.joins[i].deadline > t.deadline })
		q.joins = slices.Insert(q.joins, place, t)
		q.owed[t.join.class] += t.owed
	}
	q.dispatch()
	q.mu.Unlock()
	<-t.begun
	began := mono.Now()
	return func() {
		took := mono.Now().Sub(began)
		if !q.late() {
			q.finish(t, took)
			return
		}
		rest := min(max(restFactor*took, leastRest), mostRest)
		time.AfterFunc(rest, func() { q.finish(t, took+rest) })
	}
}

func (q *Queue) finish(t *turn, took time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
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
		if len(q.connections) > 0 && (len(q.joins) == 0 || q.lead < connectionLead) {
			close(pop(&q.connections).begun)
			continue
		}
		t, now := pop(&q.joins), mono.Now()
		q.owed[t.join.class] -= t.owed
		if q.passedAt != 0 {
			q.gap += (min(now.Sub(q.passedAt), longestGap) - q.gap) / turnsRemembered
		}
		if q.passedAt = now; len(q.joins) == 0 {
			q.passedAt = 0
		}
		close(t.begun)
	}
}

func pop(turns *[]*turn) *turn {
	first := (*turns)[0]
	*turns = (*turns)[1:]
	return first
}
