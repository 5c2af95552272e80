package node

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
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
// It follows listen, so that a node which is started twice fails before it takes a second directory.
func (n *Node) lockState() (err error) {
	var directory *statefile.Directory
	switch home := n.machine.StateHome; {
	case n.plan.StateDir != "":
		if directory, err = statefile.Lock(n.plan.StateDir); err != nil {
			return fmt.Errorf("--state-dir: %w", err)
		}
	case home != "":
		if directory, err = statefile.Claim(home, n.stateOwner()); err != nil {
			return fmt.Errorf("the node cannot keep its state under %s: %w; give --state-dir a directory that it can write to, and that outlasts a restart", home, err)
		}
		n.plan.StateDir, n.plan.stateHome = directory.Path, home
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

// stateOwner describes the node to its default directories. Its seat is what a new host name and a new secret leave as it was.
// Containers on one volume may all have one address, so the seat has the roles too: whoever takes a directory over must finish its work.
func (n *Node) stateOwner() statefile.Owner {
	owner := statefile.Owner{Name: n.plan.Name, Marks: n.ring.Marks(), Source: n.ring.File()}
	if n.plan.gossip.Port() != 0 {
		place := fmt.Sprintf("%q at %s", n.plan.givenName, n.plan.Gossip)
		owner.Seat, owner.Source = fmt.Sprint(place, " as ", n.plan.roles), cmp.Or(owner.Source, "the variable of "+place)
	}
	return owner
}

// adoptSiblings has a reader take in the file of a name from each of siblingStates.
func (n *Node) adoptSiblings(name string, adopt func(path string) error) {
	for _, directory := range n.siblingStates() {
		if err := adopt(filepath.Join(directory, name)); err != nil {
			n.log.Warn("a file in another of the fleet's state directories is left out", "error", err)
		}
	}
}

// siblingStates returns the other default directories that the node's fleet has on this machine.
// One may be the node's own, from a start under another name or beside a namesake.
func (n *Node) siblingStates() []string {
	if n.plan.stateHome == "" {
		return nil
	}
	paths, err := statefile.Marked(n.plan.stateHome, n.stateOwner())
	if err != nil {
		n.log.Warn("the fleet's other state directories are not read", "error", err)
	}
	return slices.DeleteFunc(paths, func(path string) bool { return path == n.plan.StateDir })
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
	ctx := n.life()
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
