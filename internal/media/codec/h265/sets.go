package h265

import (
	"bytes"
	"errors"
	"maps"
	"slices"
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
	switch typeOf(unit) {
	case typeVPS:
		id, ok = uint32(unit[headerBytes]>>4), true
	case typeSPS:
		var sequence Sequence
		sequence, ok = ReadSequence(unit)
		id = sequence.id
	case typePPS:
		var set pictureSet
		set, ok = readPictureSet(unit)
		id = set.id
	}
	return min(id, maxSetID), ok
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
func (s sets) sequenceOf(slice []byte) (Sequence, error) {
	set, hasPPS := readPictureSet(s[keyOf(typePPS, min(openSlice(slice).setID, maxSetID+1))])
	sequence, hasSPS := ReadSequence(s[keyOf(typeSPS, set.sequenceID)])
	switch {
	case !hasPPS || !hasSPS || s[keyOf(typeVPS, sequence.videoID)] == nil:
		return sequence, errNoParameterSets
	case sequence.chroma != chroma420 || max(sequence.extraLumaBits, sequence.extraChromaBits) > maxExtraBits:
		return sequence, ErrProfile
	case sequence.Fields:
		return sequence, ErrInterlaced
	}
	return sequence, nil
}
