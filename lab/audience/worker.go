package audience

import (
	"context"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/mailbox"
	"spillway.example/spillway/internal/mono"
	"spillway.example/spillway/internal/udp"
)

const (
	// passInterval is how often a worker looks at its sockets and timers. Arrival times
	// come from the kernel, so it only bounds how late a viewer's own packets leave.
	passInterval = 2 * time.Millisecond
	// The timer wheel covers a quarter of a second. A later timer is woken early and set again.
	wheelStep  = time.Millisecond
	wheelSlots = 256
)

// worker owns some viewers: everything about them happens on its goroutine.
type worker struct {
	sockets *udp.Group
	viewers map[*Viewer]struct{}
	// now is when the pass began. Every packet that came before it is read before a task or a timer runs,
	// so however late the worker is, no viewer mistakes that for the server's silence.
	now      mono.Time
	oldest   mono.Time // the earliest packet or timer of this pass
	closing  bool      // the run is over, and the rush of goodbyes is not lag
	unopened int64     // datagrams that had no socket, for want of files

	wheel [wheelSlots][]*Viewer
	step  int64 // the next step of the wheel to fire
	spare [][]byte

	tasks mailbox.Box[func()]

	worstLag, dropped atomic.Int64
}

func newWorker() (*worker, error) {
	sockets, err := udp.NewGroup()
	return &worker{sockets: sockets, viewers: map[*Viewer]struct{}{}, step: stepOf(mono.Now())}, err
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
	tasks := w.tasks.Take()
	w.now = mono.Now()
	w.oldest = w.now
	w.sockets.Read()
	for _, task := range tasks {
		task()
	}
	w.turnWheel()

	if lag := int64(mono.Now().Sub(w.oldest)); !w.closing {
		w.worstLag.Store(max(w.worstLag.Load(), lag))
		w.dropped.Store(int64(w.sockets.Drops()) + w.unopened)
	}
}

func stepOf(t mono.Time) int64 { return int64(t) / int64(wheelStep) }

// schedule wakes a viewer once the real clock has passed at, unless it will be woken earlier.
func (w *worker) schedule(v *Viewer, at mono.Time) {
	step := min(max(stepOf(at)+1, w.step), w.step+wheelSlots-2)
	if v.wakeStep < w.step || step < v.wakeStep {
		v.wakeStep = step
		w.wheel[step%wheelSlots] = append(w.wheel[step%wheelSlots], v)
	}
}

func (w *worker) turnWheel() {
	for w.step <= stepOf(w.now) {
		step := w.step
		slot := &w.wheel[step%wheelSlots]
		w.step++
		for _, v := range *slot {
			if v.wakeStep == step { // otherwise it has been set again since
				w.oldest = min(w.oldest, mono.Time(step*int64(wheelStep)))
				v.catchUp()
			}
		}
		clear(*slot)
		*slot = (*slot)[:0]
	}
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
