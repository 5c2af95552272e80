package recording

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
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
	// lossShownFor is how long the operator is warned after a recording has lost something.
	lossShownFor = 5 * time.Minute
	// logLossEvery spares the log a line for each frame.
	logLossEvery = 10 * time.Second
	// rememberFor is how long the recent segments of a stream that has ended stay in memory for its next sender.
	rememberFor = time.Hour
	// maxLosses bounds the holes of one stream that wait for the disk. Further ones lengthen the last of their rendition.
	maxLosses = 100
	// maxCauseLength keeps a hole's line within maxTornBytes.
	maxCauseLength = 150
)

var (
	errBacklog  = errors.New("too many segments are waiting for the disk")
	errOverdue  = errors.New("segments have waited for the disk for longer than --record-for")
	errVanished = errors.New(causeVanished)
	errHung     = fmt.Errorf("the disk has not answered for %v", slowAfter)
)

// Recorder writes segments to a directory. Its methods wait for the disk only where they say so, and any goroutine may call them.
type Recorder struct {
	dir     directory
	log     *slog.Logger
	sync    func(*os.File) error // tests replace it
	limit   int                  // and this
	writers sync.WaitGroup
	closed  chan struct{}
	spool   *spool // nil without a store

	mu               sync.Mutex
	queues           map[media.StreamID]*queue
	ended            map[media.StreamID]endedStream // those that have no queue
	readers          map[media.StreamID]sharedReader
	stats            Stats
	unclaimed        error                           // why the directory has not been claimed since the start
	since            time.Time                       // see Since
	isNew            bool                            // likewise
	accountedAt      time.Time                       // see Account
	wanted           func(broadcast string) []Period // see Follow
	lostAt, loggedAt time.Time
}

// queue is what waits to be done to one stream's folder. It has a goroutine while there is any.
type queue struct {
	jobs    []job
	sweep   *sweep    // it goes before the jobs, which may be waiting for the room that it frees
	busyAt  time.Time // when the goroutine began what it is doing; zero if there is no goroutine
	live    bool      // it has had a segment since its last end
	doneAt  time.Time // of its latest job
	problem error     // of the latest write
	losses  []loss    // they are stored before the next job, so that a run of lost frames takes one line
	folder  *folder   // it belongs to the goroutine
}

// endedStream is what a stream's next queue takes over from its last. A backup may be copied into the folder in between.
type endedStream struct {
	folder *folder
	at     time.Time
}

// job is a segment to store, or else something else to do to the folder.
type job struct {
	segment  *hls.Segment
	do       func(*folder) error
	ends     bool // the stream has no frames after it, for now
	queuedAt time.Time
}

// loss is a hole that has been counted, and waits to be stored.
type loss struct {
	hole
	publication media.PublicationName
}

// Lost names frames that reached the packager, and that no segment will have.
type Lost struct {
	Publication media.PublicationName
	Rendition   hls.Rendition
	From, To    media.Position
	Ahead       media.Position // as in hls.Segment
}

// Stats is what an operator must know of a recorder.
type Stats struct {
	Stored, Dropped uint64 // segments
	LostFrames      uint64 // that never became part of a segment
	Holes           uint64 // that have been stored with their causes
	QueuedBytes     int
	Problem         string // why segments do not reach the disk; empty if they do
	Loss            string // why a recording has lately lost frames or segments; empty if none has
	UnsentBytes     int64  // of segments that wait for the store
	Unannounced     string // why a whole recording's webhook waits; empty if none does
	// Unfinished counts the recordings that need the packager: those that cannot be written or copied, and those that have ended and are yet to be announced.
	Unfinished int
}

// Open claims a directory, which it makes if need be. If the disk is failing, the recorder says so in its Stats, and keeps trying.
func Open(dir string, log *slog.Logger) (*Recorder, error) { return OpenSpool(dir, nil, log) }

// OpenSpool is Open for a directory from which KeepCopying moves the recordings to a store, unless that is nil.
func OpenSpool(dir string, store Store, log *slog.Logger) (*Recorder, error) {
	r := &Recorder{
		dir: directory{path: dir, onDiskOf: onDiskOf}, log: log, sync: (*os.File).Sync, limit: maxQueuedBytes,
		closed: make(chan struct{}), unclaimed: errHung, since: time.Now(), isNew: true, accountedAt: time.Now(),
		queues: map[media.StreamID]*queue{}, ended: map[media.StreamID]endedStream{}, readers: map[media.StreamID]sharedReader{},
	}
	if store != nil {
		r.spool = &spool{
			store: store, leaving: make(chan struct{}), turns: make(chan struct{}, announcementsAtOnce),
			announcing: map[media.StreamID]bool{}, unannounced: map[media.StreamID]error{},
		}
	}
	first := make(chan error, 1)
	r.writers.Go(func() {
		err := r.claimAtStart()
		for first <- err; err != nil && r.pause(); {
			err = r.claimAtStart()
		}
		if err == nil {
			r.keepStamping()
		}
	})
	err := errHung
	select {
	case err = <-first:
		if err != nil && !isDiskFault(err) {
			r.Close()
			return nil, err
		}
	case <-time.After(slowAfter):
	}
	if err != nil {
		log.Error("nothing can be recorded until the disk works", "error", err)
	}
	return r, nil
}

func (r *Recorder) claimAtStart() error {
	err, since := r.dir.claim(), r.dir.readStamp()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.unclaimed = err; !since.IsZero() && since.Before(r.since) {
		r.since, r.isNew, r.accountedAt = since, false, since.Add(unstoredFor)
	}
	return err
}

// pause waits until something that has failed is due to be tried again. It reports false if the recorder is closed.
func (r *Recorder) pause() bool {
	select {
	case <-time.After(retryEvery):
		return true
	case <-r.closed:
		return false
	}
}

// Add queues a closed segment. It drops the segment if too many are waiting.
func (r *Recorder) Add(id media.StreamID, segment *hls.Segment) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stats.QueuedBytes+len(segment.Data) > r.limit {
		r.drop(id, segment, errBacklog)
		return
	}
	r.stats.QueuedBytes += len(segment.Data)
	r.enqueue(id, job{segment: segment})
}

// LoseFrame counts a frame that belongs in a stream's recording, and that no segment will have.
func (r *Recorder) LoseFrame(id media.StreamID, lost Lost, why error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.countLoss(&r.stats.LostFrames, 1, id, why)
	r.keepLoss(id, lost, why)
}

// NoteAbsence has a stream's recording compared with what the tree says of the stream. What it lacks is stored as a hole, and counted.
func (r *Recorder) NoteAbsence(id media.StreamID, absence Absence) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.enqueue(id, job{do: func(f *folder) error { return f.noteAbsence(absence) }})
}

func (r *Recorder) drop(id media.StreamID, s *hls.Segment, why error) {
	r.countLoss(&r.stats.Dropped, 1, id, why)
	r.keepLoss(id, Lost{s.Publication, s.Rendition, s.Start, s.End - s.Idle, s.Ahead}, why)
}

func (r *Recorder) keepLoss(id media.StreamID, lost Lost, why error) {
	q, l := r.queueOf(id), loss{hole{causeOf(why), lost.From, lost.To, lost.Ahead, lost.Rendition.String()}, lost.Publication}
	for i := range q.losses {
		// While a disk fails for days, the list must not grow for ever.
		if known := &q.losses[i]; known.Rendition == l.Rendition && (known.publication == l.publication && known.joins(l.hole) || i >= maxLosses) {
			known.Start, known.End = min(known.Start, l.Start), max(known.End, l.End)
			return
		}
	}
	q.losses = append(q.losses, l)
}

// storeLosses has the holes stored that wait for a job, since none may come.
func (r *Recorder) storeLosses() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for id, q := range r.queues {
		if len(q.losses) > 0 && len(q.jobs) == 0 {
			r.enqueue(id, job{do: func(*folder) error { return nil }})
		}
	}
}

// causeOf leaves out the name of a file, so that one fault gives one hole.
func causeOf(why error) string {
	if errno, ok := errors.AsType[syscall.Errno](why); ok {
		return "the disk failed: " + errno.Error()
	}
	return fmt.Sprintf("%.*s", maxCauseLength, why)
}

// countLoss is how the operator learns of anything that a recording lacks.
func (r *Recorder) countLoss(counter *uint64, count int, id media.StreamID, why error) {
	if count == 0 {
		return
	}
	*counter += uint64(count)
	r.stats.Loss, r.lostAt = fmt.Sprintf("the recording of %v has lost frames: %v", id, why), time.Now()
	if r.lostAt.Sub(r.loggedAt) >= logLossEvery {
		r.loggedAt = r.lostAt
		r.log.Error("the recording has lost frames", "stream", id, "error", why)
	}
}

// End says that a stream has no more segments for now, and whether its sender is known to have left.
func (r *Recorder) End(id media.StreamID, senderLeft bool) {
	r.end(id, func(f *folder) error { return f.finish(senderLeft) })
}

func (r *Recorder) end(id media.StreamID, finish func(*folder) error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.queues[id] != nil {
		r.enqueue(id, job{do: finish, ends: true})
	}
}

func (r *Recorder) enqueue(id media.StreamID, j job) {
	q := r.activate(id)
	j.queuedAt = time.Now()
	q.jobs = append(q.jobs, j)
}

func (r *Recorder) queueOf(id media.StreamID) *queue {
	q := r.queues[id]
	if q == nil {
		q = &queue{folder: cmp.Or(r.ended[id].folder, &folder{path: folderOf(r.dir.path, id), now: time.Now}), doneAt: r.ended[id].at}
		q.folder.sync, q.folder.reader, r.queues[id] = r.sync, r.readerOf(id), q
		q.folder.reader.recent.Store(new(q.folder.recent))
		if wanted := r.wanted; wanted != nil {
			q.folder.wanted = func() []Period { return wanted(id.Broadcast) }
		}
		delete(r.ended, id)
	}
	return q
}

// activate returns a stream's queue, whose goroutine will look at it once the caller has released the lock.
func (r *Recorder) activate(id media.StreamID) *queue {
	q := r.queueOf(id)
	if q.busyAt.IsZero() {
		q.busyAt = time.Now()
		r.writers.Go(func() { r.drain(id, q) })
	}
	return q
}

// drain does a queue's work until none is left. Once the recorder is closed, each job gets one more try.
func (r *Recorder) drain(id media.StreamID, q *queue) {
	for open := true; ; {
		switch s, j, more := r.next(id, q); {
		case !more:
			return
		case s != nil:
			r.expire(id, q, s)
		case r.settle(id, q, r.write(q, j), open):
			open = r.pause()
		}
	}
}

// next returns a queue's sweep, or else its first job. If there is neither, the goroutine must end.
func (r *Recorder) next(id media.StreamID, q *queue) (s *sweep, j job, more bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.countFindings(id, q.folder)
	s, q.sweep, q.busyAt = q.sweep, nil, time.Now()
	switch {
	case s != nil:
		// These would have been deleted by now. Written late, they would take the room of newer segments for another whole life.
		for q.problem != nil && len(q.jobs) > 0 && q.jobs[0].queuedAt.Before(s.before) {
			r.advance(id, q, errOverdue)
		}
		return s, j, true
	case len(q.jobs) > 0:
		return nil, q.jobs[0], true
	}
	if q.busyAt = (time.Time{}); !q.live && len(q.losses) == 0 {
		delete(r.queues, id)
		q.folder.contents, q.folder.reader = nil, nil // the reader alone decides how long they stay in memory
		r.ended[id] = endedStream{q.folder, q.doneAt}
		maps.DeleteFunc(r.ended, func(_ media.StreamID, e endedStream) bool { return time.Since(e.at) > rememberFor })
	}
	return nil, j, false
}

func (r *Recorder) countFindings(id media.StreamID, f *folder) {
	r.countLoss(&r.stats.Dropped, f.found.vanished, id, errVanished)
	for _, cause := range f.found.missed {
		r.countLoss(&r.stats.LostFrames, 1, id, errors.New(cause))
	}
	r.stats.Holes, f.found = r.stats.Holes+uint64(f.found.holes), findings{}
}

func (r *Recorder) write(q *queue, j job) error {
	if err := r.dir.claim(); err != nil {
		return err
	}
	r.mu.Lock()
	losses := slices.Clone(q.losses)
	r.mu.Unlock()
	if err := q.folder.noteLosses(losses); err != nil {
		return err
	}
	r.mu.Lock()
	q.losses = slices.DeleteFunc(q.losses, func(l loss) bool { return slices.Contains(losses, l) })
	r.mu.Unlock()
	if j.segment == nil {
		return j.do(q.folder)
	}
	return q.folder.store(j.segment)
}

// settle notes the outcome of a queue's first job. It removes the job, or reports that it should be tried again.
func (r *Recorder) settle(id media.StreamID, q *queue, err error, mayRetry bool) (retry bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !errors.Is(err, errUnusable) { // which says nothing about the disk
		if err != nil && q.problem == nil {
			r.log.Error("the recording cannot be written", "stream", id, "error", err)
		} else if err == nil && q.problem != nil {
			r.log.Info("the recording is being written again", "stream", id)
		}
		q.problem, retry = err, err != nil && mayRetry && r.stats.QueuedBytes <= r.limit/2
	}
	if !retry {
		r.advance(id, q, err)
	}
	return retry
}

// advance removes a queue's first job, which was done unless there is an error.
func (r *Recorder) advance(id media.StreamID, q *queue, err error) {
	done := q.jobs[0].segment
	q.live = done != nil || q.live && !q.jobs[0].ends
	q.jobs[0], q.jobs, q.doneAt = job{}, q.jobs[1:], time.Now()
	if done == nil {
		return
	}
	if r.stats.QueuedBytes -= len(done.Data); err == nil {
		r.stats.Stored++
	} else {
		r.drop(id, done, err)
	}
}

// Stats returns the recorder's counters and its health.
func (r *Recorder) Stats() Stats {
	r.mu.Lock()
	defer r.mu.Unlock()
	stats := r.stats
	if time.Since(r.lostAt) > lossShownFor {
		stats.Loss = ""
	}
	if r.unclaimed != nil {
		stats.Problem = fmt.Sprintf("the recordings' directory cannot be written: %v", r.unclaimed)
	}
	for id, q := range r.queues {
		if q.problem != nil {
			stats.Problem = fmt.Sprintf("the recording of %v cannot be written: %v", id, q.problem)
			break
		}
		if len(q.jobs) > 0 && time.Since(q.jobs[0].queuedAt) > slowAfter || !q.busyAt.IsZero() && time.Since(q.busyAt) > slowAfter {
			stats.Problem = fmt.Sprintf("the recording's disk is too slow: segments have waited for over %v", slowAfter)
		}
	}
	if stats.Unfinished = r.unwritten(); r.spool != nil {
		r.spool.describe(&stats)
		stats.Unfinished = max(stats.Unfinished, r.spool.unfinished, r.endedSince(r.spool.lookedAt))
	}
	return stats
}

// Close waits a few seconds for what is queued, and releases the directory. Nothing may be added afterwards.
func (r *Recorder) Close() {
	close(r.closed)
	done := make(chan struct{})
	go func() {
		if r.writers.Wait(); r.spool != nil { // the spool may not outlast the process
			ctx, cancel := context.WithTimeout(context.Background(), closeWithin)
			defer cancel()
			r.copyAll(ctx, Ending{MayGoOn: func(media.StreamID, time.Time) bool { return true }})
		}
		r.dir.release()
		close(done)
	}()
	select {
	case <-done:
	case <-time.After(closeWithin):
		r.log.Error("the recording's last segments have not reached the disk or the store", "bytes", r.Stats().QueuedBytes)
	}
	if stats := r.Stats(); stats.Unfinished > 0 || stats.UnsentBytes > 0 {
		r.log.Error("the spool has recordings that the store lacks, or whose webhooks are due: start a packager on this state directory", "spool", r.dir.path)
	}
}
