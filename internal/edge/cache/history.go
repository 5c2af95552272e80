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
	ring   [4096]atomic.Int64
	end    atomic.Int64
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

func (h *history) add(p media.Position) {
	size := int64(len(h.ring))
	if end := h.end.Load(); end == 0 || h.ring[(end-1)%size].Load() != int64(p) {
		h.ring[end%size].Store(int64(p))
		h.end.Add(1)
	}
}

// gave reports whether a mover's cursor was made on this timeline: it is a frame's position, or a drain's lead past one.
// The other side of a split keeps to other ticks, or else the frames are left out.
func (h *history) gave(cursor media.Position) bool {
	size, end := int64(len(h.ring)), h.end.Load()
	for i := end - 1; i >= max(end-size, 0); i-- {
		if lead := cursor - media.Position(h.ring[i%size].Load()); lead == 0 || lead == handOverLead || lead == media.GuessedLead {
			return true
		}
	}
	return false
}
