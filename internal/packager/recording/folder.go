package recording

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/cmaf"
	"spillway.example/spillway/internal/packager/hls"
)

const (
	// maxHole is the longest break within a take. A replay keeps such a hole, and leaves out the time between two takes.
	maxHole = 10 * media.Second
	// scratchName is where a file is written before it gets its name. No playlist ever names it.
	scratchName = ".writing"
	// maxRecent is how many of a rendition's segments a folder can list again in an older copy of its playlist. They last an hour.
	maxRecent = 1800
)

var (
	errChanged = errors.New("another program has changed the recording's playlists")
	// errUnusable says that a segment can never be stored.
	errUnusable = errors.New("a segment depends on frames that the recording lacks, or overlaps those that it has")
)

// folder writes one stream's recording. One goroutine uses it at a time.
//
// A playlist names a segment only once the segment's bytes and its name are both on disk. So whatever part of
// the playlist survives a crash names only whole segments.
//
// The operator may move, replace or restore any file at any time. So a playlist is written only if it is still the file that was last read.
type folder struct {
	path   string
	sync   func(*os.File) error
	reader *reader

	playlists [hls.Renditions]playlistEnd
	takes     []stored                  // the segment of each take whose frames reach furthest, in the takes' order
	reached   map[source]media.Position // the end of what is stored of each; nil if the playlists must be read
	indexed   bool                      // the index names every playlist
	mixed     bool                      // a playlist of another recording has come in, and the takes have yet to be numbered again

	inits      [hls.Renditions]*cmaf.Init // of each rendition's latest segment
	recent     [hls.Renditions][]stored   // the last segments that the playlists have named
	overlaps   [hls.Renditions]overlap    // of each rendition's latest segment
	lost       int                        // how many of those have gone from the recording; the recorder resets it
	unrestored int                        // how many of the playlists' last entries had no file; they count as lost if the recording goes on
}

// source is one rendition of one publication. Positions of two publications cannot be compared, since a fleet that restarts begins a new timeline.
type source struct {
	rendition   hls.Rendition
	publication media.PublicationName
}

// playlistEnd is where a stored playlist goes on.
type playlistEnd struct {
	file fs.FileInfo // as it was last read or written; nil if it does not exist
	size int64
	last stored
	// lacking is how many of its last entries had no file when it was read.
	lacking int
}

func folderOf(dir string, id media.StreamID) string {
	return filepath.Join(dir, id.Broadcast, id.Stream)
}

// stat returns nil and no error for a file that does not exist.
func (f *folder) stat(name string) (fs.FileInfo, error) {
	file, err := os.Stat(filepath.Join(f.path, name))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return file, err
}

// refresh finds where the recording has stopped, unless the playlists are as the folder has left them.
func (f *folder) refresh() (err error) {
	var found [hls.Renditions]playlistEnd
	current := f.reached != nil
	for r := range hls.Renditions {
		if found[r].file, err = f.stat(r.Playlist()); err != nil {
			return err
		}
		current = current && isUnchanged(f.playlists[r].file, found[r].file)
	}
	if current {
		return nil
	}
	if found == [hls.Renditions]playlistEnd{} { // the operator has taken the recording away, and a new one begins
		clear(f.recent[:])
	}
	f.playlists, f.takes, f.reached, f.indexed = found, nil, map[source]media.Position{}, false
	if err = f.load(); err != nil {
		f.reached = nil
	} else if f.mixed {
		return f.renumber()
	}
	return err
}

// load reads the playlists. If they are an older copy, it lists the recent segments again whose files are still there, and counts the others as lost.
func (f *folder) load() error {
	type entry struct {
		stored
		rendition hls.Rendition
	}
	var listed [hls.Renditions][]stored
	var unlisted []entry
	f.reader.recall(slices.Concat(f.recent[:]...))
	whole, err := f.reader.read()
	if err != nil {
		return err
	} else if hasUnlisted(whole.playlists) { // they are written anew first
		f.mixed = true
		return nil
	}
	f.unrestored = 0
	for r := range hls.Renditions {
		playlist := whole.playlists[r]
		listed[r], f.playlists[r].size = slices.Clip(playlist.segments), playlist.size
		names := map[string]bool{}
		for _, s := range playlist.segments {
			f.note(r, s)
			names[s.name] = true
			if f.playlists[r].lacking++; !whole.absent[s.name] {
				f.playlists[r].lacking = 0
			}
		}
		f.mixed = f.mixed || f.isStranger(r, f.playlists[r].last)
		for _, s := range f.recent[r] {
			if !names[s.name] {
				unlisted = append(unlisted, entry{s, r})
			}
		}
	}
	slices.SortStableFunc(unlisted, func(a, b entry) int { return cmp.Or(cmp.Compare(a.take, b.take), cmp.Compare(a.start, b.start)) })
	lost := len(unlisted)
	for _, e := range unlisted {
		r, s := e.rendition, e.stored
		file, err := f.stat(s.init)
		if file != nil {
			file, err = f.stat(s.name)
		}
		if file != nil && file.Size() == int64(s.bytes) && f.continuesWith(r, s) {
			s.take = f.takeOf(r, s) // the copy may count its takes differently
			listed[r], lost, err = append(listed[r], s), lost-1, f.list(r, s)
		}
		if err != nil {
			return err
		}
	}
	for r := range hls.Renditions {
		f.recent[r] = slices.Clone(lastOf(listed[r]))
		f.reader.newest[r].Store(new(f.playlists[r].last.name))
		f.unrestored += f.playlists[r].lacking
		if last := f.playlists[r].last; whole.absent[last.name] {
			f.reached[source{r, last.publication}]++ // no segment may continue the run, or depend on it
		}
	}
	f.lost += lost
	return nil
}

func lastOf(segments []stored) []stored { return segments[max(len(segments)-maxRecent, 0):] }

func (f *folder) note(r hls.Rendition, s stored) {
	f.reached[source{r, s.publication}], f.playlists[r].last = s.end, s
	if i, found := slices.BinarySearchFunc(f.takes, s, func(a, b stored) int { return cmp.Compare(a.take, b.take) }); !found {
		f.takes = slices.Insert(f.takes, i, s)
	} else if s.framesEnd() > f.takes[i].framesEnd() {
		f.takes[i] = s
	}
}

// takeOf returns the number of the take to which a rendition's next segment belongs.
func (f *folder) takeOf(r hls.Rendition, s stored) int {
	var newest stored
	for _, newest = range f.takes {
		if newest.take >= f.playlists[r].last.take && newest.publication == s.publication && s.start-newest.framesEnd() <= maxHole {
			return newest.take
		}
	}
	if !s.independent { // it needs the frames before the break
		return newest.take
	}
	return newest.take + 1
}

// continuesWith reports whether a segment can be played after those of a rendition's playlist.
func (f *folder) continuesWith(r hls.Rendition, s stored) bool {
	return s.start >= f.reached[source{r, s.publication}] && s.end > s.start && (s.independent || s.follows(f.playlists[r].last))
}

// store adds a segment to the recording, unless it is there already. After any error but errUnusable it can be called again with the same segment.
func (f *folder) store(segment *hls.Segment) error {
	if err := f.refresh(); err != nil {
		return err
	}
	r := segment.Rendition
	rest, overlapped := f.unstored(segment)
	if rest == nil {
		f.overlaps[r] = overlapped
		return f.syncPath(filepath.Join(f.path, r.Playlist())) // whoever listed it may not have got that far
	}
	piece := untilResumed(rest)
	s := entryOf(piece)
	if !f.continuesWith(r, s) {
		return errUnusable
	}
	s.take = f.takeOf(r, s)
	s.late = segment.Paused || f.comesLate(r, s)
	if err := f.createFiles(piece); err != nil {
		return err
	}
	if err := f.list(r, s); err != nil {
		return err
	}
	f.recent[r], f.lost, f.unrestored = lastOf(append(f.recent[r], s)), f.lost+f.unrestored, 0
	if piece != rest {
		return f.store(segment)
	}
	f.overlaps[r] = overlapped
	return f.writeIndex()
}

// createFiles makes a segment durable, with the initialisation sections and the folder if those are new or missing.
func (f *folder) createFiles(segment *hls.Segment) error {
	if len(f.takes) == 0 {
		broadcast := filepath.Dir(f.path)
		if err := cmp.Or(os.MkdirAll(f.path, 0o750), f.syncPath(broadcast), f.syncPath(filepath.Dir(broadcast))); err != nil {
			return err
		}
	}
	f.inits[segment.Rendition] = segment.Init
	for r, init := range f.inits {
		if init == nil {
			continue
		}
		// The removal of an earlier recording may have taken one that this recording shares.
		if file, _ := f.stat(init.Name); file == nil || init.Name != f.playlists[r].last.init {
			if err := f.create(init.Name, init.Data); err != nil {
				return err
			}
		}
	}
	return f.create(segment.Name, segment.Data)
}

// list adds a segment to a rendition's playlist, which it makes if need be.
func (f *folder) list(r hls.Rendition, s stored) error {
	end := &f.playlists[r]
	if end.file == nil {
		if err := f.replacePlaylist(r, playlistHeader()); err != nil {
			return err
		}
	}
	for _, name := range []string{s.init, s.name} { // they may have gone into a folder that has since been replaced
		if file, err := f.stat(name); file == nil && (name == s.name || name != end.last.init) {
			return cmp.Or(err, errChanged)
		}
	}
	s.lacked = end.lacking
	text := s.text(end.last)
	if err := f.extend(r, text); err != nil {
		return err
	}
	end.size, end.lacking = end.size+int64(len(text)), 0
	f.note(r, s)
	f.reader.newest[r].Store(new(s.name))
	return nil
}

// replacePlaylist writes a playlist anew, unless another program has made or changed it since it was read.
func (f *folder) replacePlaylist(r hls.Rendition, text []byte) error {
	written, err := f.writeScratch(text)
	if err != nil {
		return err
	}
	if file, err := f.stat(r.Playlist()); err != nil || !isUnchanged(f.playlists[r].file, file) {
		return cmp.Or(err, errChanged)
	}
	if err := f.nameScratch(r.Playlist(), written); err != nil {
		return err
	}
	f.playlists[r], f.indexed = playlistEnd{file: written, size: int64(len(text))}, false
	return nil
}

// extend puts lines after a playlist's last segment, in place of the end tag or of a write that has failed, and waits for the disk.
func (f *folder) extend(r hls.Rendition, text []byte) error {
	end := &f.playlists[r]
	file, err := os.OpenFile(filepath.Join(f.path, r.Playlist()), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if found, err := file.Stat(); err != nil || !isUnchanged(end.file, found) {
		return cmp.Or(err, errChanged)
	}
	if end.file.Size() > end.size {
		if err := file.Truncate(end.size); err != nil {
			return err
		}
	}
	if _, err := file.Write(text); err != nil {
		return errors.Join(err, file.Truncate(end.size)) // a full disk may have taken half a line
	}
	written, err := file.Stat()
	if err != nil || written.Size() != end.size+int64(len(text)) {
		return cmp.Or(err, errChanged)
	}
	if end.file = written; end.last.name == "" { // the playlist's name may not be durable yet
		return cmp.Or(f.sync(file), f.syncPath(f.path))
	}
	return f.sync(file)
}

// finish marks the playlists as ended, so that a player which reads the folder stops there. The next segment takes the mark's place.
func (f *folder) finish() (err error) {
	if err := f.refresh(); err != nil || len(f.takes) == 0 {
		return err
	}
	for r := range hls.Renditions {
		if f.playlists[r].file != nil {
			err = errors.Join(err, f.extend(r, []byte(hls.EndTag)))
		}
	}
	return err
}

func (f *folder) writeIndex() error {
	if index, _ := f.stat(indexName); index != nil && f.indexed {
		return nil
	}
	recording, err := f.reader.read()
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

// create makes a file durable. One that has the name and the bytes already is kept.
func (f *folder) create(name string, data []byte) error {
	switch found, err := os.ReadFile(filepath.Join(f.path, name)); {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case err == nil && bytes.Equal(found, data):
		return f.syncPath(f.path)
	default:
		return f.replace(name, data)
	}
}

func (f *folder) replace(name string, data []byte) error {
	written, err := f.writeScratch(data)
	if err != nil {
		return err
	}
	return f.nameScratch(name, written)
}

// writeScratch writes a file that has no name yet, and waits for the disk.
func (f *folder) writeScratch(data []byte) (fs.FileInfo, error) {
	file, err := os.OpenFile(filepath.Join(f.path, scratchName), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o640)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if _, err := file.Write(data); err != nil {
		return nil, errors.Join(err, file.Truncate(0)) // on a full disk, a playlist may need the room
	}
	if err := f.sync(file); err != nil {
		return nil, err
	}
	return file.Stat()
}

// nameScratch gives the file that writeScratch has written its name.
func (f *folder) nameScratch(name string, written fs.FileInfo) error {
	if file, err := f.stat(scratchName); file == nil || !os.SameFile(file, written) || file.Size() != written.Size() {
		return cmp.Or(err, errChanged)
	}
	if err := os.Rename(filepath.Join(f.path, scratchName), filepath.Join(f.path, name)); err != nil {
		return err
	}
	return f.syncPath(f.path)
}

func (f *folder) syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return f.sync(file)
}
