package origin

import (
	"maps"
	"time"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

// signOffMemory is long enough for a monitor to see a sign-off several times.
const signOffMemory = 2 * time.Minute

// signOffs holds when each stream was last ended on purpose: its sender was on air, said goodbye, and reported no failure.
type signOffs map[media.StreamID]time.Time

// note is called for a sender that has said goodbye.
func (s signOffs) note(left *sender) {
	if stats := left.snapshot.Load(); stats != nil && stats.State == signal.OnAir && !left.sourceFailed && len(s.recent()) < MaxSenders {
		s[left.stream] = time.Now()
	}
}

// recent forgets the old sign-offs, and returns the rest.
func (s signOffs) recent() signOffs {
	maps.DeleteFunc(s, func(_ media.StreamID, at time.Time) bool { return time.Since(at) > signOffMemory })
	return s
}

// NoteSourceFailed records that a sender is about to say goodbye only because its own source has failed.
func (o *Origin) NoteSourceFailed(id string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for s, session := range o.sessions {
		s.sourceFailed = s.sourceFailed || session.ID() == id
	}
}
