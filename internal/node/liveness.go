package node

import (
	"context"
	"fmt"
	"time"
)

const (
	// A loop that has not come round for stuckAfter has stopped. Overload delays one by well under a second.
	stuckAfter = 10 * time.Second
	// stopWithin leaves a drain that has used all its time a moment to close the node's files.
	stopWithin = drainWithin + 3*time.Second
)

// stuck returns an error if one of the loops that carry media has stopped. It waits for none of them.
func (n *Node) stuck() error {
	for _, tree := range n.trees {
		if stalled := tree.Stalled(); stalled > stuckAfter {
			return fmt.Errorf("the node's feed has not run for %v", stalled.Round(time.Second))
		}
	}
	if n.endpoint == nil {
		return nil
	}
	for shard := range n.endpoint.Shards() {
		if stalled := n.endpoint.Work(shard).Stalled; stalled > stuckAfter {
			return fmt.Errorf("some of the node's sessions have not been served for %v", stalled.Round(time.Second))
		}
	}
	return nil
}

// Stop closes the node, after a drain that lasts no longer than the context. If the node is stuck or takes too long, it returns
// an error instead of waiting, and the caller must end the process.
func (n *Node) Stop(drain context.Context) error {
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		if drain.Err() == nil {
			select {
			case <-n.Drain():
			case <-drain.Done():
			}
		}
		n.Close()
	}()
	limit := time.After(stopWithin)
	// It takes two looks in a row, since a process that has just woken from a pause seems stuck for a moment.
	for wasStuck := false; ; {
		select {
		case <-closed:
			return nil
		case <-limit:
			return fmt.Errorf("the node did not close within %v", stopWithin)
		case <-time.After(time.Second):
		}
		err := n.stuck()
		if err != nil && wasStuck {
			return err
		}
		wasStuck = err != nil
	}
}
