package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"spillway.example/spillway/internal/base/hugepages"
	"spillway.example/spillway/internal/node"
	"spillway.example/spillway/internal/ops/launch"
	"spillway.example/spillway/internal/ops/logqueue"
)

const (
	// A full edge's heap stays within these, garbage and movers included.
	heapForFrames, heapPerSeat = 128 << 20, 160 << 10
	// The viewers of fewSeats fit in small pages, so huge ones would only waste memory.
	fewSeats = 100
)

type nodeCommand struct {
	node.Config
	secretFlag
}

// stateHome returns where nodes without --state-dir keep their state. A user without a home has no such place.
func (c *nodeCommand) stateHome(log *slog.Logger) string {
	base, err := os.UserConfigDir()
	if err == nil {
		return filepath.Join(base, "spillway", "nodes")
	}
	if c.StateDir == "" {
		log.Warn("the node keeps nothing across a restart; give it --state-dir", "error", err)
	}
	return ""
}

// webhookDir returns the directory in which release 0.7.1 kept an origin's webhooks.
func (c *nodeCommand) webhookDir(name string) (string, error) {
	base, err := os.UserConfigDir()
	fleet := sha256.Sum256([]byte(c.SecretFile + "\n" + c.Webhook))
	return filepath.Join(base, "spillway", fmt.Sprintf("%s-%x", name, fleet[:6])), err
}

func (c *nodeCommand) Run(ctx context.Context, log *slog.Logger, lines *logqueue.Queue) error {
	signal.Ignore(syscall.SIGPIPE) // the event must outlive whatever reads the log
	ring, err := c.ring()
	if err != nil {
		return err
	}
	var running *node.Node
	started := make(chan error, 1)
	go func() {
		var err error
		running, err = node.Machine{
			DroppedLogLines: lines.Dropped, StateHome: c.stateHome(log), NewFleet: os.Getenv(launch.NewFleetVariable) != "", WebhookDir: c.webhookDir,
		}.Start(c.Config, ring, log)
		started <- err
	}()
	select {
	case err := <-started:
		if err != nil {
			return err
		}
	case <-ctx.Done(): // it may be waiting for a seed's name, and has nobody to drain
		return nil
	}
	heap := new(hugepages.Heap)
	if seats := running.Seats(); seats >= fewSeats {
		heap = hugepages.Use(heapForFrames + seats*heapPerSeat)
		go favourShards(ctx, running, log)
	}
	if running.OnlyDoor() {
		go steerThreads(ctx)
	}
	if os.Getenv("GOGC") == "" {
		go steerCollector(ctx, running, heap)
	}
	ctx, release := untilHangUp(ctx)
	defer release()
	fleetRuns, skipDrain := untilFleetStops(ctx)
	defer skipDrain()
	select {
	case err = <-running.Failed():
		skipDrain()
	case <-fleetRuns.Done():
	case <-ctx.Done():
	}
	return errors.Join(err, running.Stop(fleetRuns))
}
