package recording

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"syscall"
	"time"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

const (
	expirySuffix = ".expired"
	// sweeperName is a file beside the lock, which holds a random name for the directory.
	sweeperName = ".retention"
)

// expiry says what retention has taken off a recording. Journals never change, so they still name it, and a replay keeps its layout and its numbers.
// Each sweep that takes anything writes a new file, and the highest counts.
type expiry struct {
	Sweep  int64                                 `json:"sweep"`
	By     string                                `json:"by,omitzero"` // see sweeperOf; release 0.8.0 gives none
	Replay [hls.Renditions]numbering             `json:"replay"`      // of the first entry that is left
	Plain  [hls.Renditions]numbering             `json:"plain"`       // the same for the folder's playlists
	Takes  map[media.PublicationName]expiredPart `json:"takes"`
}

// expiredPart has the positions before which a take has gone.
type expiredPart struct {
	Listed [hls.Renditions]media.Position `json:"listed"` // from the replay
	Kept   [hls.Renditions]media.Position `json:"kept"`   // from the folder
	Holes  media.Position                 `json:"holes"`
}

func (e *expiry) read(text []byte) error {
	if len(text) > 0 && !readChecked(text, e) {
		return errors.New("it is damaged")
	}
	return nil
}

// chooseExpiry takes the highest that is this directory's own, or that has been carried out here. One that has come
// with another packager's files must not hide what this one keeps.
func (c *contents) chooseExpiry(all []expiry, folder string) {
	slices.SortFunc(all, func(a, b expiry) int { return cmp.Compare(a.Sweep, b.Sweep) })
	for _, next := range all {
		if next.By != "" && next.By != sweeperOf(folder) {
			if c.sort(); c.present[c.oldestHiddenBy(next)] {
				continue
			}
		}
		c.expiry = next
	}
}

func sweeperPath(folder string) string { return filepath.Join(folder, "../..", sweeperName) }

// sweeperOf returns the name by which retention signs in a folder's directory, or none.
func sweeperOf(folder string) string {
	name, _ := os.ReadFile(sweeperPath(folder)) // there is none before the first sweep
	return string(name)
}

// oldestHiddenBy returns the name of the first segment that another expiry takes beyond the present one, or none.
func (c *contents) oldestHiddenBy(next expiry) (name string) {
	for _, t := range c.takes {
		start := never
		for r, segments := range t.segments {
			i := slices.IndexFunc(segments, func(s stored) bool { return s.start >= c.expiry.Takes[t.publication].Kept[r] })
			if i >= 0 && segments[i].start < min(start, next.Takes[t.publication].Kept[r]) {
				name, start = segments[i].name, segments[i].start
			}
		}
		if name != "" {
			break
		}
	}
	return name
}

// expire deletes what was written before a time. A player may have just read a segment's name, so its
// file goes one sweep after its entry. But if the disk has no room to note that, the files go first.
func (f *folder) expire(before time.Time) error {
	whole, err := f.reader.read()
	if err != nil {
		return err
	}
	next, left := whole.expiryAt(before), *whole
	left.expiry = next
	named, needed := whole.files(), left.files()
	if len(needed) == 0 {
		return f.removeAll(before, len(named) > 0)
	}
	c, err := f.reader.current()
	if err != nil {
		return err
	}
	shrinks := f.expireHidden(c.takes, next, named, before) || len(needed) < len(named)
	for _, t := range c.takes { // what is hidden now may be shown once another take has gone
		t.addFiles(named, whole.expiry)
		t.addFiles(needed, next)
	}
	if shrinks {
		if err = f.noteExpiry(next); errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
			_, err = f.removeMedia(before, needed)
			err = errors.Join(err, f.noteExpiry(next))
		}
		if err != nil {
			return err
		}
	}
	if _, err := f.removeMedia(before, named); err != nil {
		return err
	}
	return f.removeJournals(whole.expiry)
}

// expireHidden adds to an expiry the old segments that other takes hide, and reports whether there were any.
func (f *folder) expireHidden(takes []*take, next expiry, shown map[string]bool, before time.Time) (found bool) {
	for i, t := range takes {
		isOver := i+1 < len(takes) && t.start() != never && next.Takes[t.publication].Holes != never
		for r, segments := range t.segments {
			kept := next.Takes[t.publication].Kept[r]
			for _, s := range segments[sort.Search(len(segments), func(i int) bool { return segments[i].start >= kept }):] {
				if shown[s.name] || !f.writtenBefore(s.name, before) {
					isOver = false
					break
				}
				part := expiredPart{Holes: s.end}
				part.Kept[r], found = s.start+1, true
				next.raise(t.publication, part)
			}
			if last := lastOf(segments).name; last != "" {
				isOver = isOver && (f.writtenBefore(last, before) || isAbsent(f.path, last))
			}
		}
		if isOver {
			next.raise(t.publication, expiredUntil(never))
			found = true
		}
	}
	return found
}

func expiredUntil(end media.Position) expiredPart {
	all := [hls.Renditions]media.Position{end, end, end, end, end}
	return expiredPart{all, all, end}
}

// noteExpiry stores a new expiry, and derives the playlists anew.
func (f *folder) noteExpiry(next expiry) error {
	if err := f.refresh(); err != nil {
		return err
	}
	if next.By = sweeperOf(f.path); next.By == "" {
		_ = os.WriteFile(sweeperPath(f.path), fmt.Appendf(nil, "%016x", rand.Uint64()), 0o640) // a full disk must not stop retention
		next.By = sweeperOf(f.path)
	}
	name := fmt.Sprintf("%s/%010d-%016x%s", takesFolder, next.Sweep, rand.Uint64(), expirySuffix)
	err := f.describeAnew(name, appendChecked(nil, next), func() {})
	for other := range f.contents.files {
		if err == nil && other != name && strings.HasSuffix(other, expirySuffix) {
			err = f.remove(other)
		}
	}
	f.reader.forget()
	return errors.Join(err, f.refresh())
}

// removeJournals deletes those that have no bearing on what is left. The files of their segments have gone already.
func (f *folder) removeJournals(e expiry) error {
	c, err := f.reader.current()
	if err != nil {
		return err
	}
	for name, j := range c.journals {
		gone, isLast := e.Takes[j.take.publication], true
		for _, other := range c.journals {
			isLast = isLast && (other.take != j.take || other.end <= j.end)
		}
		// The last journal of a take says how it ended, and those without segments may say anything.
		if gone.Holes == never || !isLast && j.end != 0 && j.end+layoutMemory < gone.oldest(j.take) {
			err = errors.Join(err, f.remove(name))
		}
	}
	return err
}

// oldest returns the start of the first segment that is left of a take, or of its replay if that is earlier.
func (p expiredPart) oldest(t *take) media.Position {
	oldest := p.Holes
	for r, segments := range t.segments {
		if i := slices.IndexFunc(segments, func(s stored) bool { return s.start >= p.Kept[r] }); i >= 0 {
			oldest = min(oldest, segments[i].start)
		}
	}
	return oldest
}

// removeAll deletes a recording all of which is old, and what a crash or the operator has left of one. It needs no free space.
func (f *folder) removeAll(before time.Time, hadSegments bool) error {
	removed, err := f.removeMedia(before, nil)
	files, listErr := describingFiles(f.path)
	if err = errors.Join(err, listErr); err != nil {
		return err
	}
	isOld := len(files) > 0 && !slices.ContainsFunc(slices.Collect(maps.Keys(files)), func(name string) bool { return !f.writtenBefore(name, before) })
	if !hadSegments && !removed && !isOld {
		return nil
	}
	for _, name := range slices.AppendSeq([]string{scratchName, indexName}, maps.Keys(files)) {
		err = errors.Join(err, f.remove(name))
	}
	f.recent, err = nil, errors.Join(err, f.deriveOtherCodecs(nil))
	for _, path := range []string{filepath.Join(f.path, takesFolder), f.path, filepath.Dir(f.path)} {
		_ = syscall.Rmdir(path) // a symbolic link stays, as does a folder with anything else in it
	}
	return err
}

// removeMedia deletes the packager's own files that were written before a time and are not needed, and reports whether there were any.
func (f *folder) removeMedia(before time.Time, needed map[string]bool) (removed bool, err error) {
	files, err := os.ReadDir(f.path)
	var inits []string
	unlisted := false
	for _, file := range files {
		switch name := file.Name(); {
		case !ownFile.MatchString(name) || needed[name]:
		case !f.writtenBefore(name, before):
			unlisted = true
		case filepath.Ext(name) == ".mp4":
			inits = append(inits, name)
		default:
			removed, err = true, errors.Join(err, f.remove(name))
		}
	}
	// An initialisation section is older than its segments, which may be on their way back from a backup.
	if !unlisted && (removed || f.writtenBefore(".", before)) {
		for _, name := range inits {
			removed, err = true, errors.Join(err, f.remove(name))
		}
	}
	return removed, err
}

func (f *folder) writtenBefore(name string, before time.Time) bool {
	file, _ := statIfAny(filepath.Join(f.path, name))
	return file != nil && file.ModTime().Before(before)
}

// files returns the names of the segments that have not expired, and of their initialisation sections.
func (r *Recording) files() map[string]bool {
	names := map[string]bool{}
	for i := range r.takes {
		r.takes[i].addFiles(names, r.expiry)
	}
	return names
}

func (t *take) addFiles(names map[string]bool, e expiry) {
	kept := e.Takes[t.publication].Kept
	for rendition, segments := range t.segments {
		for _, s := range segments {
			if s.start >= kept[rendition] {
				names[s.name], names[s.init] = true, true
			}
		}
	}
}

// expiryAt returns what has expired once all is gone that was written before a time, and that nothing newer needs.
func (r *Recording) expiryAt(before time.Time) expiry {
	return r.expiryFrom(r.firstYoung(func(s stored) bool {
		// A missing file may be on its way back from a backup, so it is old only if its entry says so.
		file, err := statIfAny(filepath.Join(r.folder, s.name))
		return err == nil && (file == nil && s.timeOf(s.end).Before(before) || file != nil && file.ModTime().Before(before))
	}))
}

// expiryFrom returns what has expired once the recording begins with a take, and with those of its segments that end at or after a floor.
func (r *Recording) expiryFrom(first int, floor media.Position) expiry {
	next := expiry{Sweep: r.expiry.Sweep + 1, Replay: r.expiry.Replay, Plain: r.expiry.Plain, Takes: map[media.PublicationName]expiredPart{}}
	for i := range r.takes {
		t := &r.takes[i]
		if part, known := r.expiry.Takes[t.publication]; known {
			next.raise(t.publication, part)
		}
		if i < first {
			next.raise(t.publication, expiredUntil(cmp.Or(t.cutAt, never)))
		}
	}
	if first == len(r.takes) {
		return next
	}
	if floor > 0 {
		next.raise(r.takes[first].publication, r.expiredPartOf(&r.takes[first], floor))
	}
	for rendition := range hls.Renditions {
		all := r.listing(rendition, true)
		if gone := slices.IndexFunc(all, func(e listed) bool { return e.start >= next.Takes[e.take.publication].Listed[rendition] }); gone > 0 {
			next.Replay[rendition].Entries += int64(gone)
			next.Replay[rendition].Discontinuities += int64(all[gone].span - all[0].span)
		}
		segments := r.segments(rendition)
		for i, s := range segments {
			if s.start >= next.Takes[s.publication].Kept[rendition] {
				break
			}
			if next.Plain[rendition].Entries++; i+1 == len(segments) || !segments[i+1].follows(s) {
				next.Plain[rendition].Discontinuities++
			}
		}
	}
	return next
}

// raise has at least a part of a take expire.
func (e expiry) raise(publication media.PublicationName, part expiredPart) {
	known := e.Takes[publication]
	for r := range hls.Renditions {
		part.Listed[r], part.Kept[r] = max(part.Listed[r], known.Listed[r]), max(part.Kept[r], known.Kept[r])
	}
	part.Holes = max(part.Holes, known.Holes)
	e.Takes[publication] = part
}

// firstYoung returns the index of the first take with a segment that is not old, and the least end of such a segment.
// That is zero if the take has no old one.
func (r *Recording) firstYoung(isOld func(stored) bool) (index int, floor media.Position) {
	for i := range r.takes {
		t, floor, hasOld := &r.takes[i], never, false
		for rendition, segments := range t.segments {
			for _, s := range segments {
				if s.start < r.expiry.Takes[t.publication].Kept[rendition] {
					continue
				}
				if !isOld(s) {
					floor = min(floor, s.end)
					break
				}
				hasOld = true
			}
		}
		if floor != never && hasOld {
			return i, floor
		} else if floor != never {
			return i, 0
		}
	}
	return len(r.takes), 0
}

// expiredPartOf has all renditions of a take's replay begin together at a keyframe, and keeps every segment that ends at or after a floor.
func (r *Recording) expiredPartOf(t *take, floor media.Position) expiredPart {
	part := r.expiry.Takes[t.publication]
	needed, start := map[string]bool{}, floor-1
	for rendition := range hls.Renditions {
		entries := slices.DeleteFunc(r.listing(rendition, true), func(e listed) bool { return e.take != t })
		if len(entries) == 0 {
			continue
		}
		limit := floor - 1
		if !rendition.IsVideo() {
			limit = start
		}
		first := slices.IndexFunc(entries, func(e listed) bool { return e.end > limit })
		if first < 0 {
			first = len(entries) - 1
		}
		for first > 0 && !entries[first].independent {
			first--
		}
		if part.Listed[rendition] = entries[first].start; rendition.IsVideo() && entries[first].name != blankName {
			start = min(start, entries[first].start)
		}
		for _, e := range entries[first:] {
			needed[e.name] = true
		}
	}
	for rendition, segments := range t.segments {
		if first := slices.IndexFunc(segments, func(s stored) bool { return s.end >= floor || needed[s.name] }); first >= 0 {
			part.Kept[rendition] = max(part.Kept[rendition], segments[keyframeOf(segments, first)].start)
		} else if len(segments) > 0 {
			part.Kept[rendition] = lastOf(segments).start + 1
		}
	}
	part.Holes = max(part.Holes, start)
	return part
}
