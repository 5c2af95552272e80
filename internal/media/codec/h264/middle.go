package h264

import (
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec/levels"
)

// A reference picture can be left out only if the stream allows gaps in frame_num. A decoder then puts a stand-in at its place in the
// sliding window (section 8.2.5.2), so every other picture keeps its own. That holds while all references are frames, and short-term.
// The window has 16 places at most, so frame_num names a buffer. See journal/disposable-frames.md.

const (
	// middlePriority is the nal_ref_idc that encoders give their middle level.
	middlePriority = 1 << 5
	// leastOrderBits keeps pic_order_cnt_lsb unambiguous across the pictures that are left out (section 8.2.1.1).
	leastOrderBits = 8
	windowPlaces   = 16
)

// middle finds a track's middle temporal level.
type middle struct {
	levels    levels.Tracker
	irregular bool // since the last keyframe, the references have not been just the latest pictures
}

// markLevel sets a frame's Middle and Reach. Plain says that it brings no parameter sets, and has the number that was due.
func (r *Recutter) markLevel(frame *media.Frame, sets parameterSets, sequence sequenceSet, units [][]byte, plain bool) {
	m := &r.middle
	if frame.Key {
		m.levels.Key()
		m.irregular = !sequence.gapsAllowed || sequence.syntax.OrderBits > 0 && sequence.syntax.OrderBits < leastOrderBits
	}
	m.irregular = m.irregular || !frame.Key && (!r.numbering.advanced || sequence == sequenceSet{})
	use := levels.Use{Upper: plain && !m.irregular && holdsOnlyItsPicture(units, sequence, middlePriority)}
	for _, unit := range units {
		if m.irregular || !isSlice(unit[0]&typeMask) {
			continue
		}
		header, _ := parseSliceHeader(unit)
		number := header.frameNumber(sequence)
		back, regular := r.headers.References(sequence.syntax, sets.pictures[header.pictureSetID].unit, unit)
		for ago := range uint32(windowPlaces) {
			use.Reads |= levels.Buffers(back>>ago&1) << ((number - ago - 1) % windowPlaces)
		}
		if m.irregular = !regular; unit[0]&priorityMask != 0 {
			use.Writes = 1 << (number % windowPlaces)
		}
	}
	if m.irregular {
		use = levels.Use{Reads: levels.All}
	}
	if !frame.Key {
		m.levels.Mark(frame, use)
	}
}
