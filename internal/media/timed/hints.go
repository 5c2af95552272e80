package timed

import (
	"maps"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

const (
	// Life is how long a stream's latest message outlasts its last sender: through a reconnect, but not until the next match.
	Life = time.Minute
	// SharedLife is how much of that time it is offered to origins. They would otherwise give it back to one that had just let it go.
	SharedLife = Life * 5 / 6
)

// Hints has the latest message of each stream that a door has confirmed while some origin lacked it, or only one had it.
// The door offers it to the origins, since those that have it may die first. The zero Hints is empty.
type Hints struct {
	mu     sync.Mutex
	latest map[media.StreamID]Entry
}

// Keep takes a message that has just been confirmed.
func (h *Hints) Keep(stream media.StreamID, message Message) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.latest == nil {
		h.latest = map[media.StreamID]Entry{}
	}
	if message.Serial > h.latest[stream].Serial {
		h.latest[stream] = Entry{Message: message, At: mono.Now()}
	}
}

// SharedMessages drops the hints that have expired, and returns an empty copy for each of the others.
func (h *Hints) SharedMessages() (copies []Copy) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := mono.Now()
	maps.DeleteFunc(h.latest, func(_ media.StreamID, entry Entry) bool { return now.Sub(entry.At) >= SharedLife })
	for stream, entry := range h.latest {
		copies = append(copies, Copy{Stream: stream, Idle: now.Sub(entry.At)})
	}
	return copies
}

// MessagesAfter returns a stream's hint, if that is above a serial number.
func (h *Hints) MessagesAfter(stream media.StreamID, serial uint64) []Aged {
	h.mu.Lock()
	defer h.mu.Unlock()
	return Log{h.latest[stream]}.After(serial).Export(mono.Now())
}
