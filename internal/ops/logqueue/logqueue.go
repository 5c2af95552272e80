// Package logqueue stands between a program and whatever reads its log, so that nothing waits for the reader.
package logqueue

import (
	"io"
	"slices"
	"sync"
	"time"
)

// maxQueued is some thousands of lines.
const maxQueued = 1 << 20

// Queue is a writer that never blocks. Each write is one line, which is passed on whole or dropped.
type Queue struct {
	Room int // in bytes; it may be changed before the first write

	out    io.Writer
	notice func(out io.Writer, dropped uint64)

	mu      sync.Mutex
	lines   [][]byte
	queued  int // bytes, with those that are being written
	untold  uint64
	dropped uint64
	idle    chan struct{} // nil unless lines are being written; closed once they all are
}

// New returns a queue that writes to out. Once it has caught up after dropping lines, it has notice write a line that says so.
func New(out io.Writer, notice func(out io.Writer, dropped uint64)) *Queue {
	return &Queue{Room: maxQueued, out: out, notice: notice}
}

func (q *Queue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.queued > 0 && q.queued+len(line) > q.Room {
		q.dropped++
		q.untold++
		return len(line), nil
	}
	q.lines, q.queued = append(q.lines, slices.Clone(line)), q.queued+len(line)
	if q.idle == nil {
		q.idle = make(chan struct{})
		go q.pass()
	}
	return len(line), nil
}

func (q *Queue) pass() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.lines) > 0 || q.untold > 0 {
		lines, untold, written := q.lines, q.untold, 0
		q.lines, q.untold = nil, 0
		q.mu.Unlock()
		for _, line := range lines {
			_, _ = q.out.Write(line) // there is nowhere to report a failure
			written += len(line)
		}
		if untold > 0 {
			q.notice(q.out, untold)
		}
		q.mu.Lock()
		q.queued -= written
	}
	close(q.idle)
	q.idle = nil
}

// Dropped returns how many lines there was no room for.
func (q *Queue) Dropped() uint64 {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.dropped
}

// Flush waits until all lines are written, but no longer than the limit.
func (q *Queue) Flush(limit time.Duration) {
	q.mu.Lock()
	idle := q.idle
	q.mu.Unlock()
	if idle != nil {
		select {
		case <-idle:
		case <-time.After(limit):
		}
	}
}
