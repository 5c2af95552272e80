// Package outbox seals and sends what a parent has for its children, on as many cores as that takes.
//
// The tree decides who gets what, on one goroutine, at a cost for each frame and child. The cost for each byte and child
// is paid here, by workers that know nothing of the protocol. A link is with one worker at a time, so its messages stay in order.
// journal/relays-on-many-cores.md has the measurements.
package outbox

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/rtc/udp"
)

const (
	// A busy outbox holds a link's messages for up to maxHold, since a send costs as much as 20 packets do.
	// The hold grows from none at holdFromCores of work to all of it at fullHoldCores.
	maxHold                      = 10 * time.Millisecond
	holdFromCores, fullHoldCores = 0.1, 0.7
	// loadMemory is how long that work is averaged over.
	loadMemory = 500 * time.Millisecond
	// enoughMessages fill a segmented send, so a link that has them is held no longer.
	enoughMessages = 64
	// A worker takes links until it has messagesPerTurn, and sends them with one system call.
	messagesPerTurn = 128
	// recruitAfter is how long a link may wait for a worker before another is started. Waking a thread takes about a tenth of that.
	recruitAfter = 300 * time.Microsecond
	// maxAge bounds the backlog. A child has left for another parent by then, and can ask for what was dropped.
	maxAge = 500 * time.Millisecond
)

// state is where a link is on its way through the outbox.
type state uint8

const (
	empty   state = iota
	held          // it waits for more messages
	due           // it waits for a worker
	writing       // a worker has its earlier messages
)

// queue is what waits for one link.
type queue struct {
	state    state
	since    mono.Time // when it entered that state, if that is held or due
	batches  []batch
	spare    []batch // memory for the next ones, which a worker has given back
	messages int
	lossy    bool
}

// batch is messages that were added together. Many links may share them.
type batch struct {
	messages [][]byte
	at       mono.Time
}

type addition struct {
	link     *Link
	messages [][]byte
}

// holding is a link's place among the held ones. It is void once the link has left that state.
type holding struct {
	link  *Link
	since mono.Time
}

// Outbox has one owner, who alone calls Add, Flush, Adapt and Close.
type Outbox struct {
	added   []addition
	adapted struct {
		at    mono.Time
		busy  time.Duration
		cores float64
	}

	mu      sync.Mutex
	hold    time.Duration
	sent    int       // messages since the last TakeCounts
	unsent  int       // messages in all the queues and turns
	held    []holding // oldest first
	due     []*Link   // likewise
	idle    []*Writer // one for each worker that is not running
	timer   *time.Timer
	timerAt mono.Time // zero unless it is set

	sockets []*udp.Socket
	workers sync.WaitGroup
	busy    atomic.Int64
}

// New returns an outbox that sends from the socket's port, with up to so many workers.
func New(socket *udp.Socket, workers int) *Outbox {
	o := new(Outbox)
	for range workers {
		shared := socket.Share()
		o.sockets, o.idle = append(o.sockets, shared), append(o.idle, NewWriter(shared))
	}
	o.timer = time.AfterFunc(time.Hour, func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.timerAt = 0
		o.dispatch(mono.Now())
	})
	return o
}

// Add queues messages that nobody will change. They leave after the next Flush.
func (o *Outbox) Add(l *Link, messages [][]byte) { o.added = append(o.added, addition{l, messages}) }

// SetLossy says whether each of a link's messages must have a datagram of its own.
func (o *Outbox) SetLossy(l *Link, lossy bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	l.queue.lossy = lossy
}

// Flush hands what was added to the workers, and does not wait for them.
func (o *Outbox) Flush(now mono.Time) {
	if len(o.added) == 0 {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, a := range o.added {
		q := &a.link.queue
		q.batches, q.messages = append(q.batches, batch{a.messages, now}), q.messages+len(a.messages)
		o.unsent += len(a.messages)
		o.advance(now, a.link)
	}
	clear(o.added)
	o.added = o.added[:0]
	o.dispatch(now)
}

// advance lists a link that has messages as held or as due, unless it is past that.
func (o *Outbox) advance(now mono.Time, l *Link) {
	switch q := &l.queue; {
	case q.state > held || len(q.batches) == 0:
	case q.messages >= enoughMessages || now.Sub(q.batches[0].at) >= o.hold:
		o.makeDue(now, l)
	case q.state == empty:
		q.state, q.since, o.held = held, now, append(o.held, holding{l, now})
	}
}

func (o *Outbox) makeDue(now mono.Time, l *Link) {
	l.queue.state, l.queue.since, o.due = due, now, append(o.due, l)
}

// dispatch ends the holds that are over, and starts a worker if one is needed.
func (o *Outbox) dispatch(now mono.Time) {
	over := 0
	for _, h := range o.held {
		if q := &h.link.queue; q.state == held && q.since == h.since {
			if end := h.since.Add(o.hold); end > now {
				o.wakeBy(now, end)
				break
			}
			o.makeDue(now, h.link)
		}
		over++
	}
	o.held = slices.Delete(o.held, 0, over)
	if n := len(o.idle); n > 0 && len(o.due) > 0 && (n == len(o.sockets) || now.Sub(o.due[0].queue.since) >= recruitAfter) {
		w := o.idle[n-1]
		o.idle = o.idle[:n-1]
		o.take(w)
		o.workers.Go(func() { o.work(w) })
	}
}

func (o *Outbox) wakeBy(now, at mono.Time) {
	if o.timerAt == 0 || at < o.timerAt {
		o.timerAt = at
		o.timer.Reset(at.Sub(now))
	}
}

// take gives a writer its next turn: the links that have been due for longest.
func (o *Outbox) take(w *Writer) {
	w.turn = w.turn[:0]
	for messages := 0; messages < messagesPerTurn && len(w.turn) < len(o.due); {
		l := o.due[len(w.turn)]
		q := &l.queue
		w.turn, messages = append(w.turn, task{l, q.batches, q.messages, q.lossy}), messages+q.messages
		q.state, q.batches, q.spare, q.messages = writing, q.spare, nil, 0
	}
	o.due = slices.Delete(o.due, 0, len(w.turn))
}

// work takes turns until no link is due.
func (o *Outbox) work(w *Writer) {
	for now, more := mono.Now(), true; more; {
		sent := w.writeTurn(now.Add(-maxAge))
		began := now
		now = mono.Now()
		o.busy.Add(int64(now.Sub(began)))
		more = o.endTurn(w, sent)
	}
}

// endTurn returns a writer's links, and reports whether it has been given others.
func (o *Outbox) endTurn(w *Writer, sent int) (more bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	now := mono.Now()
	o.sent += sent
	for _, t := range w.turn {
		clear(t.batches)
		o.unsent -= t.messages
		t.link.queue.state, t.link.queue.spare = empty, t.batches[:0]
		o.advance(now, t.link)
	}
	o.take(w)
	if more = len(w.turn) > 0; !more {
		o.idle = append(o.idle, w)
	}
	o.dispatch(now)
	return more
}

// Adapt sets the hold by the work since the last call. Call it about ten times a second.
func (o *Outbox) Adapt(now mono.Time) {
	a, busy := &o.adapted, o.Busy()
	span := max(now.Sub(a.at), time.Millisecond).Seconds()
	a.cores += ((busy-a.busy).Seconds()/span - a.cores) * min(span/loadMemory.Seconds(), 1)
	a.at, a.busy = now, busy
	o.setHold(time.Duration(float64(maxHold) * min(max(a.cores-holdFromCores, 0)/(fullHoldCores-holdFromCores), 1)))
}

func (o *Outbox) setHold(hold time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.hold = hold
	o.dispatch(mono.Now())
}

// TakeCounts returns how many messages have left since the last call, and how many that were flushed have yet to.
func (o *Outbox) TakeCounts() (sent, unsent int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	sent, o.sent = o.sent, 0
	return sent, o.unsent
}

// Busy returns how long the workers have worked, together.
func (o *Outbox) Busy() time.Duration { return time.Duration(o.busy.Load()) }

// Stats counts what the workers have sent.
func (o *Outbox) Stats() (stats udp.Stats) {
	for _, socket := range o.sockets {
		stats = stats.Add(socket.Stats())
	}
	stats.ReadDrops = 0 // those are the port's
	return stats
}

// Close sends all that was added, and waits for that.
func (o *Outbox) Close() {
	o.setHold(0)
	o.Flush(mono.Now())
	o.workers.Wait()
	o.timer.Stop()
}
