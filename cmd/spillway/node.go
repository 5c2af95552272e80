package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"spillway.example/spillway/internal/node"
)

// garbagePercent is how far the heap may grow between collections. Go's 100 doubles what each
// viewer holds, to save collections that are rare anyway: sending makes no garbage.
const garbagePercent = 50

type nodeCommand struct {
	node.Config
	secretFlag
}

func (c *nodeCommand) Run(ctx context.Context, log *slog.Logger) error {
	signal.Ignore(syscall.SIGPIPE) // the event must outlive whatever reads the log
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(garbagePercent)
	}
	ring, err := c.ring()
	if err != nil {
		return err
	}
	running, err := node.Start(c.Config, ring, log)
	if err != nil {
		return err
	}
	defer running.Close()
	select {
	case err := <-running.Failed():
		return err
	case <-ctx.Done():
		<-running.Drain()
		return nil
	}
}
