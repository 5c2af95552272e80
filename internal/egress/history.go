package egress

import "spillway.example/spillway/internal/repair"

// historyFrames covers two seconds at 60 frames a second. A later repair is of no use to a live viewer.
const historyFrames = 128

// history is a line's latest frames. They are shared, so it costs 24 bytes a frame and nothing per packet.
type history struct {
	frames [historyFrames]sentFrame
	count  uint
}

func (h *history) add(f sentFrame) {
	h.frames[h.count%historyFrames] = f
	h.count++
}

// find returns the frame that a packet was part of, or nil. Most requests are for the newest few.
func (h *history) find(seq repair.Seq) *sentFrame {
	kept := min(h.count, historyFrames)
	// A request that finds nothing costs its viewer no budget, so it must cost no search.
	if kept == 0 || seq < h.frames[(h.count-kept)%historyFrames].first {
		return nil
	}
	for number := h.count - 1; ; number-- {
		if f := &h.frames[number%historyFrames]; f.first <= seq {
			return f
		}
	}
}
