package recording

import (
	"context"
	"time"
)

// copyEveryAsItLeaves replaces copyEvery, so that a drain is quick.
const copyEveryAsItLeaves = 500 * time.Millisecond

// Leave has a spool finish its recordings now, since its disk may go with the packager. It no longer waits for a stream's sender
// to come back. If one does, the recording is announced again. Leave is called once.
func (r *Recorder) Leave() {
	if r.spool == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	close(r.spool.leaving)
	r.spool.unfinished = max(r.spool.unfinished, len(r.queues)+len(r.ended)) // until a round has looked
}

// AwaitFinished returns once Stats.Unfinished is zero, or the context ends.
func (r *Recorder) AwaitFinished(ctx context.Context) {
	for r.Stats().Unfinished > 0 && ctx.Err() == nil {
		time.Sleep(copyEveryAsItLeaves / 5)
	}
}

// unwritten counts the streams whose segments or holes are held up in memory. The recorder's lock is held.
func (r *Recorder) unwritten() (count int) {
	for _, q := range r.queues {
		if q.problem != nil || !q.live && len(q.losses) > 0 || len(q.jobs) > 0 && time.Since(q.jobs[0].queuedAt) > slowAfter {
			count++
		}
	}
	return count
}

// endedSince counts the streams that are not live, and have been written to since a time. The recorder's lock is held.
func (r *Recorder) endedSince(since time.Time) (count int) {
	for _, q := range r.queues {
		if !q.live && (len(q.jobs) > 0 || !q.doneAt.Before(since)) {
			count++
		}
	}
	for _, e := range r.ended {
		if !e.at.Before(since) {
			count++
		}
	}
	return count
}

func (s *spool) isLeaving() bool {
	select {
	case <-s.leaving:
		return true
	default:
		return false
	}
}

// awaitRound reports false if the context ends first.
func (s *spool) awaitRound(ctx context.Context) bool {
	select {
	case <-ctx.Done():
	case <-time.After(copyEvery):
	case <-s.leaving:
		select {
		case <-ctx.Done():
		case <-time.After(copyEveryAsItLeaves):
		}
	}
	return ctx.Err() == nil
}
