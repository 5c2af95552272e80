package run

import (
	"context"
	"fmt"
	"sync"
	"syscall"
	"time"

	"spillway.example/spillway/internal/ops/launch"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/lab/record"
)

// longestExit is how long a node may take to end after SIGTERM. Its drain takes less.
const longestExit = 30 * time.Second

// fate is what a fault has told a node.
type fate int

const (
	inService  fate = iota
	drained         // it runs on, out of service
	terminated      // it ends with status 0
	killed
)

// node is a server process, with what the lab has done to it and measured of it.
type node struct {
	*launch.Node

	mu     sync.Mutex // guards the rest
	fate   fate
	paused bool
	gauge
}

// serving reports whether the node is running and under no fault of its own.
func (n *node) serving() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.fate == inService && !n.paused && !n.gone()
}

func (n *node) gone() bool {
	select {
	case <-n.Exited():
		return true
	default:
		return false
	}
}

// expect notes what the process is about to be told.
func (n *node) expect(next fate) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.noticeCrash()
	n.fate = max(n.fate, next)
}

func (n *node) noticeCrash() {
	n.account.Crashed = n.account.Crashed || n.fate < terminated && n.gone() || n.fate == terminated && n.Failed()
}

func (n *node) kill() error {
	n.expect(killed)
	n.Kill()
	return nil
}

func (n *node) terminate() error {
	n.expect(terminated)
	return n.Signal(syscall.SIGTERM)
}

func (n *node) drain(ctx context.Context) error {
	n.expect(drained)
	ctx, cancel := context.WithTimeout(ctx, adminPatience)
	defer cancel()
	_, err := status.Client{URL: n.Admin}.Drain(ctx, n.Name)
	return err
}

// view fetches the fleet view that the node gathers.
func (n *node) view(ctx context.Context) (status.Fleet, error) {
	ctx, cancel := context.WithTimeout(ctx, adminPatience)
	defer cancel()
	return status.Client{URL: n.Admin}.Fleet(ctx)
}

func (n *node) pause() error  { return n.setPaused(true, n.Pause) }
func (n *node) resume() error { return n.setPaused(false, n.Resume) }

// slow keeps the process stopped for a third of the time, as a host's other guests would, until the context ends.
func (n *node) slow(ctx context.Context) error {
	const slice = 3 * time.Millisecond
	// Sleeps run long, so each time awake follows from the totals so far.
	for began, stopped := time.Now(), time.Duration(0); sleepUntil(ctx, began.Add(3*stopped)) && n.serving(); {
		at := time.Now()
		if err := n.Pause(); err != nil {
			return err
		}
		time.Sleep(slice)
		if err := n.resumeUnlessPaused(); err != nil {
			return err
		}
		stopped += time.Since(at)
	}
	return nil
}

// resumeUnlessPaused ends one of slow's stops, unless a pause has begun in it.
func (n *node) resumeUnlessPaused() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.paused {
		return nil
	}
	return n.Resume()
}

func (n *node) setPaused(paused bool, signal func() error) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.paused = paused
	if n.noticeCrash(); n.account.Crashed && n.gone() { // the verdict reports that, and an error here would leave none
		return nil
	}
	return signal()
}

func (n *node) restart() error {
	n.expect(killed)
	n.Kill()
	return n.start()
}

// stop terminates the node, and fails if it takes too long to end. The end of the run cuts the wait short.
func (n *node) stop(ctx context.Context) error {
	exited := n.Exited()
	if err := n.terminate(); err != nil {
		return err
	}
	select {
	case <-exited:
		return nil
	case <-time.After(longestExit):
		return fmt.Errorf("%s has not ended %v after SIGTERM", n.Name, longestExit)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// stopFor stops the node, and starts it again once it has ended and the time is up. Zero is for good.
func (n *node) stopFor(ctx context.Context, d time.Duration) error {
	due := time.Now().Add(d)
	err := n.stop(ctx)
	switch {
	case err != nil && ctx.Err() != nil && d > 0 && time.Now().After(due):
		return fmt.Errorf("%s was due to start again, but had not ended when the run did", n.Name)
	case err != nil:
		return err
	case d == 0:
		<-ctx.Done()
	case sleepUntil(ctx, due) && n.gone(): // another fault may have started it
		return n.start()
	}
	return nil
}

// replace restarts the node as an operator would: gently, and waiting until it is ready again.
func (n *node) replace(ctx context.Context) error {
	if err := n.stop(ctx); err != nil {
		return err
	}
	if err := n.start(); err != nil {
		return err
	}
	return n.WaitReady(ctx)
}

func (n *node) start() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.noticeCrash()
	n.fate, n.paused = inService, false
	return n.Start()
}

// shiftClock sets the node's wall clock from its next start. Zero leaves it as it is.
func (n *node) shiftClock(offset time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if offset != 0 {
		n.Argv = append(n.Argv, "--clock-offset="+offset.String())
	}
}

// sample notes the CPU used in the second before now, and the memory held now.
func (n *node) sample(now record.Millis) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.noticeCrash()
	if !n.gone() {
		n.read(now, n.PID())
	}
}

// lastAccount returns what is known of the node at the end of the run.
func (n *node) lastAccount() record.Node {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.noticeCrash()
	return n.account
}

// sampleRepairs notes the node's count of repairs.
func (n *node) sampleRepairs(ctx context.Context, now record.Millis) {
	if repairs := n.repairs(ctx); repairs > 0 {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.account.RepairsSoFar.Raise(now, repairs)
	}
}

// repairs returns how many packets the node has asked for on the links that it has now, or zero if it does not say within a second.
func (n *node) repairs(ctx context.Context) (repairs int64) {
	if !n.serving() {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	report, _ := status.Client{URL: n.Admin}.Report(ctx, n.Name)
	for _, parent := range report.Parents {
		repairs += int64(parent.Repairs)
	}
	return repairs
}
