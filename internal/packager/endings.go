package packager

import (
	"maps"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// maxUnfedStart is how long after its last frame a packager that has never reached an origin takes a recording for one that may go on.
const maxUnfedStart = time.Hour

// endings tells a stream that has ended from one that no longer reaches the packager. Players stop for good at an end tag.
type endings struct {
	mu      sync.Mutex
	fed     bool                         // the packager has reached an origin since it started
	doubted map[media.StreamID]mono.Time // those that ended while the tree was in doubt, and when it last was
}

func inDoubt(tree Tree, id media.StreamID) bool { return !tree.Ready() || tree.Doubt(id) != nil }

// note is called when the tree ends a stream.
func (e *endings) note(tree Tree, id media.StreamID) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if delete(e.doubted, id); inDoubt(tree, id) {
		e.doubted[id] = mono.Now()
	}
}

// review drops a doubt once the tree has had none for as long as a stream may take to arrive.
func (e *endings) review(tree Tree) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.fed = e.fed || tree.Ready()
	for id := range e.doubted {
		if inDoubt(tree, id) {
			e.doubted[id] = mono.Now()
		}
	}
	maps.DeleteFunc(e.doubted, func(_ media.StreamID, at mono.Time) bool { return mono.Now().Sub(at) > maxWait })
}

// mayGoOn reports whether a stream may be live although the packager has had nothing of it since a time.
func (e *endings) mayGoOn(id media.StreamID, since time.Time) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.doubted[id] != 0 || !e.fed && time.Since(since) < maxUnfedStart
}
