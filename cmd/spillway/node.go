package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"spillway.example/spillway/internal/node"
)

type nodeCommand struct {
	node.Config
	secretFlag
}

func (c *nodeCommand) Run(ctx context.Context, log *slog.Logger) error {
	signal.Ignore(syscall.SIGPIPE) // the event must outlive whatever reads the log
	ring, err := c.ring()
	if err != nil {
		return err
	}
	running, err := node.Start(c.Config, ring, log)
	if err != nil {
		return err
	}
	defer running.Close()
	if os.Getenv("GOGC") == "" {
		go steerCollector(ctx, running.Movers)
	}
	select {
	case err := <-running.Failed():
		return err
	case <-ctx.Done():
		<-running.Drain()
		return nil
	}
}
