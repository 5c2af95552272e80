package media

import (
	"math/bits"
	"strings"
)

// Newer reports whether the codec came after release 0.7.1.
func (c Codec) Newer() bool { return c > Opus }

// Codecs is a set of codecs. Bit n stands for Codec n.
type Codecs uint8

// CodecsOf returns the set of some codecs.
func CodecsOf(codecs ...Codec) (set Codecs) {
	for _, codec := range codecs {
		set |= 1 << codec
	}
	return set
}

// Has reports whether the codec is in the set.
func (s Codecs) Has(codec Codec) bool { return s&(1<<codec) != 0 }

// Len returns the number of codecs in the set.
func (s Codecs) Len() int { return bits.OnesCount8(uint8(s)) }

// String lists the codecs' names.
func (s Codecs) String() string {
	var names []string
	for ; s != 0; s &^= CodecsOf(s.First()) {
		names = append(names, s.First().String())
	}
	return strings.Join(names, " and ")
}

// First returns the codec that the most clients play, which is the lowest. The set must not be empty.
func (s Codecs) First() Codec { return Codec(bits.TrailingZeros8(uint8(s))) }

// InFirstLadder reports whether a frame is audio, or of the ladder that stands for its stream where only one can be had.
// A sender has that ladder in its first slots.
func (f *Frame) InFirstLadder() bool {
	return f.Track == Audio || f.Track < MaxLayers && (f.Codecs == 0 || f.Codec == f.Codecs.First())
}

// FitsStream reports whether one stream can have layers in all these codecs, which are given once for each layer.
func FitsStream(layers []Codec) bool {
	counts := map[Codec]int{}
	for _, codec := range layers {
		if counts[codec]++; counts[codec] > MaxLayers {
			return false
		}
	}
	return len(layers) <= VideoTracks
}
