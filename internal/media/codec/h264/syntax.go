package h264

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"spillway.example/spillway/internal/media/codec/h264/slicedata"
	"spillway.example/spillway/internal/media/codec/rbsp"
)

const (
	maxSequenceID = 31
	maxPictureID  = 255
	macroblock    = 16 // pixels a side

	stopBit          = 0x80 // ends every unit
	seiRecoveryPoint = 6
)

// plainProfiles are Baseline, Main and Extended.
var plainProfiles = []byte{66, 77, 88}

// highProfiles put a chroma format and scaling lists in their sequence parameter sets.
var highProfiles = []uint32{44, 83, 86, 100, 110, 118, 122, 128, 134, 135, 138, 139, 244}

var (
	errSequenceSet = errors.New("h264: malformed sequence parameter set")
	errPictureSet  = errors.New("h264: malformed picture parameter set")
	errSliceHeader = errors.New("h264: malformed slice header")
)

// sequenceSet is what we need of a sequence parameter set.
type sequenceSet struct {
	id            uint32
	width, height uint16
	syntax        slicedata.Sequence
	gapsAllowed   bool // in frame numbers
}

// unusualPixels names the bit depth and chroma format, unless they are 8-bit 4:2:0, which every browser decodes.
func (s *sequenceSet) unusualPixels() string {
	depth := max(s.syntax.LumaDepth, s.syntax.ChromaDepth)
	if depth == 8 && s.syntax.Chroma == slicedata.Chroma420 {
		return ""
	}
	return fmt.Sprintf("%d-bit %s", depth, [...]string{"4:0:0", "4:2:0", "4:2:2", "4:4:4"}[s.syntax.Chroma])
}

// parseSequenceSet follows section 7.3.2.1.1 as far as the cropping.
func parseSequenceSet(unit []byte) (sequenceSet, error) {
	r := &rbsp.Reader{Data: unit[1:]}
	profile := r.Bits(8)
	r.Bits(16) // constraints and level
	set := sequenceSet{id: r.Unsigned(), syntax: slicedata.Sequence{Chroma: slicedata.Chroma420, LumaDepth: 8, ChromaDepth: 8}}
	if slices.Contains(highProfiles, profile) {
		set.readPixelFormat(r)
	}
	set.syntax.FrameNumberBits = int(r.Unsigned()) + 4
	set.readPictureOrder(r)
	r.Skip(1) // max_num_ref_frames
	set.gapsAllowed = r.Flag()
	width, height := set.readSize(r)
	if r.Failed || set.id > maxSequenceID || set.syntax.Chroma > slicedata.Chroma444 || set.syntax.FrameNumberBits > 16 ||
		min(width, height) <= 0 || max(width, height) > math.MaxUint16 {
		return sequenceSet{}, errSequenceSet
	}
	set.width, set.height = uint16(width), uint16(height)
	return set, nil
}

// readPixelFormat also passes over the scaling lists that follow it.
func (s *sequenceSet) readPixelFormat(r *rbsp.Reader) {
	lists := 8
	if s.syntax.Chroma = int(r.Unsigned()); s.syntax.Chroma == slicedata.Chroma444 {
		s.syntax.SeparatePlanes, lists = r.Flag(), 12
	}
	s.syntax.LumaDepth, s.syntax.ChromaDepth = 8+int(r.Unsigned()), 8+int(r.Unsigned())
	r.Flag() // qpprime_y_zero_transform_bypass_flag
	if r.Flag() {
		for list := range lists {
			if r.Flag() {
				skipScalingList(r, list)
			}
		}
	}
}

func skipScalingList(r *rbsp.Reader, list int) {
	size := 4 * 4
	if list >= 6 {
		size = 8 * 8
	}
	for scale := 8; size > 0 && scale != 0; size-- {
		scale = (scale + r.Signed()) & 0xff
	}
}

func (s *sequenceSet) readPictureOrder(r *rbsp.Reader) {
	switch r.Unsigned() {
	case 0:
		s.syntax.OrderBits = int(r.Unsigned()) + 4
	case 1:
		s.syntax.OrderDeltas = !r.Flag()
		r.Skip(2)
		r.Skip(r.Unsigned())
	}
}

// readSize returns the picture's size in pixels, after cropping.
func (s *sequenceSet) readSize(r *rbsp.Reader) (width, height int64) {
	chroma := s.syntax.Chroma
	s.syntax.Columns, s.syntax.Rows = int(r.Unsigned())+1, int(r.Unsigned())+1
	width, height = int64(s.syntax.Columns)*macroblock, int64(s.syntax.Rows)*macroblock
	stepX, stepY := int64(1), int64(1) // pixels per unit of cropping
	if chroma == slicedata.Chroma420 || chroma == slicedata.Chroma422 {
		stepX = 2
	}
	if chroma == slicedata.Chroma420 {
		stepY = 2
	}
	if s.syntax.Interlaced = !r.Flag(); s.syntax.Interlaced {
		s.syntax.AdaptiveFields = r.Flag()
		s.syntax.Rows, height, stepY = 2*s.syntax.Rows, 2*height, 2*stepY
	}
	s.syntax.DirectInference = r.Flag()
	if cropped := r.Flag(); cropped {
		width -= stepX * (int64(r.Unsigned()) + int64(r.Unsigned()))
		height -= stepY * (int64(r.Unsigned()) + int64(r.Unsigned()))
	}
	return width, height
}

// parsePictureSet returns a picture parameter set's id, and that of the sequence set that it uses.
func parsePictureSet(unit []byte) (id, sequenceID uint32, err error) {
	r := &rbsp.Reader{Data: unit[1:]}
	id, sequenceID = r.Unsigned(), r.Unsigned()
	if r.Failed || id > maxPictureID || sequenceID > maxSequenceID {
		return 0, 0, errPictureSet
	}
	return id, sequenceID, nil
}

// sliceHeader is the start of section 7.3.3.
type sliceHeader struct {
	first        bool // it starts at macroblock 0
	bidirected   bool
	pictureSetID uint32
	rest         rbsp.Reader // what follows can be read only with the sequence set
}

func parseSliceHeader(unit []byte) (sliceHeader, error) {
	const sliceTypes, sliceB, sliceI = 5, 1, 2 // table 7-6 lists the five types twice
	r := rbsp.Reader{Data: unit[1:]}
	header := sliceHeader{first: r.Unsigned() == 0}
	kind := r.Unsigned()
	header.bidirected, header.pictureSetID = kind%sliceTypes == sliceB, r.Unsigned()
	if r.Failed || kind >= 2*sliceTypes || header.pictureSetID > maxPictureID {
		return header, errSliceHeader
	}
	if unit[0]&typeMask == typeIDR && (unit[0]&priorityMask == 0 || kind%sliceTypes != sliceI) {
		return header, errSliceHeader
	}
	header.rest = r
	return header, nil
}

func (h sliceHeader) frameNumber(set sequenceSet) uint32 { return h.readFrameNumber(set) }

func (h *sliceHeader) readFrameNumber(set sequenceSet) uint32 {
	if set.syntax.SeparatePlanes {
		h.rest.Bits(2)
	}
	return h.rest.Bits(set.syntax.FrameNumberBits)
}

// wholeFrame returns the slice's frame_num, and reports whether the header shows that it codes a frame and not one field.
func (h sliceHeader) wholeFrame(set sequenceSet) (number uint32, ok bool) {
	number = h.readFrameNumber(set)
	field := set.syntax.Interlaced && h.rest.Flag()
	return number, !field && !h.rest.Failed
}

// parseSEI reports whether an SEI unit holds a recovery point, with which an encoder marks a place
// to start that is not an IDR picture, and whether its messages end where the unit does.
func parseSEI(unit []byte) (recoveryPoint, whole bool) {
	r := &rbsp.Reader{Data: unit[1:]}
	for len(r.Data) > 1 {
		kind, size := readSEINumber(r), readSEINumber(r)
		recoveryPoint = recoveryPoint || kind == seiRecoveryPoint && !r.Failed
		for ; size > 0 && !r.Failed; size-- {
			r.Bits(8)
		}
	}
	return recoveryPoint, len(r.Data) == 1 && r.Data[0] == stopBit
}

// wellFormed reports whether a unit is of a common kind, and reads as one as far as that can be told without the others.
func wellFormed(unit []byte) bool {
	const (
		shortUnit = 8   // a prefix has a few flags, and the others less
		usualSet  = 160 // with scaling lists
	)
	var err error
	switch kind := unit[0] & typeMask; {
	case unit[0]&forbiddenBit != 0 || !isCommon(kind):
		return false
	case isSlice(kind):
		_, err = parseSliceHeader(unit)
	case kind == typeSEI:
		_, whole := parseSEI(unit)
		return whole
	case kind == typeSPS:
		_, err = parseSequenceSet(unit)
		return err == nil && (slices.Contains(highProfiles, uint32(unit[1])) || slices.Contains(plainProfiles, unit[1]))
	case kind == typePPS:
		_, _, err = parsePictureSet(unit)
		return err == nil && len(unit) <= usualSet
	case kind == typeFiller:
		return len(bytes.TrimLeft(unit[1:], "\xff")) <= 1
	default:
		return len(unit) <= shortUnit
	}
	return err == nil
}

func readSEINumber(r *rbsp.Reader) (sum uint32) {
	for {
		part := r.Bits(8)
		if sum += part; part != 0xff {
			return sum
		}
	}
}
