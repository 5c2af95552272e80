package intake

import (
	"errors"
	"net"
	"sync"
	"time"
)

const (
	// A connection that has waited longestWait can no longer bring a picture in time, and is closed. It is not closed
	// sooner, because its client would call again at once (journal/door-budget.md).
	longestWait = 2 * time.Second
	// Once the oldest has waited fairWait, the newest goes first. In order, all would wait until they had asked elsewhere too.
	fairWait = 200 * time.Millisecond
	// A turn takes mostPerTurn, since each may cost no more than its refusal, which is a fraction of a join's turn.
	mostPerTurn = 8
	// maxQueued bounds the open files.
	maxQueued = 8192
	// acceptRetry is the pause after an error such as running out of files.
	acceptRetry = 20 * time.Millisecond
)

// queue is a listener that holds new connections until it is their turn for a handshake. One that waits costs no goroutine.
type queue struct {
	net.Listener
	turn    Turn
	perTurn int
	arrived chan struct{} // holds a signal while waiting may have grown
	closed  chan struct{}
	allowed int // by the last turn; it belongs to Accept

	mu      sync.Mutex
	waiting []arrival // oldest first
}

type arrival struct {
	net.Conn
	at time.Time
}

func newQueue(listener net.Listener, turn Turn, perTurn int) *queue {
	q := &queue{Listener: listener, turn: turn, perTurn: perTurn, arrived: make(chan struct{}, 1), closed: make(chan struct{})}
	go q.fill()
	return q
}

func (q *queue) fill() {
	for {
		accepted, err := q.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			q.expire(time.Now().Add(longestWait))
			close(q.closed)
			return
		}
		if err != nil {
			time.Sleep(acceptRetry)
			continue
		}
		// Those that came while the process stood still are old already. Their viewers have
		// a seat elsewhere, and would take a second one here until the answer reached them.
		now := time.Now()
		q.add(arrival{accepted, now.Add(-queuedFor(accepted))})
		q.expire(now)
	}
}

func (q *queue) add(a arrival) {
	q.mu.Lock()
	q.waiting = append(q.waiting, a)
	q.mu.Unlock()
	select {
	case q.arrived <- struct{}{}:
	default:
	}
}

// expire closes the connections that have waited too long, and reports whether any is left.
func (q *queue) expire(now time.Time) bool {
	for {
		q.mu.Lock()
		left := len(q.waiting)
		if left == 0 || left <= maxQueued && now.Sub(q.waiting[0].at) < longestWait {
			q.mu.Unlock()
			return left > 0
		}
		oldest := q.remove(0)
		q.mu.Unlock()
		oldest.Close()
	}
}

// Accept returns the connection whose turn has come.
func (q *queue) Accept() (net.Conn, error) {
	for {
		if !q.expire(time.Now()) {
			select {
			case <-q.arrived:
				continue
			case <-q.closed:
				return nil, net.ErrClosed
			}
		}
		if q.allowed == 0 {
			q.turn()()
			q.allowed = min(q.len(), q.perTurn)
		}
		q.allowed = max(q.allowed-1, 0)
		if next := q.take(time.Now()); next != nil {
			return next, nil
		}
	}
}

func (q *queue) len() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.waiting)
}

func (q *queue) take(now time.Time) net.Conn {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case len(q.waiting) == 0:
		return nil
	case now.Sub(q.waiting[0].at) < fairWait:
		return q.remove(0)
	default:
		return q.remove(len(q.waiting) - 1)
	}
}

// remove takes out the first or the last.
func (q *queue) remove(i int) net.Conn {
	removed := q.waiting[i].Conn
	if q.waiting[i] = (arrival{}); i == 0 {
		q.waiting = q.waiting[1:]
	} else {
		q.waiting = q.waiting[:i]
	}
	return removed
}
