package audience

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// yieldNice is how much nicer a yielding worker becomes. It then gets a third of what an edge's shard does, if both want the same core.
const yieldNice = 5

// yield gives the goroutine a thread of its own, which goes behind others until both end. It returns how to sleep there.
// The process as a whole stays as it is, since the nodes that it starts would inherit that.
func yield() (sleep func(time.Duration)) {
	const kernelOffset = 20 // the system call returns this less the niceness
	runtime.LockOSThread()
	if priority, err := unix.Getpriority(unix.PRIO_PROCESS, unix.Gettid()); err == nil {
		_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), kernelOffset-priority+yieldNice) // lowering needs no privilege
	}
	// On a locked thread, time.Sleep costs four switches between threads.
	return func(d time.Duration) { _ = unix.Nanosleep(new(unix.NsecToTimespec(d.Nanoseconds())), nil) }
}
