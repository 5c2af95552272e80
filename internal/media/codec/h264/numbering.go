package h264

// provenAfter is how many pictures in a row must count up to show that an encoder numbers them properly.
const provenAfter = 3

// numbering follows frame_num, which counts reference pictures (section 7.4.3). It shows a picture
// to be missing where RTP's numbers cannot: the sender dropped it, or a bad packet took its place.
type numbering struct {
	reference uint32 // of the latest reference picture
	run       int    // pictures that have counted up in a row, until it reaches provenAfter

	reset    bool // that picture has memory management operation 5, which makes its number zero
	restarts bool // the numbers have followed such a reset. Until then it may be a misreading of data that is not H.264
	advanced bool // the latest picture has the number after that of the reference picture before it

	unreferenced bool // the latest picture is no reference
	spares       bool // the last such picture before it left its number for the next
}

// inStep reports whether the encoder is proven to number its pictures properly, and the latest has just the number that was due.
func (n *numbering) inStep() bool { return n.run == provenAfter && n.spares && n.advanced }

// next takes a picture's first slice, and reports whether no reference is missing before it.
// A doubted picture must show that; others have the benefit of the doubt until the numbering is proven.
func (n *numbering) next(header byte, number uint32, set sequenceSet, doubted bool) bool {
	key, isReference := header&typeMask == typeIDR, header&priorityMask != 0
	if n.reset && !key && (n.restarts || number == 1 && n.reference != 0) {
		n.reference, n.reset, n.restarts = 0, false, true
	}
	step := (number - n.reference) & (1<<set.syntax.FrameNumberBits - 1)
	follows := key || step <= 1 // a frame's second field repeats the number of its first
	enforced := doubted || n.run == provenAfter && !set.gapsAllowed
	if n.advanced = step == 1; n.unreferenced && !key {
		n.spares = n.advanced
	}
	n.unreferenced = !isReference
	switch {
	case key, !isReference, n.run == provenAfter:
	case step == 1:
		n.run++
	default:
		n.run = 0
	}
	if isReference {
		n.reference = number
	} else if !follows {
		n.reference = number - 1
	}
	return follows || !enforced
}
