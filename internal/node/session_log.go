package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"spillway.example/spillway/internal/ops/audience"
	"spillway.example/spillway/internal/ops/logqueue"
)

const (
	// sessionLogRoom, in bytes, holds the lines of a large edge's whole audience, which may leave at once.
	sessionLogRoom = 32 << 20
	// sessionLogFlush is how long a node that stops waits for its last lines to be written.
	sessionLogFlush = 2 * time.Second
)

// sessionLog writes one JSON line for each session that ends. Nothing waits for its disk.
type sessionLog struct {
	path    string
	queue   *logqueue.Queue
	failed  atomic.Uint64
	problem atomic.Pointer[error] // of the latest write
}

func (n *Node) openSessionLog() error {
	if n.plan.SessionLog == "" {
		return nil
	}
	log := &sessionLog{path: n.plan.SessionLog}
	if err := log.append(nil); err != nil {
		return fmt.Errorf("--session-log: %w", err)
	}
	log.queue = logqueue.New(log, func(_ io.Writer, dropped uint64) {
		n.log.Error("lines of the session log were dropped, because it is written too slowly", "lines", dropped)
	})
	log.queue.Room, n.sessionLog = sessionLogRoom, log
	lines := json.NewEncoder(log.queue)
	n.register.Ended = func(session audience.Session) {
		if lines.Encode(session) != nil {
			log.failed.Add(1)
		}
	}
	n.onClose(func() { log.queue.Flush(sessionLogFlush) })
	return nil
}

// Write implements io.Writer for the queue.
func (l *sessionLog) Write(line []byte) (int, error) {
	err := l.append(line)
	if l.problem.Store(&err); err != nil {
		l.failed.Add(1)
		return 0, err
	}
	return len(line), nil
}

// append opens the file for each line, so that it can be renamed or removed at any time.
func (l *sessionLog) append(line []byte) error {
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

func (l *sessionLog) lost() uint64 {
	if l == nil {
		return 0
	}
	return l.failed.Load() + l.queue.Dropped()
}

func (l *sessionLog) warnings() []string {
	if l.lost() == 0 {
		return nil
	}
	warning := fmt.Sprintf("%d lines of its session log were lost", l.lost())
	if problem := l.problem.Load(); problem != nil && *problem != nil {
		warning += ": " + (*problem).Error()
	}
	return []string{warning}
}
