package recording

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

const (
	// copyEvery is how much of a recording goes with the packager's machine, while the store keeps up.
	copyEvery = 5 * time.Second
	// streamsAtOnce are copied at a time.
	streamsAtOnce = 8
	// spooledJournalLength replaces journalLength, since a journal is sent whole each time that it has grown.
	spooledJournalLength = 600 * media.Second
	// behindAfter is how long a round of copies may take before the store counts as too slow.
	behindAfter = time.Minute
	// clearedPrefix begins the name of a folder that is to be deleted, and that of no stream.
	clearedPrefix = "."
)

// spool is the state of a recorder's copying. The directory holds all that must outlast a restart.
type spool struct {
	store   Store
	copying sync.Mutex // held during a round
	folders map[media.StreamID]*spooled
	leaving chan struct{} // closed by Leave
	turns   chan struct{} // it has a value for each announcement that is at the receiver

	// The recorder's lock guards these.
	problem     error
	announcing  map[media.StreamID]bool  // the announcements that are under way
	unannounced map[media.StreamID]error // those that have failed
	began       time.Time                // the present round; zero between two
	unsent      int64                    // bytes
	unfinished  int                      // as in Stats, but for the streams that have ended since
	lookedAt    time.Time                // when the round that counted those began
}

// spooled is what is known of one folder.
type spooled struct {
	id         media.StreamID
	path       string
	stored     map[string]storedJournal   // by journalOf; nil until the store has been listed
	journals   map[string]*spooledJournal // by their paths in the folder
	sent       map[string]bool            // the media that is in the store, and still here
	fileless   map[string]bool            // those of them that the spool did not have
	lastInit   map[hls.Rendition]string   // of the latest segment that was to be sent
	latecomers map[latecomer]bool         // as of the last round, and whether each has been seen to
	size       int64                      // of all its journals
	changedAt  time.Time                  // when that last changed

	ripe       *ripe     // nil until it has been whole
	reviewedAt time.Time // when the store was last seen to have all of that
}

// KeepCopying moves the recordings to the store, and announces those that are whole, until the context ends.
func (r *Recorder) KeepCopying(ctx context.Context, ending Ending) {
	go r.adoptOrphans(ctx, ending)
	for r.spool.awaitRound(ctx) {
		r.announce(ctx, r.copyAll(ctx, ending), ending.Announce)
	}
}

// copyAll does one round.
func (r *Recorder) copyAll(ctx context.Context, ending Ending) (wholes []ripe) {
	s := r.spool
	s.copying.Lock()
	defer s.copying.Unlock()
	r.mu.Lock()
	s.began = time.Now()
	unfinished, leaving := 0, s.isLeaving()
	r.mu.Unlock()
	var group errgroup.Group
	group.SetLimit(streamsAtOnce)
	var unsent int64
	folders := map[media.StreamID]*spooled{}
	for _, id := range r.folders() {
		if path := folderOf(r.dir.path, id); strings.HasPrefix(id.Stream, clearedPrefix) {
			_, _ = os.RemoveAll(path), os.Remove(filepath.Dir(path)) // the broadcast may have other streams, and the next round tries again
			continue
		}
		f := cmp.Or(s.folders[id], &spooled{id: id, path: folderOf(r.dir.path, id), journals: map[string]*spooledJournal{}, sent: map[string]bool{}, fileless: map[string]bool{}, lastInit: map[hls.Rendition]string{}})
		folders[id] = f
		group.Go(func() error {
			left, err := r.copyFolder(ctx, f)
			var whole *ripe
			if err == nil {
				whole, err = r.conclude(ctx, f, ending)
			}
			owed := (err != nil || !r.isWritten(id)) && (!f.announced() || f.awaitsLatecomers())
			r.mu.Lock()
			defer r.mu.Unlock()
			if owed {
				unfinished++
			}
			if unsent += left; whole != nil {
				wholes = append(wholes, *whole)
			}
			return err
		})
	}
	err := group.Wait()
	if len(folders) == 0 && !leaving && (s.folders == nil || s.problem != nil) { // so that a wrong bucket or key shows before the event
		_, err = s.store.List(ctx, "")
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil && s.problem == nil && ctx.Err() == nil {
		r.log.Error("the recordings wait in the spool, because they cannot be copied to the store", "error", err)
	} else if err == nil && s.problem != nil {
		r.log.Info("the store has the recordings again")
	}
	if leaving == s.isLeaving() {
		s.unfinished, s.lookedAt = unfinished, s.began
	}
	maps.DeleteFunc(s.unannounced, func(id media.StreamID, _ error) bool { return folders[id] == nil })
	s.folders, s.problem, s.unsent, s.began = folders, err, unsent, time.Time{}
	return wholes
}

func (r *Recorder) shelf(id media.StreamID) *shelf {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.readerOf(id).shelf
}

func journalSizes(folder string) (sizes map[string]int64, sum int64, err error) {
	files, err := describingFiles(folder)
	sizes = map[string]int64{}
	for name, file := range files {
		if strings.HasSuffix(name, journalSuffix) {
			sizes[name], sum = file.Size(), sum+file.Size()
		}
	}
	return sizes, sum, err
}

// isWritten reports whether a stream has segments on their way, or has had one since its last end.
func (r *Recorder) isWritten(id media.StreamID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	q := r.queues[id]
	return q != nil && (q.live || slices.ContainsFunc(q.jobs, func(j job) bool { return j.segment != nil }))
}

// onWriter has a folder's writer do something once, and waits for it.
func (r *Recorder) onWriter(ctx context.Context, id media.StreamID, do func(*folder) error) error {
	done := make(chan error, 1)
	r.mu.Lock()
	if ctx.Err() == nil {
		r.enqueue(id, job{do: func(f *folder) error {
			done <- do(f)
			return nil
		}})
	}
	r.mu.Unlock()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(slowAfter):
		return errHung
	}
}

// describe adds the spool's health to a recorder's, whose lock is held.
func (s *spool) describe(stats *Stats) {
	switch stats.UnsentBytes = s.unsent; {
	case stats.Problem != "":
	case s.problem != nil:
		stats.Problem = fmt.Sprintf("the recordings wait in the spool, because they cannot be copied to the store: %v", s.problem)
	case !s.began.IsZero() && time.Since(s.began) > behindAfter:
		stats.Problem = fmt.Sprintf("the store is over %v behind the recordings, which wait in the spool", behindAfter)
	}
	for _, err := range s.unannounced {
		stats.Unannounced = fmt.Sprintf("a recording is whole, but its webhook waits: %v", err)
	}
}
