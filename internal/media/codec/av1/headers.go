package av1

import (
	"errors"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"

	"spillway.example/spillway/internal/media/codec/levels"
)

// The names here are those of AV1's sections 5.5 and 5.9. A header is read only as far as it is needed.

const (
	keyFrame, interFrame, intraOnlyFrame, switchFrame = 0, 1, 2, 3
	// perFrame says that each frame makes a choice itself.
	perFrame                = 2
	buffers, references     = 8, 7
	allBuffers              = levels.Buffers(1<<buffers - 1)
	highestLevelWithoutTier = 7
)

var errHeader = errors.New("av1: a header is cut short")

// reader gives zeros once it has failed.
type reader struct {
	data   []byte
	at     int
	failed bool
}

func (r *reader) bits(n int) int {
	if n == 0 {
		return 0
	}
	value, err := bits.ReadBits(r.data, &r.at, n)
	r.failed = r.failed || err != nil
	return int(value)
}

func (r *reader) flag() bool { return r.bits(1) == 1 }

func (r *reader) err() error {
	if r.failed {
		return errHeader
	}
	return nil
}

// sequence is a sequence header.
type sequence struct {
	profile                             int
	still                               bool // reduced_still_picture_header
	presentationBits                    int  // of a shown frame's time; zero if it has none
	decoderModel                        bool
	removalBits                         int
	modelledPoints                      []int // operating_point_idc of each that has a decoder model
	levelAt, sizesAt                    int   // the places of the first operating point's level, and of all that follows the points
	widthBits, heightBits               int
	width, height                       int // the largest
	idBits                              int // zero if frames have no ids
	deltaIDBits, orderHintBits          int
	screenContentTools, integerMVs      int
	largeBlocks, referenceMVs, superres bool
	deep                                bool // high_bitdepth
}

func readSequence(body []byte) (s sequence, _ error) {
	r := &reader{data: body}
	s.profile = r.bits(3)
	if s.still = r.bits(2)&1 == 1; s.still {
		r.bits(5)
	} else {
		s.readOperatingPoints(r, s.readTiming(r))
	}
	s.sizesAt = r.at
	s.widthBits, s.heightBits = r.bits(4)+1, r.bits(4)+1
	s.width, s.height = r.bits(s.widthBits)+1, r.bits(s.heightBits)+1
	if s.screenContentTools, s.integerMVs = perFrame, perFrame; s.still {
		return s, r.err()
	}
	if r.flag() {
		s.deltaIDBits = r.bits(4) + 2
		s.idBits = s.deltaIDBits + r.bits(3) + 1
	}
	s.largeBlocks = r.flag()
	r.bits(6) // other tools
	orderHints := r.flag()
	if orderHints {
		s.referenceMVs = r.bits(2)&1 == 1
	}
	if !r.flag() {
		s.screenContentTools = r.bits(1)
	}
	if s.screenContentTools > 0 && !r.flag() {
		s.integerMVs = r.bits(1)
	}
	if orderHints {
		s.orderHintBits = r.bits(3) + 1
	}
	s.superres = r.flag()
	r.bits(2) // two more filters
	s.deep = r.flag()
	return s, r.err()
}

// IsDeep reports whether a temporal unit has a sequence header for over 8 bits.
func IsDeep(unit []byte) bool {
	header := SequenceHeader(unit)
	if header == nil {
		return false
	}
	s, _ := readSequence(header[1:])
	return s.deep
}

// readTiming returns the bits of a buffer's delay.
func (s *sequence) readTiming(r *reader) (delayBits int) {
	if !r.flag() {
		return 0
	}
	r.bits(32)
	r.bits(32)
	steady := r.flag()
	if steady {
		zeros := 0
		for !r.flag() && !r.failed {
			zeros++
		}
		if zeros < 32 {
			r.bits(zeros)
		}
	}
	if s.decoderModel = r.flag(); !s.decoderModel {
		return 0
	}
	delayBits = r.bits(5) + 1
	r.bits(32)
	if s.removalBits, s.presentationBits = r.bits(5)+1, r.bits(5)+1; steady {
		s.presentationBits = 0
	}
	return delayBits
}

func (s *sequence) readOperatingPoints(r *reader, delayBits int) {
	displayDelays := r.flag()
	for point := range r.bits(5) + 1 {
		layers := r.bits(12)
		if point == 0 {
			s.levelAt = r.at
		}
		if r.bits(5) > highestLevelWithoutTier {
			r.bits(1)
		}
		if s.decoderModel && r.flag() {
			s.modelledPoints = append(s.modelledPoints, layers)
			r.bits(delayBits)
			r.bits(delayBits + 1)
		}
		if displayDelays && r.flag() {
			r.bits(4)
		}
	}
}

// WithoutTiming returns a result of SequenceHeader with only its first operating point, and no decoder model. It keeps its length.
// That is for libraries which cannot read those fields, and never for a decoder.
func WithoutTiming(header []byte) []byte {
	const profileBits, levelBits, zeroedBits = 5, 5, 1 + 1 + 5 + 12
	body := header[min(1, len(header)):]
	s, err := readSequence(body)
	if err != nil || s.still {
		return header
	}
	plain, at := append(make([]byte, 0, len(header)), header[0])[:len(header)], 8
	keep := func(from, to int) {
		for ; from < to; from, at = from+1, at+1 {
			plain[at/8] |= body[from/8] << (from % 8) & 0x80 >> (at % 8)
		}
	}
	keep(0, profileBits)
	at += zeroedBits
	if keep(s.levelAt, s.levelAt+levelBits); (&reader{data: body, at: s.levelAt}).bits(levelBits) > highestLevelWithoutTier {
		keep(s.levelAt+levelBits, s.levelAt+levelBits+1)
	}
	keep(s.sizesAt, 8*len(body))
	return plain
}

// picture is a frame header.
type picture struct {
	shown, key    bool
	existing      bool // it only shows an earlier one
	reads, writes levels.Buffers
	size          // zero if it is not known
	tiles         tiling
}

// readPicture is given the size that all earlier pictures of the group have, or zero.
func (s *sequence) readPicture(o obu, referred size) (p picture, _ error) {
	r := &reader{data: o.body}
	if s.still {
		return picture{shown: true, key: true, writes: allBuffers, size: size{s.width, s.height}}, nil
	}
	if p.existing = r.flag(); p.existing {
		p.shown, p.reads, p.size = true, 1<<r.bits(3), referred
		return p, r.err()
	}
	kind := r.bits(2)
	if p.shown = r.flag(); p.shown {
		r.bits(s.presentationBits)
	} else {
		r.bits(1)
	}
	p.key = kind == keyFrame && p.shown
	afresh := p.key || kind == switchFrame
	c := choices{intra: kind == keyFrame || kind == intraOnlyFrame, resilient: afresh || r.flag(), fixedCDFs: r.flag()}
	c.screenTools = r.chosen(s.screenContentTools)
	c.integerMVs = c.screenTools && r.chosen(s.integerMVs)
	r.bits(s.idBits)
	c.ownSize = kind == switchFrame || r.flag()
	if r.bits(s.orderHintBits); !c.intra && !c.resilient {
		r.bits(3) // primary_ref_frame, which is one of the references
	}
	s.skipRemovalTimes(r, o)
	if p.writes = allBuffers; !afresh {
		p.writes = levels.Buffers(r.bits(buffers))
	}
	if c.resilient && (!c.intra || p.writes != allBuffers) {
		r.bits(buffers * s.orderHintBits)
	}
	if !c.intra {
		p.reads = s.readReferences(r)
	}
	var codedWidth int
	if p.size, codedWidth = s.readSize(r, c, referred); o.kind() == typeFrameHeader && codedWidth > 0 { // an OBU of a whole frame has all its tiles
		s.skipTools(r, c, codedWidth != p.width)
		p.tiles = s.readTiling(r, codedWidth, p.height)
	}
	return p, r.err()
}

// chosen returns what a sequence header has fixed, or else reads a frame's choice.
func (r *reader) chosen(fixed int) bool { return fixed == 1 || fixed == perFrame && r.flag() }

func (s *sequence) skipRemovalTimes(r *reader, o obu) {
	if !s.decoderModel || !r.flag() {
		return
	}
	temporal, spatial := o.layers()
	for _, layers := range s.modelledPoints {
		if layers == 0 || layers>>temporal&1 == 1 && layers>>(8+spatial)&1 == 1 {
			r.bits(s.removalBits)
		}
	}
}

// readReferences returns every buffer that the header names, whether or not a block uses it.
func (s *sequence) readReferences(r *reader) (reads levels.Buffers) {
	if s.orderHintBits > 0 && r.flag() { // the decoder then works them out from all the buffers
		r.bits(2 * 3)
		for range references {
			r.bits(s.deltaIDBits)
		}
		return allBuffers
	}
	for range references {
		reads |= 1 << r.bits(3)
		r.bits(s.deltaIDBits)
	}
	return reads
}

func hasFrameHeader(o obu) bool { return o.kind() == typeFrame || o.kind() == typeFrameHeader }

// isKey reports whether a temporal unit has a sequence header, and then a keyframe that is shown.
func isKey(obus []obu) bool {
	first := slices.IndexFunc(obus, hasFrameHeader)
	header := slices.IndexFunc(obus[:max(first, 0)], func(o obu) bool { return o.kind() == typeSequenceHeader })
	if header < 0 {
		return false
	}
	s, err := readSequence(obus[header].body)
	p, pictureErr := s.readPicture(obus[first], size{})
	return err == nil && pictureErr == nil && p.key
}
