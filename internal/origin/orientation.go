package origin

// orientation follows how a layer's pictures are to be turned. A sender says so on the last packet of each turned frame,
// of each keyframe, and of the first frame after a change (3GPP TS 26.114, 7.4.5).
type orientation struct {
	heard         bool
	newest        uint32 // the timestamp of the latest frame that has said so
	turns, before uint8
	from          uint32 // the timestamp at which turns takes the place of before
}

// note takes a packet's extension, which may be empty.
func (o *orientation) note(timestamp uint32, extension []byte) {
	const rotationBits = 3
	if len(extension) == 0 || o.heard && int32(timestamp-o.newest) < 0 {
		return
	}
	if turns := extension[0] & rotationBits; turns != o.turns {
		o.before, o.turns, o.from = o.turns, turns, timestamp
	}
	o.heard, o.newest = true, timestamp
}

// of returns the quarter turns of the next frame.
func (o *orientation) of(timestamp uint32) uint8 {
	if int32(timestamp-o.from) >= 0 {
		o.before = o.turns
	}
	return o.before
}
