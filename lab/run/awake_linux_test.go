package run

import (
	"runtime"
	"syscall"
	"testing"
	"time"
)

func TestSpinnersOutliveTheThreadOfTheirCaller(t *testing.T) {
	thread, started := make(chan int, 1), make(chan spinners)
	go func() {
		runtime.LockOSThread() // so the thread ends with this goroutine
		all, err := keepAwake(t.Context())
		if err != nil {
			t.Error(err)
		}
		thread <- syscall.Gettid()
		started <- all
	}()
	all, caller := <-started, <-thread
	for caller != syscall.Getpid() && syscall.Tgkill(syscall.Getpid(), caller, 0) == nil { // the main thread never ends
		time.Sleep(time.Millisecond)
	}
	time.Sleep(50 * time.Millisecond) // for a spinner that has been killed to go
	for core, spinner := range all {
		if err := spinner.Process.Signal(syscall.Signal(0)); err != nil {
			t.Errorf("the spinner of core %d: %v", core, err)
		}
	}
}
