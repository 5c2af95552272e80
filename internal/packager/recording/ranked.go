package recording

import (
	"cmp"
	"slices"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

// noteOtherSizes says in a take's journal what a segment is the first to know of the layers that are not recorded.
func (f *folder) noteOtherSizes(segment *hls.Segment) error {
	var known hls.OtherSizes
	if t := f.contents.find(segment.Publication); t != nil {
		known = t.others
	}
	if known.Or(segment.Others) == known {
		return nil
	}
	return f.write(segment.Publication, segment.Start-segment.Ahead, journalLine{Others: segment.Others})
}

// Ranked returns the recording for a viewer whose token allows so many layers. Video rendition n is then each take's highest
// layer up to that rank, where it is otherwise the one that the take's sender listed in that place.
// A take has no video if its sender had the allowed sizes only in another codec.
func (r *Recording) Ranked(layers int) (*Recording, error) {
	takes, slots := slices.Clone(r.takes), map[*take][]hls.Rendition{}
	for i := range takes {
		t := &takes[i]
		own, ladder, expired, err := r.ladderOf(t)
		if err != nil {
			return nil, err
		}
		if t.others.Bars(ladder, layers+expired) {
			clear(t.segments[:media.MaxLayers])
		} else if len(own) > 0 {
			slots[t] = byRank(own, t.others.Ranks(ladder), expired)
		}
	}
	ranked := recordingOf(r.place, takes, r.absent, r.expiry).Between(r.from, r.to)
	ranked.withoutStills, ranked.slots = r.withoutStills, slots
	return ranked, nil
}

// ladderOf describes the layers of a take that can be played, and counts those that have expired.
func (r *Recording) ladderOf(t *take) (slots []hls.Rendition, ladder []media.Rung, expired int, _ error) {
	playable := r.playable(t)
	for slot, own := range playable[:media.MaxLayers] {
		if len(own) == 0 {
			if r.expiry.Takes[t.publication].Kept[slot] != 0 {
				expired++
			}
			continue
		}
		init, err := r.readInit(own[0])
		if err != nil {
			return nil, nil, 0, err
		}
		slots, ladder = append(slots, hls.Rendition(slot)), append(ladder, media.Rung{Pixels: init.Width * init.Height, Rate: bitrateOf(own).Mean()})
	}
	return slots, ladder, expired, nil
}

// byRank returns some layers in order, each at its rank or later. One also fills the ranks up to the next, and the lowest those below it.
// A layer that has expired may have been below all others.
func byRank(slots []hls.Rendition, ranks []int, expired int) (ordered []hls.Rendition) {
	rankOf := func(slot hls.Rendition) int { return ranks[slices.Index(slots, slot)] }
	for below, slot := range slices.SortedFunc(slices.Values(slots), func(a, b hls.Rendition) int { return cmp.Compare(rankOf(a), rankOf(b)) }) {
		filler := slot
		if below > 0 {
			filler = ordered[len(ordered)-1]
		}
		for len(ordered) < max(rankOf(slot), below+expired) {
			ordered = append(ordered, filler)
		}
		ordered = append(ordered, slot)
	}
	return ordered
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
