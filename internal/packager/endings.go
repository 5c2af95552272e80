package packager

import (
	"maps"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

// maxUnfedStart is how long after its last frame a packager that has been in doubt since its start takes a recording for one that may go on.
const maxUnfedStart = time.Hour

// endings tells a stream that has ended from one that no longer reaches the packager. Players stop for good at an end tag.
type endings struct {
	mu        sync.Mutex
	doubted   map[media.StreamID]mono.Time // those that ended while the tree was in doubt, and when it last was
	newAt     mono.Time                    // likewise for all that the packager has not had since its start; zero once that doubt is dropped
	seenToEnd map[media.StreamID]bool      // the exceptions to newAt
}

func newEndings() *endings {
	return &endings{newAt: mono.Now(), seenToEnd: map[media.StreamID]bool{}, doubted: map[media.StreamID]mono.Time{}}
}

func inDoubt(tree Tree, id media.StreamID) bool { return !tree.Ready() || tree.Doubt(id) != nil }

// note is called when the tree ends a stream.
func (e *endings) note(tree Tree, id media.StreamID) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.newAt != 0 {
		e.seenToEnd[id] = true
	}
	if delete(e.doubted, id); inDoubt(tree, id) {
		e.doubted[id] = mono.Now()
	}
}

// review drops a doubt once the tree has had none for as long as a sender may take to come back.
func (e *endings) review(tree Tree) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.newAt != 0 && inDoubt(tree, media.StreamID{}) {
		e.newAt = mono.Now()
	} else if isSettled(e.newAt) {
		e.newAt, e.seenToEnd = 0, nil
	}
	for id := range e.doubted {
		if inDoubt(tree, id) {
			e.doubted[id] = mono.Now()
		}
	}
	maps.DeleteFunc(e.doubted, func(_ media.StreamID, at mono.Time) bool { return isSettled(at) })
}

func isSettled(doubtedAt mono.Time) bool { return mono.Now().Sub(doubtedAt) > hls.EndAfter }

// mayGoOn reports whether a stream may be live although the packager has had nothing of it since a time.
func (e *endings) mayGoOn(id media.StreamID, since time.Time) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.doubted[id] != 0 || e.newAt != 0 && !e.seenToEnd[id] && time.Since(since) < maxUnfedStart
}

// mayGrow is mayGoOn for a recording in a store. Unlike a live playlist's end tag, its end can be taken back.
func (p *Packager) mayGrow(id media.StreamID, since time.Time) bool {
	return p.endings.mayGoOn(id, since) && (p.config.HasStopped == nil || !p.config.HasStopped(id))
}

// fedAt returns when a stream's latest frame came, or the zero time if the packager has forgotten the stream.
func (p *Packager) fedAt(id media.StreamID) (at time.Time) {
	if s := p.stream(id); s != nil {
		at = time.Unix(0, s.take.fedAt.Load())
	}
	return at
}
