package audience

import (
	"context"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mailbox"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/prefetch"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/rtc/udp"
	"spillway.example/spillway/lab/check"
)

// passInterval is how often a worker looks at its sockets and timers. Arrival times
// come from the kernel, so it only bounds how late a viewer's own packets leave.
const passInterval = 2 * time.Millisecond

// worker owns some viewers: everything about them happens on its goroutine.
type worker struct {
	sockets         *udp.Group
	judge, unjudged *check.Recorder
	seats           []seat
	// now is when the pass began. Every packet that came before it is read before its viewer's tasks and
	// timers run, so however late the worker is, no viewer mistakes that for the server's silence.
	now      mono.Time
	oldest   mono.Time // the earliest packet or timer of this pass
	closing  bool      // the run is over, and the rush of goodbyes is not lag
	unopened int64     // datagrams that had no socket, for want of files

	ticks  wheel[int32]  // by seat
	uplink wheel[parcel] // what all the viewers have sent, until it would reach the server
	spare  [][]byte
	opened transport.Opened

	tasks mailbox.Box[func()]

	worstLag, worstLagAt, dropped atomic.Int64
}

// seat is what a worker needs to plan a viewer's next tick. The seats lie together and stay
// in the cache, whereas the first touch of a viewer costs more than a dozen of its packets.
type seat struct {
	viewer   *Viewer       // nil once it has left
	tick     mono.Time     // the step of the next tick, or Never
	patience time.Duration // how long a datagram may lie unread
	mail     bool          // one does
}

func newWorker(judge, unjudged *check.Recorder) (*worker, error) {
	sockets, err := udp.NewGroup()
	w := &worker{sockets: sockets, judge: judge, unjudged: unjudged, now: mono.Now()}
	w.ticks.next, w.uplink.next = stepAfter(w.now), stepAfter(w.now)
	return w, err
}

// post runs a task in the worker's next pass. Any goroutine may call it.
func (w *worker) post(task func()) { w.tasks.Put(task) }

func (w *worker) run(ctx context.Context) {
	defer w.sockets.Close()
	for ctx.Err() == nil {
		w.pass()
		time.Sleep(max(w.now.Add(passInterval).Sub(mono.Now()), time.Microsecond)) // even a busy worker lets handshakes run
	}
}

func (w *worker) pass() {
	tasks, previous := w.tasks.Take(), w.now
	w.now = mono.Now()
	w.oldest = w.now
	w.sockets.Poll(func(number int32) {
		w.seats[number].mail = true
		w.schedule(number, previous.Add(w.seats[number].patience))
	})
	for _, task := range tasks {
		task()
	}
	w.send()
	w.ticks.turn(w.now, w.tick)

	if lag := int64(mono.Now().Sub(w.oldest)); !w.closing {
		if lag > w.worstLag.Load() {
			w.worstLag.Store(lag)
			w.worstLagAt.Store(int64(w.oldest))
		}
		w.dropped.Store(int64(w.sockets.Drops()) + w.unopened)
	}
}

// admit gives a viewer a seat, whose number is never used again.
func (w *worker) admit(v *Viewer) {
	v.seat = int32(len(w.seats))
	w.seats = append(w.seats, seat{viewer: v, tick: mono.Never})
}

// schedule serves a viewer once the real clock has passed at, unless it will be served earlier.
func (w *worker) schedule(number int32, at mono.Time) {
	if s, step := &w.seats[number], w.ticks.stepFor(at); step < s.tick {
		s.tick = step
		w.ticks.add(step, number)
	}
}

func (w *worker) tick(step mono.Time, number int32) {
	s := &w.seats[number]
	if s.tick != step || s.viewer == nil { // it has been served since, or has left
		return
	}
	w.oldest = min(w.oldest, step)
	s.viewer.catchUp()
	if mono.Now().Sub(w.uplink.next) >= passInterval { // a long pass holds up nobody's feedback
		w.send()
	}
}

// dispatch keeps a parcel until it has crossed its uplink.
func (w *worker) dispatch(p parcel) { w.uplink.add(w.uplink.stepFor(p.at), p) }

// send hands the kernel what has crossed the viewers' uplinks.
func (w *worker) send() {
	now := mono.Now()
	// All that a parcel needs has left the caches while it waited.
	for p := range w.uplink.due(now) {
		prefetch.Value(p.wire)
		prefetch.Slice(p.datagram)
	}
	for p := range w.uplink.due(now) {
		prefetch.Until(p.wire.viewer, &p.wire.viewer.path)
		prefetch.Value(p.wire.ipv4)
	}
	w.uplink.turn(now, func(step mono.Time, p parcel) {
		w.oldest = min(w.oldest, step)
		p.wire.transmit(p)
	})
}

// keep copies a datagram into a recycled buffer, which goes back through release.
func (w *worker) keep(datagram []byte) []byte {
	var buffer []byte
	if last := len(w.spare) - 1; last >= 0 {
		buffer, w.spare = w.spare[last], w.spare[:last]
	}
	return append(buffer, datagram...)
}

func (w *worker) release(buffer []byte) { w.spare = append(w.spare, buffer[:0]) }
