package rtmp

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"spillway.example/spillway/internal/ingest/feed"
	"spillway.example/spillway/internal/media/codec/h265"
)

// maxSetID is the highest id of any kind of parameter set.
const maxSetID = 255

// parameterSets are the latest of each kind and id, in the order in which a decoder needs them.
type parameterSets []parameterSet

type parameterSet struct {
	kind byte
	id   uint32
	unit []byte
}

// configure keeps a unit of the sequence header, even one that cannot be read.
func (s *parameterSets) configure(codec feed.Codec, unit []byte) {
	if len(unit) > 0 {
		set, _ := parseSet(codec, unit)
		s.put(set, unit)
	}
}

// update takes the sets in a picture, and reports whether they have changed anything. One that comes within
// a group may be a stray. It only ends the repeats of the set that it replaces, and the reader must judge it.
func (s *parameterSets) update(codec feed.Codec, picture []byte) (changed bool) {
	isEntryPoint := sync.OnceValue(func() bool { return feed.IsEntryPoint(codec, picture) })
	for unit := range feed.Units(picture) {
		set, ok := parseSet(codec, unit)
		switch i, found := s.find(set); {
		case !ok || found && bytes.Equal((*s)[i].unit, unit):
		case isEntryPoint():
			s.put(set, unit)
			changed = true
		case found:
			*s, changed = slices.Delete(*s, i, i+1), true
		}
	}
	return changed
}

func (s *parameterSets) find(set parameterSet) (int, bool) {
	return slices.BinarySearchFunc(*s, set, func(a, b parameterSet) int { return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.id, b.id)) })
}

func (s *parameterSets) put(set parameterSet, unit []byte) {
	i, found := s.find(set)
	if !found {
		*s = slices.Insert(*s, i, set)
	}
	(*s)[i].unit = bytes.Clone(unit)
}

func (s *parameterSets) annexB() (stream []byte) {
	for _, set := range *s {
		stream = append(append(stream, startCode...), set.unit...)
	}
	return stream
}

// parseSet reads the kind and the id of an H.264 or HEVC parameter set.
func parseSet(codec feed.Codec, unit []byte) (set parameterSet, ok bool) {
	if codec == feed.H264 {
		switch set.kind = unit[0] & 0x1f; set.kind {
		case byte(h264.NALUTypeSPS):
			var sps h264.SPS
			ok = sps.Unmarshal(unit) == nil && sps.ID <= maxSetID
			set.id = min(sps.ID, maxSetID)
		case byte(h264.NALUTypePPS):
			id, err := bits.ReadGolombUnsigned(unit, new(8))
			set.id, ok = min(id, maxSetID), err == nil && id <= maxSetID
		}
		return set, ok
	}
	set.kind = unit[0] >> 1
	set.id, ok = h265.SetID(unit)
	return set, ok
}
