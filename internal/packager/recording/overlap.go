package recording

import (
	"fmt"
	"strings"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hls"
)

// rounding is more than a position changes by being stored in a segment, and less than any two frames lie apart.
const rounding = media.Second / 2000

// overlap describes a segment that the recording had in part or in whole. The next one continues the playlist, though their times need not meet.
type overlap struct {
	end      media.Position
	storedIn string // the playlist's last segment once all its frames were stored
	hadNews  bool   // so all frames of the next are new
}

// unstored returns what the recording lacks of a segment, or nil if that is nothing.
//
// A packager that starts again gets the stream from its latest keyframe, and so some frames for the second time.
// The rest of such a segment begins exactly where the playlist ends, since it may depend on the frames before.
func (f *folder) unstored(segment *hls.Segment) (*hls.Segment, overlap) {
	r, s := segment.Rendition, entryOf(segment)
	last, reached := f.playlists[r].last, f.reached[source{r, s.publication}]
	resumes := f.overlaps[r].end == s.start && f.overlaps[r].storedIn == last.name && last.publication == s.publication
	if s.start >= s.end || s.start == reached || s.start > reached && !resumes {
		return segment, overlap{}
	}
	from := reached - rounding
	if r.IsVideo() && last.publication == s.publication && hls.IsCutShort(last.name) {
		from = reached - cmaf.LastPictureLength + rounding
	}
	if resumes && f.overlaps[r].hadNews {
		from = s.start - rounding
	}
	samples, _ := segment.Init.Samples(segment.Data, from, s.end) // the packager has just made it
	if len(samples) == 0 {
		return nil, overlap{s.end, last.name, false}
	}
	afterPause := samples[0].Position-reached > hls.MinLayerPause
	if afterPause && samples[0].Key() {
		reached = samples[0].Position
	}
	rest := *segment
	rest.Name = fmt.Sprintf("%s-from%d.m4s", strings.TrimSuffix(s.name, ".m4s"), reached)
	rest.Start, rest.End = reached, max(s.end, reached+media.Position(len(samples))*cmaf.MinSampleLength)
	rest.Independent, rest.Data = samples[0].Key(), segment.Init.Fit(samples, rest.Start, rest.End)
	if rest.Resumes <= max(samples[0].Position+rounding, reached+cmaf.LastPictureLength) { // Fit may have moved a picture across it
		rest.Resumes = 0
	}
	if afterPause && !rest.Independent { // its first picture is held through the pause, which only a segment's last may be
		if len(samples) > 1 {
			rest.Resumes = samples[1].Position
		} else {
			rest.Idle = rest.End - rest.Start - cmaf.LastPictureLength
		}
	}
	return &rest, overlap{s.end, rest.Name, true}
}

// untilResumed returns the part of a segment before its pictures go on after a pause, or else all of it.
// Replays and exports see only the pauses at the ends of segments, and only the keyframes at their starts.
func untilResumed(segment *hls.Segment) *hls.Segment {
	if segment.Resumes <= segment.Start+2*rounding {
		return segment
	}
	samples, _ := segment.Init.Samples(segment.Data, 0, segment.Resumes-rounding) // the packager has just made it
	head := *segment
	name, _, _ := strings.Cut(strings.TrimSuffix(segment.Name, ".m4s"), "-first") // its run does not end here
	head.Name, head.End = fmt.Sprintf("%s-until%d.m4s", name, segment.Resumes), segment.Resumes
	head.Idle, head.Data = max(head.End-samples[len(samples)-1].Position-cmaf.LastPictureLength, 0), segment.Init.Fragment(samples, head.End)
	return &head
}
