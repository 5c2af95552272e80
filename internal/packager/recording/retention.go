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
	"time"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

const (
	expiredTag    = "#SPILLWAY-EXPIRED:"
	expiredFields = "segments=%d,breaks=%d,entries=%d,takes=%d"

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
}

func (e expired) header() []byte {
	var playlist hls.Playlist
	playlist.Slide(e.segments, e.breaks)
	return fmt.Appendf(playlist.Text(ownName), expiredTag+expiredFields+"\n%s%d\n", e.segments, e.breaks, e.entries, e.takes, versionTag, Version)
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

// sweep has each stream's own writer delete what was written before a time.
func (r *Recorder) sweep(ctx context.Context, before time.Time) {
	broadcasts, err := os.ReadDir(r.dir)
	if err != nil {
		r.log.Error("old recordings cannot be deleted", "error", err)
	}
	for _, broadcast := range broadcasts {
		streams, _ := Streams(r.dir, broadcast.Name()) // it need not be a folder of ours
		for _, stream := range streams {
			done := make(chan struct{})
			r.mu.Lock()
			if ctx.Err() == nil {
				r.enqueue(media.StreamID{Broadcast: broadcast.Name(), Stream: stream}, job{expireBefore: before, swept: done})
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

// expire deletes what was written before a time. A file goes only once no stored playlist names it. The folder must then be opened again.
func (f *folder) expire(before time.Time, ended bool) error {
	whole, err := read(f.path)
	if err != nil {
		return err
	}
	kept := whole.withoutOldest(func(s stored) bool { return f.writtenBefore(s.name, before) })
	needed, changed := map[string]bool{}, false
	for r := range hls.Renditions {
		for _, s := range whole.segments(r) { // a player may have just read their names, so they go in the next sweep
			needed[s.name], needed[s.init] = !kept.Empty(), !kept.Empty()
		}
		changed = changed || len(kept.segments(r)) < len(whole.segments(r))
	}
	if changed {
		if err := f.rewrite(whole, kept, ended); err != nil {
			return err
		}
	}
	files, err := os.ReadDir(f.path)
	removed := false
	for _, file := range files {
		if name := file.Name(); ownFile.MatchString(name) && !needed[name] && f.writtenBefore(name, before) {
			removed, err = true, errors.Join(err, f.remove(name))
		}
	}
	if err == nil && kept.Empty() && (changed || removed) {
		err = errors.Join(f.remove(scratchName), f.remove(indexName))
		_, _ = os.Remove(f.path), os.Remove(filepath.Dir(f.path)) // a folder with anything else in it stays
	}
	return err
}

func (f *folder) writtenBefore(name string, before time.Time) bool {
	info, err := os.Stat(filepath.Join(f.path, name))
	return errors.Is(err, fs.ErrNotExist) || err == nil && info.ModTime().Before(before)
}

func (f *folder) remove(name string) error {
	if err := os.Remove(filepath.Join(f.path, name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// rewrite has the stored playlists name only a part of what they did. It needs no free space if that is nothing.
func (f *folder) rewrite(whole, kept *Recording, ended bool) (err error) {
	for r := range hls.Renditions {
		if !kept.Has(r) {
			err = errors.Join(err, f.remove(r.Playlist()))
			continue
		}
		text, previous := whole.expiredBefore(kept, r).header(), stored{}
		for _, s := range kept.segments(r) {
			text, previous = append(text, s.text(previous)...), s
		}
		if ended {
			text = append(text, hls.EndTag...)
		}
		err = errors.Join(err, f.replace(r.Playlist(), text))
	}
	if f.indexed = kept.Empty(); err != nil {
		return err
	}
	return errors.Join(f.writeIndex(), f.syncDirectory(f.path))
}

// withoutOldest leaves out each rendition's first segments for as long as they are old, and no newer one depends on them.
func (r *Recording) withoutOldest(old func(stored) bool) *Recording {
	var kept [hls.Renditions][]stored
	for rendition := range hls.Renditions {
		segments := r.segments(rendition)
		kept[rendition] = fromKeyframe(segments, slices.IndexFunc(segments, func(s stored) bool { return !old(s) }))
	}
	return &Recording{folder: r.folder, takes: takesOf(kept)}
}

// expiredBefore returns all that will have gone of a rendition once only a part of the recording is kept.
func (r *Recording) expiredBefore(kept *Recording, rendition hls.Rendition) expired {
	gone, segments := r.expired[rendition], r.segments(rendition)
	for i := range len(segments) - len(kept.segments(rendition)) {
		if gone.segments++; !segments[i+1].follows(segments[i]) {
			gone.breaks++
		}
	}
	gone.entries, gone.takes = r.NumberingOf(kept, rendition)
	return gone
}

// NumberingOf returns the media and discontinuity sequence numbers at which a later part of the recording begins. No deletion changes them.
func (r *Recording) NumberingOf(rest *Recording, rendition hls.Rendition) (entries, takes int64) {
	skipped := len(r.Playlist(rendition, true).Entries) - len(rest.Playlist(rendition, true).Entries)
	return r.expired[rendition].entries + int64(skipped), r.expiredTakes() + int64(len(r.takes)-len(rest.takes))
}

// expiredTakes is the same for all renditions, also for one that began after they had gone.
func (r *Recording) expiredTakes() (takes int64) {
	for _, gone := range r.expired {
		takes = max(takes, gone.takes)
	}
	return takes
}
