// Package sessionlog writes one JSON line for each session that ends.
package sessionlog

import (
	"bytes"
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
	if path != "-" {
		if err := endLastLine(path); err != nil {
			log.Warn("the session log may end in an unfinished line", "error", err)
		}
	}
	l.queue = logqueue.New(l, func(_ io.Writer, dropped uint64) {
		log.Error("lines of the session log were dropped, because it is written too slowly", "lines", dropped)
	})
	l.queue.Room, l.lines = room, json.NewEncoder(l.queue)
	return l, nil
}

// endLastLine removes what a power cut leaves at a log's end: a part of a line, and zero bytes in place of the rest.
func endLastLine(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	var tail []byte
	for length := int64(4096); err == nil && int64(len(tail)) < min(size, room) && !bytes.Contains(tail, newline); length *= 2 {
		tail = make([]byte, min(length, size))
		_, err = file.ReadAt(tail, size-int64(len(tail)))
	}
	last := tail[bytes.LastIndex(tail, newline)+1:]
	if err != nil || len(last) == 0 {
		return err
	}
	start, written := size-int64(len(last)), bytes.TrimRight(last, "\x00")
	if len(written) == 0 || written[0] == '{' && !json.Valid(written) {
		return file.Truncate(start)
	}
	end := start + int64(len(written))
	_, err = file.WriteAt(newline, end)
	return errors.Join(err, file.Truncate(end+1))
}

var newline = []byte("\n")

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
