package h265

import (
	"math/bits"

	"spillway.example/spillway/internal/media/codec/rbsp"
)

// pictureSet is what a PPS says about the header of an intra slice (section 7.3.2.3.1).
type pictureSet struct {
	id, sequenceID uint32
	extraBits      int

	dependentSlices, outputFlag, chromaOffsets, entryPoints bool
	filtersAcross, overridesDeblocking, noDeblocking        bool
	headerExtension                                         bool
	extended                                                bool // it has more than the Main profiles, which is not read
}

func readPictureSet(unit []byte) (set pictureSet, ok bool) {
	if len(unit) <= headerBytes {
		return set, false
	}
	r := &rbsp.Reader{Data: unit[headerBytes:]}
	set.id, set.sequenceID = r.Unsigned(), r.Unsigned()
	set.dependentSlices, set.outputFlag, set.extraBits = r.Flag(), r.Flag(), int(r.Bits(3))
	r.Bits(2)
	r.Skip(3)
	if r.Bits(2); r.Flag() { // cu_qp_delta_enabled_flag
		r.Skip(1)
	}
	r.Skip(2)
	set.chromaOffsets = r.Flag()
	r.Bits(3)
	tiles, wavefronts := r.Flag(), r.Flag()
	if set.entryPoints = tiles || wavefronts; tiles {
		if sizes := r.Unsigned() + r.Unsigned(); !r.Flag() {
			r.Skip(sizes)
		}
		r.Flag()
	}
	if set.filtersAcross = r.Flag(); r.Flag() {
		if set.overridesDeblocking, set.noDeblocking = r.Flag(), r.Flag(); !set.noDeblocking {
			r.Skip(2)
		}
	}
	if r.Flag() {
		skipScalingLists(r)
	}
	r.Flag()
	r.Skip(1)
	set.headerExtension = r.Flag()
	set.extended = r.Flag() && r.Bits(4) != 0
	return set, !r.Failed && max(set.id, set.sequenceID) <= maxSetID
}

// sliceHeader reads one (section 7.3.6.1) in steps, as far as it is needed. Its offsets count the bits of the unit from its start.
type sliceHeader struct {
	r        rbsp.Reader
	unit     []byte
	setID    uint32
	set      pictureSet
	sequence *Sequence

	dependent bool   // it takes all but its place from the slice before
	order     uint32 // the low bits of its picture order count
	longTerm  bool   // it names long-term references
	// Between these lies what an IDR picture lacks: the order, and then the references.
	orderAt, referencesEnd int
}

// openSlice reads as far as the id of the PPS.
func openSlice(unit []byte) sliceHeader {
	h := sliceHeader{r: rbsp.Reader{Data: unit}, unit: unit}
	if h.r.Bits(8*headerBytes + 1); isKey(typeOf(unit)) {
		h.r.Flag() // no_output_of_prior_pics_flag
	}
	h.setID = h.r.Unsigned()
	return h
}

// readOrder reads on to the end of the references, and reports whether the slice is long enough for that.
func (h *sliceHeader) readOrder(set pictureSet, sequence *Sequence) bool {
	h.set, h.sequence = set, sequence
	r := &h.r
	if !isFirst(h.unit[headerBytes:]) {
		h.dependent = set.dependentSlices && r.Flag()
		r.Bits(indexBits(sequence.blocks))
	}
	if !h.dependent {
		r.Bits(set.extraBits)
		if r.Skip(1); set.outputFlag { // slice_type
			r.Flag()
		}
	}
	if h.orderAt = r.Offset; !h.dependent && !isIDR(typeOf(h.unit)) {
		h.order = r.Bits(sequence.orderBits)
		h.skipShortTerm()
		if sequence.longTerm {
			h.skipLongTerm()
		}
		if sequence.temporalVectors {
			r.Flag()
		}
	}
	h.referencesEnd = r.Offset
	return !r.Failed
}

// indexBits returns how many bits choose one of so many things.
func indexBits(things int) int { return bits.Len(uint(max(things, 1) - 1)) }

func (h *sliceHeader) skipShortTerm() {
	switch r, sets := &h.r, h.sequence.referenceSets; {
	case r.Flag():
		r.Bits(indexBits(len(sets)))
	case len(sets) == 0 || !r.Flag():
		readReferences(r)
	default:
		if back := int(r.Unsigned()); back < len(sets) {
			predictReferences(r, sets[len(sets)-1-back])
		} else {
			r.Failed = true
		}
	}
}

func (h *sliceHeader) skipLongTerm() {
	r, listed := &h.r, 0
	if h.sequence.longTermListed > 0 {
		listed = int(r.Unsigned())
	}
	all := listed + int(r.Unsigned())
	h.longTerm = all > 0
	for i := 0; i < all && !r.Failed; i++ {
		if i < listed {
			r.Bits(indexBits(h.sequence.longTermListed))
		} else {
			r.Bits(h.sequence.orderBits + 1)
		}
		if r.Flag() {
			r.Skip(1)
		}
	}
}

// readIntraRest reads the header of an intra slice to its end, and returns its length without the padding.
// It reports whether the padding is there, which it seldom is if anything has been misread.
func (h *sliceHeader) readIntraRest() (length int, ok bool) {
	const mostOffsetBits = 32
	r := &h.r
	if !h.dependent {
		h.skipFilters()
	}
	if h.set.entryPoints {
		if count := r.Unsigned(); count > 0 {
			for size := 1 + int(min(r.Unsigned(), mostOffsetBits)); count > 0 && !r.Failed; count-- {
				r.Bits(size)
			}
		}
	}
	if h.set.headerExtension {
		for size := r.Unsigned(); size > 0 && !r.Failed; size-- {
			r.Bits(8)
		}
	}
	length = r.Offset
	return length, r.Flag() && r.Bits(-r.Offset&7) == 0 && !r.Failed && !h.set.extended
}

// skipFilters passes over the quantiser and the settings of the loop filters.
func (h *sliceHeader) skipFilters() {
	r, deblocks := &h.r, !h.set.noDeblocking
	offsetsSamples := h.sequence.sampleOffsets && r.Bits(2) != 0
	if r.Skip(1); h.set.chromaOffsets {
		r.Skip(2)
	}
	if h.set.overridesDeblocking && r.Flag() {
		if deblocks = !r.Flag(); deblocks {
			r.Skip(2)
		}
	}
	if h.set.filtersAcross && (offsetsSamples || deblocks) {
		r.Flag()
	}
}
