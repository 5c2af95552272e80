package cache

import (
	"slices"
	"sync/atomic"

	"spillway.example/spillway/internal/media"
)

// maxHistories is as many streams as a fleet can have live.
const maxHistories = 256

// history is where a stream's latest frames lay, over all the publications that the edge has put in order.
// It holds half a minute of three layers and sound.
type history struct {
	stream media.StreamID
	frames positions
	marks  positions      // those between the frames
	apart  media.Position // the most that a layer always trailed by, in the last publication that had a picture; the writer's
}

// historyOf returns the history of a stream that is beginning.
func (s *Store) historyOf(id media.StreamID) *history {
	h := &history{stream: id}
	if i := slices.IndexFunc(s.histories, func(h *history) bool { return h.stream == id }); i >= 0 {
		h = s.histories[i]
		s.histories = slices.Delete(s.histories, i, i+1)
	} else if len(s.histories) == maxHistories {
		s.histories = slices.Delete(s.histories, 0, 1)
	}
	s.histories = append(s.histories, h)
	return h
}

// add notes a frame, and the one before it on its track if there is any.
func (h *history) add(previous *Frame, f *media.Frame) {
	h.frames.add(f.Position, 1)
	if previous != nil && f.Deaf && !previous.Ambiguous {
		for n := media.Position(1); n < catchUp; n++ {
			h.marks.add(mark(previous.Position, f.Position, n), catchUp-1)
		}
	}
}

// gave reports whether a mover's cursor was made on this timeline: it is a frame's position, a drain's lead past one, or a mark.
// The other side of a split keeps to other ticks, or else the frames are left out.
func (h *history) gave(cursor media.Position) bool {
	const all = len(positions{}.ring)
	return h.frames.has(cursor, all) || h.frames.has(cursor-handOverLead, all) || h.frames.has(cursor-media.GuessedLead, all) || h.marks.has(cursor, all)
}

type positions struct {
	ring [4096]atomic.Int64
	end  atomic.Int64
}

// add appends a position, unless another layer has put it among the last few.
func (ps *positions) add(p media.Position, last int) {
	if !ps.has(p, last) {
		ps.ring[ps.end.Load()%int64(len(ps.ring))].Store(int64(p))
		ps.end.Add(1)
	}
}

// has reports whether a position is among the last so many.
func (ps *positions) has(p media.Position, last int) bool {
	end := ps.end.Load()
	for i := end - 1; i >= max(end-int64(last), 0); i-- {
		if ps.ring[i%int64(len(ps.ring))].Load() == int64(p) {
			return true
		}
	}
	return false
}
