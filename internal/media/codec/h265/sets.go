package h265

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
)

const (
	// maxSetBytes is ample for a set with scaling lists, and maxSetID the highest id of any kind.
	maxSetBytes, maxSetID   = 2 << 10, 63
	chroma420, maxExtraBits = 1, 2
)

var (
	errSet             = errors.New("h265: malformed parameter set")
	errNoParameterSets = errors.New("h265: a keyframe without its VPS, SPS and PPS; have the encoder repeat them before each")
)

// sets has the latest parameter set of each kind and id. Their keys are in the order in which a decoder needs them.
type sets map[int][]byte

func keyOf(kind byte, id uint32) int { return int(kind)<<8 | int(id) }

// SetID reads the id of a parameter set, and reports whether the unit is one.
func SetID(unit []byte) (id uint32, ok bool) {
	if len(unit) <= headerBytes {
		return 0, false
	}
	var err error
	switch typeOf(unit) {
	case typeVPS:
		id = uint32(unit[headerBytes] >> 4)
	case typeSPS:
		var sps h265.SPS
		err = sps.Unmarshal(unit)
		id = uint32(sps.ID)
	case typePPS:
		id, err = bits.ReadGolombUnsigned(unit, new(8*headerBytes))
	default:
		return 0, false
	}
	return min(id, maxSetID), err == nil && id <= maxSetID
}

// put reports whether the set is new. A changed SPS ends every PPS, since those are read by it.
func (s sets) put(unit []byte) (changed bool, _ error) {
	if len(unit) > maxSetBytes || !wellFormed(unit) {
		return false, errSet
	}
	id, ok := SetID(unit)
	if !ok {
		return false, errSet
	}
	key := keyOf(typeOf(unit), id)
	if bytes.Equal(s[key], unit) {
		return false, nil
	}
	if typeOf(unit) == typeSPS && s[key] != nil {
		maps.DeleteFunc(s, func(_ int, set []byte) bool { return typeOf(set) == typePPS })
	}
	s[key] = bytes.Clone(unit)
	return true, nil
}

// from returns the sets of a kind, and of the kinds after it.
func (s sets) from(kind byte) (units [][]byte) {
	for _, key := range slices.Sorted(maps.Keys(s)) {
		if typeOf(s[key]) >= kind {
			units = append(units, s[key])
		}
	}
	return units
}

// sequenceOf returns the SPS that a keyframe's first slice uses.
func (s sets) sequenceOf(slice []byte) (sps h265.SPS, _ error) {
	const flagsBeforeID = 2
	id, err := bits.ReadGolombUnsigned(slice, new(8*headerBytes+flagsBeforeID))
	pps, at := s[keyOf(typePPS, id)], 8*headerBytes
	if pps == nil {
		return sps, errNoParameterSets
	}
	for range 2 { // its own id, and then its SPS's
		if err == nil {
			id, err = bits.ReadGolombUnsigned(pps, &at)
		}
	}
	if err != nil || id > maxSetID || sps.Unmarshal(s[keyOf(typeSPS, id)]) != nil || s[keyOf(typeVPS, uint32(sps.VPSID))] == nil {
		return sps, errNoParameterSets
	}
	switch {
	case sps.ChromaFormatIdc != chroma420 || max(sps.BitDepthLumaMinus8, sps.BitDepthChromaMinus8) > maxExtraBits:
		return sps, ErrProfile
	case sps.VUI != nil && sps.VUI.FieldSeqFlag:
		return sps, ErrInterlaced
	}
	return sps, nil
}
