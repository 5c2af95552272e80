package recording

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"spillway.example/spillway/internal/media"
)

// A recorder notes in its lock file that it is running. The next one so knows which broadcasts it should have had.

const (
	stampEvery = 5 * time.Second
	// unstoredFor is how old the frames are at most that a recorder has had and not stored, while its disk keeps up.
	unstoredFor = 10 * time.Second
)

// readStamp returns from when an earlier recorder may have left frames unrecorded, or zero if there was none.
func (d *directory) readStamp() time.Time {
	var at time.Time
	if text, err := os.ReadFile(filepath.Join(d.path, lockName)); err != nil || at.UnmarshalText(text) != nil {
		return time.Time{}
	}
	return at.Add(-unstoredFor)
}

func (d *directory) stamp() {
	d.mu.Lock()
	lock := d.lock
	d.mu.Unlock()
	if lock != nil {
		_, _ = lock.WriteAt([]byte(time.Now().UTC().Format(time.RFC3339)), 0) // the writers report a disk that fails
	}
}

// keepStamping runs once the directory has been claimed, until the recorder is closed.
func (r *Recorder) keepStamping() {
	for ticks := time.Tick(stampEvery); ; {
		r.dir.stamp()
		select {
		case <-ticks:
		case <-r.closed:
			r.dir.stamp()
			return
		}
	}
}

// Since returns from when the directory should have every stream. Earlier ones may never have been meant for it, or have been deleted.
func (r *Recorder) Since() time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.since
}

// DoubtUnended waits for a time, and then counts a loss for each recording that the last recorder left without an end, unless its stream is live.
func (r *Recorder) DoubtUnended(ctx context.Context, wait time.Duration, isLive func(media.StreamID) bool) {
	select {
	case <-ctx.Done():
		return
	case <-time.After(wait):
	}
	for _, id := range r.folders() {
		files, _ := describingFiles(folderOf(r.dir.path, id)) // whoever reads a folder that fails is told why
		recent := false
		for name, file := range files {
			recent = recent || strings.HasSuffix(name, journalSuffix) && file.ModTime().After(r.Since().Add(-wait))
		}
		if recent && !isLive(id) {
			r.mu.Lock()
			if ctx.Err() == nil {
				r.enqueue(id, job{do: (*folder).doubtEnd})
			}
			r.mu.Unlock()
		}
	}
}

// folders lists the streams that have one, also those of which a full disk has taken only a part.
func (r *Recorder) folders() (all []media.StreamID) {
	broadcasts, err := os.ReadDir(r.dir.path)
	if err != nil {
		r.log.Error("the recordings cannot be listed", "error", err)
	}
	for _, broadcast := range broadcasts {
		streams, _ := os.ReadDir(filepath.Join(r.dir.path, broadcast.Name())) // it need not be a folder
		for _, stream := range slices.DeleteFunc(streams, func(entry fs.DirEntry) bool { return entry.Type().IsRegular() }) {
			all = append(all, media.StreamID{Broadcast: broadcast.Name(), Stream: stream.Name()})
		}
	}
	return all
}
