package main

import (
	"context"
	"runtime"
	"time"

	"spillway.example/spillway/internal/base/host"
)

// An offer passes through several goroutines. While a thread is idle, Go wakes it at each step, and that takes longer than most steps do.
// So a node that is only a front door runs on one thread until it needs more (journal/a-join-in-a-large-fleet.md).
const (
	// It needs more once it uses busyDoor of a core, or waitingGoroutines wait for the thread, as when other programs have its core.
	busyDoor, waitingGoroutines = 0.4, 8
	// It keeps them until busyDoorLasts later, since each change stops the world.
	busyDoorLasts = 5 * time.Second
)

// threadWatch chooses a door's threads from its load, which is read every lookEvery.
type threadWatch struct {
	cores int
	left  time.Duration // until it goes back to one
}

// threads takes the processor time since the last reading, and how many goroutines are ready to run.
func (w *threadWatch) threads(used time.Duration, waiting int) int {
	if w.left -= lookEvery; used.Seconds() >= busyDoor*lookEvery.Seconds() || waiting >= waitingGoroutines {
		w.left = busyDoorLasts
	}
	if w.left > 0 {
		return w.cores
	}
	return 1
}

// steerThreads sets how many threads run a door's goroutines, until the context ends.
func steerThreads(ctx context.Context) {
	watch := threadWatch{cores: host.Host{}.Cores()}
	for looks, used := time.Tick(lookEvery), host.ProcessTime(); ; {
		select {
		case <-ctx.Done():
			return
		case <-looks:
		}
		before := used
		used = host.ProcessTime()
		runtime.GOMAXPROCS(watch.threads(used-before, sumMetrics("/sched/goroutines/runnable:goroutines")))
	}
}
