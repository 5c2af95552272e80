package hls

import "slices"

// Chromium's own player begins a fixed number of segments before a live playlist's end, and fails if there is no keyframe.
// So its index names playlists that stay as many segments behind the newest as it takes to put one there. That number
// holds for as long as the player runs, so its playlists never go back, and a cache needs only a few copies of them.

const (
	// nativeStart is how many whole segments before the end that player begins.
	nativeStart = 3
	// MaxBehind is the most segments that a playlist can stay behind. It keeps a keyframe in such a playlist.
	MaxBehind = keptSegments - listedSegments - 1
)

// BehindForKeyframe returns how many segments a muxed playlist must now stay behind for Chromium's own player to begin at a keyframe.
// It is zero if no number would do.
func (s *Stream) BehindForKeyframe(r, audio Rendition) int {
	w := s.muxed(s.sinceBreak(r), audio).video
	for behind := range MaxBehind + 1 {
		listed := w.behind(behind).listed()
		if len(listed) > 0 && listed[max(len(listed)-1-nativeStart, 0)].Independent {
			return behind
		}
	}
	return 0
}

// HasLongGroups reports whether a layer has lately had a segment without a keyframe.
func (s *Stream) HasLongGroups(layer Rendition) bool {
	return slices.ContainsFunc(s.sinceBreak(layer), func(segment *Segment) bool { return !segment.Independent })
}

// HasEnoughForChromium reports whether a muxed playlist that stays some segments behind has as many in a row as that player needs to begin, or will get no more.
func (s *Stream) HasEnoughForChromium(r, audio Rendition, behind int) bool {
	return !s.Live() || len(s.muxed(s.sinceBreak(r), audio).video.behind(behind).listed()) > nativeStart
}

// sinceBreak returns a rendition's segments since the sender began or paused. Without sound, a pause is taken for a picture that stands still.
func (s *Stream) sinceBreak(r Rendition) window {
	w, hasSound := s.windowOf(r, s.Lineage(r)), s.tracks[Opus].publication == s.publication.Name
	for len(w) > 0 && (w[0].Publication != s.publication.Name || hasSound && w[0].Start < s.steadyFrom-slotLength) {
		w = w[1:]
	}
	return w
}

// behind leaves out the newest segments, as far as the rest can be played.
func (w window) behind(segments int) window {
	for ; segments > 0 && len(w) > 0 && w[:len(w)-1].playable(); segments-- {
		w = w[:len(w)-1]
	}
	return w
}

// Behind returns what the stream must have for a playlist that stays some segments behind to hold the target.
func (t Target) Behind(segments int) Target {
	if segments == 0 || t == (Target{}) {
		return t
	}
	return Target{t.Number + int64(segments), -1}
}
