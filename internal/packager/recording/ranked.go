package recording

import (
	"cmp"
	"slices"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

// Ranked returns the recording for a viewer whose token limits its layer. Video rendition n is then
// each take's nth lowest layer, where it is otherwise the one that the take's sender listed in that place.
func (r *Recording) Ranked() (*Recording, error) {
	ranked := *r
	ranked.slots = map[*take][]hls.Rendition{}
	for i := range r.takes {
		t := &r.takes[i]
		var slots []hls.Rendition
		var ladder []media.Rung
		expired := 0
		for slot, own := range r.playable(t) {
			if !hls.Rendition(slot).IsVideo() {
				continue
			}
			if len(own) == 0 {
				if r.expiry.Takes[t.publication].Kept[slot] != 0 {
					expired++
				}
				continue
			}
			init, err := r.readInit(own[0])
			if err != nil {
				return nil, err
			}
			slots, ladder = append(slots, hls.Rendition(slot)), append(ladder, media.Rung{Pixels: init.Width * init.Height, Rate: bitrateOf(own).Mean()})
		}
		ranks := media.Ranks(ladder)
		ordered := slices.SortedFunc(slices.Values(slots), func(a, b hls.Rendition) int {
			return cmp.Compare(ranks[slices.Index(slots, a)], ranks[slices.Index(slots, b)])
		})
		if len(ordered) > 0 { // a layer that has expired may have been below all others, and the lowest takes its rank
			ranked.slots[t] = append(slices.Repeat(ordered[:1], expired), ordered...)
		}
	}
	return &ranked, nil
}

// suppliers returns the order in which a take's layers supply a video rendition's pictures.
func (r *Recording) suppliers(t *take, rendition hls.Rendition) (order []hls.Rendition) {
	slots := r.slots[t]
	if len(slots) == 0 {
		return preferences[rendition]
	}
	for _, rank := range preferences[rendition] {
		if int(rank) < len(slots) && !slices.Contains(order, slots[rank]) {
			order = append(order, slots[rank])
		}
	}
	return order
}

// offered returns the segments that describe a rendition. Of a ranked recording's video, they are those of the first take that has such a layer.
func (r *Recording) offered(rendition hls.Rendition) []stored {
	if r.slots == nil || !rendition.IsVideo() {
		return r.segments(rendition)
	}
	for i := range r.takes {
		if t := &r.takes[i]; int(rendition) < len(r.slots[t]) && slices.Index(r.slots[t], r.slots[t][rendition]) == int(rendition) {
			return r.playable(t)[r.slots[t][rendition]]
		}
	}
	return nil
}
