// Package hls cuts a stream into segments and parts, and writes its playlists (RFC 8216 and its low-latency extension). It does no I/O.
//
// Any two packagers give the same bytes for the same name, and the same number to the same
// segment. That holds because names, numbers and bytes are computed only from what the origin put into the frames, and
// because a packager makes a segment only if it has had every frame that the segment's boundaries depend on.
// They confer only on which publication follows which: see Lineage. journal/packager.md and journal/hls-lineages.md explain the design.
package hls

import (
	"strings"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
)

const (
	// slotLength divides the timeline. One segment of each rendition begins in each slot.
	slotLength = 2 * media.Second
	// targetDuration bounds a segment, which ends before the slot after its own does.
	targetDuration = 2 * slotLength
	// MaxSegmentLength is the longest time in which one segment has frames.
	MaxSegmentLength = targetDuration
	// partHoldBack is how far behind the newest part a player stays. HLS recommends three times the target or more.
	partHoldBack = 150 * media.Second / 100
)

func slotOf(position media.Position) int64 { return int64(position / slotLength) }

// Rendition is one of a stream's tracks, or the packager's own AAC copy of its audio.
type Rendition uint8

// The audio renditions. Those below them are the video layers, by their media.TrackID.
const (
	Opus = Rendition(media.MaxLayers) + iota
	AAC
	// Renditions is how many there are.
	Renditions
)

var renditionNames = [Renditions]string{"video0", "video1", "video2", "opus", "aac"}

func (r Rendition) String() string { return renditionNames[r] }

// RenditionOfTrack returns the rendition that holds a track's own frames.
func RenditionOfTrack(track media.TrackID) Rendition {
	if track == media.Audio {
		return Opus
	}
	return Rendition(track)
}

// Playlist returns the file name of the rendition's playlist.
func (r Rendition) Playlist() string { return r.String() + ".m3u8" }

// IsVideo reports whether the rendition is a video layer.
func (r Rendition) IsVideo() bool { return r < Opus }

// RenditionOf returns the rendition whose playlist has the given file name.
func RenditionOf(playlist string) (Rendition, bool) {
	for r := range Renditions {
		if r.Playlist() == playlist {
			return r, true
		}
	}
	return 0, false
}

// Segment is a run of one rendition's samples. It never changes once it is closed.
type Segment struct {
	Rendition   Rendition
	Publication media.PublicationName
	Name        string
	Start, End  media.Position
	Independent bool       // it begins with a keyframe
	Init        *cmaf.Init // nil for a gap, which takes the number of a slot that had no frame
	Data        []byte     // nil until it is closed
	// Idle is how much longer than usual its last sample lasts, because the next one came late.
	Idle media.Position
	// AfterPause says that it begins a run, and that only its sender's own pause lies before it.
	AfterPause bool
	// Frames describes its samples.
	Frames []Frame
	// Settled, unless it is zero, is a position before which no later segment of its publication has new frames. See Stream.Settle.
	Settled media.Position
	// Ahead is how far its positions lie ahead of the time of day. It is zero while they are about right.
	Ahead media.Position
	// Lead is the most by which its publication places a picture later than another sender's may have.
	Lead media.Position
	// Others describes its publication, as far as that was known when it closed.
	Others OtherSizes

	ordinal  int64 // of the publication, and so its discontinuity sequence number
	number   int64 // its media sequence number
	parts    []part
	cutShort bool // its run ended, so another packager may have more of its last part
}

// Frame is a sample without its bytes.
type Frame struct {
	Position media.Position
	Key      bool
}

func (s *Segment) isGap() bool { return s.Init == nil }

// firmParts returns the parts that a live playlist lists while this is its last segment. A player that
// got a part which was cut short could go on to the next part at another packager, and so miss frames.
func (s *Segment) firmParts() []part {
	if s.cutShort {
		return s.parts[:len(s.parts)-1]
	}
	return s.parts
}

const partPrefix = "part-"

// IsPart reports whether a file name is that of a part. Parts are never recorded.
func IsPart(name string) bool { return strings.HasPrefix(name, partPrefix) }

// IsCutShort reports whether a segment's name says that its run ended in it.
func IsCutShort(name string) bool { return strings.Contains(name, "-first") }

// part is a piece of a segment that can be fetched before the segment is closed.
type part struct {
	name        string
	length      media.Position // as playlists state it
	independent bool
	data        []byte
}
