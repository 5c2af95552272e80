package recording

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

const (
	// maxHole is the longest break within a take. A replay keeps such a hole, and leaves out the time between two takes.
	maxHole = 10 * media.Second
	// scratchName is where a file is written before it gets its name. No playlist ever names it.
	scratchName = ".writing"
)

// folder writes one stream's recording. One goroutine uses it at a time.
//
// A playlist names a segment only once the segment's bytes and its name are both on disk. So whatever part of
// the playlist survives a crash names only whole segments.
type folder struct {
	path string
	sync func(*os.File) error

	playlists    [hls.Renditions]playlistEnd
	newest       stored // of any rendition
	publications map[media.PublicationName]bool
	indexed      bool // the index names every playlist
}

// playlistEnd is where a stored playlist goes on.
type playlistEnd struct {
	size int64 // zero if the file does not exist
	last stored
}

// openFolder makes a stream's folder, or finds where its recording has stopped.
func openFolder(dir string, id media.StreamID, sync func(*os.File) error) (*folder, error) {
	f := &folder{path: folderOf(dir, id), sync: sync, publications: map[media.PublicationName]bool{}}
	if err := os.MkdirAll(f.path, 0o750); err != nil {
		return nil, err
	}
	for r := range hls.Renditions {
		playlist, err := readPlaylist(f.path, r)
		if err != nil {
			return nil, err
		}
		f.playlists[r].size = playlist.size
		for _, s := range playlist.segments {
			f.note(r, s)
		}
	}
	return f, errors.Join(f.syncDirectory(filepath.Dir(f.path)), f.syncDirectory(dir))
}

func folderOf(dir string, id media.StreamID) string {
	return filepath.Join(dir, id.Broadcast, id.Stream)
}

func (f *folder) note(r hls.Rendition, s stored) {
	f.publications[s.publication] = true
	if f.playlists[r].last = s; s.take > f.newest.take || s.take == f.newest.take && s.end > f.newest.end {
		f.newest = s
	}
}

// store adds a segment to the recording. After an error it can be called again with the same segment.
// It passes over a segment that is there already, and one that depends on frames which are not.
func (f *folder) store(segment *hls.Segment) error {
	end := &f.playlists[segment.Rendition]
	s := stored{
		name: segment.Name, init: segment.Init.Name, take: f.newest.take, publication: segment.Publication,
		start: segment.Start, end: segment.End, bytes: len(segment.Data), independent: segment.Independent,
	}
	// A new publication is kept wherever it lies, since a fleet that has restarted may have a clock that is behind.
	if f.publications[s.publication] && s.start < end.last.end || !s.independent && !s.follows(end.last) || s.end <= s.start {
		return nil
	}
	if s.publication != f.newest.publication || s.start-f.newest.end > maxHole {
		s.take++
	}
	if s.init != end.last.init {
		if err := f.create(s.init, segment.Init.Data); err != nil {
			return err
		}
	}
	if err := f.create(s.name, segment.Data); err != nil {
		return err
	}
	if err := f.extend(segment.Rendition, s.text(end.last)); err != nil {
		return err
	}
	f.note(segment.Rendition, s)
	return f.writeIndex()
}

// extend adds lines to a rendition's playlist, which it makes if need be.
func (f *folder) extend(r hls.Rendition, text []byte) (err error) {
	end := &f.playlists[r]
	if end.size == 0 {
		text, f.indexed = append(playlistHeader(), text...), false
		err = f.replace(r.Playlist(), text)
	} else {
		err = f.write(r.Playlist(), 0, end.size, text)
	}
	if err == nil {
		end.size += int64(len(text))
	}
	return err
}

// finish marks the playlists as ended, so that a player which reads the folder stops there. The next segment takes the mark's place.
func (f *folder) finish() (err error) {
	for r := range hls.Renditions {
		if size := f.playlists[r].size; size > 0 {
			err = errors.Join(err, f.write(r.Playlist(), 0, size, []byte(hls.EndTag)))
		}
	}
	return err
}

func (f *folder) writeIndex() error {
	if f.indexed {
		return nil
	}
	recording, err := read(f.path)
	if err != nil {
		return err
	}
	offers, err := recording.Offers()
	if err == nil {
		err = f.replace(indexName, hls.Index(offers, func(o hls.Offer) string { return o.Rendition.Playlist() }))
	}
	f.indexed = err == nil
	return err
}

// create makes a file durable. One that has the name already is kept: it is whole, and a name always stands for the same bytes.
func (f *folder) create(name string, data []byte) error {
	switch _, err := os.Lstat(filepath.Join(f.path, name)); {
	case err == nil:
		return f.syncDirectory(f.path)
	case errors.Is(err, fs.ErrNotExist):
		return f.replace(name, data)
	default:
		return err
	}
}

func (f *folder) replace(name string, data []byte) error {
	if err := f.write(scratchName, os.O_CREATE, 0, data); err != nil {
		return err
	}
	if err := os.Rename(filepath.Join(f.path, scratchName), filepath.Join(f.path, name)); err != nil {
		return err
	}
	return f.syncDirectory(f.path)
}

// write replaces all that a file has from an offset on, and waits for the disk.
func (f *folder) write(name string, flags int, offset int64, data []byte) error {
	file, err := os.OpenFile(filepath.Join(f.path, name), os.O_WRONLY|flags, 0o640)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := file.Truncate(offset); err != nil {
		return err
	}
	if _, err := file.WriteAt(data, offset); err != nil {
		return errors.Join(err, file.Truncate(offset)) // a full disk may have taken half a line
	}
	return f.sync(file)
}

func (f *folder) syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	return f.sync(directory)
}
