package packager

import (
	"math"
	"sync"
	"weak"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"spillway.example/spillway/internal/packager/recording"
)

// replayBytes bounds the playlists that are kept. One of three hours has 640 kB.
const replayBytes = 64 << 20

// replays keeps the texts of recordings' playlists until those recordings change. Listing one takes the processor 20 ms for each hour.
type replays struct {
	mu    sync.Mutex
	texts *simplelru.LRU[string, replay]
	bytes int
}

type replay struct {
	of   weak.Pointer[recording.Recording]
	text []byte
}

func newReplays() *replays {
	r := new(replays)
	r.texts, _ = simplelru.NewLRU(math.MaxInt, func(key string, gone replay) { r.bytes -= len(key) + cap(gone.text) }) // the size is valid
	return r
}

// get returns the text that was put under a key for the same state of a recording, or nil.
func (r *replays) get(key string, of *recording.Recording) []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	if kept, _ := r.texts.Get(key); kept.of == weak.Make(of) {
		return kept.text
	}
	return nil
}

func (r *replays) put(key string, of *recording.Recording, text []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.texts.Remove(key)
	r.texts.Add(key, replay{weak.Make(of), text})
	for r.bytes += len(key) + cap(text); r.bytes > replayBytes; {
		r.texts.RemoveOldest()
	}
}
