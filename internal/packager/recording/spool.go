package recording

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

const (
	// copyEvery is how much of a recording goes with the packager's machine, while the store keeps up.
	copyEvery = 5 * time.Second
	// streamsAtOnce are copied at a time.
	streamsAtOnce = 8
	// spooledJournalLength replaces journalLength, since a journal is sent whole each time that it has grown.
	spooledJournalLength = 600 * media.Second
	// behindAfter is how long a round of copies may take before the store counts as too slow.
	behindAfter = time.Minute
	// announcedName is a file that holds the size of the folder's journals when the recording was last announced.
	announcedName = ".announced"
	// clearedPrefix begins the name of a folder that is to be deleted, and that of no stream.
	clearedPrefix = "."
)

var errStoreEmptied = errors.New("the store no longer has what was put there")

// Whole describes a recording that has ended, and all of which is in the store.
type Whole struct {
	Stream   media.StreamID
	Location string
	End      time.Time
	Length   time.Duration
	Holes    int
}

// Ending is what a recorder with a store needs of its packager once a stream has stopped.
type Ending struct {
	// MayGoOn reports whether a stream may be live, although nothing has been recorded of it since a time.
	MayGoOn func(id media.StreamID, since time.Time) bool
	// Announce is repeated until it succeeds, also after a restart.
	Announce func(context.Context, Whole) error
}

// spool is the state of a recorder's copying. The directory holds all that must outlast a restart.
type spool struct {
	store   Store
	copying sync.Mutex // held during a round
	folders map[media.StreamID]*spooled
	leaving chan struct{} // closed by Leave

	// The recorder's lock guards these.
	problem     error
	unannounced error
	began       time.Time // the present round; zero between two
	unsent      int64     // bytes
	unfinished  int       // as in Stats, but for the streams that have ended since
	lookedAt    time.Time // when the round that counted those began
}

// spooled is what is known of one folder.
type spooled struct {
	id        media.StreamID
	path      string
	stored    map[string]int64  // the sizes of its journals in the store; nil until that has been listed
	settled   map[string]int64  // their sizes on disk when all that they name had been sent and removed
	sent      map[string]uint32 // the checksums of the media that is in the store, and still here
	size      int64             // of all its journals
	changedAt time.Time         // when that last changed
	ripe      *ripe             // nil until it has been whole
}

// KeepCopying moves the recordings to the store, and announces those that are whole, until the context ends.
func (r *Recorder) KeepCopying(ctx context.Context, ending Ending) {
	var announcing sync.Mutex // a receiver that hangs holds no copy up
	for r.spool.awaitRound(ctx) {
		if wholes := r.copyAll(ctx, ending.MayGoOn); announcing.TryLock() {
			go func() {
				defer announcing.Unlock()
				r.announce(ctx, wholes, ending.Announce)
			}()
		}
	}
}

// ripe is a recording that is yet to be announced.
type ripe struct {
	Whole
	path string
	size int64
}

// copyAll does one round.
func (r *Recorder) copyAll(ctx context.Context, mayGoOn func(media.StreamID, time.Time) bool) (wholes []ripe) {
	s := r.spool
	s.copying.Lock()
	defer s.copying.Unlock()
	r.mu.Lock()
	s.began = time.Now()
	unfinished, leaving := 0, s.isLeaving()
	r.mu.Unlock()
	var group errgroup.Group
	group.SetLimit(streamsAtOnce)
	var unsent int64
	folders := map[media.StreamID]*spooled{}
	for _, id := range r.folders() {
		if path := folderOf(r.dir.path, id); strings.HasPrefix(id.Stream, clearedPrefix) {
			_, _ = os.RemoveAll(path), os.Remove(filepath.Dir(path)) // the broadcast may have other streams, and the next round tries again
			continue
		}
		f := cmp.Or(s.folders[id], &spooled{id: id, path: folderOf(r.dir.path, id), settled: map[string]int64{}, sent: map[string]uint32{}})
		folders[id] = f
		group.Go(func() error {
			left, err := r.copyFolder(ctx, f)
			var whole *ripe
			if err == nil {
				whole, err = r.conclude(ctx, f, mayGoOn)
			}
			owed := (err != nil || !r.isWritten(id)) && !f.announced()
			r.mu.Lock()
			defer r.mu.Unlock()
			if owed {
				unfinished++
			}
			if unsent += left; whole != nil {
				wholes = append(wholes, *whole)
			}
			return err
		})
	}
	err := group.Wait()
	if len(folders) == 0 && !leaving && (s.folders == nil || s.problem != nil) { // so that a wrong bucket or key shows before the event
		_, err = s.store.List(ctx, "")
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil && s.problem == nil && ctx.Err() == nil {
		r.log.Error("the recordings wait in the spool, because they cannot be copied to the store", "error", err)
	} else if err == nil && s.problem != nil {
		r.log.Info("the store has the recordings again")
	}
	if leaving == s.isLeaving() {
		s.unfinished, s.lookedAt = unfinished, s.began
	}
	s.folders, s.problem, s.unsent, s.began = folders, err, unsent, time.Time{}
	return wholes
}

// copyFolder sends what the store lacks, and returns how many bytes of media it still does.
func (r *Recorder) copyFolder(ctx context.Context, f *spooled) (unsent int64, err error) {
	journals, err := f.grownJournals() // first, so that all which they name is on disk by now
	if err != nil {
		return 0, err
	}
	shelf := r.shelf(f.id)
	unchecked := r.checkKept(ctx, f, shelf)
	f.renewInits(journals)
	waiting, err := f.unsentMedia()
	err = cmp.Or(err, unchecked)
	if err == nil && f.stored == nil {
		f.stored, err = shelf.list(ctx, f.path)
	}
	if err == nil {
		var mu sync.Mutex
		err = each(ctx, slices.Sorted(maps.Keys(waiting)), func(ctx context.Context, name string) error {
			checksum, err := f.send(ctx, shelf, name)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				f.sent[name] = checksum
				delete(waiting, name)
			}
			return err
		})
	}
	for _, name := range slices.Sorted(maps.Keys(journals)) {
		if err == nil {
			err = f.settle(ctx, shelf, name, journals[name])
		}
	}
	for _, size := range waiting {
		unsent += size
	}
	return unsent, err
}

// checkKept has all that the spool still holds sent again if the store has lost the folder, or its operator has deleted that.
// An initialisation section shows it, since those are sent only now and then, and no later segment plays without them.
func (r *Recorder) checkKept(ctx context.Context, f *spooled, shelf *shelf) error {
	names := slices.Sorted(maps.Keys(f.sent))
	i := slices.IndexFunc(names, isInit)
	if i < 0 || f.announced() {
		return nil
	}
	kept, err := shelf.store.Has(ctx, shelf.prefix+names[i])
	if err == nil && !kept {
		clear(f.sent)
		f.stored, f.ripe = nil, nil
		r.mu.Lock()
		defer r.mu.Unlock()
		r.countLoss(&r.stats.LostFrames, 1, f.id, errStoreEmptied)
	}
	return err
}

func isInit(name string) bool { return strings.HasPrefix(name, "init-") }

func (f *spooled) announced() bool { return ripe{path: f.path, size: f.size}.announced() }

func (r *Recorder) shelf(id media.StreamID) *shelf {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.readerOf(id).shelf
}

func journalSizes(folder string) (sizes map[string]int64, sum int64, err error) {
	files, err := describingFiles(folder)
	sizes = map[string]int64{}
	for name, file := range files {
		if strings.HasSuffix(name, journalSuffix) {
			sizes[name], sum = file.Size(), sum+file.Size()
		}
	}
	return sizes, sum, err
}

// grownJournals reads the journals that are not settled.
func (f *spooled) grownJournals() (map[string][]byte, error) {
	sizes, sum, err := journalSizes(f.path)
	texts := map[string][]byte{}
	for name, size := range sizes {
		if err == nil && size != f.settled[name] {
			texts[name], err = os.ReadFile(filepath.Join(f.path, name))
		}
	}
	if sum != f.size || f.changedAt.IsZero() {
		f.size, f.changedAt = sum, time.Now()
	}
	return texts, err
}

// renewInits has the initialisation sections sent again with each new journal. A lifecycle rule would otherwise delete them with a long stream's first segments.
func (f *spooled) renewInits(journals map[string][]byte) {
	for name := range journals {
		if f.stored[name] == 0 {
			maps.DeleteFunc(f.sent, func(file string, _ uint32) bool { return isInit(file) })
		}
	}
}

func (f *spooled) unsentMedia() (sizes map[string]int64, err error) {
	files, err := os.ReadDir(f.path)
	sizes = map[string]int64{}
	for _, file := range files {
		name := file.Name()
		if _, sent := f.sent[name]; !sent && ownFile.MatchString(name) {
			if info, err := file.Info(); err == nil {
				sizes[name] = info.Size()
			}
		}
	}
	return sizes, err
}

func (f *spooled) send(ctx context.Context, to *shelf, name string) (checksum uint32, err error) {
	data, err := os.ReadFile(filepath.Join(f.path, name))
	if err != nil {
		return 0, err
	}
	return crc32.ChecksumIEEE(data), to.store.Put(ctx, to.prefix+name, data)
}

// settle sends a journal all of whose segments have been sent, and then removes those. The store's copy never shrinks, even if the spool is restored from a backup.
func (f *spooled) settle(ctx context.Context, to *shelf, name string, text []byte) error {
	lines, err := parseJournal(text)
	if err != nil {
		return fmt.Errorf("%s: %w", filepath.Join(f.path, name), err)
	}
	var named []string
	for _, line := range lines {
		if line.Segment == nil {
			continue
		}
		checksum, sent := f.sent[line.Segment.Name]
		if sent && checksum != line.Segment.CRC32 { // it was sent before any line named it, and has been written anew
			if _, err := f.send(ctx, to, line.Segment.Name); err != nil {
				return err
			}
		}
		if sent {
			named = append(named, line.Segment.Name)
		}
	}
	if whole := text[:bytes.LastIndexByte(text, '\n')+1]; int64(len(whole)) > f.stored[name] {
		if err := to.store.Put(ctx, to.prefix+name, whole); err != nil {
			return err
		}
		f.stored[name] = int64(len(whole))
	}
	for _, segment := range named {
		if err := os.Remove(filepath.Join(f.path, segment)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		delete(f.sent, segment)
	}
	f.settled[name] = int64(len(text))
	return nil
}

// conclude returns a recording that has become whole, until it has been announced. Long after that, it clears the folder.
func (r *Recorder) conclude(ctx context.Context, f *spooled, mayGoOn func(media.StreamID, time.Time) bool) (_ *ripe, err error) {
	quiet, state := time.Since(f.changedAt), ripe{path: f.path, size: f.size}
	switch {
	case quiet < hls.EndAfter && !r.spool.isLeaving() || r.isWritten(f.id) || mayGoOn(f.id, f.changedAt):
		return nil, nil
	case state.announced() && quiet > rememberFor:
		return nil, r.onWriter(ctx, f.id, state.clear)
	case state.announced():
		return nil, nil
	case f.ripe == nil || f.ripe.size != f.size:
		f.ripe, err = r.complete(ctx, f)
	}
	return f.ripe, err
}

// complete gives the store the last of a recording, and its plain playlists.
func (r *Recorder) complete(ctx context.Context, f *spooled) (*ripe, error) {
	// A packager that has crashed may have left a segment without its line, or the take without an end.
	if err := r.onWriter(ctx, f.id, (*folder).doubtEnd); err != nil {
		return nil, err
	}
	if _, err := r.copyFolder(ctx, f); err != nil || r.isWritten(f.id) {
		return nil, err
	}
	done := &ripe{path: f.path, size: f.size}
	whole, err := r.readAfresh(ctx, f)
	if err != nil {
		return nil, err
	} else if whole.Empty() || done.size == 0 { // this packager has added nothing
		return nil, done.noteAnnounced()
	}
	for rendition := range hls.Renditions {
		if _, err := f.send(ctx, whole.shelf, rendition.Playlist()); err != nil && !isAbsent(f.path, rendition.Playlist()) {
			return nil, err
		}
	}
	if _, err := f.send(ctx, whole.shelf, indexName); err != nil {
		return nil, err
	}
	done.Whole = Whole{f.id, whole.path(""), whole.End(), whole.Length(), len(whole.ExportedHoles(hls.Opus))}
	return done, nil
}

// readAfresh returns a recording as the store has it now, and has the plain playlists say the same.
func (r *Recorder) readAfresh(ctx context.Context, f *spooled) (*Recording, error) {
	whole, err := r.Read(f.id)
	if err == nil {
		err = whole.probe(ctx)
	}
	if err == nil {
		err = r.onWriter(ctx, f.id, (*folder).refresh)
	}
	if err != nil {
		return nil, err
	}
	return r.Read(f.id)
}

func (w ripe) announced() bool {
	mark, _ := os.ReadFile(filepath.Join(w.path, announcedName)) // if it cannot be read, the event comes again
	return string(mark) == strconv.FormatInt(w.size, 10)
}

func (w ripe) noteAnnounced() error {
	return os.WriteFile(filepath.Join(w.path, announcedName), strconv.AppendInt(nil, w.size, 10), 0o600)
}

// clear takes a folder out of the spool in one step, unless its journals have grown. The next round deletes it. It runs as the folder's writer.
func (w ripe) clear(writer *folder) error {
	if _, size, err := journalSizes(w.path); err != nil || size != w.size {
		return err
	}
	writer.recent = nil
	writer.reader.recent.Store(nil)
	writer.reader.shelf.forget()
	return os.Rename(w.path, filepath.Join(filepath.Dir(w.path), clearedPrefix+filepath.Base(w.path)))
}

// isWritten reports whether a stream has segments on their way, or has had one since its last end.
func (r *Recorder) isWritten(id media.StreamID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	q := r.queues[id]
	return q != nil && (q.live || slices.ContainsFunc(q.jobs, func(j job) bool { return j.segment != nil }))
}

// onWriter has a folder's writer do something once, and waits for it.
func (r *Recorder) onWriter(ctx context.Context, id media.StreamID, do func(*folder) error) error {
	done := make(chan error, 1)
	r.mu.Lock()
	if ctx.Err() == nil {
		r.enqueue(id, job{do: func(f *folder) error {
			done <- do(f)
			return nil
		}})
	}
	r.mu.Unlock()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(slowAfter):
		return errHung
	}
}

func (r *Recorder) announce(ctx context.Context, wholes []ripe, announce func(context.Context, Whole) error) {
	var failures []error
	for _, w := range wholes {
		if w.announced() { // since the round looked
			continue
		}
		err := announce(ctx, w.Whole)
		if err == nil {
			err = w.noteAnnounced()
		}
		failures = append(failures, err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.spool.unannounced = cmp.Or(failures...)
}

// describe adds the spool's health to a recorder's, whose lock is held.
func (s *spool) describe(stats *Stats) {
	switch stats.UnsentBytes = s.unsent; {
	case stats.Problem != "":
	case s.problem != nil:
		stats.Problem = fmt.Sprintf("the recordings wait in the spool, because they cannot be copied to the store: %v", s.problem)
	case !s.began.IsZero() && time.Since(s.began) > behindAfter:
		stats.Problem = fmt.Sprintf("the store is over %v behind the recordings, which wait in the spool", behindAfter)
	}
	if s.unannounced != nil {
		stats.Unannounced = fmt.Sprintf("a recording is whole, but its webhook waits: %v", s.unannounced)
	}
}
