package h264

import (
	"time"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/codec/h264/slicedata"
)

// extent finds out whether a picture's slices reach its end.
type extent struct {
	parser slicedata.Parser
	slice  []byte // the latest picture's last, until the next Recut

	// Test senders put noise behind real headers, and that may read as a short slice. So the data is believed once it has fitted a picture.
	fitted, tried bool
}

// EndsEarly reports whether the frame that Recut has just returned is known to lack its last slices. It reads all of the last that it has.
func (r *Recutter) EndsEarly(usual bool) (short bool, cost time.Duration) {
	e := &r.extent
	header, _ := parseSliceHeader(e.slice)
	sequence, known := r.sets.sequenceOf(header.pictureSetID)
	if !known || sequence.pixels != usualPixels || sequence.interlaced {
		return false, 0
	}
	pictureSet := r.sets.pictures[header.pictureSetID].unit
	if usual && e.tried && len(e.slice) > media.MaxFittedSlice && arithmetic(pictureSet) {
		return false, 0 // to read all of those would take a core for each 50 Mbit/s
	}
	end, ok := e.parser.End(sequence.syntax, pictureSet, e.slice)
	short, believed := end < sequence.syntax.Columns*sequence.syntax.Rows, e.fitted || !e.tried
	e.fitted, e.tried = ok && (e.fitted || !short), true
	return ok && short && believed, e.parser.Cost()
}

// arithmetic reports whether a picture set chooses CABAC.
func arithmetic(pictureSet []byte) bool {
	r := bitReader{data: pictureSet[1:]}
	r.skip(2)
	return r.flag()
}

// lastSlice returns the slice that begins furthest into the picture. Baseline allows any order.
func lastSlice(units [][]byte) (last []byte) {
	var furthest uint32
	for _, unit := range units {
		if r := (bitReader{data: unit[1:]}); isSlice(unit[0] & typeMask) {
			if first := r.unsigned(); first >= furthest {
				last, furthest = unit, first
			}
		}
	}
	return last
}
