package egress

import (
	"sort"

	"spillway.example/spillway/internal/base/prefetch"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/repair"
)

// historyFrames covers two seconds at 60 frames a second. A later repair is of no use to a live viewer.
// One more would put a ring, with the allocator's header, in the size class above 2 kB.
const historyFrames = 127

// history is a track's latest frames. They are shared, so it costs 16 bytes a frame and nothing per packet.
type history struct {
	*historyRing // nil on an audio track
	count        uint
	delays       *[historyFrames]playoutDelay // of its keyframes; nil unless the track is exact
}

// historyRing is a third of a viewer's memory. Its pointers come first, because the collector reads up to the last.
type historyRing struct {
	frames [historyFrames]*media.Frame
	marks  [historyFrames]struct{ first, timestamp uint32 }
}

func (h *history) add(f sentFrame) {
	at := h.count % historyFrames
	h.frames[at], h.marks[at].first, h.marks[at].timestamp = f.Frame, uint32(f.first), f.timestamp
	if f.Key && h.delays != nil {
		h.delays[at] = f.delay
	}
	h.count++
}

// find returns the frame that a recent packet was part of. Its Frame is nil if it is not kept.
func (h *history) find(seq repair.Seq) sentFrame {
	kept := int(min(h.count, historyFrames))
	newest := func(back int) sentFrame {
		at := (h.count - 1 - uint(back)) % historyFrames
		f := sentFrame{Frame: h.frames[at], first: seq + repair.Seq(int32(h.marks[at].first-uint32(seq))), timestamp: h.marks[at].timestamp}
		if h.delays != nil {
			f.delay = h.delays[at]
		}
		return f
	}
	if back := sort.Search(kept, func(back int) bool { return newest(back).first <= seq }); back < kept {
		return newest(back)
	}
	return sentFrame{}
}

// Prefetch starts loading the place where a video track will note its next few frames.
func (l *DownTrack) Prefetch() {
	next := l.history.count % historyFrames
	end := min(next+4, historyFrames)
	prefetch.Slice(l.history.frames[next:end])
	prefetch.Slice(l.history.marks[next:end])
}

// Forget lets go of an idle video track's frames. None of their packets can be repaired after that.
func (l *DownTrack) Forget() {
	if l.history.count > 0 {
		l.history.count, l.tail = 0, 0
		clear(l.history.frames[:])
	}
}
