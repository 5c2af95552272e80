// Package loop has the lock, the clock and the queue of tasks that the parts of a node's backup service share.
package loop

import (
	"context"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/host"
	"spillway.example/spillway/internal/base/mailbox"
	"spillway.example/spillway/internal/base/mono"
)

// Loop takes steps under its lock, whenever one is due or it is kicked. Shards never take that lock: they post tasks.
type Loop struct {
	sync.Mutex
	Clock Clock

	wake  chan struct{} // for a step
	call  chan struct{} // for the tasks alone
	tasks mailbox.Box[func()]
}

// New returns a Loop that has yet to run.
func New() *Loop {
	return &Loop{Clock: Clock{due: mono.Never}, wake: make(chan struct{}, 1), call: make(chan struct{}, 1)}
}

// Run takes steps until the context ends. Each returns when the next is due.
func (l *Loop) Run(ctx context.Context, machine host.Host, step func(now mono.Time) mono.Time) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.call:
			machine.AwaitResume()
			l.Lock()
			l.RunTasks()
			l.Unlock()
			continue
		case <-l.wake:
		case <-timer.C:
		}
		machine.AwaitResume()
		l.Lock()
		due := step(l.Clock.Look())
		l.Clock.due = due
		l.Unlock()
		timer.Reset(due.Sub(mono.Now()))
	}
}

// Post leaves a task to be run under the lock. Any goroutine may call it. It does not wake the Loop.
func (l *Loop) Post(task func()) { l.tasks.Put(task) }

// Do is Post for a task that is to run soon, and needs no step after it. It never blocks.
func (l *Loop) Do(task func()) {
	l.Post(task)
	signal(l.call)
}

// RunTasks runs those that have been posted. The caller holds the lock.
func (l *Loop) RunTasks() {
	for _, task := range l.tasks.Take() {
		task()
	}
}

// Kick has the Loop take a step soon. It never blocks.
func (l *Loop) Kick() { signal(l.wake) }

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
