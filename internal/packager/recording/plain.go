package recording

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"unicode"

	"spillway.example/spillway/internal/packager/hls"
)

// A folder's plain playlists let any HLS player open it. They are also the whole of format 1, which releases before 0.8.0
// read and add to. So each segment has a comment there with what those need, and what they have added is taken in.

const (
	plainVersion  = "1"
	versionTag    = "#SPILLWAY-RECORDING:"
	segmentTag    = "#SPILLWAY-SEGMENT:"
	segmentFields = "take=%d,publication=%d,start=%d,end=%d,bytes=%d,key=%t,idle=%d,ahead=%d,late=false"
	mapTag        = `#EXT-X-MAP:URI=`
	indexName     = "index.m3u8"

	// maxEntryBytes is more than the lines of any one segment take.
	maxEntryBytes = 500
)

// plainEntry is a segment as a plain playlist has it.
type plainEntry struct {
	stored
	span int // it rises with each change of sender and each long break, in all renditions alike
}

// plainPlaylist is what a rendition's file says.
type plainPlaylist struct {
	entries []plainEntry
	ended   bool
	// size is the offset at which the last segment's lines end. What follows is the end tag, or a write that a crash has cut short.
	size int64
}

func ownName(name string) string { return name }

// plainHeader returns the start of a playlist from which so many segments and discontinuities have expired.
func plainHeader(expired numbering) []byte {
	var playlist hls.Playlist
	if expired != (numbering{}) {
		playlist.Slide(expired.Entries, expired.Discontinuities)
	}
	return fmt.Appendf(playlist.Text(ownName), "%s%s\n", versionTag, plainVersion)
}

// appendTo adds the entry's lines to a playlist. The previous segment is zero for the first.
func (e plainEntry) appendTo(text []byte, previous stored) []byte {
	text = fmt.Appendf(text, segmentTag+segmentFields, e.span, e.publication, e.start, e.end, e.bytes, e.independent, e.idle, e.ahead)
	if e.checksum != 0 {
		text = fmt.Appendf(text, ",crc32=%010d", e.checksum)
	}
	entry := hls.Entry{Name: e.name, Init: e.init, Start: e.start - e.ahead, Length: e.end - e.start, Discontinuity: previous.name != "" && !e.follows(previous)}
	return entry.Append(append(text, '\n'), previous.init, ownName)
}

// parsePlaylist reads a rendition's file. A crash can damage only its last entry, which is then left out.
func parsePlaylist(r hls.Rendition, text []byte) (p plainPlaylist, _ error) {
	text = text[:bytes.LastIndexByte(text, '\n')+1]
	p.ended = bytes.Contains(text, []byte(strings.TrimSpace(hls.EndTag)))
	var next plainEntry
	var offset int64
	number := 0
	damaged := func() error {
		rest, tag := text[p.size:], []byte(segmentTag)
		if p.size == 0 || bytes.Contains(text[offset:], tag) || bytes.Count(rest, tag) > 1 || len(rest) > maxEntryBytes {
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
			if version != plainVersion {
				return p, fmt.Errorf("it has format version %.20q, and this release reads version %s", version, plainVersion)
			}
			p.size = offset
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
			if next.name, next.rendition, next.paused = strings.Clone(line), r, next.idle > minPause; !next.isValid() {
				return p, damaged()
			}
			p.entries, p.size, next = append(p.entries, next), offset, plainEntry{stored: stored{init: next.init}}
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
