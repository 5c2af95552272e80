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
	rest := *segment
	rest.Name = fmt.Sprintf("%s-from%d.m4s", strings.TrimSuffix(s.name, ".m4s"), reached)
	rest.Start, rest.End = reached, max(s.end, reached+media.Position(len(samples))*cmaf.MinSampleLength)
	rest.Independent, rest.Data = samples[0].Key(), segment.Init.Fit(samples, rest.Start, rest.End)
	return &rest, overlap{s.end, rest.Name, true}
}
