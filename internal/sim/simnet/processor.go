package simnet

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// threads is what a node of one core runs on: one for its shard, and two to spare. The kernel shares the core among them.
	threads = 3
	// favouredWeight is what ten steps of niceness come to.
	favouredWeight = 9
	// timeSlice is how long Go lets a goroutine keep its thread while others wait.
	timeSlice = 10 * time.Millisecond
)

// Costs are the processor time that a node's work takes. They are charged where the work ends or begins, at a socket.
type Costs struct {
	Send     time.Duration // a train of datagrams, with all that went into it
	Kilobyte time.Duration // on top of that, for its bytes
	Receive  time.Duration // a datagram, and acting on it
	Flight   time.Duration // one of a DTLS handshake; a server has two
	Connect  time.Duration // opening or accepting a TCP connection
	TLS      time.Duration // one side of a handshake
	Message  time.Duration // reading or writing a request or a response
	Grant    time.Duration // reading an offer and answering it
	Sessions time.Duration // a kilobyte of the sessions' states in a call between nodes, at either end. It is thickened like media
}

// processor is one core, and Go's scheduler on it: work waits in line for a thread.
type processor struct {
	usage   *Usage
	stopped bool
	running []*task // at most threads
	waiting []*task
	since   mono.Time // when the running tasks were last credited
	planned *timer    // for finish
}

// task is a goroutine's demand for the processor.
type task struct {
	left, used time.Duration
	done       chan struct{}
	favoured   bool      // by the kernel
	timed      bool      // it rests on a timer, and Go runs such a goroutine next when it wakes
	finished   bool      // it has a thread, and no work for it
	began      mono.Time // when it got that thread
}

// weight returns the task's share of the core, over that of an ordinary thread.
func (t *task) weight() time.Duration {
	if t.favoured {
		return favouredWeight
	}
	return 1
}

// weight returns that of the tasks that want the core.
func (p *processor) weight() (all time.Duration) {
	for _, t := range p.running {
		if !t.finished {
			all += t.weight()
		}
	}
	return all
}

// spend blocks until the processor has given the task so much time. A task that comes back at once keeps its thread,
// until its time slice is over and it goes to the back of the line.
func (p *processor) spend(t *task, cost time.Duration) {
	if cost == 0 && !p.stopped {
		return
	}
	if t.done == nil {
		t.done = make(chan struct{}, 1)
	}
	now := mono.Now()
	p.credit(now)
	switch {
	case t.finished && now.Sub(t.began) < timeSlice:
	case !t.finished && t.timed:
		p.waiting = slices.Insert(p.waiting, 0, t)
	default:
		p.running = slices.DeleteFunc(p.running, func(other *task) bool { return other == t })
		p.waiting = append(p.waiting, t)
	}
	t.left, t.finished = cost, false
	p.plan(now)
	<-t.done
}

// credit shares the time that has passed among the running tasks.
func (p *processor) credit(now mono.Time) {
	if passed := now.Sub(p.since); passed > 0 && !p.stopped {
		p.running = slices.DeleteFunc(p.running, func(t *task) bool {
			gone := t.finished
			t.finished = false
			return gone
		})
		all := p.weight()
		for _, t := range p.running {
			share := passed * t.weight() / all
			t.left, t.used = t.left-share, t.used+share
		}
		if len(p.running) > 0 {
			p.usage.Busy += passed
		}
	}
	p.since = now
}

// plan fills the free threads, and books the next moment at which one may come free.
func (p *processor) plan(now mono.Time) {
	p.planned.stop()
	for len(p.running) < threads && len(p.waiting) > 0 {
		p.waiting[0].began = now
		p.running, p.waiting = append(p.running, p.waiting[0]), p.waiting[1:]
	}
	next, active, all := time.Hour, 0, p.weight()
	for _, t := range p.running {
		if !t.finished {
			next, active = min(next, (max(t.left, 0)*all+t.weight()-1)/t.weight()), active+1
		}
	}
	switch {
	case p.stopped || active == 0 && len(p.waiting) == 0:
		return
	case active < len(p.running) && len(p.waiting) > 0:
		next = 1 // by when a finished task has come back, if it ever will
	}
	p.planned.set(now.Add(next))
}

func (p *processor) finish() {
	now := mono.Now()
	p.credit(now)
	for _, t := range p.running {
		if t.left <= 0 && !t.finished {
			t.finished = true
			t.done <- struct{}{}
		}
	}
	p.plan(now)
}

// change makes a change to how the core is shared.
func (p *processor) change(do func()) {
	now := mono.Now()
	p.credit(now)
	do()
	p.plan(now)
}
