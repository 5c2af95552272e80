package hls

import (
	"slices"

	"spillway.example/spillway/internal/media"
)

const (
	// listedSegments makes a playlist longer than the three target durations that HLS requires.
	listedSegments = 9
	// keptSegments lets a player fetch what a playlist has named for as long again.
	keptSegments = 2 * listedSegments
	// segmentsWithParts is how many of the newest segments have their parts listed.
	segmentsWithParts = 4
)

// window is the newest segments of one rendition. Their numbers are consecutive.
type window []*Segment

func (w window) last() *Segment { return w[len(w)-1] }

// add appends a segment that has just begun, after a gap for each number that it skips. The previous sample lay at the given position.
// If the segment cannot continue the list, the window starts again with it.
func (w *window) add(segment *Segment, previous media.Position) {
	if len(*w) > 0 && !w.continuesWith(segment) {
		*w = nil
	}
	for len(*w) > 0 && w.last().number+1 < segment.number {
		number, ordinal := w.last().number+1, w.last().ordinal
		*w = append(*w, &Segment{Start: max(media.Position(number-ordinal)*slotLength, previous+1), ordinal: ordinal, number: number})
	}
	*w = append(*w, segment)
	*w = slices.Delete(*w, 0, max(len(*w)-keptSegments, 0))
}

// continuesWith reports whether gaps and one discontinuity at most lead to the segment's numbers.
func (w window) continuesWith(segment *Segment) bool {
	numbers, ordinals := segment.number-w.last().number, segment.ordinal-w.last().ordinal
	if segment.Publication != w.last().Publication {
		ordinals--
	}
	return ordinals == 0 && numbers > 0 && numbers < listedSegments && segment.Start > w.last().Start
}

// listed returns the segments that a playlist names. It begins with a keyframe, so that no decoder gets a frame without its chain.
func (w window) listed() window {
	first := len(w)
	for i, segment := range slices.Backward(w) {
		if segment.Independent {
			if first = i; len(w)-i >= listedSegments {
				break
			}
		}
	}
	return w[first:]
}

// from returns the segments with the given number or a higher one.
func (w window) from(number int64) window {
	if len(w) == 0 {
		return nil
	}
	return w[min(max(number-w[0].number, 0), int64(len(w))):]
}

// playable reports whether a playlist would have a whole segment, and enough for a player to stay behind the newest part.
func (w window) playable() bool {
	listed := w.listed()
	return len(listed) > 1 && listed.length() >= partHoldBack
}

// length returns how much of the timeline the window covers.
func (w window) length() media.Position {
	if len(w) == 0 {
		return 0
	}
	return w.last().End - w[0].Start
}

// has reports whether a part is in the window, or a later one. A part of -1 stands for the whole segment, which is listed once the next has begun.
func (w window) has(number int64, part int) bool {
	last := w.last()
	switch {
	case number >= last.number:
		return number == last.number && part >= 0 && part < len(last.firmParts())
	case number == last.number-1 && len(w) > 1:
		return part < len(w[len(w)-2].parts) || len(last.firmParts()) > 0
	}
	return true
}

// entries describes the window for a playlist. Each segment lasts until the next begins, so the playlist's time is the timeline's in every rendition.
func (w window) entries() []Entry {
	entries := make([]Entry, len(w))
	for i, segment := range w {
		entry := &entries[i]
		entry.Start, entry.Discontinuity = segment.Start, i > 0 && segment.ordinal != w[i-1].ordinal
		if !segment.isGap() {
			entry.Name, entry.Init = segment.Name, segment.Init.Name
		}
		if entry.open = i == len(w)-1; !entry.open {
			entry.Length = w[i+1].Start - segment.Start
		}
		if entry.open {
			entry.parts = segment.firmParts()
		} else if len(w)-i <= segmentsWithParts {
			entry.parts = segment.parts
		}
	}
	return entries
}

// file returns the initialisation section, segment or part of the given name, or nil.
func (w window) file(name string) []byte {
	for _, segment := range slices.Backward(w) {
		if segment.isGap() {
			continue
		}
		if name == segment.Name {
			return segment.Data
		}
		if name == segment.Init.Name {
			return segment.Init.Data
		}
		for _, part := range segment.parts {
			if name == part.name {
				return part.data
			}
		}
	}
	return nil
}

func (w window) bitrate() (meter Bitrate) {
	for _, segment := range w {
		if segment.Data != nil {
			meter.Add(len(segment.Data), segment.End-segment.Start)
		}
	}
	return meter
}

// frameRate returns the most frames a second that a whole segment has.
func (w window) frameRate() (most float64) {
	for _, segment := range w {
		if segment.Data != nil {
			most = max(most, FrameRate(len(segment.Frames), segment.End-segment.Start))
		}
	}
	return most
}

// independent reports whether the sender makes a keyframe in every slot, and so begins every segment with one.
func (w window) independent() bool {
	const jitter = slotLength / 100
	return !slices.ContainsFunc(w, func(s *Segment) bool {
		return !s.isGap() && (!s.Independent || s.Rendition.IsVideo() && s.End-s.Start > slotLength+jitter && !slices.ContainsFunc(s.Frames[1:], func(f Frame) bool { return f.Key }))
	})
}
