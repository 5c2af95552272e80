package recording

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

const (
	// maxQueuedBytes bounds the segments that wait for the disk. Streams that cannot be written may fill half of it, so the others go on.
	maxQueuedBytes = 512 << 20
	// slowAfter is how long a segment may wait before the disk counts as too slow.
	slowAfter = 5 * time.Second
	// retryEvery is the pause after a write that has failed.
	retryEvery = time.Second
	// closeWithin is how long a packager that stops waits for the disk.
	closeWithin = 5 * time.Second
	// lockName is a file that no broadcast's folder can be called.
	lockName = ".lock"
)

// Recorder writes segments to a directory. Its methods never wait for the disk, except for Close, and any goroutine may call them.
type Recorder struct {
	dir     string
	lock    *os.File
	log     *slog.Logger
	sync    func(*os.File) error // tests replace it
	limit   int                  // and this
	writers sync.WaitGroup
	closed  chan struct{}

	mu     sync.Mutex
	queues map[media.StreamID]*queue
	stats  Stats
}

// queue is what waits to be written of one stream. It has a goroutine while it has jobs.
type queue struct {
	jobs    []job
	live    bool    // it has had a segment since its last end
	problem error   // of the latest write
	folder  *folder // it belongs to the goroutine, and is nil until that has opened it
}

// job is a segment to store. One without a segment marks the end of the stream, unless it is a part of a sweep.
type job struct {
	segment  *hls.Segment
	queuedAt time.Time

	expireBefore time.Time
	swept        chan struct{} // closed once that is done; nil outside a sweep
}

// Stats is what an operator must know of a recorder.
type Stats struct {
	Stored, Dropped uint64 // segments
	QueuedBytes     int
	Problem         string // why segments do not reach the disk; empty if they do
}

// Open claims a directory, which it makes if need be.
func Open(dir string, log *slog.Logger) (*Recorder, error) {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return nil, err
	}
	lock, err := os.OpenFile(filepath.Join(dir, lockName), os.O_WRONLY|os.O_CREATE, 0o640)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		lock.Close()
		return nil, fmt.Errorf("%s cannot be locked (%w): each packager needs a directory of its own", dir, err)
	}
	return &Recorder{
		dir: dir, lock: lock, log: log, sync: (*os.File).Sync, limit: maxQueuedBytes, closed: make(chan struct{}), queues: map[media.StreamID]*queue{},
	}, nil
}

// Add queues a closed segment. It drops the segment if too many are waiting.
func (r *Recorder) Add(id media.StreamID, segment *hls.Segment) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stats.QueuedBytes+len(segment.Data) > r.limit {
		r.stats.Dropped++
		return
	}
	r.stats.QueuedBytes += len(segment.Data)
	r.enqueue(id, job{segment: segment})
}

// End marks a stream's stored playlists as ended, until another segment comes.
func (r *Recorder) End(id media.StreamID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.queues[id] != nil {
		r.enqueue(id, job{})
	}
}

func (r *Recorder) enqueue(id media.StreamID, j job) {
	q := r.queues[id]
	if q == nil {
		q = new(queue)
		r.queues[id] = q
	}
	j.queuedAt = time.Now()
	if q.jobs = append(q.jobs, j); len(q.jobs) == 1 {
		r.writers.Go(func() { r.drain(id, q, j) })
	}
}

// drain does a queue's jobs, of which it is given the first, until none is left.
func (r *Recorder) drain(id media.StreamID, q *queue, j job) {
	for more := true; more; {
		err := r.write(id, q, j)
		if j.swept != nil {
			if close(j.swept); err != nil { // the next sweep tries again, and no segment waits for it
				r.log.Error("old segments cannot be deleted", "stream", id, "error", err)
			}
		} else if r.noteOutcome(id, q, err) {
			select {
			case <-time.After(retryEvery):
				continue
			case <-r.closed:
			}
		}
		j, more = r.advance(id, q, err == nil)
	}
}

func (r *Recorder) write(id media.StreamID, q *queue, j job) (err error) {
	if j.swept != nil {
		q.folder = nil
		return (&folder{path: folderOf(r.dir, id), sync: r.sync}).expire(j.expireBefore, !q.live)
	}
	if q.folder == nil {
		opened, err := openFolder(r.dir, id, r.sync)
		if err != nil {
			return err
		}
		q.folder = opened
	}
	if j.segment == nil {
		err = q.folder.finish()
	} else {
		err = q.folder.store(j.segment)
	}
	if errors.Is(err, fs.ErrNotExist) { // the operator has moved the folder away
		q.folder = nil
	}
	return err
}

// noteOutcome reports whether the job should be tried again.
func (r *Recorder) noteOutcome(id media.StreamID, q *queue, err error) (retry bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil && q.problem == nil {
		r.log.Error("the recording cannot be written", "stream", id, "error", err)
	} else if err == nil && q.problem != nil {
		r.log.Info("the recording is being written again", "stream", id)
	}
	q.problem = err
	return err != nil && r.stats.QueuedBytes <= r.limit/2
}

// advance removes a queue's first job, and returns the next.
func (r *Recorder) advance(id media.StreamID, q *queue, written bool) (next job, more bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	done := q.jobs[0].segment
	q.live = done != nil || q.live && q.jobs[0].swept != nil
	q.jobs[0], q.jobs = job{}, q.jobs[1:]
	if done != nil {
		if r.stats.QueuedBytes -= len(done.Data); written {
			r.stats.Stored++
		} else {
			r.stats.Dropped++
		}
	}
	if len(q.jobs) > 0 {
		return q.jobs[0], true
	}
	if !q.live {
		delete(r.queues, id)
	}
	return job{}, false
}

// Stats returns the recorder's counters and its health.
func (r *Recorder) Stats() Stats {
	r.mu.Lock()
	defer r.mu.Unlock()
	stats := r.stats
	for id, q := range r.queues {
		if q.problem != nil {
			stats.Problem = fmt.Sprintf("the recording of %v cannot be written: %v", id, q.problem)
			break
		}
		if len(q.jobs) > 0 && time.Since(q.jobs[0].queuedAt) > slowAfter {
			stats.Problem = fmt.Sprintf("the recording's disk is too slow: segments have waited for over %v", slowAfter)
		}
	}
	return stats
}

// Close waits a few seconds for what is queued, and releases the directory. Nothing may be added afterwards.
func (r *Recorder) Close() {
	close(r.closed)
	done := make(chan struct{})
	go func() {
		r.writers.Wait()
		r.lock.Close()
		close(done)
	}()
	select {
	case <-done:
	case <-time.After(closeWithin):
		r.log.Error("the recording's last segments have not reached the disk", "bytes", r.Stats().QueuedBytes)
	}
}
