package recording

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

// Playlists, announcements and the clearing of the spool rest on a whole and fresh listing of the store. A playlist's name
// is fixed, so a late write can put an old one back. It is compared again at longer and longer intervals for an hour.

const (
	// announcedName is a file that holds the size of the folder's journals when the recording was last announced.
	announcedName = ".announced"
	// toldName is a file that holds the length which was then announced.
	toldName = ".told"
	// announcementsAtOnce is how many requests an origin has open at a receiver.
	announcementsAtOnce = 16
)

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
	// IsLive reports whether a stream is known to be, whether or not this packager records it.
	IsLive func(media.StreamID) bool
	// FedAt, if set, returns when the packager last had a frame of a stream, or the zero time if it does not know.
	FedAt func(media.StreamID) time.Time
	// Announce is repeated until it succeeds, also after a restart.
	Announce func(context.Context, Whole) error
}

// hasRested reports whether a folder's sender has had its time to come back. The tree ends the stream of a lost sender long after its last frame,
// and that time counts. The end itself then needs only a round, in which other packagers copy theirs.
func (e Ending) hasRested(f *spooled) bool {
	quiet := time.Since(f.changedAt)
	if quiet >= hls.EndAfter || e.FedAt == nil {
		return quiet >= hls.EndAfter
	}
	fedAt := e.FedAt(f.id)
	return !fedAt.IsZero() && time.Since(fedAt) >= hls.EndAfter && quiet >= copyEvery/2 && !e.IsLive(f.id)
}

// ripe is a recording that is to be announced.
type ripe struct {
	Whole
	path string
	size int64
}

// conclude returns a recording that has become whole, until it has been announced. Long after that, it clears the folder.
func (r *Recorder) conclude(ctx context.Context, f *spooled, ending Ending) (*ripe, error) {
	quiet := time.Since(f.changedAt)
	if r.isWritten(f.id) || !ending.hasRested(f) && !r.spool.isLeaving() || f.awaitsLatecomers() || ending.MayGoOn(f.id, f.changedAt) {
		return nil, nil
	}
	isOld := f.announced() && quiet > rememberFor
	if f.ripe == nil || f.ripe.size != f.size || isOld || time.Since(f.reviewedAt) > max(quiet/4, copyEvery) {
		if err := r.review(ctx, f); err != nil || f.ripe == nil {
			return nil, err
		}
	}
	switch {
	case !f.announced():
		return f.ripe, nil
	case isOld:
		return nil, r.onWriter(ctx, f.id, f.ripe.clear)
	}
	return nil, nil
}

// review has the store hold all of a recording, and plain playlists that say the same. It leaves f.ripe nil if the recording grows meanwhile.
func (r *Recorder) review(ctx context.Context, f *spooled) error {
	isFirst := (f.ripe == nil || f.ripe.size != f.size) && !f.announced()
	f.ripe, f.stored = nil, nil
	if _, err := r.copyFolder(ctx, f); err != nil {
		return err
	}
	if isFirst { // a packager that has crashed may have left a segment without its line, or the take without an end
		if err := r.onWriter(ctx, f.id, (*folder).doubtEnd); err != nil {
			return err
		}
		if _, err := r.copyFolder(ctx, f); err != nil {
			return err
		}
	}
	whole, playlists, err := r.readAfresh(ctx, f)
	if _, size, _ := journalSizes(f.path); err != nil || r.isWritten(f.id) {
		return err
	} else if size != f.size { // it has stored remainders
		if _, err := r.copyFolder(ctx, f); err != nil || size != f.size || r.isWritten(f.id) {
			return err
		}
	}
	done := &ripe{path: f.path, size: f.size}
	if whole.Empty() || done.size == 0 { // this packager has added nothing
		f.ripe, f.reviewedAt = done, time.Now()
		return done.noteAnnounced()
	}
	// An index comes after the playlists that it names.
	for _, name := range slices.SortedFunc(maps.Keys(playlists), func(a, b string) int { return strings.Count(a, "index") - strings.Count(b, "index") }) {
		if err := whole.shelf.replace(ctx, name, playlists[name]); err != nil {
			return err
		}
	}
	done.Whole = Whole{f.id, whole.path(""), whole.End(), whole.Length(), len(whole.ExportedHoles(hls.Opus))}
	if f.ripe, f.reviewedAt = done, time.Now(); done.hasGrown() && whole.takes[len(whole.takes)-1].ended() {
		return os.WriteFile(filepath.Join(f.path, announcedName), nil, 0o600)
	}
	return nil
}

// hasGrown reports whether the store has got more since the announcement. A write that lands late may be from a spool that has gone.
func (w ripe) hasGrown() bool {
	text, _ := os.ReadFile(filepath.Join(w.path, toldName)) // there is none before the first
	told, err := time.ParseDuration(string(text))
	return err == nil && w.Length > told
}

// readAfresh returns a recording as the store was last listed, and the plain playlists that say the same.
func (r *Recorder) readAfresh(ctx context.Context, f *spooled) (whole *Recording, playlists map[string][]byte, err error) {
	r.mu.Lock()
	shared := r.readerOf(f.id)
	r.mu.Unlock()
	if known, _ := shared.shelf.latest(); known == nil {
		return nil, nil, errChanged
	}
	if whole, err = shared.read(); err == nil {
		err = whole.probe(ctx)
	}
	if err != nil {
		return nil, nil, err
	}
	rest, err := whole.remainders(whole.takes)
	if err != nil {
		return nil, nil, err
	}
	derived := make(chan map[string][]byte, 1)
	if err := r.onWriter(ctx, f.id, func(writer *folder) error {
		texts, err := writer.readPlaylists(rest)
		derived <- texts
		return err
	}); err != nil {
		return nil, nil, err
	}
	whole, err = shared.read()
	return whole, <-derived, err
}

// readPlaylists stores some remainders, brings the plain playlists and their index into order, and returns them by their names.
func (f *folder) readPlaylists(rest []remainder) (map[string][]byte, error) {
	if err := f.refresh(); err != nil {
		return nil, err
	}
	if err := f.storeRemainders(rest); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(f.path)
	texts := map[string][]byte{}
	for _, file := range files {
		if err == nil && strings.HasSuffix(file.Name(), ".m3u8") {
			texts[file.Name()], err = os.ReadFile(filepath.Join(f.path, file.Name()))
		}
	}
	return texts, err
}

// replace writes a file to the store, unless that has it already.
func (s *shelf) replace(ctx context.Context, name string, data []byte) error {
	if found, err := s.store.Get(ctx, s.prefix+name); err == nil && bytes.Equal(found, data) || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return s.store.Put(ctx, s.prefix+name, data)
}

func (f *spooled) announced() bool { return ripe{path: f.path, size: f.size}.announced() }

func (w ripe) announced() bool {
	mark, _ := os.ReadFile(filepath.Join(w.path, announcedName)) // if it cannot be read, the event comes again
	return string(mark) == strconv.FormatInt(w.size, 10)
}

func (w ripe) noteAnnounced() error {
	return errors.Join(os.WriteFile(filepath.Join(w.path, toldName), []byte(w.Length.String()), 0o600),
		os.WriteFile(filepath.Join(w.path, announcedName), strconv.AppendInt(nil, w.size, 10), 0o600))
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

// announce announces some recordings side by side, unless that is under way. So a receiver that hangs holds no copy up.
func (r *Recorder) announce(ctx context.Context, wholes []ripe, announce func(context.Context, Whole) error) {
	s := r.spool
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, w := range wholes {
		if s.announcing[w.Stream] {
			continue
		}
		s.announcing[w.Stream] = true
		go func() {
			err := s.announceOne(ctx, w, announce)
			r.mu.Lock()
			defer r.mu.Unlock()
			delete(s.announcing, w.Stream)
			if s.unannounced[w.Stream] = err; err == nil {
				delete(s.unannounced, w.Stream)
			}
		}()
	}
}

func (s *spool) announceOne(ctx context.Context, w ripe, announce func(context.Context, Whole) error) error {
	s.turns <- struct{}{}
	defer func() { <-s.turns }()
	if w.announced() { // since the round looked
		return nil
	}
	if err := announce(ctx, w.Whole); err != nil {
		return err
	}
	_ = shelfOf(s.store, w.Stream).mark(ctx, w.Stream, false) // at worst, the next packager announces it again
	return w.noteAnnounced()
}
