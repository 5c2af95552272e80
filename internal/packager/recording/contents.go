package recording

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

// take is all that a folder has of one publication. A packager that starts again, or has written for an hour, gives it another journal.
type take struct {
	publication     media.PublicationName
	order           media.Position // as in takeHeader
	placed, rewound bool           // as in takeHeader and journalLine
	segments        [hls.Renditions][]stored
	holes           []hole
	lead            media.Position // as in journalLine
	others          hls.OtherSizes // as in journalLine
	overlapping     []stored       // the segments that have given way to others, and reach further than those
	settled         media.Position // as in journalLine
	endedAt         media.Position // how far it had come when a journal last called it ended; zero if none has
	seenToEnd       media.Position // the same, of the journals that have segments of it
	cutAt           media.Position // where other takes go on, in a copy that has only a part of it; zero if it has the end
}

// last returns the segment whose frames reach furthest, or one without a name. AAC only repeats the Opus.
func (t *take) last() (last stored) {
	for _, segments := range t.segments[:hls.AAC] {
		if s := lastOf(segments); s.framesEnd() > last.framesEnd() {
			last = s
		}
	}
	return last
}

// start returns where its first segment begins, or never.
func (t *take) start() media.Position {
	start := never
	for _, segments := range t.segments[:hls.AAC] {
		if len(segments) > 0 {
			start = min(start, segments[0].start)
		}
	}
	return start
}

// ended reports whether the take is known to lack nothing at its end.
func (t *take) ended() bool { return t.endedAt >= t.last().framesEnd() }

// contents is the union of what a folder holds.
type contents struct {
	takes  []*take
	expiry expiry
	// absent names the segments whose files are missing. Their entries stay, since they may be on their way back from a backup.
	absent map[string]bool
	// present names the files of a folder without a store while that is being read.
	present map[string]bool
	// unjournaled has the lines that no journal holds yet: of segments that only a plain playlist names, or nothing does.
	unjournaled map[*take][]journalLine

	journals  map[string]journalExtent
	playlists [hls.Renditions]plainPlaylist
	files     map[string]fs.FileInfo // the journals, expiries and playlists, as they were read or last written
	copies    *copies                // of the store's journals
}

// journalExtent says what a journal covers.
type journalExtent struct {
	take       *take
	start, end media.Position // of its segments
}

func folderOf(dir string, id media.StreamID) string {
	return filepath.Join(dir, id.Broadcast, id.Stream)
}

// describingFiles returns those files of a folder that say what it holds, by their paths in it.
func describingFiles(folder string) (map[string]fs.FileInfo, error) {
	if folder == "" {
		return nil, nil
	}
	entries, err := os.ReadDir(filepath.Join(folder, takesFolder))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var names []string
	for r := range hls.Renditions {
		names = append(names, r.Playlist())
	}
	for _, entry := range entries {
		if name := entry.Name(); name[0] != '.' && (strings.HasSuffix(name, journalSuffix) || strings.HasSuffix(name, expirySuffix)) {
			names = append(names, takesFolder+"/"+name)
		}
	}
	files := map[string]fs.FileInfo{}
	for _, name := range names {
		if file, err := os.Stat(filepath.Join(folder, name)); err == nil {
			files[name] = file
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return files, nil
}

// load reads a folder. A packager may be writing it meanwhile, and makes a segment's file before it names that anywhere.
// The known segments need not be made out from their files if nothing names them.
func load(p place, files map[string]fs.FileInfo, copies *copies, known []stored) (*contents, error) {
	folder := p.folder
	c := &contents{files: files, copies: copies, journals: map[string]journalExtent{}, absent: map[string]bool{}, unjournaled: map[*take][]journalLine{}}
	named := map[string]bool{}
	var expiries []expiry
	// The playlists come first, since they are written last.
	for _, name := range slices.SortedFunc(maps.Keys(files), func(a, b string) int { return cmp.Or(strings.Count(a, "/")-strings.Count(b, "/"), cmp.Compare(a, b)) }) {
		text, err := os.ReadFile(filepath.Join(folder, name))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		if r, isPlaylist := hls.RenditionOf(name); isPlaylist {
			if len(text) > 0 { // cp empties a file first
				c.playlists[r], err = parsePlaylist(r, text)
			}
		} else if strings.HasSuffix(name, expirySuffix) {
			expiries = append(expiries, expiry{})
			err = expiries[len(expiries)-1].read(text)
		} else {
			err = c.readJournal(name, text, named)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", filepath.Join(folder, name), err)
		}
	}
	entries, err := os.ReadDir(folder)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	present := make(map[string]bool, len(entries))
	for _, entry := range entries {
		present[entry.Name()] = true
	}
	if p.shelf == nil {
		c.present = present
		c.chooseExpiry(expiries, folder)
		c.takeInPlaylists(named)
	} else if err := c.takeInCopies(p, named); err != nil { // a spool's playlists may name what only the store's journals do
		return nil, err
	}
	if c.sort(); folder != "" {
		if err := c.takeInFiles(folder, entries, present, named, known); err != nil {
			return nil, err
		}
	}
	if c.sort(); p.shelf != nil {
		clear(c.absent) // the store has them, unless it has said otherwise
		maps.Copy(c.absent, c.copies.lostSegments())
		c.leaveOutDeleted(p)
	}
	c.present = nil
	return c, nil
}

// takeInCopies adds the journals of which the store has more than the spool.
func (c *contents) takeInCopies(p place, named map[string]bool) error {
	files := cmp.Or(c.copies, new(copies)).files
	for _, name := range slices.Sorted(maps.Keys(files)) {
		if strings.HasSuffix(name, journalSuffix) && (c.files[name] == nil || c.files[name].Size() < int64(len(files[name]))) {
			if err := c.readJournal(name, files[name], named); err != nil {
				return fmt.Errorf("%s: %w", p.path(name), err)
			}
		}
	}
	return nil
}

func (c *contents) readJournal(name string, text []byte, named map[string]bool) error {
	lines, err := parseJournal(text)
	if len(lines) == 0 {
		return err
	}
	t := c.takeOf(lines[0].Take.Publication, lines[0].Take.Order)
	t.order, c.journals[name] = min(t.order, lines[0].Take.Order), journalExtent{take: t}
	t.placed = t.placed || lines[0].Take.Placed
	for _, line := range lines {
		if line.Segment != nil && named[line.Segment.Name] {
			line.Segment = nil
		} else if line.Segment != nil {
			named[line.Segment.Name] = true
		}
		c.apply(name, line)
	}
	return nil
}

// apply takes in a line of a journal.
func (c *contents) apply(journal string, line journalLine) {
	j := c.journals[journal]
	j.add(line)
	if j.take.apply(line); j.end != 0 {
		j.take.seenToEnd = max(j.take.seenToEnd, line.Ended)
	}
	c.journals[journal] = j
}

func (j *journalExtent) add(line journalLine) {
	if s := line.Segment; s != nil {
		j.start, j.end = cmp.Or(j.start, s.Start), max(j.end, s.End)
	}
}

func (t *take) apply(line journalLine) {
	if line.Segment != nil {
		s := line.Segment.entry(t.publication)
		t.segments[s.rendition] = append(t.segments[s.rendition], s)
	}
	if line.Hole != nil {
		t.holes = append(t.holes, *line.Hole)
	}
	t.lead, t.others = max(t.lead, line.Lead), t.others.Or(line.Others)
	t.settled, t.endedAt, t.rewound = max(t.settled, line.Settled), max(t.endedAt, line.Ended), t.rewound || line.Rewound
}

// find returns a publication's take, or nil.
func (c *contents) find(publication media.PublicationName) *take {
	for _, t := range slices.Backward(c.takes) {
		if t.publication == publication {
			return t
		}
	}
	return nil
}

// takeOf returns a publication's take. A new one gets the given order.
func (c *contents) takeOf(publication media.PublicationName, order media.Position) *take {
	t := c.find(publication)
	if t == nil {
		t = &take{publication: publication, order: order}
		c.takes = append(c.takes, t)
	}
	return t
}

// sort puts takes and segments in order, and leaves none that overlap, as those of two packagers may.
func (c *contents) sort() {
	slices.SortStableFunc(c.takes, func(a, b *take) int {
		return cmp.Or(cmp.Compare(a.order, b.order), cmp.Compare(a.publication, b.publication))
	})
	for _, t := range c.takes {
		for r, segments := range t.segments {
			slices.SortStableFunc(segments, func(a, b stored) int { return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(b.end, a.end)) })
			kept, overlapping := withoutOverlaps(segments, c.isMissing)
			t.segments[r], t.overlapping = kept, append(t.overlapping, overlapping...)
		}
	}
}

// isMissing reports whether a segment is known to have no file.
func (c *contents) isMissing(s stored) bool { return c.present != nil && !c.present[s.name] }

// addUnjournaled takes in a line that no journal has.
func (c *contents) addUnjournaled(t *take, line journalLine) {
	t.apply(line)
	c.unjournaled[t] = append(c.unjournaled[t], line)
}
