package admission

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

// Class ranks viewers.
type Class int

// Newcomers are served first and refused first. Movers come all at once, have a picture up, and must wait for a keyframe anyway.
const (
	Newcomer Class = iota
	Mover          // a viewer that has played on another edge
)

// StatedJoins is how many viewers a second each core admits at least, while it has processor time to spare.
const StatedJoins = 250

const (
	// A join takes a turn for its offer and one for each of its two DTLS flights.
	joinTurns = 3
	// A flight is flightWork times the work of an offer. A rush begins with offers alone, and their pace would promise far too much.
	flightWork = 3
	// keptTurns have the join's first place in the queue, which allows for a stray datagram of each flight.
	keptTurns = joinTurns + 2
	// A join that would wait longer than this is refused. A client counts on its picture within 1.6 s of an answer.
	newcomerWait, moverWait = 600 * time.Millisecond, 1200 * time.Millisecond
	// The wait is only a forecast, and at the start of a rush it can be four times too short. A newcomer's offer whose turn comes after
	// offerExpiry is refused, since its handshake would end too late, and hold up the answers to those behind it.
	offerExpiry = 2 * newcomerWait
	// Newcomers may pass a mover's flights for all that time, but its offer only for offerPatience: it would send another.
	offerPatience = 100 * time.Millisecond
	// Movers may come at moversPerCore a second. Their requests are read in no order, so any faster they would hold up
	// newcomers' on a busy core. Any slower, the gap would pass 2.5 s where one edge takes all of another's viewers.
	moversPerCore = 300
	// The refused wait for as long as it takes to admit them, at retriesWanted a second and core at least.
	retriesWanted = 50
)

func (c Class) longestWait() time.Duration {
	return [...]time.Duration{Newcomer: newcomerWait, Mover: moverWait}[c]
}

// Join is one viewer's way through the queue. It takes one turn at a time.
type Join struct {
	// Due is about when its handshake will be worked on.
	Due mono.Time

	queue *Queue
	class Class
	came  mono.Time
	turns int
	begun atomic.Bool // its first flight has come
}

// Check returns the *signal.Refusal that an offer would meet, if any, so that a door need not read it.
func (q *Queue) Check(class Class) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := mono.Now()
	q.offered.add(now, 1)
	_, err := q.expectedWait(now, class)
	return err
}

// Crowded reports whether joins are queueing, so that a newcomer's would wait noticeably.
func (q *Queue) Crowded() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	wait, err := q.expectedWait(mono.Now(), Newcomer)
	return err != nil || wait > offerPatience
}

// Behind reports whether a handshake that has been granted has waited for longer than a newcomer's may.
func (q *Queue) Behind() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := mono.Now()
	return slices.ContainsFunc(q.joins, func(t *turn) bool { return t.owed < joinTurns && now.Sub(t.join.came) > newcomerWait })
}

// Offer waits for the turn in which an offer is read and answered, or returns a *signal.Refusal. Unless it does, the caller must call done.
func (q *Queue) Offer(class Class) (j *Join, done func(), err error) {
	j = &Join{queue: q, class: class, came: mono.Now()}
	if err := j.book(); err != nil {
		return nil, nil, err
	}
	done = j.await(j.came, min(offerPatience, j.patience()))
	if class == Newcomer && mono.Now().Sub(j.came) > offerExpiry {
		done()
		return nil, nil, refuse(signal.Processor)
	}
	return j, done, nil
}

// Flight waits for the turn in which a flight of the handshake is answered. A handshake that
// has begun keeps its place: at the back again, both sides would repeat themselves.
func (j *Join) Flight() (done func()) {
	j.begun.Store(true)
	if j.turns >= keptTurns {
		return j.await(mono.Now(), moverWait)
	}
	return j.await(j.came, j.patience())
}

// Begun reports whether the join's first flight has come.
func (j *Join) Begun() bool { return j.begun.Load() }

// patience is how long later joins may go first.
func (j *Join) patience() time.Duration { return [...]time.Duration{Mover: moverWait}[j.class] }

func (j *Join) await(since mono.Time, patience time.Duration) (done func()) {
	j.turns++
	return j.queue.await(&turn{deadline: since.Add(patience), join: j, owed: max(joinTurns+1-j.turns, 1)})
}

// book finds the join room on the processor.
func (j *Join) book() error {
	q := j.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	wait, err := q.expectedWait(j.came, j.class)
	if err != nil {
		return err
	}
	q.admitted.add(j.came, 1)
	j.Due = j.came.Add(wait)
	return nil
}

// expectedWait returns how long a join would take, and refuses one that would take too long.
func (q *Queue) expectedWait(now mono.Time, class Class) (time.Duration, error) {
	work := 0
	for _, t := range q.joins {
		if class == Newcomer && t.deadline > now {
			break
		}
		if work += t.work(); class == Mover || t.join.class == Newcomer || t.owed < joinTurns { // a newcomer passes what follows a mover's offer
			work += (t.owed - 1) * flightWork
		}
	}
	switch wait := q.timeFor(now, work); {
	case wait <= class.longestWait():
		return wait, nil
	case q.admitted.perSecond(now) >= float64(StatedJoins*q.cores):
		return 0, refuse(signal.Joins)
	}
	return 0, refuse(signal.Processor)
}

// refuse returns the refusal of a queue that is too long. Joins under way fill it, and not viewers, so a client is told that the node is busy.
func refuse(limit signal.Limit) error {
	return &signal.Refusal{Reason: signal.Full, Limit: limit, Reserved: true, Detail: "viewers come faster than the node can admit them"}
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
func (q *Queue) Defer(err error) error {
	refusal := *signal.AsRefusal(err)
	if refusal.Reason != signal.Full {
		return err
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	now := mono.Now()
	q.refused.add(now, 1)
	taken := q.Credits.bound(max(q.offered.perSecond(now)-q.refused.perSecond(now), float64(retriesWanted*q.cores)))
	refusal.Wait = min(time.Duration(1+math.Round(q.refused.perSecond(now)/taken))*time.Second, signal.LongestRetry)
	return &refusal
}
