package node

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/statefile"
)

// writesWithin bounds the wait of a stopping node for a disk that hangs.
const writesWithin = 2 * time.Second

// statePath returns the path of a file in the state directory, or "" if the node has none.
func (p *plan) statePath(name string) string {
	if p.StateDir == "" {
		return ""
	}
	return filepath.Join(p.StateDir, name)
}

// lockState makes the state directory this node's own, until all that may write to it has ended.
func (n *Node) lockState() (err error) {
	var directory *statefile.Directory
	switch home := n.machine.StateHome; {
	case n.plan.StateDir != "":
		if directory, err = statefile.Lock(n.plan.StateDir); err != nil {
			return fmt.Errorf("--state-dir: %w", err)
		}
	case home != "":
		if directory, err = statefile.Claim(home, n.plan.Name, n.ring.Marks()); err != nil {
			return fmt.Errorf("the node cannot keep its state under %s: %w; give --state-dir a directory that it can write to, and that outlasts a restart", home, err)
		}
		n.plan.StateDir = directory.Path
	default:
		return nil
	}
	n.onClose(func() {
		if !waitFor(&n.writers, writesWithin) {
			n.log.Warn("the node stops although a write to its state directory has not ended")
		}
		directory.Close()
	})
	return nil
}

func waitFor(group *sync.WaitGroup, limit time.Duration) (ended bool) {
	done := make(chan struct{})
	go func() {
		group.Wait()
		close(done)
	}()
	select {
	case <-done:
		return true
	case <-time.After(limit):
		return false
	}
}

// runUntilClosed runs a loop, which must end soon after its context. Close awaits it, so it may write to the state directory.
func (n *Node) runUntilClosed(run func(context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	n.onClose(cancel)
	n.writers.Go(func() { run(ctx) })
}

// closeState has Close make a last write, such as a replica.Set's Close, and await it.
func (n *Node) closeState(write func() error) {
	n.onClose(func() {
		n.writers.Go(func() {
			if err := write(); err != nil {
				n.log.Warn("some of the node's state is not stored", "error", err)
			}
		})
	})
}
