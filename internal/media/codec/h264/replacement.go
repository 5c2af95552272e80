package h264

import "bytes"

// disprovedAfter is how many pictures must carry the old numbers on. After a real keyframe, a frame_num
// of another width can be misread as two such numbers in a row, but not as three.
const disprovedAfter = 3

// replacement follows the latest frame that changed an SPS. If that frame is refused, it was either a damaged keyframe, whose SPS
// the sender meant, or a bad packet that looked like one. So no SPS is safe to use, until the sender repeats its own or the next
// pictures show that there was no keyframe: an SPS can change only at one, and frame_num starts again there (sections 7.4.1.2.1 and 7.4.3).
type replacement struct {
	former map[uint32]keptSequence // nil if there is no such frame
	at     uint32                  // its timestamp
	before mark                    // the latest reference picture before it
	keyAt  uint32                  // and the latest keyframe
	inBand bool                    // the stream had had an SPS by then

	refused  bool
	testing  bool   // nothing since then fits a real keyframe
	carried  int    // reference pictures that have carried the old numbers on
	previous uint32 // the number of the latest
}

// adoptSequence is adopt for a frame that has an SPS, and remembers what that replaces.
func (r *Recutter) adoptSequence(units [][]byte) (sequence, picture bool) {
	l, former, inBand := &r.losses, r.sets.sequences, r.losses.inBand
	if sequence, picture = r.adopt(units); sequence {
		r.replacement = replacement{}
	}
	if r.replaces(former) {
		current := !l.stale && !l.unsure && l.gap.missing == 0
		r.replacement = replacement{former: former, at: l.now, before: l.latest, keyAt: l.keyAt, inBand: inBand, testing: current}
	}
	return sequence, picture
}

// replaces reports whether any of the given sequence sets is no longer kept.
func (r *Recutter) replaces(former map[uint32]keptSequence) bool {
	for id, set := range former {
		if !bytes.Equal(set.unit, r.sets.sequences[id].unit) {
			return true
		}
	}
	return false
}

// refuseReplacement notes that the frame with the given timestamp is not sound.
func (r *Recutter) refuseReplacement(timestamp uint32) {
	if p := &r.replacement; p.former != nil && p.at == timestamp && !p.refused {
		p.refused, r.losses.stale = true, true
		r.undoReplacement()
	}
}

// testReplacement reads a later picture's first slice as if the SPS had not changed.
func (r *Recutter) testReplacement(slice []byte) {
	p, l := &r.replacement, &r.losses
	if !p.testing || l.now == p.at || slice[0]&priorityMask == 0 {
		return
	}
	header, err := parseSliceHeader(slice)
	set, known := parameterSets{sequences: p.former, pictures: r.sets.pictures}.sequenceOf(header.pictureSetID)
	if err != nil || !known || slice[0]&typeMask == typeIDR {
		p.testing = false
		return
	}
	number, lap := header.frameNumber(set.sequenceSet), uint32(1)<<set.syntax.FrameNumberBits
	if p.carried == 0 {
		_, goesOn := l.follows(p.before, number, lap)
		_, restarts := l.follows(mark{0, p.at}, number, lap)
		p.testing = goesOn && !restarts && number != 1 && (number-p.before.number-1)%lap <= 1
	} else {
		p.testing = number == (p.previous+1)%lap
	}
	p.carried, p.previous = p.carried+1, number
	r.undoReplacement()
}

// undoReplacement goes back to the former SPS, if the frame that replaced it has been both refused and disproved.
func (r *Recutter) undoReplacement() {
	p, l := r.replacement, &r.losses
	if !p.refused || !p.testing || p.carried < disprovedAfter {
		return
	}
	r.sets.sequences, r.sets.unsent = p.former, true
	l.stale, l.inBand, l.keyAt, l.unbroken = false, p.inBand, p.keyAt, false
	r.replacement = replacement{}
}
