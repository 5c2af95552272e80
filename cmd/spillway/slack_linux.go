package main

import (
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// relaxedSlack is how late the kernel may end a sleep, once relaxTimers has been called.
const relaxedSlack = time.Millisecond

// relaxTimers stops Go's monitor thread from waking every 20 µs while the process works, which takes a quarter
// of a gateway's processor time (journal/ingest-gateway.md). That thread inherits its timer slack before main begins,
// so the program replaces itself with a fresh copy. If that is not allowed, it goes on as it is.
func relaxTimers() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	program, err := os.Executable()
	if err != nil || timersRelaxed() {
		return
	}
	// A real-time thread's slack does not change, and it would start again for ever.
	if unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(relaxedSlack), 0, 0, 0) == nil && timersRelaxed() {
		_ = unix.Exec(program, os.Args, os.Environ())
	}
}

func timersRelaxed() bool {
	slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return err == nil && time.Duration(slack) >= relaxedSlack
}
