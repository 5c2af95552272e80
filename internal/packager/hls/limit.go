package hls

import (
	"slices"

	"spillway.example/spillway/internal/media"
)

// Allowed returns the video renditions that a viewer may have whose token allows so many layers, or all for zero.
// Those that have stopped keep their ranks. While none of the allowed ones runs, the lowest that does stands in.
func (s *Stream) Allowed(layers int) (allowed []Rendition) {
	if layers == 0 {
		return []Rendition{0, 1, 2}
	}
	var tracks []*track
	var ladder []media.Rung
	for r := range Rendition(media.MaxLayers) {
		if t := &s.tracks[r]; t.publication == s.publication.Name && t.init != nil {
			tracks, ladder = append(tracks, t), append(ladder, media.Rung{Pixels: t.init.Width * t.init.Height, Rate: t.window.bitrate().Mean(), Offered: s.layers})
		}
	}
	running, ranks, lowest := s.running(), media.Ranks(ladder), -1
	for i, t := range tracks {
		if ranks[i] < layers {
			allowed = append(allowed, t.rendition)
		}
		if slices.Contains(running, t) && (lowest < 0 || ranks[i] < ranks[lowest]) {
			lowest = i
		}
	}
	if lowest >= 0 && ranks[lowest] >= layers {
		allowed = append(allowed, tracks[lowest].rendition)
	}
	return allowed
}

// Within leaves out the video that is not in some renditions.
func Within(offers []Offer, allowed []Rendition) []Offer {
	return slices.DeleteFunc(slices.Clone(offers), func(o Offer) bool { return o.Rendition.IsVideo() && !slices.Contains(allowed, o.Rendition) })
}
