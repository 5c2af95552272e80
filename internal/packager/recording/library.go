package recording

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"

	"spillway.example/spillway/internal/media"
)

// keepParsedFor is how long a recording that is neither written nor read stays in memory.
const keepParsedFor = 10 * time.Minute

// sharedReader is the one reader of a stream's folder that its writer and all requests use.
type sharedReader struct {
	*reader
	usedAt time.Time
}

// readerOf must be called with the recorder's lock.
func (r *Recorder) readerOf(id media.StreamID) *reader {
	maps.DeleteFunc(r.readers, func(id media.StreamID, shared sharedReader) bool {
		return time.Since(shared.usedAt) > keepParsedFor && r.queues[id] == nil
	})
	shared := r.readers[id].reader
	if shared == nil {
		shared = &reader{folder: folderOf(r.dir.path, id), shelf: r.placeOf(id).shelf}
	}
	r.readers[id] = sharedReader{shared, time.Now()}
	return shared
}

// Read returns a stream's recording as it is at one moment. It waits for the disk.
func (r *Recorder) Read(id media.StreamID) (*Recording, error) {
	if found, err := r.exists(id); !found { // a name that a viewer makes up must cost no memory
		return newRecording(r.placeOf(id), new(contents)), cmp.Or(err, r.CheckDisk())
	}
	r.mu.Lock()
	shared := r.readerOf(id)
	r.mu.Unlock()
	if err := shared.shelf.update(shared.folder, r.isWritten(id)); err != nil {
		return nil, err
	}
	whole, err := shared.read()
	if err != nil || !whole.probeIfDue() {
		return whole, err
	}
	return shared.read()
}

func (r *Recorder) exists(id media.StreamID) (bool, error) {
	p := r.placeOf(id)
	if spooled := !isAbsent(p.folder, "."); spooled || p.shelf == nil {
		return spooled, nil
	}
	r.mu.Lock()
	known := r.readers[id].reader != nil
	r.mu.Unlock()
	if known {
		return true, nil
	}
	journals, err := p.shelf.store.List(context.Background(), p.shelf.prefix+takesFolder+"/")
	return len(journals) > 0, err
}

// placeOf returns a place whose shelf has not been listed.
func (r *Recorder) placeOf(id media.StreamID) place {
	p := place{folder: folderOf(r.dir.path, id)}
	if r.spool != nil {
		p.shelf = shelfOf(r.spool.store, id)
	}
	return p
}

// Broadcasts lists those that have a folder, in order. It waits for the disk.
func (r *Recorder) Broadcasts() (names []string, err error) {
	entries, err := os.ReadDir(r.dir.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if !entry.Type().IsRegular() {
			names = append(names, entry.Name())
		}
	}
	names, err = r.storedFolders("", names)
	slices.Sort(names)
	return names, cmp.Or(err, r.CheckDisk())
}

// CheckDisk returns an error if the directory's disk is not mounted, so that a file which is not found may still exist. It waits for the disk.
func (r *Recorder) CheckDisk() error {
	r.dir.mu.Lock()
	defer r.dir.mu.Unlock()
	return r.dir.checkMounted()
}
