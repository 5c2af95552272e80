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
	// heldFor is how long an origin's word counts that it has a message. It repeats that four times a second.
	heldFor = 600 * time.Millisecond
)

// Hints has streams' latest messages at a node that is no origin. The node offers them to the origins when none is known
// to have them, since all that had them may have stopped. The zero Hints is empty.
type Hints struct {
	mu     sync.Mutex
	latest map[media.StreamID]hint
}

type hint struct {
	Entry
	idleSince mono.Time // when the stream was last known to have a sender
	heldUntil mono.Time // until when some origin is taken to have the message
}

func (h hint) expired(now mono.Time) bool { return now.Sub(h.idleSince) >= SharedLife }

// MergeMessages takes an origin's or a door's copy, and returns the serial number of the stream's hint.
func (h *Hints) MergeMessages(theirs Copy) (latest uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now, kept := mono.Now(), h.latest[theirs.Stream]
	if kept.expired(now) {
		kept = hint{}
	}
	for _, aged := range theirs.Messages {
		if aged.Message.Serial > kept.Serial {
			kept.Entry, kept.heldUntil = Entry{Message: aged.Message, At: now.Add(-aged.Age)}, 0
		}
	}
	if kept.Serial == 0 {
		return 0
	}
	if kept.idleSince = max(kept.idleSince, theirs.IdleSince(now)); theirs.Latest >= kept.Serial {
		kept.heldUntil = now.Add(heldFor)
	}
	if h.latest == nil {
		h.latest = map[media.StreamID]hint{}
	}
	h.latest[theirs.Stream] = kept
	return kept.Serial
}

// SharedMessages drops the hints that have expired, and returns an empty copy for each that no origin is known to have.
func (h *Hints) SharedMessages() (copies []Copy) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := mono.Now()
	maps.DeleteFunc(h.latest, func(_ media.StreamID, kept hint) bool { return kept.expired(now) })
	for stream, kept := range h.latest {
		if now >= kept.heldUntil {
			copies = append(copies, Copy{Stream: stream, Idle: now.Sub(kept.idleSince)})
		}
	}
	return copies
}

// MessagesAfter returns a stream's hint, if that is above an origin's serial number.
// It drops one that is below, which would otherwise become the latest again if that origin restarted.
func (h *Hints) MessagesAfter(stream media.StreamID, serial uint64) []Aged {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.latest[stream].Serial < serial {
		delete(h.latest, stream)
	}
	return Log{h.latest[stream].Entry}.After(serial).Export(mono.Now())
}
