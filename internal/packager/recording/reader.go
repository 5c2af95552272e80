package recording

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"spillway.example/spillway/internal/media"
)

// reader keeps one folder's contents in memory, and reads them again when another program has changed the folder. It is safe for concurrent use.
type reader struct {
	folder string
	shelf  *shelf

	mu       sync.Mutex
	contents *contents  // only the folder's writer changes them, and it may look at them without the lock
	latest   *Recording // nil if they have changed since

	recent atomic.Pointer[[]stored] // the last segments that the writer has stored
}

// Read reads a stream's recording. A packager may be writing it meanwhile.
func Read(dir string, id media.StreamID) (*Recording, error) {
	return (&reader{folder: folderOf(dir, id)}).readWhole()
}

// read returns the recording as it is at one moment.
func (d *reader) read() (*Recording, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.update(); err != nil {
		return nil, err
	}
	if d.latest == nil {
		d.latest = newRecording(place{folder: d.folder, shelf: d.shelf}, d.contents)
	}
	return d.latest, nil
}

// readWhole is read for an export, which no packager may have prepared.
func (d *reader) readWhole() (*Recording, error) {
	whole, err := d.read()
	if err != nil {
		return nil, err
	}
	return whole.withRemainders()
}

// current is read for the folder's writer.
func (d *reader) current() (*contents, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	err := d.update()
	return d.contents, err
}

func (d *reader) update() error {
	files, err := describingFiles(d.folder)
	copies, _ := d.shelf.latest()
	if err != nil || d.contents != nil && d.contents.copies == copies && maps.EqualFunc(files, d.contents.files, isUnchanged) && !d.hasFileReturned() {
		return err
	}
	d.latest = nil
	d.contents, err = load(place{folder: d.folder, shelf: d.shelf}, files, copies, *cmp.Or(d.recent.Load(), new([]stored)))
	return err
}

func (d *reader) hasFileReturned() bool {
	for name := range d.contents.absent {
		if !isAbsent(d.folder, name) {
			return true
		}
	}
	return false
}

// change has the writer change one of the describing files and the contents together, unless another program has changed that file.
// After an error, the folder is read again.
func (d *reader) change(c *contents, name string, change func(path string) error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	path := filepath.Join(d.folder, name)
	d.latest = nil
	file, err := statIfAny(path)
	if err == nil && (d.contents != c || !isUnchanged(c.files[name], file)) {
		err = errChanged
	}
	if err == nil {
		err = change(path)
	}
	if err == nil {
		c.files[name], err = os.Stat(path)
	}
	if err != nil {
		d.contents = nil
	}
	return err
}

// forget has the folder read again.
func (d *reader) forget() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.contents = nil
}

// isUnchanged compares two descriptions of a path. Nil says that there was no file.
func isUnchanged(before, now fs.FileInfo) bool {
	if before == nil || now == nil {
		return before == now
	}
	return os.SameFile(before, now) && before.Size() == now.Size() && before.ModTime().Equal(now.ModTime())
}

// statIfAny returns nil and no error for a file that does not exist.
func statIfAny(path string) (fs.FileInfo, error) {
	file, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return file, err
}

func isAbsent(folder, name string) bool {
	file, err := statIfAny(filepath.Join(folder, name))
	return file == nil && err == nil
}
