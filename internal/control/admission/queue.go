// Package admission gives joins the processor time that media leaves, and refuses those that would wait too long for it.
//
// The costly steps of a join take turns in one queue, one turn at a time for each core. Nothing is estimated in advance:
// the queue measures how fast it drains, so it is right however slow or shared the cores are (journal/join-queue.md).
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
	// The time from one turn to the next is a mean over drainSpan, which takes in a keyframe's round and the time between two.
	// It has usualTurns of usualGap mixed in, for want of others. Beyond longestGap the process stood still.
	drainSpan            = 2 * time.Second
	usualTurns           = 100
	usualGap, longestGap = time.Millisecond, 50 * time.Millisecond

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

	mu          sync.Mutex
	free        int           // turns that may begin now
	joins       []*turn       // by deadline
	connections []*turn       // in order
	lead        time.Duration // of connections over joins
	paidAt      mono.Time     // when the turns that were taken from late media will have been paid for
	resting     bool          // a timer will dispatch again

	passedAt       mono.Time // when a join's turn last began while others waited; zero if none did
	passedWork     int       // of that turn
	passed, waited recentSum // the work of such turns, and the seconds until the next

	offered, admitted, refused recentSum
}

// turn is a step that waits for the processor.
type turn struct {
	join     *Join // nil for a connection's
	deadline mono.Time
	owed     int // this turn and those that its join has yet to take
	begun    chan struct{}
}

// work returns how many offers a join's turn is worth.
func (t *turn) work() int {
	if t.owed == joinTurns {
		return 1
	}
	return flightWork
}

// NewQueue returns the queue of a node. Late reports whether its media is waiting for the processor.
func NewQueue(machine host.Host, late func() bool) *Queue {
	cores := machine.Cores()
	return &Queue{host: machine, cores: cores, late: late, free: cores}
}

// Connection waits for a turn to take some new connections, or to answer a TLS hello. The caller must call
// done once, and before it waits for anyone. None is refused: the listener asks for one at a time, and holds the rest.
func (q *Queue) Connection() (done func()) { return q.await(&turn{}) }

// Backlogged reports whether joins have lately had to wait for the processor. It takes no lock.
func (q *Queue) Backlogged(now mono.Time) bool { return now < mono.Time(q.backloggedTill.Load()) }

func (q *Queue) await(t *turn) (done func()) {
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
	<-t.begun
	// What the last turns have set going outside the queue, such as reading and writing HTTP, goes first. So it slows the queue too.
	q.host.Yield()
	began := mono.Now()
	if t.join != nil && began.Sub(asked) > backlogWait {
		q.backloggedTill.Store(int64(began.Add(backlogLasts)))
	}
	return func() { q.finish(t, mono.Now().Sub(began)) }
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
		if len(q.connections) > 0 && (len(q.joins) == 0 || q.lead < connectionLead) {
			close(pop(&q.connections).begun)
			continue
		}
		t := pop(&q.joins)
		if q.passedAt != 0 {
			q.passed.add(now, float64(q.passedWork))
			q.waited.add(now, min(now.Sub(q.passedAt), longestGap).Seconds())
		}
		if q.passedAt, q.passedWork = now, t.work(); len(q.joins) == 0 {
			q.passedAt = 0
		}
		close(t.begun)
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

// timeFor returns how long so much work would take, if the queue went on draining as it has.
func (q *Queue) timeFor(now mono.Time, work int) time.Duration {
	const usualWork = usualTurns * (1 + (joinTurns-1)*flightWork) / joinTurns
	gap := (q.waited.at(now) + usualTurns*usualGap.Seconds()/float64(q.cores)) / (q.passed.at(now) + usualWork)
	return time.Duration(float64(work) * gap * float64(time.Second))
}

// recentSum adds up what has happened in about the last drainSpan.
type recentSum struct {
	sum  float64
	last mono.Time
}

func (s *recentSum) at(now mono.Time) float64 {
	return s.sum * math.Exp(-now.Sub(s.last).Seconds()/drainSpan.Seconds())
}

func (s *recentSum) add(now mono.Time, more float64) { s.sum, s.last = s.at(now)+more, now }

func (s *recentSum) perSecond(now mono.Time) float64 { return s.at(now) / drainSpan.Seconds() }

func pop(turns *[]*turn) *turn {
	first := (*turns)[0]
	*turns = (*turns)[1:]
	return first
}
