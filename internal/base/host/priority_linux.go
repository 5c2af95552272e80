package host

import (
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// yielded is how much nicer the other threads become. Each then gets a ninth of what a favoured one does, if both want the same core.
const yielded = 10

// ThreadID returns that of the calling thread.
func ThreadID() int { return unix.Gettid() }

// Favour lets some threads go before all others of the process, for good. Raising them would need
// privileges, so it lowers the rest. They must be locked to goroutines: Go then starts new threads from one of the rest.
func Favour(threads []int) error {
	const kernelOffset = 20 // the system call returns this less the niceness
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, threads[0])
	if err != nil {
		return err
	}
	tasks, err := os.ReadDir("/proc/self/task")
	for _, task := range tasks {
		if id, _ := strconv.Atoi(task.Name()); !slices.Contains(threads, id) {
			_ = unix.Setpriority(unix.PRIO_PROCESS, id, kernelOffset-priority+yielded) // it may have ended
		}
	}
	return err
}
