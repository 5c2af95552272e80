package admission

import (
	"math"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

// StatedJoins is how many viewers a second each core admits at least, while it has processor time to spare.
const StatedJoins = 250

const (
	// keptFlights is how many DTLS flights keep their join's place in the queue. A handshake has two, and each may have a stray datagram.
	keptFlights = 4
	// strayDelay is how long other joins may go before any further flight.
	strayDelay = 1200 * time.Millisecond
	// offerLimit is how long an offer may wait for its turn. It then goes back to its door, before that would take the edge for silent.
	offerLimit = 200 * time.Millisecond
	// Movers may come at moversPerCore a second. Their requests are read in no order, so any faster they would hold up
	// newcomers' on a busy core. Any slower, the gap would pass 2.5 s where one edge takes all of another's viewers.
	moversPerCore = 300
	// The refused wait for as long as it takes to admit them, at retriesWanted a second and core at least.
	retriesWanted = 50
)

var errNoTurn = &signal.Refusal{
	Reason: signal.Queued, Limit: signal.Processor, Detail: "viewers come faster than the edge can admit them", Hold: signal.Hold{Places: math.MaxInt32},
}

// Join is one viewer's way through the queue. It takes one turn at a time.
type Join struct {
	queue   *Queue
	came    mono.Time
	flights int
	begun   atomic.Bool // its first flight has come
}

// Offer takes the turn in which an offer is read and answered, or returns a *signal.Refusal. Unless it does, the caller must call done.
// The handshakes of all earlier offers go first, so the edge grants only as many as it completes.
// A viewer who is failing over goes before all newcomers' offers that are waiting, as it does in a door's line.
func (q *Queue) Offer(moved bool) (j *Join, done func(), err error) {
	j = &Join{queue: q, came: mono.Now()}
	t := &turn{join: j, deadline: j.came}
	if moved {
		t.deadline = j.came.Add(-offerLimit)
	}
	ahead := int(q.offersWaiting.Add(1)) - 1
	done = q.await(t, time.After(offerLimit))
	q.offersWaiting.Add(-1)
	now := mono.Now()
	if q.Credits.noteTurn(now, ahead, now.Sub(j.came), done != nil); done == nil {
		return nil, nil, errNoTurn
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.admitted.count(now)
	return j, done, nil
}

// Flight waits for the turn in which a flight of the handshake is answered. A handshake that
// has begun keeps its place: at the back again, both sides would repeat themselves.
func (j *Join) Flight() (done func()) {
	j.begun.Store(true)
	t := &turn{join: j, deadline: j.came}
	if j.flights++; j.flights > keptFlights {
		t.deadline = mono.Now().Add(strayDelay)
	}
	return j.queue.await(t, nil)
}

// Begun reports whether the join's first flight has come.
func (j *Join) Begun() bool { return j.begun.Load() }

// CountOffer notes that an offer has come to the node's front door.
func (q *Queue) CountOffer() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.offered.count(mono.Now())
}

// Offers returns how many a second have lately come to the node's door, or been admitted from any door if those are more.
func (q *Queue) Offers(now mono.Time) float64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	return max(q.offered.perSecond(now), q.admitted.perSecond(now))
}

// MoverGap returns the least time between movers' offers that the node is comfortable with.
func (q *Queue) MoverGap() time.Duration {
	rate := float64(moversPerCore * q.cores)
	if !q.Credits.NoDoor { // their requests take its path before any credit can hold them back
		rate = q.Credits.bound(rate)
	}
	return time.Duration(float64(time.Second) / rate)
}

// Defer gives a refusal for want of room a wait that grows with the crowd being refused. It returns any other error as it is.
// A viewer who is failing over waits only behind others who are, and not for room that is only reserved.
func (q *Queue) Defer(err error, moved bool) error {
	refusal := *signal.AsRefusal(err)
	if refusal.Reason != signal.Full {
		return err
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	now := mono.Now()
	q.refused.count(now)
	taken := q.Credits.bound(max(q.offered.perSecond(now)-q.refused.perSecond(now), float64(retriesWanted*q.cores)))
	crowd := &q.refused
	if moved {
		crowd = &q.refusedMovers
		crowd.count(now)
	}
	refusal.Wait = min(time.Duration(1+math.Round(crowd.perSecond(now)/taken))*time.Second, signal.LongestRetry)
	if moved && refusal.Reserved {
		refusal.Wait = time.Second
	}
	return &refusal
}
