package cascade

import (
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// loadMeter measures how near a parent is to the limit of its processors.
type loadMeter struct {
	tree atomic.Int64 // how long the tree has run
	busy atomic.Int64 // the sum of what sample has returned

	sampledAt            mono.Time
	lastTree, lastWorker time.Duration
}

// sample takes the total times of the tree and of the average worker, and returns the greater rise since the last call.
// A sum would count twice, since each one's time includes that for which the other had its core.
func (m *loadMeter) sample(now mono.Time, tree, worker time.Duration) (worked, span time.Duration) {
	worked, span = max(tree-m.lastTree, worker-m.lastWorker), now.Sub(m.sampledAt)
	m.sampledAt, m.lastTree, m.lastWorker = now, tree, worker
	m.busy.Add(int64(worked))
	return worked, span
}

// Work returns how long the tree has run, which it does on one core at a time, and how long the workers have together spent sending.
func (n *Node) Work() (tree, sending time.Duration) {
	return time.Duration(n.load.tree.Load()), n.links.outbox.Busy()
}

// Busy returns how long the node has worked, rather than waited. A relay
// for which this rises by nearly a second every second can take no more children.
func (n *Node) Busy() time.Duration {
	if n.edge != nil {
		return time.Duration(n.load.tree.Load())
	}
	return time.Duration(n.load.busy.Load())
}
