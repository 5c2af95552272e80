package media

import (
	"cmp"
	"slices"
)

// Sizes that differ by under one part in sameSize count as one, since encoders and conversions round a picture's sides differently.
const sameSize = 16

// Rung describes one video layer of a publication, whether or not it is being sent at the moment.
type Rung struct {
	Codec        Codec
	Pixels, Rate int
	// Offered is how many layers the sender has in this codec, or zero if that is not known.
	Offered int
}

// Ranks returns each layer's place in the whole publication, from 0. A token's max_layer allows the layers up to that place.
//
// A layer is no lower than it is among those of its codec, where any that have not been seen are taken to be below it.
// Nor is it lower than its size is among all codecs. Of more than MaxLayers sizes, the lowest, the middle and the highest count.
func Ranks(ladder []Rung) []int {
	var sizes []int // the most pixels that count as each
	for _, rung := range slices.SortedFunc(slices.Values(ladder), func(a, b Rung) int { return cmp.Compare(a.Pixels, b.Pixels) }) {
		if len(sizes) == 0 || rung.Pixels > sizes[len(sizes)-1] {
			sizes = append(sizes, rung.Pixels+rung.Pixels/sameSize)
		}
	}
	if len(sizes) > MaxLayers {
		sizes = []int{sizes[0], sizes[len(sizes)/2], sizes[len(sizes)-1]}
	}
	ranks := make([]int, len(ladder))
	for i, rung := range ladder {
		seen, below := 0, 0
		for j, other := range ladder {
			if other.Codec != rung.Codec {
				continue
			}
			if seen++; cmp.Or(cmp.Compare(other.Pixels, rung.Pixels), cmp.Compare(other.Rate, rung.Rate), cmp.Compare(j, i)) < 0 {
				below++
			}
		}
		bySize, _ := slices.BinarySearch(sizes, rung.Pixels)
		ranks[i] = min(max(below+max(rung.Offered-seen, 0), bySize), MaxLayers-1)
	}
	return ranks
}
