package run

import (
	"context"
	"fmt"
	"os/exec"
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
	all := spinners{}
	for _, core := range cores {
		all[core] = exec.CommandContext(ctx, "sh", "-c", "while :; do :; done")
		if err := startIdle(all[core], core); err != nil {
			return nil, fmt.Errorf("--awake: %w", err)
		}
		go all[core].Wait() //nolint:errcheck // it ends only by being killed
	}
	return all, nil
}

// discount takes the spinners' own time off the time that their cores have been busy.
func (s spinners) discount(busy map[int]time.Duration) {
	for core, spinner := range s {
		if used, _, err := usage(spinner.Process.Pid); err == nil {
			busy[core] -= used
		}
	}
}
