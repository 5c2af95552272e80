package h265

import (
	"bytes"
	"slices"

	"spillway.example/spillway/internal/media/codec/rbsp"
)

const (
	// generalBytes is the size of a profile, tier and level (section 7.3.3). The level is the last byte.
	generalBytes = 12
	// subLayerSlots is how many sub-layers an SPS has flags for, if it has more than one.
	subLayerSlots = 8
	chroma444     = 3
)

// Sequence is what Spillway needs of an SPS (section 7.3.2.2.1).
type Sequence struct {
	Width, Height int                // of what is shown
	General       [generalBytes]byte // the profile, tier and level, as the SPS has them
	// Aspect is a pixel's shape as a code of table E-1, and SARWidth and SARHeight are that shape if it has no code.
	Aspect              uint8
	SARWidth, SARHeight uint16
	// Transfer is the transfer function as a code of table E-4, or zero.
	Transfer uint8
	// Fields means that each picture is one field of interlaced video.
	Fields bool

	id, videoID                    uint32
	subLayers                      int
	chroma                         uint32
	extraLumaBits, extraChromaBits uint32 // above 8
	orderBits                      int    // of the picture order count in a slice's header
	mayReorder                     bool

	// These shape a slice's header.
	blocks                                   int     // in a picture
	referenceSets                            [][]int // each as readReferences returns it
	longTermListed                           int
	longTerm, temporalVectors, sampleOffsets bool
}

// ReadSequence reports whether a unit is a well-formed SPS, as far as it is read.
func ReadSequence(unit []byte) (s Sequence, ok bool) {
	const leastOrderBits, mostOrderBits = 4, 16
	if len(unit) <= headerBytes || typeOf(unit) != typeSPS {
		return s, false
	}
	r := &rbsp.Reader{Data: unit[headerBytes:]}
	s.videoID, s.subLayers = r.Bits(4), int(r.Bits(3))+1
	r.Flag() // sps_temporal_id_nesting_flag
	s.readProfile(r)
	s.id = r.Unsigned()
	codedWidth, codedHeight := s.readSize(r)
	s.extraLumaBits, s.extraChromaBits = r.Unsigned(), r.Unsigned()
	s.orderBits = leastOrderBits + int(min(r.Unsigned(), mostOrderBits))
	stated := 1
	if r.Flag() {
		stated = s.subLayers
	}
	for range stated {
		r.Skip(1)
		s.mayReorder = r.Unsigned() > 0 || s.mayReorder
		r.Skip(1)
	}
	const leastBlockBits, mostBlockBits = 3, 6
	side := 1 << min(leastBlockBits+int(r.Unsigned())+int(r.Unsigned()), mostBlockBits)
	s.blocks = ((codedWidth + side - 1) / side) * ((codedHeight + side - 1) / side)
	s.readTools(r)
	s.readReferenceSets(r)
	s.temporalVectors = r.Flag()
	if r.Flag(); r.Flag() { // intra smoothing, and then whether there is a VUI
		s.readVUI(r)
	}
	return s, !r.Failed && s.id <= maxSetID && s.chroma <= chroma444 && s.orderBits <= mostOrderBits && min(s.Width, s.Height) > 0
}

// IsDeep reports whether an unpacked keyframe has an SPS for over 8 bits.
func IsDeep(keyframe []byte) bool {
	return slices.ContainsFunc(split(keyframe), func(unit []byte) bool {
		s, ok := ReadSequence(unit)
		return ok && max(s.extraLumaBits, s.extraChromaBits) > 0
	})
}

func (s *Sequence) readProfile(r *rbsp.Reader) {
	for i := range s.General {
		s.General[i] = byte(r.Bits(8))
	}
	if s.subLayers == 1 {
		return
	}
	ownBytes := 0 // of the sub-layers' profiles and levels
	for i := range subLayerSlots {
		if hasProfile, hasLevel := r.Bits(1), r.Bits(1); i < s.subLayers-1 {
			ownBytes += int(hasProfile*(generalBytes-1) + hasLevel)
		}
	}
	r.Bits(8 * ownBytes)
}

func (s *Sequence) readSize(r *rbsp.Reader) (codedWidth, codedHeight int) {
	if s.chroma = r.Unsigned(); s.chroma == chroma444 {
		r.Flag() // separate_colour_plane_flag
	}
	codedWidth, codedHeight = int(r.Unsigned()), int(r.Unsigned())
	s.Width, s.Height = codedWidth, codedHeight
	if r.Flag() { // the conformance window, in chroma samples (table 6-1)
		across, down := [...]int{1, 2, 2, 1}, [...]int{1, 2, 1, 1}
		s.Width -= across[min(s.chroma, chroma444)] * (int(r.Unsigned()) + int(r.Unsigned()))
		s.Height -= down[min(s.chroma, chroma444)] * (int(r.Unsigned()) + int(r.Unsigned()))
	}
	return codedWidth, codedHeight
}

// readTools reads from the sizes of transforms to the settings of PCM.
func (s *Sequence) readTools(r *rbsp.Reader) {
	r.Skip(4)
	if scales := r.Flag(); scales && r.Flag() {
		skipScalingLists(r)
	}
	r.Flag()
	if s.sampleOffsets = r.Flag(); r.Flag() {
		r.Bits(8)
		r.Skip(2)
		r.Flag()
	}
}

// skipScalingLists follows section 7.3.4.
func skipScalingLists(r *rbsp.Reader) {
	for size, lists := range [...]int{6, 6, 6, 2} {
		for range lists {
			if r.Flag() {
				r.Skip([...]uint32{16, 64, 65, 65}[size])
			} else {
				r.Skip(1)
			}
		}
	}
}

// readReferenceSets reads the short-term sets of references (section 7.3.7), and passes over the long-term references.
func (s *Sequence) readReferenceSets(r *rbsp.Reader) {
	for i, count := 0, int(r.Unsigned()); i < count && !r.Failed; i++ {
		if i > 0 && r.Flag() {
			s.referenceSets = append(s.referenceSets, predictReferences(r, s.referenceSets[i-1]))
		} else {
			s.referenceSets = append(s.referenceSets, readReferences(r))
		}
	}
	if s.longTerm = r.Flag(); s.longTerm {
		s.longTermListed = int(r.Unsigned())
		for i := 0; i < s.longTermListed && !r.Failed; i++ {
			r.Bits(s.orderBits + 1)
		}
	}
}

// readReferences returns the distances of a set's pictures from the current one: first the earlier, then the later.
func readReferences(r *rbsp.Reader) (distances []int) {
	for side, count := range [...]uint32{r.Unsigned(), r.Unsigned()} {
		for distance := 0; count > 0 && !r.Failed; count-- {
			distance += (2*side - 1) * (int(r.Unsigned()) + 1)
			distances = append(distances, distance)
			r.Flag()
		}
	}
	return distances
}

// predictReferences is readReferences for a set that is a shifted selection of another (section 7.4.8).
func predictReferences(r *rbsp.Reader, before []int) (distances []int) {
	shift := (1 - 2*int(r.Bits(1))) * (int(r.Unsigned()) + 1)
	for _, distance := range slices.Concat(before, []int{0}) {
		if used := r.Flag(); (used || r.Flag()) && distance+shift != 0 {
			distances = append(distances, distance+shift)
		}
	}
	slices.Sort(distances)
	earlier, _ := slices.BinarySearch(distances, 0)
	slices.Reverse(distances[:earlier]) // on each side the nearest comes first
	return distances
}

// readVUI follows section E.2.1.
func (s *Sequence) readVUI(r *rbsp.Reader) {
	const statedAspect = 255
	if r.Flag() {
		if s.Aspect = uint8(r.Bits(8)); s.Aspect == statedAspect {
			s.SARWidth, s.SARHeight = uint16(r.Bits(16)), uint16(r.Bits(16))
		}
	}
	if r.Flag() { // overscan
		r.Flag()
	}
	if r.Flag() { // the type of signal
		if r.Bits(4); r.Flag() {
			s.Transfer = uint8(r.Bits(24) >> 8)
		}
	}
	if r.Flag() { // the place of chroma samples
		r.Skip(2)
	}
	r.Flag() // neutral_chroma_indication_flag
	s.Fields = r.Flag()
}

// Outline returns an SPS as long as a well-formed one, and with the same profile, size and pixel format, that uses no optional syntax.
// It is for libraries that read only common ones, and no decoder can use it.
func Outline(unit []byte) []byte {
	s, ok := ReadSequence(unit)
	if !ok {
		return unit
	}
	var w rbsp.Writer
	for _, b := range append(unit[:headerBytes+1:headerBytes+1], s.General[:]...) {
		w.Bits(uint32(b), 8)
	}
	if s.subLayers > 1 {
		w.Bits(0, 2*subLayerSlots)
	}
	if w.Unsigned(s.id, s.chroma); s.chroma == chroma444 {
		w.Bits(0, 1)
	}
	w.Unsigned(uint32(s.Width), uint32(s.Height))
	w.Bits(0, 1)
	w.Unsigned(s.extraLumaBits, s.extraChromaBits)
	const allZero, allZeroBits = 0b1_0_111_111111_0000_1_0000, 20 // every number and flag up to the VUI's
	w.Bits(allZero, allZeroBits)
	return append(w.Unit(), bytes.Repeat([]byte{0xff}, len(unit))...)[:len(unit)]
}
