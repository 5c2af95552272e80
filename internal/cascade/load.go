package cascade

import (
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/downstream"
)

// loadMeter measures how near a parent is to the limit of its processors.
type loadMeter struct {
	tree   atomic.Int64 // how long the tree has run
	reader atomic.Int64 // and how long readers have
	busy   atomic.Int64 // the sum of the samples' Busy

	sampledAt                        mono.Time
	lastTree, lastReader, lastWorker time.Duration
}

// sampleWork describes the time since the last call. It counts the busiest of the tree, the reader and the average worker.
// A sum would count twice, since each one's time includes that for which the other had its core.
func (n *Node) sampleWork(now mono.Time) downstream.WorkSample {
	tree, sending := n.Work()
	m, reader, worker := &n.load, time.Duration(n.load.reader.Load()), sending/time.Duration(n.config.Workers)
	s := downstream.WorkSample{Span: now.Sub(m.sampledAt), Busy: max(tree-m.lastTree, reader-m.lastReader, worker-m.lastWorker), Sending: worker - m.lastWorker}
	s.Sent, s.Unsent = n.links.outbox.TakeCounts()
	m.sampledAt, m.lastTree, m.lastReader, m.lastWorker = now, tree, reader, worker
	m.busy.Add(int64(s.Busy))
	return s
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

// A feed is heavy above heavyFeed datagrams a second, about 200 Mbit/s, as averaged over intakeMemory.
const heavyFeed, intakeMemory = 20_000, time.Second

// intakeMeter measures how fast datagrams come to a node.
type intakeMeter struct {
	heavy atomic.Bool

	datagrams int // since the last sample
	rate      float64
	sampledAt mono.Time
}

func (m *intakeMeter) sample(now mono.Time) {
	if span := now.Sub(m.sampledAt); span >= pollInterval {
		m.rate += (float64(m.datagrams)/span.Seconds() - m.rate) * min(span.Seconds()/intakeMemory.Seconds(), 1)
		m.datagrams, m.sampledAt = 0, now
		m.heavy.Store(m.rate > heavyFeed)
	}
}
