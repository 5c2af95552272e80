package messages

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/statefile"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/timed"
)

// A node's messages are on disk as a log of changes. So a post costs one short append, whatever is kept.

const (
	logName, fileVersion = "messages.log", 1
	// formerName is the file of one record that an origin of 0.7.1 writes as it stops.
	formerName = "messages.json"
	// spareBytes is how much the file may grow beyond twice its first size, before it is written afresh.
	spareBytes = 1 << 20
)

// record is one line of the file.
type record struct {
	At     time.Time
	Latest []timed.Copy     // the messages that are new, and each stream's idle time
	Begun  []media.StreamID `json:",omitempty"` // the streams whose earlier messages no longer count
}

// disk writes a store's messages. A nil disk keeps nothing.
type disk struct {
	store      *timed.Store
	formerPath string
	health     statefile.Health
	wake       chan struct{}

	// Only run uses these.
	file    *statefile.Log
	stored  map[*timed.Stream]timed.Log
	largest int // the size at which the file is written afresh

	mu      sync.Mutex
	next    chan struct{} // it is closed when the next write to begin has ended
	beganAt time.Time     // of the write under way, or zero
}

// openDisk fills a store from a directory. A file that cannot be read is left out, since other nodes may have its messages, and they soon expire.
func openDisk(directory string, store *timed.Store, log *slog.Logger) (*disk, error) {
	d := &disk{store: store, formerPath: filepath.Join(directory, formerName), wake: make(chan struct{}, 1), next: make(chan struct{})}
	former, err := statefile.File[record]{Path: d.formerPath, Version: fileVersion}.Load()
	if err != nil {
		log.Warn("the stored timed messages are left out", "error", err)
	}
	path := filepath.Join(directory, logName)
	var records []record
	if d.file, records, err = readRecords(path); err != nil {
		log.Warn("the stored timed messages are left out", "error", err)
		if err = os.Remove(path); err == nil {
			d.file, records, err = readRecords(path)
		}
	}
	for _, file := range [][]record{records, {former}} {
		for _, kept := range replay(file) {
			if kept.Idle < timed.Life {
				store.Merge(kept, false)
			}
		}
	}
	return d, err
}

func readRecords(path string) (*statefile.Log, []record, error) {
	file, lines, err := statefile.OpenLog(path, fileVersion)
	records := make([]record, len(lines))
	for i, line := range lines {
		err = errors.Join(err, json.Unmarshal(line, &records[i]))
	}
	return file, records, err
}

// replay returns what some records leave of each stream, as of now.
func replay(records []record) map[media.StreamID]timed.Copy {
	streams := map[media.StreamID]timed.Copy{}
	for _, r := range records {
		away := max(time.Since(r.At), 0)
		for _, id := range r.Begun {
			delete(streams, id)
		}
		for _, kept := range r.Latest {
			for i := range kept.Messages {
				kept.Messages[i].Age += away
			}
			kept.Idle, kept.Messages = kept.Idle+away, append(streams[kept.Stream].Messages, kept.Messages...)
			streams[kept.Stream] = kept
		}
	}
	return streams
}

// save has the store's changes written, and reports whether that was done before its patience ran out.
// It does not wait behind a write that has already taken longer, so a disk that hangs delays one post and not all.
func (d *disk) save(patience time.Duration) (saved bool) {
	if d == nil {
		return false
	}
	d.mu.Lock()
	done, overdue := d.next, !d.beganAt.IsZero() && time.Since(d.beganAt) >= patience
	d.mu.Unlock()
	select {
	case d.wake <- struct{}{}:
	default:
	}
	if patience > 0 && !overdue {
		select {
		case <-done:
			return d.problem() == nil
		case <-time.After(patience):
		}
	}
	return false
}

func (d *disk) problem() error {
	if d == nil {
		return nil
	}
	return d.health.Problem()
}

// run writes until the context ends.
func (d *disk) run(ctx context.Context) {
	for marks, last := time.Tick(markEvery), false; !last; {
		mark := false
		select {
		case <-d.wake:
		case <-marks:
			mark = true
		case <-ctx.Done():
			mark, last = true, true
		}
		d.mu.Lock()
		done := d.next
		d.next, d.beganAt = make(chan struct{}), time.Now()
		d.mu.Unlock()
		_ = d.health.Watch(func() error { return d.write(mark) }) // the next write replaces the file
		d.mu.Lock()
		d.beganAt = time.Time{}
		d.mu.Unlock()
		close(done)
	}
}

// write stores the new messages, and with mark also the idle times of the other streams.
func (d *disk) write(mark bool) error {
	logs := d.store.Snapshots()
	if len(logs) == 0 && len(d.stored) == 0 {
		return nil
	}
	if !d.file.Appendable() || d.file.Size() > d.largest {
		return d.rewrite(logs)
	}
	if changes := d.takeChanges(logs, mark); len(changes.Latest) > 0 {
		return d.file.Append(changes)
	}
	return nil
}

func (d *disk) rewrite(logs []timed.Snapshot) error {
	d.stored = nil
	if err := d.file.Replace(d.takeChanges(logs, true)); err != nil {
		return err
	}
	d.largest = 2*d.file.Size() + spareBytes
	if err := os.Remove(d.formerPath); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// takeChanges returns what the disk lacks of some logs, and counts it as stored.
func (d *disk) takeChanges(logs []timed.Snapshot, mark bool) record {
	changes, now, stored := record{At: time.Now()}, mono.Now(), make(map[*timed.Stream]timed.Log, len(logs))
	for _, s := range logs {
		before, known := d.stored[s.Of]
		if stored[s.Of] = s.Log; !known {
			changes.Begun = append(changes.Begun, s.Summary.Stream)
		}
		if !known || len(before) != len(s.Log) || &before[0] != &s.Log[0] { // a log that changes is a new slice
			s.Summary.Messages = slices.DeleteFunc(slices.Clone(s.Log), func(e timed.Entry) bool { return before.Has(e.Serial) }).Export(now)
		}
		if mark || len(s.Summary.Messages) > 0 {
			changes.Latest = append(changes.Latest, s.Summary)
		}
	}
	d.stored = stored
	return changes
}
