package recording

import (
	"cmp"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hls"
)

// A segment belongs to the recording even if no journal names it. An earlier release may have written it, a
// crash may have come before its line, or an older copy of its journal may have been put in that one's place.

var (
	// publicationInName matches that of a segment, unless it is of AAC, which is named for its encoder.
	publicationInName = regexp.MustCompile(`^(?:video\d|opus)-([0-9a-f]{8})-`)
	// afterInName matches the end of the segment that a piece continues.
	afterInName = regexp.MustCompile(`-from(\d{1,18})(?:-until\d+)?\.m4s$`)
)

// takeInPlaylists adds the segments that only the plain playlists name.
func (c *contents) takeInPlaylists(named map[string]bool) {
	var entries []plainEntry
	ended := true
	for _, p := range c.playlists {
		entries, ended = append(entries, p.entries...), ended && (p.ended || p.size == 0)
	}
	slices.SortStableFunc(entries, func(a, b plainEntry) int { return cmp.Or(cmp.Compare(a.span, b.span), cmp.Compare(a.start, b.start)) })
	var t *take
	var order media.Position
	for _, e := range entries {
		if t == nil || t.publication != e.publication {
			t = c.takeOf(e.publication, max(e.start-e.ahead, order+1))
			order = max(order, t.order)
		}
		if !named[e.name] {
			named[e.name] = true
			c.addUnjournaled(t, lineOf(e.stored))
		}
	}
	c.sort()
	for imported := range c.unjournaled {
		// A playlist says only of its last take whether that has ended. The segments that a track had open when it was written lie within two entries of its end.
		end := imported.last().framesEnd()
		if c.addUnjournaled(imported, journalLine{Settled: end - 2*maxEntry}); imported != t || ended {
			c.addUnjournaled(imported, journalLine{Ended: end})
		}
	}
}

// takeInFiles adds the whole segments that nothing names, and notes those whose files are missing.
func (c *contents) takeInFiles(folder string, files []fs.DirEntry, present, named map[string]bool, known []stored) (err error) {
	remembered := make(map[string]stored, len(known))
	for _, s := range known {
		remembered[s.name] = s
	}
	var found []stored
	for _, file := range files {
		name := file.Name()
		if named[name] || !strings.HasSuffix(name, ".m4s") || !ownFile.MatchString(name) || !fileName.MatchString(name) || !file.Type().IsRegular() {
			continue
		}
		s, isKnown := remembered[name]
		if !isKnown {
			if s, err = describe(folder, name); err != nil {
				return err
			}
		}
		if s.name != "" {
			found = append(found, s)
		}
	}
	// AAC comes last, since only the Opus beside it says whose it is.
	slices.SortStableFunc(found, func(a, b stored) int {
		return cmp.Or(cmp.Compare(a.rendition/hls.AAC, b.rendition/hls.AAC), cmp.Compare(a.start, b.start), cmp.Compare(b.end, a.end))
	})
	for _, s := range found {
		c.adopt(s, present)
	}
	for _, t := range c.takes {
		for r, segments := range t.segments {
			for _, s := range segments {
				if !present[s.name] && s.start >= c.expiry.Takes[t.publication].Kept[r] {
					c.absent[s.name] = true
				}
			}
		}
	}
	return nil
}

// adopt adds a segment that has been made out from its file, unless it overlaps another or cannot be played.
func (c *contents) adopt(s stored, present map[string]bool) {
	if s.publication == 0 {
		s.publication = c.publicationOfSound(s)
	}
	var before []stored
	if t := c.find(s.publication); t != nil {
		before = t.segments[s.rendition]
	}
	i, _ := slices.BinarySearchFunc(before, s, func(a, b stored) int { return cmp.Compare(a.start, b.start) })
	previous := lastOf(before[:i])
	if s.ahead = cmp.Or(s.ahead, previous.ahead); !s.independent && s.follows(previous) {
		s.init = previous.init
	}
	overlaps := s.start < previous.end-rounding || i < len(before) && before[i].start < s.end-rounding
	if s.publication == 0 || overlaps || !present[s.init] || s.start < c.expiry.Takes[s.publication].Kept[s.rendition] {
		return
	}
	t := c.takeOf(s.publication, s.start-s.ahead)
	t.segments[s.rendition], c.unjournaled[t] = slices.Insert(t.segments[s.rendition], i, s), append(c.unjournaled[t], lineOf(s))
}

// publicationOfSound returns that of the take whose Opus overlaps a segment most, or zero.
func (c *contents) publicationOfSound(s stored) (publication media.PublicationName) {
	most := media.Position(1)
	for _, t := range c.takes {
		if opus := t.segments[hls.Opus]; len(opus) > 0 {
			if shared := min(lastOf(opus).end, s.end) - max(opus[0].start, s.start); shared >= most {
				publication, most = t.publication, shared
			}
		}
	}
	return publication
}

// describe makes a segment's entry from its file. The entry has no name if the file is not a whole segment.
func describe(folder, name string) (stored, error) {
	data, err := os.ReadFile(filepath.Join(folder, name))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) { // the latter is another user's
		return stored{}, nil
	}
	r := renditionOfFile(name)
	outline, whole := clockOf(r).Outline(data)
	if err != nil || !whole || r == hls.Renditions {
		return stored{}, err
	}
	s := stored{
		name: name, rendition: r, start: outline.Start, end: outline.End, idle: outline.Idle, paused: outline.Idle > minPause,
		bytes: len(data), checksum: crc32.ChecksumIEEE(data), independent: outline.Init != nil,
	}
	if s.independent {
		s.init = outline.Init.Name
		for turns := uint8(1); turns < cmaf.Angles && r.IsVideo() && isAbsent(folder, s.init); turns++ {
			s.init = outline.Init.Turned(turns).Name
		}
	}
	if fields := publicationInName.FindStringSubmatch(name); fields != nil {
		publication, _ := strconv.ParseUint(fields[1], 16, 32) // the patterns allow only numbers that fit
		s.publication = media.PublicationName(publication)
	}
	if fields := afterInName.FindStringSubmatch(name); fields != nil {
		if after, _ := strconv.ParseInt(fields[1], 10, 64); s.start-media.Position(after) > rounding {
			s.after = media.Position(after)
		}
	}
	return s, nil
}
