package h264

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"spillway.example/spillway/internal/media"
)

var errSetsTooLarge = fmt.Errorf("h264: the parameter sets take more than %d bytes", media.MaxPayload)

// parameterSets are a track's, by id. A value never changes, so those of a bad frame are easily left out.
type parameterSets struct {
	sequences map[uint32]keptSequence
	pictures  map[uint32]keptPicture
	unsent    bool // they have changed since they last led a frame
}

type keptSequence struct {
	sequenceSet
	unit []byte
}

type keptPicture struct {
	sequenceID uint32
	unit       []byte
}

// with returns the sets after an SPS or a PPS, or as they were if that is malformed.
func (s parameterSets) with(unit []byte) (parameterSets, error) {
	if len(unit) > media.MaxPayload {
		return s, errSetsTooLarge
	}
	if unit[0]&forbiddenBit != 0 {
		return s, errMalformed
	}
	if unit[0]&typeMask == typeSPS {
		set, err := parseSequenceSet(unit)
		if err == nil && !bytes.Equal(s.sequences[set.id].unit, unit) {
			s.sequences, s.unsent = maps.Clone(s.sequences), true
			s.sequences[set.id] = keptSequence{set, bytes.Clone(unit)}
		}
		return s, err
	}
	id, sequenceID, err := parsePictureSet(unit)
	if err == nil && !bytes.Equal(s.pictures[id].unit, unit) {
		s.pictures, s.unsent = maps.Clone(s.pictures), true
		s.pictures[id] = keptPicture{sequenceID, bytes.Clone(unit)}
	}
	return s, err
}

func (s parameterSets) sequenceOf(pictureSetID uint32) (keptSequence, bool) {
	picture, hasPicture := s.pictures[pictureSetID]
	sequence, hasSequence := s.sequences[picture.sequenceID]
	return sequence, hasPicture && hasSequence
}

func (s parameterSets) knows(pictureSetID uint32) bool {
	_, known := s.sequenceOf(pictureSetID)
	return known
}

// idSet is a set of picture sets.
type idSet [(maxPictureID + 1) / 64]uint64

func (s *idSet) add(id uint32)      { s[id/64] |= 1 << (id % 64) }
func (s *idSet) remove(id uint32)   { s[id/64] &^= 1 << (id % 64) }
func (s *idSet) has(id uint32) bool { return s[id/64]&(1<<(id%64)) != 0 }

func (s *idSet) covers(other idSet) bool {
	for i := range s {
		if other[i]&^s[i] != 0 {
			return false
		}
	}
	return true
}

func (s *idSet) meets(other idSet) bool {
	for i := range s {
		if other[i]&s[i] != 0 {
			return true
		}
	}
	return false
}

// namedSets returns the picture sets that a frame's slices use.
func namedSets(units [][]byte) (named idSet, err error) {
	for _, unit := range units {
		if isSlice(unit[0] & typeMask) {
			header, err := parseSliceHeader(unit)
			if err != nil {
				return named, err
			}
			named.add(header.pictureSetID)
		}
	}
	return named, nil
}

// unitsOf returns a sequence set and those of its picture sets that are named, with
// as many others as fit in one payload, since later frames may name any of them. Strays are not among those others.
func (s parameterSets) unitsOf(sequence keptSequence, named, strays idSet) (units [][]byte, chosen idSet, err error) {
	units, chosen = [][]byte{sequence.unit}, named
	ids := slices.DeleteFunc(slices.Sorted(maps.Keys(s.pictures)), func(id uint32) bool { return s.pictures[id].sequenceID != sequence.id })
	room := media.MaxPayload - aggregateSize(units)
	for _, id := range ids {
		if named.has(id) {
			room -= aggregateLength + len(s.pictures[id].unit)
		}
	}
	if room < 0 {
		return nil, idSet{}, errSetsTooLarge
	}
	for _, id := range ids {
		if size := aggregateLength + len(s.pictures[id].unit); !chosen.has(id) && !strays.has(id) && size <= room {
			chosen.add(id)
			room -= size
		}
		if chosen.has(id) {
			units = append(units, s.pictures[id].unit)
		}
	}
	return units, chosen, nil
}
