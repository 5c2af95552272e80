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
	"spillway.example/spillway/internal/packager/hls"
)

// A recorder notes in its lock file how far it has accounted for the streams. The next one so knows which broadcasts it should have had.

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

func (d *directory) stamp(at time.Time) {
	d.mu.Lock()
	lock := d.lock
	d.mu.Unlock()
	if lock != nil {
		_, _ = lock.WriteAt([]byte(at.UTC().Format(time.RFC3339)), 0) // the writers report a disk that fails
		if !d.stamped.Swap(true) {                                    // after a power cut, a directory without a stamp would pass for new
			_ = lock.Sync()
		}
	}
}

// keepStamping runs once the directory has been claimed, until the recorder is closed.
func (r *Recorder) keepStamping() {
	for ticks := time.Tick(stampEvery); ; {
		r.stamp()
		select {
		case <-ticks:
			r.storeLosses()
		case <-r.closed:
			r.storeLosses()
			r.stamp()
			return
		}
	}
}

func (r *Recorder) stamp() {
	r.mu.Lock()
	at := r.accountedAt
	r.mu.Unlock()
	r.dir.stamp(at)
}

// Account says that the recorder has been told of all that was on air so far. A packager that is cut off does not call it.
// It does not count while anything waits for the disk.
func (r *Recorder) Account() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.unclaimed == nil && r.unwritten() == 0 {
		r.accountedAt = time.Now()
	}
}

// Since returns from when the directory should have every stream, and whether that is when it was first used.
// Earlier ones may never have been meant for it, or have been deleted.
func (r *Recorder) Since() (_ time.Time, isNew bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.since, r.isNew
}

// DoubtUnended waits for a time, and then counts a loss for each recording that the last recorder left without an end, unless its stream is live.
func (r *Recorder) DoubtUnended(ctx context.Context, wait time.Duration, isLive func(media.StreamID) bool) {
	select {
	case <-ctx.Done():
		return
	case <-time.After(wait):
	}
	since, _ := r.Since()
	for _, id := range r.folders() {
		files, _ := describingFiles(folderOf(r.dir.path, id)) // whoever reads a folder that fails is told why
		recent := false
		for name, file := range files {
			recent = recent || strings.HasSuffix(name, journalSuffix) && file.ModTime().After(since.Add(-wait))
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
func (r *Recorder) folders() []media.StreamID {
	all, err := foldersOf(r.dir.path)
	if err != nil {
		r.log.Error("the recordings cannot be listed", "error", err)
	}
	return all
}

func foldersOf(dir string) (all []media.StreamID, _ error) {
	broadcasts, err := os.ReadDir(dir)
	for _, broadcast := range broadcasts {
		streams, _ := os.ReadDir(filepath.Join(dir, broadcast.Name())) // it need not be a folder
		for _, stream := range slices.DeleteFunc(streams, func(entry fs.DirEntry) bool { return entry.Type().IsRegular() }) {
			all = append(all, media.StreamID{Broadcast: broadcast.Name(), Stream: stream.Name()})
		}
	}
	return all, err
}

// CheckStore is for a stream that was on air between two positions, before the spool was first used. If the store has earlier
// takes of it, or an order asked for it, the spool has replaced one that should have had that time. What the store lacks is then a hole.
func (r *Recorder) CheckStore(id media.StreamID, from, to, ahead media.Position) {
	if r.spool == nil || time.Since(hls.Time(to-ahead)) > rememberFor { // a lifecycle rule may have taken what is older
		return
	}
	go func() {
		for listed := false; !listed; {
			select {
			case <-r.closed:
				return
			case <-time.After(hls.EndAfter): // other packagers have copied their part by then
			}
			_, err := r.shelf(id).list(context.Background(), folderOf(r.dir.path, id))
			listed = err == nil
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		select {
		case <-r.closed:
		default:
			r.enqueue(id, job{do: func(f *folder) error {
				return f.noteUnstored(hole{Cause: causeDown, Start: from, End: to, Ahead: ahead})
			}})
		}
	}()
}

func (f *folder) noteUnstored(aired hole) error {
	if err := f.refresh(); err != nil {
		return err
	}
	whole := newRecording(place{}, f.contents)
	takes := whole.takesOnTimelineOf(aired)
	isOrdered := slices.ContainsFunc(f.periods(aired.Ahead), func(p stretch) bool { return p.start != 0 })
	if whole.HasExpired() || !isOrdered && (len(takes) == 0 || takes[0].start > aired.Start+InFlight) {
		return nil
	}
	var publication media.PublicationName
	if t := f.contents.lastTake(); t != nil {
		publication = t.publication
	}
	for _, gap := range aired.without(takes, InFlight) {
		if gap.End-gap.Start > InFlight {
			if err := f.noteWanted(publication, gap, true); err != nil {
				return err
			}
		}
	}
	return nil
}
