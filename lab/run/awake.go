package run

import (
	"context"
	"fmt"
	"os/exec"
	"runtime"
	"time"
)

// spinners are processes that keep cores from halting, by core. They run only when nothing else would.
type spinners map[int]*exec.Cmd

// keepAwake starts a spinner on each of the lab's cores. They end with the context.
func keepAwake(ctx context.Context) (spinners, error) {
	cores, err := allowedCores(0)
	if err != nil {
		return nil, err
	}
	all, started := spinners{}, make(chan error)
	go func() {
		runtime.LockOSThread() // a spinner dies with the thread that started it, which another goroutine could otherwise take and end
		started <- all.start(ctx, cores)
		<-ctx.Done()
	}()
	return all, <-started
}

func (s spinners) start(ctx context.Context, cores []int) error {
	for _, core := range cores {
		s[core] = exec.CommandContext(ctx, "sh", "-c", "while :; do :; done")
		if err := startIdle(s[core], core); err != nil {
			return fmt.Errorf("--awake: %w", err)
		}
		go s[core].Wait() //nolint:errcheck // it ends only by being killed
	}
	return nil
}

// discount takes the spinners' own time off the time that their cores have been busy.
func (s spinners) discount(busy map[int]time.Duration) {
	for core, spinner := range s {
		if used, _, err := usage(spinner.Process.Pid); err == nil {
			busy[core] -= used
		}
	}
}
