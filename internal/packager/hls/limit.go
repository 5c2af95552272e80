package hls

import (
	"cmp"
	"slices"

	"spillway.example/spillway/internal/media"
)

// OtherSizes has the pixels of each of a publication's layers in the codecs that are not packaged, by track. The rest are zero.
type OtherSizes [media.VideoTracks]int

// Or fills in the sizes that it lacks.
func (o OtherSizes) Or(more OtherSizes) OtherSizes {
	for i := range o {
		o[i] = cmp.Or(o[i], more[i])
	}
	return o
}

// Ranks is media.Ranks for the packaged layers, whose rungs have no codec.
func (o OtherSizes) Ranks(own []media.Rung) []int {
	ladder := slices.Clone(own)
	for _, pixels := range o {
		if pixels != 0 {
			ladder = append(ladder, media.Rung{Codec: media.CodecLimit, Pixels: pixels})
		}
	}
	return media.Ranks(ladder)[:len(own)]
}

// Bars reports whether there are packaged layers, and other codecs have all the sizes that a limit allows. The rungs must not say what was offered.
func (o OtherSizes) Bars(own []media.Rung, layers int) bool {
	return layers > 0 && len(own) > 0 && slices.Min(o.Ranks(own)) >= layers
}

// NoteOtherSizes says what is known of the publication of the frame that was added last.
func (s *Stream) NoteOtherSizes(sizes OtherSizes) { s.others = sizes.Or(s.others) }

// ladder returns the publication's video, also what has stopped.
func (s *Stream) ladder() (tracks []*track, ladder []media.Rung) {
	for r := range Rendition(media.MaxLayers) {
		if t := &s.tracks[r]; t.publication == s.publication.Name && t.init != nil {
			tracks, ladder = append(tracks, t), append(ladder, media.Rung{Pixels: t.init.Width * t.init.Height, Rate: t.window.bitrate().Mean()})
		}
	}
	return tracks, ladder
}

// Bars reports whether a limit leaves a viewer none of the video, although every packaged layer has been seen.
func (s *Stream) Bars(layers int) bool {
	_, ladder := s.ladder()
	return len(ladder) >= s.layers && s.others.Bars(ladder, layers)
}

// Allowed returns the video renditions that a viewer may have whose token allows so many layers, or all for zero.
// Those that have stopped keep their ranks. While none of the allowed ones runs, the lowest that does stands in, but never for another codec's.
func (s *Stream) Allowed(layers int) (allowed []Rendition) {
	if layers == 0 {
		return []Rendition{0, 1, 2}
	}
	tracks, ladder := s.ladder()
	if s.others.Bars(ladder, layers) {
		return nil
	}
	for i := range ladder {
		ladder[i].Offered = s.layers
	}
	running, ranks, lowest := s.running(), s.others.Ranks(ladder), -1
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
