// Package recording keeps a packager's segments on disk, reads them back, and exports them as one MP4.
//
// A stream's folder, DIR/BROADCAST/STREAM, holds its segments and one playlist for each rendition. A playlist is the only index:
// it is plain HLS, with a comment before each segment that holds what HLS has no tag for. docs/recording.md describes the format.
package recording

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

const (
	// Version is that of the format. Every later release must still read it.
	Version = 1

	versionTag    = "#SPILLWAY-RECORDING:"
	segmentTag    = "#SPILLWAY-SEGMENT:"
	segmentFields = "take=%d,publication=%d,start=%d,end=%d,bytes=%d,key=%t"
	mapTag        = `#EXT-X-MAP:URI=`
	indexName     = "index.m3u8"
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
	independent bool
}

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
	text := fmt.Appendf(nil, segmentTag+segmentFields+"\n", s.take, s.publication, s.start, s.end, s.bytes, s.independent)
	entry := hls.Entry{Name: s.name, Init: s.init, Start: s.start, Length: s.end - s.start, Discontinuity: previous.name != "" && !s.follows(previous)}
	return entry.Append(text, previous.init, ownName)
}

// storedPlaylist is what a rendition's file says.
type storedPlaylist struct {
	segments []stored
	expired  expired
	// size is the offset at which the last segment's lines end. What follows is the end tag, or a write that a crash has cut short.
	// A playlist that does not exist has the size zero.
	size int64
}

func readPlaylist(folder string, r hls.Rendition) (p storedPlaylist, err error) {
	path := filepath.Join(folder, r.Playlist())
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return p, nil
	} else if err != nil {
		return p, err
	}
	if p, err = parsePlaylist(text); err != nil {
		return p, fmt.Errorf("%s: %w", path, err)
	}
	return p, nil
}

func parsePlaylist(text []byte) (p storedPlaylist, err error) {
	var next stored
	var offset int64
	number := 0
	for raw := range bytes.Lines(text[:bytes.LastIndexByte(text, '\n')+1]) {
		offset, number = offset+int64(len(raw)), number+1
		line := strings.TrimSpace(strings.TrimPrefix(string(raw), "\ufeff"))
		if version, ok := strings.CutPrefix(line, versionTag); ok {
			if version != strconv.Itoa(Version) {
				return p, fmt.Errorf("it has format version %.20q, and this release reads version %d", version, Version)
			}
			p.size = offset
		} else if fields, ok := strings.CutPrefix(line, expiredTag); ok {
			if _, err := fmt.Sscanf(fields, expiredFields, &p.expired.segments, &p.expired.breaks, &p.expired.entries, &p.expired.takes); err != nil {
				return p, fmt.Errorf("line %d is damaged", number)
			}
		} else if fields, ok := strings.CutPrefix(line, segmentTag); ok {
			if _, err := fmt.Sscanf(fields, segmentFields, &next.take, &next.publication, &next.start, &next.end, &next.bytes, &next.independent); err != nil {
				next.bytes = 0
			}
		} else if name, ok := strings.CutPrefix(line, mapTag); ok {
			next.init = strings.Trim(name, `"`)
		} else if line != "" && line[0] != '#' && p.size > 0 {
			if next.bytes <= 0 || next.end <= next.start || !fileName.MatchString(line) || !fileName.MatchString(next.init) {
				if bytes.Contains(text[offset:], []byte(segmentTag)) { // a crash can damage only the last entry
					return p, fmt.Errorf("the entry that ends on line %d is damaged", number)
				}
				break
			}
			next.name = line
			p.segments, p.size, next = append(p.segments, next), offset, stored{init: next.init}
		}
	}
	if p.size == 0 {
		return p, errors.New("it is not a playlist of a Spillway recording")
	}
	return p, nil
}
