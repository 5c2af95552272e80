package recording

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

const (
	expiredTag    = "#SPILLWAY-EXPIRED:"
	expiredFields = "segments=%d,breaks=%d,entries=%d,takes=%d"
	resumeFields  = ",take=%d,from=%d,gaps=%t" // they follow the others, except in recordings of release 0.7.0

	// Old segments are looked for sweepsPerLife times in their life, within these limits.
	sweepsPerLife                               = 20
	shortestSweepInterval, longestSweepInterval = 10 * time.Second, time.Hour
	// sweepPatience is how long a sweep waits for one stream before it goes on to the next.
	sweepPatience = time.Second
)

// ownFile matches the media that a packager writes. Any other file in a folder, such as an export, is the operator's.
var ownFile = regexp.MustCompile(`^(init-[0-9a-f]+\.mp4|(video\d|opus|aac)-.+\.m4s)$`)

// expired counts what has been deleted from the start of a rendition, so that the rest keeps its numbers and a replay under way its place.
type expired struct {
	segments, breaks int64 // of the stored playlist
	entries, takes   int64 // of the one that a packager serves, which also lists gaps
	// That one begins in this take and at this position, whatever is left of the other renditions. The position is zero if it has nothing there.
	take int
	from media.Position
	gaps bool // all that is left of the rendition in that take is the gaps after its last picture
}

func (e expired) header() []byte {
	var playlist hls.Playlist
	playlist.Slide(e.segments, e.breaks)
	return fmt.Appendf(playlist.Text(ownName), expiredTag+expiredFields+resumeFields+"\n%s%d\n", e.segments, e.breaks, e.entries, e.takes, e.take, e.from, e.gaps, versionTag, Version)
}

// Retain deletes the segments that were written over a time ago, until the context ends.
func (r *Recorder) Retain(ctx context.Context, life time.Duration) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(min(max(life/sweepsPerLife, shortestSweepInterval), longestSweepInterval)):
			r.sweep(ctx, time.Now().Add(-life))
		}
	}
}

// sweep asks a stream's own writer to delete what was written before a time.
type sweep struct {
	before time.Time
	done   chan struct{}
}

// sweep goes through all folders, also those of which a full disk has taken only a part.
func (r *Recorder) sweep(ctx context.Context, before time.Time) {
	broadcasts, err := os.ReadDir(r.dir.path)
	if err != nil {
		r.log.Error("old recordings cannot be deleted", "error", err)
	}
	for _, broadcast := range broadcasts {
		streams, _ := os.ReadDir(filepath.Join(r.dir.path, broadcast.Name())) // it need not be a folder
		for _, stream := range slices.DeleteFunc(streams, func(entry fs.DirEntry) bool { return entry.Type().IsRegular() }) {
			done := make(chan struct{})
			r.mu.Lock()
			if ctx.Err() == nil {
				r.activate(media.StreamID{Broadcast: broadcast.Name(), Stream: stream.Name()}).sweep = &sweep{before, done}
			}
			r.mu.Unlock()
			select {
			case <-ctx.Done():
				return
			case <-done:
			case <-time.After(sweepPatience):
			}
		}
	}
}

// expire carries out a sweep. If that fails, the next one tries again.
func (r *Recorder) expire(id media.StreamID, q *queue, s *sweep) {
	defer close(s.done)
	err := r.dir.claim()
	if err == nil {
		err = q.folder.expire(s.before, !q.live)
	}
	if err != nil {
		r.log.Error("old segments cannot be deleted", "stream", id, "error", err)
	}
}

// expire deletes what was written before a time. A player may have just read a segment's name, so its
// file goes one sweep after its entry. But if the disk has no room for the shorter playlists, the files go first.
func (f *folder) expire(before time.Time, ended bool) error {
	if !ended { // nothing is added to an ended recording, which the operator may be restoring
		if err := f.refresh(); err != nil && !isDiskFault(err) {
			return err
		}
	}
	whole, err := f.reader.read()
	if err != nil {
		return err
	}
	kept := whole.withoutOldest(before)
	named, needed := whole.files(), kept.files()
	changed := len(needed) < len(named)
	for r := range f.recent {
		f.recent[r] = slices.DeleteFunc(f.recent[r], func(s stored) bool { return named[s.name] && !needed[s.name] })
	}
	if changed {
		whole.keepNumbers(kept)
		f.reader.hold(whole)
		if err = f.rewrite(kept, ended); errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
			_, err = f.removeMedia(before, needed)
			err = errors.Join(err, f.rewrite(kept, ended))
		}
		if f.reader.hold(nil); err == nil && !kept.namesNothing() {
			err = f.writeIndex()
		}
		if err != nil {
			return err
		}
	}
	if !kept.namesNothing() {
		needed = named
	}
	removed, err := f.removeMedia(before, needed)
	if err == nil && kept.namesNothing() && (changed || removed) {
		err = errors.Join(f.rewrite(kept, ended), f.remove(scratchName), f.remove(indexName))
		_, _ = syscall.Rmdir(f.path), syscall.Rmdir(filepath.Dir(f.path)) // a symbolic link stays, as does a folder with anything else in it
	}
	return err
}

// namesNothing reports whether the stored playlists have no entry, with or without a file.
func (r *Recording) namesNothing() bool {
	return !slices.ContainsFunc(r.playlists[:], func(p storedPlaylist) bool { return len(p.segments) > 0 })
}

// files returns the names of the recording's segments and initialisation sections.
func (r *Recording) files() map[string]bool {
	names := map[string]bool{}
	for _, playlist := range r.playlists {
		for _, s := range playlist.segments {
			names[s.name], names[s.init] = true, true
		}
	}
	return names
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
	// An initialisation section is older than its segments, which may be on their way back from a backup, or be waiting for their playlist.
	if !unlisted && (removed || f.writtenBefore(".", before)) {
		for _, name := range inits {
			removed, err = true, errors.Join(err, f.remove(name))
		}
	}
	return removed, err
}

func (f *folder) writtenBefore(name string, before time.Time) bool {
	file, _ := f.stat(name)
	return file != nil && file.ModTime().Before(before)
}

func (f *folder) remove(name string) error {
	if err := os.Remove(filepath.Join(f.path, name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// rewrite has the stored playlists name only a part of what they did. It needs no free space if that is nothing.
func (f *folder) rewrite(kept *Recording, ended bool) (err error) {
	for r := range hls.Renditions {
		playlist := kept.playlists[r]
		// A replay fills a rendition whose own segments have all gone, so its playlist stays for its counts.
		if kept.namesNothing() || playlist.isUnused() {
			err = errors.Join(err, f.remove(r.Playlist()))
			continue
		}
		err = errors.Join(err, f.replace(r.Playlist(), playlist.text(ended)))
	}
	f.indexed = false
	return errors.Join(err, f.syncPath(f.path))
}

// isUnused reports whether the rendition has never had a segment.
func (p storedPlaylist) isUnused() bool { return len(p.segments) == 0 && p.expired == expired{} }

// withoutOldest leaves out each rendition's first segments for as long as they are old, and no newer one depends on them.
func (r *Recording) withoutOldest(before time.Time) *Recording {
	playlists := r.playlists
	for rendition := range playlists {
		p := &playlists[rendition]
		all := p.segments
		p.segments = fromKeyframe(all, r.firstYoung(all, before))
		for i := range len(all) - len(p.segments) {
			if p.expired.segments++; i+1 == len(all) || !all[i+1].follows(all[i]) {
				p.expired.breaks++
			}
		}
	}
	return newRecording(r.folder, playlists, r.absent)
}

// firstYoung returns the index of the first segment that was not written before a time, or -1.
// A missing file may be on its way back from a backup. It is old only if its entry says so, or if a later one is.
func (r *Recording) firstYoung(segments []stored, before time.Time) int {
	first := 0
	for i, s := range segments {
		file, err := os.Stat(filepath.Join(r.folder, s.name))
		if missing := errors.Is(err, fs.ErrNotExist); missing && s.timeOf(s.end).Before(before) || err == nil && file.ModTime().Before(before) {
			first = i + 1
		} else if !missing {
			break
		}
	}
	if first == len(segments) {
		return -1
	}
	return first
}
