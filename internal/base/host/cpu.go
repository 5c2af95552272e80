package host

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// cores is read once, before a node adds threads to spare.
var cores = runtime.GOMAXPROCS(0)

// Cores returns how many the node may use.
func (h Host) Cores() int {
	if h.Simulated != nil {
		return h.Simulated.Cores()
	}
	return cores
}

// Yield lets the goroutines that are ready to run go first.
func (h Host) Yield() {
	if h.Simulated != nil {
		h.Simulated.Yield()
	} else {
		runtime.Gosched()
	}
}

// AwaitResume blocks while a simulated process is paused. A real pause stops every goroutine by itself, but a simulated one
// stops only those that use the machine. A goroutine that measures pauses by its timers therefore calls this.
func (h Host) AwaitResume() {
	if pausable, ok := h.Simulated.(interface{ AwaitResume() }); ok {
		pausable.AwaitResume()
	}
}

// ProcessTime returns the processor time that all threads of the real process have used.
func ProcessTime() time.Duration { return readClock(unix.CLOCK_PROCESS_CPUTIME_ID) }

// ThreadTime returns the processor time that the calling thread of the real machine has used.
func ThreadTime() time.Duration { return readClock(unix.CLOCK_THREAD_CPUTIME_ID) }

func readClock(id int32) time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(id, &t) // fails only for a clock that does not exist
	return time.Duration(t.Nano())
}
