// Package cache holds an edge's recent frames, and the cursors with which viewers read them.
//
// One goroutine writes. Any number read, without a lock: frames are immutable,
// and a viewer is only a place among them. The memory of payloads that have left the cache is used again (lender.go).
package cache

import (
	"maps"
	"sync/atomic"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media"
)

// Store holds the current publication of every stream. The zero Store is empty and ready.
type Store struct {
	streams   atomic.Pointer[map[media.StreamID]*Publication] // replaced, never changed
	histories []history                                       // the writer's; that of the stream which ended last is at the end
	lender    lender

	// Troubled says that most of the edge's viewers get their video late or in part, or lately did. They would probably lose a keyframe that they asked for,
	// and then need the request at their next edge. So they get no ration.
	Troubled atomic.Bool
}

// current returns every stream's publication. The caller must not change it.
func (s *Store) current() map[media.StreamID]*Publication {
	if streams := s.streams.Load(); streams != nil {
		return *streams
	}
	return nil
}

// Publication returns the stream's current publication, or nil.
func (s *Store) Publication(id media.StreamID) *Publication { return s.current()[id] }

// PacketRate returns the packets a second of all streams' tracks together.
func (s *Store) PacketRate() (packets int) {
	for _, p := range s.current() {
		for i := range p.tracks {
			packets += p.tracks[i].PacketRate()
		}
	}
	return packets
}

// Begin starts a new publication of a stream, in place of any earlier one.
func (s *Store) Begin(id media.StreamID) { s.replace(id, true) }

// End forgets a stream.
func (s *Store) End(id media.StreamID) { s.replace(id, false) }

// Frame adds a frame. A delta must follow the frame that it depends on.
func (s *Store) Frame(now mono.Time, id media.StreamID, f *media.Frame) {
	if p := s.Publication(id); p != nil {
		p.add(now, f, &s.lender)
	}
	s.lender.reclaim(now)
}

func (s *Store) replace(id media.StreamID, begins bool) {
	streams := map[media.StreamID]*Publication{}
	maps.Copy(streams, s.current())
	old := streams[id]
	if old != nil {
		s.remember(old)
	}
	if delete(streams, id); begins {
		streams[id] = newPublication(s.historyOf(id))
	}
	s.streams.Store(&streams)
	if old != nil {
		old.over.Store(true)
	}
}
