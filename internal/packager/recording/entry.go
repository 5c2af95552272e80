// Package recording keeps a packager's segments on disk, replays them, and exports them as one MP4.
//
// A stream's folder, DIR/BROADCAST/STREAM, holds immutable segments, and append-only journals with unique names that describe
// them. The recording is the union of what the folder holds, so copies of it can be laid over each other in any order.
// The playlists in the folder are derived from the journals. docs/reference/formats.md describes the format.
package recording

import (
	"hash/crc32"
	"regexp"
	"time"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

var (
	// fileName matches the names of segments and initialisation sections, none of which leads out of the folder.
	fileName = regexp.MustCompile(`^\w[\w.-]*\.(m4s|mp4)$`)
	// ownFile matches the media that a packager writes. Any other file in a folder, such as an export, is the operator's.
	ownFile = regexp.MustCompile(`^(init-(\w+-){0,2}[0-9a-f]+\.mp4|(video\d|opus|aac)-.+\.m4s)$`)
)

// stored describes one segment.
type stored struct {
	name, init  string
	made        string // the kind, if a replay or an export makes it and does not take a file as it is
	start, end  media.Position
	after       media.Position // the end of the segment that it continues, if a pause lies between them
	lastFrame   media.Position // where its sender put that, if the end does not show it
	idle, ahead media.Position // as in hls.Segment
	bytes       int
	publication media.PublicationName
	checksum    uint32 // zero if the entry has none
	rendition   hls.Rendition
	independent bool
	paused      bool // its idle time is a pause, and not just a low frame rate
	late        bool // it came when the replay had passed its place, so only exports have it
}

func entryOf(segment *hls.Segment) stored {
	return stored{
		name: segment.Name, init: segment.Init.Name, rendition: segment.Rendition, publication: segment.Publication,
		start: segment.Start, end: segment.End, bytes: len(segment.Data), independent: segment.Independent, idle: segment.Idle, ahead: segment.Ahead,
		checksum: crc32.ChecksumIEEE(segment.Data),
	}
}

func (s stored) isValid() bool {
	return s.bytes > 0 && s.end > s.start && s.rendition < hls.Renditions && fileName.MatchString(s.name) && fileName.MatchString(s.init)
}

// isFiller reports whether the segment only takes the place of frames that are not there.
func (s stored) isFiller() bool { return s.made == silenceKind || s.made == stillKind }

// framesEnd returns where the segment's last frame would end if it were not held until the next one.
func (s stored) framesEnd() media.Position { return min(s.end-s.idle, s.start+maxEntry) }

// pausesAt returns how far the segment has pictures at their usual pace.
func (s stored) pausesAt() media.Position {
	if s.paused {
		return s.framesEnd()
	}
	return s.end
}

// timeOf returns the time of day of a position in the segment.
func (s stored) timeOf(position media.Position) time.Time { return hls.Time(position - s.ahead) }

// follows reports whether the segment's first frame is the next after the other's last. Another packager may have stopped later for an order.
func (s stored) follows(previous stored) bool {
	return s.publication == previous.publication &&
		(s.start-rounding <= previous.end && previous.end <= s.start+rounding || s.after == previous.end || s.independent && s.after != 0 && s.after < previous.end)
}

// cutAt returns the segment with only those frames that begin before a position.
func (s stored) cutAt(end media.Position) stored {
	s.idle, s.end, s.made = max(end-s.framesEnd(), 0), end, cutKind
	return s
}

// lastOf returns the last of some segments, or one without a name.
func lastOf(segments []stored) (last stored) {
	if len(segments) > 0 {
		last = segments[len(segments)-1]
	}
	return last
}

// keyframeOf returns the index of the segment that begins another's group of pictures.
func keyframeOf(segments []stored, i int) int {
	for i > 0 && !segments[i].independent {
		i--
	}
	return i
}
