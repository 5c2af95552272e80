// Package sessionlog writes one JSON line for each session that ends.
package sessionlog

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"spillway.example/spillway/internal/ops/audience"
	"spillway.example/spillway/internal/ops/logqueue"
)

const (
	// room, in bytes, holds the lines of a large edge's whole audience, which may leave at once.
	room = 32 << 20
	// flushWithin is how long a node that stops waits for its last lines to be written.
	flushWithin = 2 * time.Second
)

// Log is a session log. Nothing waits for its disk.
type Log struct {
	path    string
	queue   *logqueue.Queue
	lines   *json.Encoder
	failed  atomic.Uint64
	problem atomic.Pointer[error] // of the latest write
}

// Open returns the log at a path, where - is standard output. It fails if that cannot be written.
func Open(path string, log *slog.Logger) (*Log, error) {
	l := &Log{path: path}
	if err := l.append(nil); err != nil {
		return nil, err
	}
	l.queue = logqueue.New(l, func(_ io.Writer, dropped uint64) {
		log.Error("lines of the session log were dropped, because it is written too slowly", "lines", dropped)
	})
	l.queue.Room, l.lines = room, json.NewEncoder(l.queue)
	return l, nil
}

// Add queues a session's line.
func (l *Log) Add(session audience.Session) {
	if l.lines.Encode(session) != nil {
		l.failed.Add(1)
	}
}

// Flush waits a while for the queued lines to be written.
func (l *Log) Flush() { l.queue.Flush(flushWithin) }

// Write implements io.Writer for the queue.
func (l *Log) Write(line []byte) (int, error) {
	err := l.append(line)
	if l.problem.Store(&err); err != nil {
		l.failed.Add(1)
		return 0, err
	}
	return len(line), nil
}

// append opens the file for each line, so that it can be renamed or removed at any time.
func (l *Log) append(line []byte) error {
	if l.path == "-" {
		_, err := os.Stdout.Write(line)
		return err
	}
	file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE|syscall.O_NONBLOCK, 0o640)
	if err != nil {
		return err
	}
	defer file.Close()
	before, err := file.Stat()
	if err != nil {
		return err
	}
	if !before.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file; give - for standard output", l.path)
	}
	if _, err := file.Write(line); err != nil {
		return errors.Join(err, file.Truncate(before.Size())) // a full disk must not leave half a line
	}
	return nil
}

// Lost counts the lines that were not written. A nil Log has none.
func (l *Log) Lost() uint64 {
	if l == nil {
		return 0
	}
	return l.failed.Load() + l.queue.Dropped()
}

// Warnings tells the operator of those lines.
func (l *Log) Warnings() []string {
	if l.Lost() == 0 {
		return nil
	}
	warning := fmt.Sprintf("%d lines of its session log were lost", l.Lost())
	if problem := l.problem.Load(); problem != nil && *problem != nil {
		warning += ": " + (*problem).Error()
	}
	return []string{warning}
}
