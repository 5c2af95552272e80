package recording

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"spillway.example/spillway/internal/packager/hls"
)

// maxPasses bounds the search for a moment at which no playlist grows.
const maxPasses = 8

// reader keeps one folder's playlists in memory, and parses only what has been added since it last looked. It is safe for concurrent use.
type reader struct {
	folder string

	mu        sync.Mutex
	playlists [hls.Renditions]parsedFile
	absent    map[string]bool // as in Recording
	latest    *Recording      // nil if anything has changed since
	held      *Recording      // what it returns while the playlists are being replaced

	// newest names the last segment that the folder's writer has listed in each playlist. One that ends with it needs no search.
	newest    [hls.Renditions]atomic.Pointer[string]
	searchDue bool              // a playlist has been replaced, or the latest search has added to one
	searched  fs.FileInfo       // the folder, before the latest search
	known     map[string]stored // as in finder
}

// parsedFile is a playlist as it was last read. Its zero value is one that does not exist.
type parsedFile struct {
	storedPlaylist
	file fs.FileInfo
	tail []byte // the bytes before size, by which it is known again when it has grown
}

// read returns what the playlists said at one moment, with the newer segments that they lack.
func (d *reader) read() (*Recording, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.held != nil {
		return d.held, nil
	}
	for pass := 1; ; pass++ {
		if err := d.updateAll(); err != nil {
			return nil, err
		} else if d.latest != nil {
			return d.latest, nil
		}
		// What a search finds may have been listed while it ran.
		if err := d.assemble(); err != nil || !d.searchDue || pass == maxPasses {
			return d.latest, err
		}
	}
}

// updateAll parses what is new, and clears latest if that is out of date.
func (d *reader) updateAll() error {
	for pass, changed := 0, true; changed && pass < maxPasses; pass++ {
		changed = false
		for r := range hls.Renditions {
			before := d.playlists[r].file
			if err := d.update(r); err != nil {
				return err
			}
			if !isUnchanged(before, d.playlists[r].file) {
				changed, d.latest = true, nil
			}
		}
	}
	before := len(d.absent)
	maps.DeleteFunc(d.absent, func(name string, _ bool) bool { return !isAbsent(d.folder, name) })
	if len(d.absent) != before || d.searchDue && !isUnchanged(d.searched, statNearest(d.folder)) {
		d.latest = nil
	}
	return nil
}

// assemble sets latest.
func (d *reader) assemble() (err error) {
	var playlists [hls.Renditions]storedPlaylist
	for r, p := range d.playlists {
		playlists[r] = p.storedPlaylist
	}
	if d.searchDue {
		search := finder{folder: d.folder, newest: &d.newest, known: d.known, found: map[string]stored{}}
		d.searched = statNearest(d.folder)
		if playlists, err = search.complete(playlists); err != nil {
			return err
		}
		d.known, d.searchDue = search.found, hasUnlisted(playlists)
	}
	d.latest = newRecording(d.folder, playlists, maps.Clone(d.absent))
	return nil
}

// recall has the next read search the folder, without reading the files of some segments that the playlists have named.
func (d *reader) recall(segments []stored) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.planSearch(segments)
}

func (d *reader) planSearch(known []stored) {
	if d.latest, d.searchDue = nil, true; d.known == nil {
		d.known = map[string]stored{}
	}
	for _, s := range known {
		d.known[s.name] = s
	}
}

func (d *reader) update(r hls.Rendition) error {
	known := d.playlists[r]
	file, err := os.Open(filepath.Join(d.folder, r.Playlist()))
	if errors.Is(err, fs.ErrNotExist) {
		d.playlists[r] = parsedFile{}
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	found, err := file.Stat()
	if err != nil || isUnchanged(known.file, found) {
		return err
	}
	if !known.isContinuedBy(file, found) {
		d.planSearch(known.segments)
		known = parsedFile{}
	}
	offset := known.size - int64(len(known.tail))
	text := make([]byte, found.Size()-offset)
	n, err := file.ReadAt(text, offset)
	if err != nil && (!errors.Is(err, io.EOF) || n < len(known.tail)) { // the end tag may just have gone
		return err
	}
	playlist, err := known.extendedBy(text[len(known.tail):n])
	if err != nil {
		return fmt.Errorf("%s: %w", file.Name(), err)
	}
	if known.file == nil {
		d.findAbsent(playlist.segments)
	}
	text = text[:playlist.size-offset]
	d.playlists[r] = parsedFile{playlist, found, bytes.Clone(text[max(len(text)-maxEntryBytes, 0):])}
	return nil
}

func (p parsedFile) isContinuedBy(file *os.File, found fs.FileInfo) bool {
	if p.file == nil || !os.SameFile(p.file, found) || found.Size() < p.size || found.Size() == p.file.Size() {
		return false
	}
	tail := make([]byte, len(p.tail))
	_, err := file.ReadAt(tail, p.size-int64(len(tail)))
	return err == nil && bytes.Equal(tail, p.tail)
}

// findAbsent notes the missing files at the end of each run of segments.
func (d *reader) findAbsent(segments []stored) {
	if d.absent == nil {
		d.absent = map[string]bool{}
	}
	for i, s := range slices.Backward(segments) {
		wasLast := i == len(segments)-1 || !segments[i+1].follows(s) || d.absent[segments[i+1].name]
		if wasLast && isAbsent(d.folder, s.name) {
			d.absent[s.name] = true
		}
	}
}

// hold has read return a recording until it is called with nil. The playlists are then parsed afresh.
func (d *reader) hold(recording *Recording) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.held, d.latest, d.absent, d.playlists = recording, nil, nil, [hls.Renditions]parsedFile{}
}

// isUnchanged compares two descriptions of a path. Nil says that there was no file.
func isUnchanged(before, now fs.FileInfo) bool {
	if before == nil || now == nil {
		return before == now
	}
	return os.SameFile(before, now) && before.Size() == now.Size() && before.ModTime().Equal(now.ModTime())
}

func isAbsent(folder, name string) bool {
	_, err := os.Stat(filepath.Join(folder, name))
	return errors.Is(err, fs.ErrNotExist)
}
