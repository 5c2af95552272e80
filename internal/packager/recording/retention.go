package recording

import (
	"context"
	"time"

	"spillway.example/spillway/internal/media"
)

const (
	// Old segments are looked for sweepsPerLife times in their life, within these limits.
	sweepsPerLife                               = 20
	shortestSweepInterval, longestSweepInterval = 10 * time.Second, time.Hour
	// sweepPatience is how long a sweep waits for one stream before it goes on to the next.
	sweepPatience = time.Second
)

// Retain deletes the segments that were written over a time ago, until the context ends.
func (r *Recorder) Retain(ctx context.Context, life time.Duration) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(min(max(life/sweepsPerLife, shortestSweepInterval), longestSweepInterval)):
			r.sweep(ctx, time.Now().Add(-life))
		}
	}
}

// sweep asks a stream's own writer to delete what was written before a time.
type sweep struct {
	before time.Time
	done   chan struct{}
}

func (r *Recorder) sweep(ctx context.Context, before time.Time) {
	for _, id := range r.folders() {
		done := make(chan struct{})
		r.mu.Lock()
		if ctx.Err() == nil {
			r.activate(id).sweep = &sweep{before, done}
		}
		r.mu.Unlock()
		select {
		case <-ctx.Done():
			return
		case <-done:
		case <-time.After(sweepPatience):
		}
	}
}

// expire carries out a sweep. If that fails, the next one tries again.
func (r *Recorder) expire(id media.StreamID, q *queue, s *sweep) {
	defer close(s.done)
	err := r.dir.claim()
	if err == nil {
		err = q.folder.expire(s.before)
	}
	if err != nil {
		r.log.Error("old segments cannot be deleted", "stream", id, "error", err)
	}
}
