package synth

const (
	// At these quantisers one step of a lone DC coefficient is exactly toneStep levels
	// of luma or tintStep of chroma, so flat cells are coded without error.
	lumaQP         = 34
	chromaQPOffset = -6
	toneStep       = 8
	tintStep       = 2

	frameNumberBits = 8
	// Every frame but a disposable one is a reference. Encoders mark keyframes the highest.
	middleImportance = 1
	deltaImportance  = 2
	keyImportance    = 3
)

// sequenceParameterSet describes Constrained Baseline with no reordering (7.3.2.1). It has one reference,
// or for a middle level two, and gaps in frame_num where those pictures are left out.
func sequenceParameterSet(g geometry, middle bool) []byte {
	references := 1
	if middle {
		references = 2
	}
	var w bitWriter
	start := w.begin(keyImportance, nalSPS)
	w.put(0x42e0, 16)
	w.put(g.level(), 8)
	w.unsigned(0, frameNumberBits-4, 2, references) // id, frame_num's size, output in decoding order, references
	w.put(references-1, 1)                          // gaps in frame_num
	w.unsigned(g.columns-1, g.rows-1)
	w.put(0b111, 3) // progressive, direct_8x8_inference, cropped
	w.unsigned(0, 0, 0, (g.rows*macroblockPixels-g.height)/2)
	// Without this much usability information, hardware decoders hold frames back.
	w.put(0b1_00000000_1_1, 11)
	w.unsigned(0, 0, 16, 16, 0, references) // no size limits; no reordering; only those frames buffered
	return w.end(start)
}

// pictureParameterSet chooses CAVLC and the quantisers (7.3.2.2).
func pictureParameterSet() []byte {
	var w bitWriter
	start := w.begin(keyImportance, nalPPS)
	w.unsigned(0, 0)    // its own id and the SPS's
	w.put(0, 2)         // CAVLC, no field order
	w.unsigned(0, 0, 0) // one slice group, one reference in each list
	w.put(0, 3)         // no weighted prediction
	w.signed(lumaQP - 26)
	w.signed(0)
	w.signed(chromaQPOffset)
	w.put(0b100, 3) // slices may turn deblocking off
	return w.end(start)
}

// beginSlice writes the NAL and slice headers (7.3.3) and returns the unit's offset.
func (c *coder) beginSlice(firstMacroblock int) (start int) {
	const allPredicted, allIntra, noDeblocking = 5, 7, 1
	switch {
	case c.key:
		start = c.begin(keyImportance, nalKey)
		c.unsigned(firstMacroblock, allIntra, 0)
		c.put(0, frameNumberBits)
		c.unsigned(c.keyframes % 2) // neighbouring keyframes must differ
		c.put(0, 2)                 // ordinary reference marking
	case c.disposable:
		start = c.begin(0, nalDelta)
		c.unsigned(firstMacroblock, allPredicted, 0)
		c.put(c.sinceKey%(1<<frameNumberBits), frameNumberBits)
		c.put(0, 2) // the default reference list
	case c.holdsMiddle:
		start = c.begin(deltaImportance, nalDelta)
		c.unsigned(firstMacroblock, allPredicted, 0)
		c.put(c.sinceKey%(1<<frameNumberBits), frameNumberBits)
		c.put(1, 2)         // a list of its own,
		c.unsigned(0, 1, 3) // which has the reference before last
		c.put(0, 1)         // the default marking
	default:
		importance := deltaImportance
		if c.middle {
			importance = middleImportance
		}
		start = c.begin(importance, nalDelta)
		c.unsigned(firstMacroblock, allPredicted, 0)
		c.put(c.sinceKey%(1<<frameNumberBits), frameNumberBits)
		c.put(0, 3) // the default reference list and marking
	}
	c.signed(0)
	c.unsigned(noDeblocking)
	return start
}

// truthMessage writes an SEI unit of about size bytes, or its least, with room for the truth.
// The truth's first 16 bytes serve as the message's UUID (D.1.6).
// A frame with user data would not be disposable, so there it is filler, which decoders skip unread.
func (c *coder) truthMessage(size int) []byte {
	const filler, userDataUnregistered, framing = 3, 5, 4
	w := &c.bitWriter
	start := w.begin(0, nalSEI)
	if c.disposable || c.middle {
		w.put(filler, 8)
	} else {
		w.put(userDataUnregistered, 8)
	}
	length := max(size-framing, truthBytes)
	for range length / 0xff {
		w.put(0xff, 8)
	}
	w.put(length%0xff, 8)
	w.raw(blankTruth)
	for range length - truthBytes {
		w.put(0x80, 8)
	}
	return w.end(start)
}
