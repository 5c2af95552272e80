// Package recording keeps a packager's segments on disk, reads them back, and exports them as one MP4.
//
// A stream's folder, DIR/BROADCAST/STREAM, holds its segments and one playlist for each rendition. A playlist
// is plain HLS, with a comment before each segment that holds what HLS has no tag for. docs/watch/recording.md describes the format.
package recording

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

const (
	// Version is that of the format. Every later release must still read it.
	Version = 1

	versionTag    = "#SPILLWAY-RECORDING:"
	segmentTag    = "#SPILLWAY-SEGMENT:"
	segmentFields = "take=%d,publication=%d,start=%d,end=%d,bytes=%d,key=%t"
	timingFields  = ",idle=%d,ahead=%d,late=%t" // they follow the others, except in recordings of release 0.7.0
	mapTag        = `#EXT-X-MAP:URI=`
	indexName     = "index.m3u8"

	// maxEntryBytes is more than the lines of any one segment take.
	maxEntryBytes = 500
)

// fileName matches the names of segments and initialisation sections, none of which leads out of the folder.
var fileName = regexp.MustCompile(`^\w[\w.-]*\.(m4s|mp4)$`)

// stored is one segment that a stored playlist names.
type stored struct {
	name, init  string
	take        int // it rises with each change of sender and each long break, in all renditions alike
	publication media.PublicationName
	start, end  media.Position
	bytes       int
	checksum    uint32 // zero if the entry has none
	independent bool
	idle, ahead media.Position // as in hls.Segment
	late        bool           // see folder.comesLate
	lacked      int            // how many entries directly before it had no file when it was stored
	made        string         // the kind, if a replay or an export makes it and does not take a file as it is
}

// entryOf describes a segment that has no take yet.
func entryOf(segment *hls.Segment) stored {
	return stored{
		name: segment.Name, init: segment.Init.Name, publication: segment.Publication,
		start: segment.Start, end: segment.End, bytes: len(segment.Data), independent: segment.Independent, idle: segment.Idle, ahead: segment.Ahead,
		checksum: crc32.ChecksumIEEE(segment.Data),
	}
}

// framesEnd returns where the segment's last frame would end if it were not held until the next one.
func (s stored) framesEnd() media.Position { return min(s.end-s.idle, s.start+hls.MaxSegmentLength) }

// timeOf returns the time of day of a position in the segment.
func (s stored) timeOf(position media.Position) time.Time { return hls.Time(position - s.ahead) }

// follows reports whether the segment's first frame comes directly after the other's last.
func (s stored) follows(previous stored) bool {
	return s.publication == previous.publication && s.start == previous.end
}

func ownName(name string) string { return name }

func playlistHeader() []byte {
	return fmt.Appendf(hls.Playlist{}.Text(ownName), "%s%d\n", versionTag, Version)
}

// text returns the lines that add the segment to a playlist. The previous segment is zero for the first.
func (s stored) text(previous stored) []byte {
	text := fmt.Appendf(nil, segmentTag+segmentFields+timingFields, s.take, s.publication, s.start, s.end, s.bytes, s.independent, s.idle, s.ahead, s.late)
	if s.lacked > 0 {
		text = fmt.Appendf(text, ",lacked=%d", s.lacked)
	}
	if s.checksum != 0 {
		text = fmt.Appendf(text, ",crc32=%010d", s.checksum)
	}
	entry := hls.Entry{Name: s.name, Init: s.init, Start: s.start - s.ahead, Length: s.end - s.start, Discontinuity: previous.name != "" && !s.follows(previous)}
	return entry.Append(append(text, '\n'), previous.init, ownName)
}

// storedPlaylist is what a rendition's file says.
type storedPlaylist struct {
	segments []stored
	expired  expired
	ended    bool
	// size is the offset at which the last segment's lines end. What follows is the end tag, or a write that a crash has cut short.
	// A playlist that does not exist has the size zero.
	size  int64
	lines int // up to there
	// unlisted is how many of the last segments the file does not name, because a finder has added them.
	unlisted int
	// renumbered says that a finder has changed the numbers of its takes.
	renumbered bool
}

// text returns the playlist's whole file.
func (p storedPlaylist) text(ended bool) []byte {
	text, previous := playlistHeader(), stored{}
	if p.expired != (expired{}) {
		text = p.expired.header()
	}
	for _, s := range p.segments {
		text, previous = append(text, s.text(previous)...), s
	}
	if ended {
		text = append(text, hls.EndTag...)
	}
	return text
}

// extendedBy returns the playlist with the entries of a text that begins at its size. It may append to the segments in place.
func (p storedPlaylist) extendedBy(text []byte) (storedPlaylist, error) {
	var next stored
	if len(p.segments) > 0 {
		next.init = p.segments[len(p.segments)-1].init
	}
	start, offset, number := p.size, p.size, p.lines
	text = text[:bytes.LastIndexByte(text, '\n')+1]
	p.segments = slices.Grow(p.segments, bytes.Count(text, []byte(segmentTag)))
	p.ended = bytes.Contains(text, []byte(strings.TrimSpace(hls.EndTag)))
	// A crash can damage only the last entry, which is then left out.
	damaged := func() error {
		rest, tag := text[p.size-start:], []byte(segmentTag)
		if p.size == 0 || bytes.Contains(text[offset-start:], tag) || bytes.Count(rest, tag) > 1 || len(rest) > maxEntryBytes {
			return fmt.Errorf("the entry on line %d is damaged", number)
		}
		return nil
	}
	for raw := range strings.Lines(string(text)) {
		offset, number = offset+int64(len(raw)), number+1
		line := strings.TrimSpace(strings.TrimPrefix(raw, "\ufeff"))
		if !isText(line) {
			return p, damaged()
		}
		if version, ok := strings.CutPrefix(line, versionTag); ok {
			if version != strconv.Itoa(Version) {
				return p, fmt.Errorf("it has format version %.20q, and this release reads version %d", version, Version)
			}
			p.size, p.lines = offset, number
		} else if fields, ok := strings.CutPrefix(line, expiredTag); ok {
			e := &p.expired
			if found, _ := fmt.Sscanf(fields, expiredFields+resumeFields, &e.segments, &e.breaks, &e.entries, &e.takes, &e.take, &e.from, &e.gaps); found < strings.Count(expiredFields, "%") {
				return p, fmt.Errorf("line %d is damaged", number)
			}
		} else if fields, ok := strings.CutPrefix(line, segmentTag); ok {
			if next.bytes != 0 && p.size > 0 { // the entry before has lost its name
				return p, fmt.Errorf("the entry before line %d is damaged", number)
			}
			if !next.scan(fields) {
				next.bytes = 0
			}
		} else if name, ok := strings.CutPrefix(line, mapTag); ok {
			next.init = strings.Clone(strings.Trim(name, `"`))
		} else if line != "" && line[0] != '#' && p.size > 0 {
			if next.bytes <= 0 || next.end <= next.start || !fileName.MatchString(line) || !fileName.MatchString(next.init) {
				return p, damaged()
			}
			next.name, p.lines = strings.Clone(line), number
			p.segments, p.size, next = append(p.segments, next), offset, stored{init: next.init}
		}
	}
	if p.size == 0 {
		return p, errors.New("it is not a playlist of a Spillway recording")
	}
	return p, nil
}

func isText(line string) bool {
	for _, c := range line {
		if (c < ' ' || c > '~') && (c != '\t' && unicode.IsControl(c) || c == unicode.ReplacementChar) {
			return false
		}
	}
	return true
}
