package slicedata

// Chroma formats, as chroma_format_idc numbers them.
const (
	Monochrome = iota
	Chroma420
	Chroma422
	Chroma444
)

// Sequence is what a slice's syntax depends on in its sequence parameter set.
type Sequence struct {
	Columns, Rows   int // of macroblocks, in a frame
	FrameNumberBits int
	OrderBits       int  // of pic_order_cnt_lsb; zero if there is none
	OrderDeltas     bool // slices have delta_pic_order_cnt

	Chroma                 int
	LumaDepth, ChromaDepth int  // bits in a sample
	SeparatePlanes         bool // separate_colour_plane_flag

	Interlaced      bool // a picture may be a field
	AdaptiveFields  bool // mb_adaptive_frame_field_flag
	DirectInference bool // direct_8x8_inference_flag
}

// subsampled reports whether chroma has a syntax of its own. In 4:4:4 it is coded as luma is.
func (s *Sequence) subsampled() bool { return s.Chroma == Chroma420 || s.Chroma == Chroma422 }

// extraQuantisers is how far below zero the quantiser may go (QpBdOffsetY).
func (s *Sequence) extraQuantisers() int { return 6 * (s.LumaDepth - 8) }

// mostQuantiserCode is the code of the greatest mb_qp_delta.
func (s *Sequence) mostQuantiserCode() int { return mostQuantiser + 1 + s.extraQuantisers() }

const mostQuantiser = 51

// Slice types (table 7-6). SP slices have the data of P slices.
const (
	sliceP = iota
	sliceB
	sliceI
	sliceSP
	sliceTypes = 5
)

// header is what a slice's data depends on in its picture parameter set and its header.
type header struct {
	cabac, transform8x8                 bool
	bottomOrder, deblocking, redundancy bool // the header has these optional fields
	weightedP, weightedB                bool

	first                  int // macroblock
	kind                   int
	picture                uint64 // as in Span
	field                  bool
	pairs                  bool // macroblocks come in vertical pairs, each coded as two fields or as a frame (MBAFF)
	redundant, resets      bool
	references             [2]int // by list
	quantiser, contextsSet int

	listed    uint16 // as References returns it, for the entries that the slice has put in its first list itself
	reordered int    // how many those are
	unusual   bool   // it marks references itself, or names one that is not among the latest short-term ones
}

// lists returns how many reference lists the slice has.
func (h *header) lists() int { return [...]int{sliceP: 1, sliceB: 2, sliceI: 0}[h.kind] }

// readPictureSet follows section 7.3.2.2. It reports false for slice groups.
func (p *Parser) readPictureSet(unit []byte) bool {
	p.load(unit[1:])
	p.skip(2) // ids
	p.header = header{cabac: p.flag(), bottomOrder: p.flag()}
	groups := p.unsigned() + 1
	p.references = [2]int{p.unsigned() + 1, p.unsigned() + 1}
	p.weightedP, p.weightedB = p.flag(), p.bits(2) == 1
	p.quantiser = 26 + p.signed()
	p.skip(2)
	p.deblocking = p.flag()
	p.flag() // constrained_intra_pred_flag
	p.redundancy = p.flag()
	p.transform8x8 = p.at < p.end && p.flag()
	return !p.failed && groups == 1
}

// readHeader follows section 7.3.3, and reports whether the slice's data can be read from where it stops.
func (p *Parser) readHeader(sequence Sequence, pictureSet, slice []byte) bool {
	const typeMask, typeIDR, priorityMask, noDeblocking = 0x1f, 5, 0x60, 1
	if p.Sequence = sequence; p.SeparatePlanes || !p.readPictureSet(pictureSet) {
		return false
	}
	p.load(slice[1:])
	p.first, p.kind = p.unsigned(), p.within(p.unsigned()%sliceTypes, sliceSP)
	key, switching := slice[0]&typeMask == typeIDR, p.kind == sliceSP
	if switching {
		p.kind = sliceP
	}
	p.readPictureIdentity(key)
	p.readReferenceLists()
	if key {
		p.unusual = p.bits(2)&1 != 0 // long_term_reference_flag
	} else if slice[0]&priorityMask != 0 && p.flag() {
		const resetOperation = 5
		p.unusual = true
		p.resets = p.readOperations([]int{0, 1, 1, 2, 1, 0, 1}, 0)>>resetOperation&1 != 0 // on the marking of references
	}
	if p.cabac && p.kind != sliceI {
		p.contextsSet = 1 + p.within(p.unsigned(), len(contextStarts)-2)
	}
	p.quantiser += p.signed()
	p.within(p.quantiser+p.extraQuantisers(), mostQuantiser+p.extraQuantisers())
	if switching {
		p.flag()
		p.skip(1)
	}
	if p.deblocking && p.within(p.unsigned(), 2) != noDeblocking {
		p.skip(2)
	}
	return !p.failed
}

// readPictureIdentity reads the fields that say which picture the slice is part of.
func (p *Parser) readPictureIdentity(key bool) {
	p.skip(1) // the picture set
	note := func(value int) { p.picture = (p.picture + uint64(value) + 1) * 0x9e3779b97f4a7c15 }
	note(p.bits(p.FrameNumberBits))
	p.field = p.Interlaced && p.flag()
	note(one(p.field) + one(p.field && p.flag()))
	if p.pairs = p.AdaptiveFields && !p.field; p.pairs {
		p.first *= 2
	}
	if key {
		note(p.unsigned())
	}
	const mostOrderBits = 16
	if note(p.bits(p.within(p.OrderBits, mostOrderBits))); p.OrderDeltas {
		note(p.unsigned())
	}
	if p.bottomOrder && !p.field && (p.OrderBits > 0 || p.OrderDeltas) {
		note(p.unsigned())
	}
	p.redundant = p.redundancy && p.unsigned() > 0
}

func (p *Parser) readReferenceLists() {
	const mostReferences = 32
	if p.kind == sliceB {
		p.flag() // direct_spatial_mv_pred_flag
	}
	overridden := p.kind != sliceI && p.flag()
	for list := range p.lists() {
		if overridden {
			p.references[list] = p.unsigned() + 1
		}
		p.references[list] = p.within(p.references[list], mostReferences)
	}
	for range p.lists() {
		if p.flag() {
			p.readReordering()
		}
	}
	if weighted := p.kind == sliceP && p.weightedP || p.kind == sliceB && p.weightedB; !weighted {
		return
	}
	p.skip(1 + one(p.Chroma != Monochrome)) // the weights' denominators
	for _, references := range p.references[:p.lists()] {
		for range references {
			if p.flag() {
				p.skip(2)
			}
			if p.Chroma != Monochrome && p.flag() {
				p.skip(4)
			}
		}
	}
}

// readReordering follows section 7.3.3.1.
func (p *Parser) readReordering() {
	const earlier, later, end, window = 0, 1, 3, 16
	for ago := 0; !p.failed; p.reordered++ {
		switch operation := p.within(p.unsigned(), end); operation {
		case end:
			return
		case earlier:
			ago += p.unsigned() + 1
		case later:
			ago -= p.unsigned() + 1
		default:
			p.skip(1)
			p.unusual = true
		}
		if ago < 1 || ago > window {
			p.unusual = true
		} else {
			p.listed |= 1 << (ago - 1)
		}
	}
}

// readOperations passes over a list up to its last operation, given how many operands each has. It returns a bit for each that it met.
func (p *Parser) readOperations(operands []int, last int) (met uint) {
	for !p.failed && met>>last&1 == 0 {
		operation := p.within(p.unsigned(), len(operands)-1)
		p.skip(operands[operation])
		met |= 1 << operation
	}
	return met
}
