package recording

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hls"
)

// Most segments are stored as they are. But a packager that starts again gets some frames for the second time, and so does one whose
// track had stopped. And replays and exports see only the pauses at the ends of files, and only the keyframes at their starts.

// trackState is what a folder knows of one rendition of the publication that it is recording.
type trackState struct {
	givenTo        media.Position // the end of the latest segment, all of whose frames are stored
	givenIn        string         // the rendition's last file at that time
	interval       media.Position // between its last two pictures
	awaitsKeyframe bool           // it has had none since a pause
	wrote          bool           // its last file is this folder's, and not that of an earlier run
	stoppedBefore  bool           // it had stopped when an earlier run ended
	cause          string         // of the latest hole that was noted since its last file
}

// piece is one file's share of a segment.
type piece struct {
	entry          stored
	data           []byte
	interval       media.Position // these two are as in trackState, once it is stored
	awaitsKeyframe bool
}

// storedThrough returns a position at or after the segment's last frame, and before the next one.
func (s stored) storedThrough() media.Position {
	switch {
	case s.lastFrame != 0:
		return s.lastFrame + rounding
	case s.rendition.IsVideo() && hls.IsCutShort(s.name):
		return s.end - cmaf.LastPictureLength + rounding
	}
	return s.end - rounding
}

// nextPiece returns the first piece of a segment that comes after the last one stored, or nil. It reports whether another follows.
func (t trackState) nextPiece(segment *hls.Segment, last stored, settled media.Position) (_ *piece, more bool) {
	all := segment.Frames
	first := slices.IndexFunc(all, func(f hls.Frame) bool { return f.Position >= last.storedThrough() })
	if first < 0 {
		return nil, false
	}
	p, part := &piece{data: segment.Data, interval: t.interval, awaitsKeyframe: t.awaitsKeyframe}, *segment
	count, paused := p.measure(segment, all[first:], settled)
	samples, more := all[first:first+count], first+count < len(all)
	continues := last.name != "" && (first > 0 || segment.AfterPause || segment.Start == t.givenTo && last.name == t.givenIn || segment.Start <= last.end+rounding)
	whole := count == len(all) && (!continues || segment.Start == last.end)
	if !whole {
		part.Name, part.Start, part.Independent = strings.TrimSuffix(segment.Name, ".m4s"), samples[0].Position, samples[0].Key
		if first == 0 {
			part.Start = segment.Start
		}
		if more {
			part.Name, _, _ = strings.Cut(part.Name, "-first") // its run does not end here
			part.End = all[first+count].Position
			part.Idle = max(part.End-samples[count-1].Position-cmaf.LastPictureLength, 0)
		}
		if continues {
			if part.Name += fmt.Sprint("-from", last.end); part.Start-last.end < minSilence {
				part.Start = last.end
			}
		}
		if more {
			part.Name += fmt.Sprint("-until", part.End)
		}
		part.Name, part.End = part.Name+".m4s", max(part.End, part.Start+media.Position(count)*cmaf.MinSampleLength)
		data, _ := segment.Init.Samples(segment.Data, 0, never) // the packager has just made it
		part.Idle, part.Data = min(part.Idle, part.End-part.Start-1), segment.Init.Fit(data[first:first+count], part.Start, part.End)
	}
	p.entry, p.data = entryOf(&part), part.Data
	if p.entry.paused, p.entry.late = paused, part.Start < settled-rounding; !whole {
		p.entry.lastFrame = samples[count-1].Position
	}
	if continues && part.Start != last.end {
		p.entry.after = last.end
	}
	return p, more
}

// measure returns how many of a segment's last frames go into the piece, and whether a pause follows those.
// A piece ends at a pause, before the first keyframe after one, and where the replay has got to.
func (p *piece) measure(segment *hls.Segment, frames []hls.Frame, settled media.Position) (count int, paused bool) {
	length := func(i int) media.Position {
		if i+1 < len(frames) {
			return frames[i+1].Position - frames[i].Position
		}
		return segment.End - frames[i].Position
	}
	for i, f := range frames {
		if i > 0 && (f.Position >= settled-rounding && frames[0].Position < settled-rounding || p.awaitsKeyframe && f.Key) {
			return i, false
		}
		if !segment.Rendition.IsVideo() {
			continue
		}
		usual := cmp.Or(p.interval, length(min(i+1, len(frames)-1)))
		paused = length(i) > min(minPause+2*usual, maxEntry/2)
		if p.interval, p.awaitsKeyframe = length(i), paused || p.awaitsKeyframe && !f.Key; paused {
			return i + 1, true
		}
	}
	return len(frames), false
}

// fromKeyframe returns a segment without the frames before its first keyframe, or nil if it has none.
func fromKeyframe(segment *hls.Segment) *hls.Segment {
	first := slices.IndexFunc(segment.Frames, func(f hls.Frame) bool { return f.Key })
	if segment.Independent {
		return segment
	} else if first < 0 {
		return nil
	}
	part := *segment
	samples, _ := segment.Init.Samples(segment.Data, 0, never) // the packager has just made it
	part.Frames, part.Start, part.Independent, part.AfterPause = segment.Frames[first:], segment.Frames[first].Position, true, false
	part.Name, part.Data = fmt.Sprint(strings.TrimSuffix(segment.Name, ".m4s"), "-from", part.Start, ".m4s"), segment.Init.Fit(samples[first:], part.Start, part.End)
	part.Idle = min(part.Idle, part.End-part.Start-1)
	return &part
}

// Until returns a segment without the frames from a position on, or nil if it has no others.
func Until(segment *hls.Segment, stop media.Position) *hls.Segment {
	count := slices.IndexFunc(segment.Frames, func(f hls.Frame) bool { return f.Position >= stop })
	if count < 0 {
		return segment
	} else if count == 0 {
		return nil
	}
	part := *segment
	samples, _ := segment.Init.Samples(segment.Data, 0, never) // the packager has just made it
	part.Frames, part.End = segment.Frames[:count], max(segment.Frames[count].Position, part.Start+media.Position(count)*cmaf.MinSampleLength)
	name, _, _ := strings.Cut(strings.TrimSuffix(segment.Name, ".m4s"), "-first") // its run does not end here
	part.Name, part.Data = fmt.Sprint(name, "-until", part.End, ".m4s"), segment.Init.Fit(samples[:count], part.Start, part.End)
	if part.Idle = part.End - part.Frames[count-1].Position - cmaf.LastPictureLength; part.Idle < minPause {
		part.Idle = 0
	}
	return &part
}
