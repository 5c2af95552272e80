package origin

import (
	"maps"
	"slices"
	"time"

	"spillway.example/spillway/internal/media"
)

// SignOffMemory is long enough for a monitor to see a sign-off several times.
const SignOffMemory = 2 * time.Minute

// SignOff is a stream's end on purpose: its sender was on air, said goodbye, and reported no failure.
type SignOff struct {
	At         time.Time
	OnAirSince time.Time // it tells the session from the stream's others
}

// signOffs holds each stream's last one.
type signOffs map[media.StreamID]SignOff

// note is called for a sender that has said goodbye. When the list is full the oldest gives way.
// All senders at once just fill it, so new ones have come and gone since, which left time to read that one.
func (s signOffs) note(left *sender) {
	stats := left.snapshot.Load()
	// If the origin has just stood still, the sender has most likely given up on it, and means to come back.
	if stats == nil || !stats.Airs() || left.sourceFailed || stats.age() > reviewEvery+longPause {
		return
	}
	if s[left.stream] = (SignOff{time.Now(), stats.PlacedSince}); len(s.recent()) > MaxSenders {
		delete(s, slices.MinFunc(slices.Collect(maps.Keys(s)), func(a, b media.StreamID) int { return s[a].At.Compare(s[b].At) }))
	}
}

// recent forgets the old sign-offs, and returns the rest.
func (s signOffs) recent() signOffs {
	maps.DeleteFunc(s, func(_ media.StreamID, signOff SignOff) bool { return time.Since(signOff.At) > SignOffMemory })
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
