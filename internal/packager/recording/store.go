package recording

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/packager/hls"
)

// With a store, a recording is the union of a folder in the spool and the same folder in the store. A journal goes
// there only after all that it names, and a segment leaves the spool only after its journal. Of a journal's copies, the
// longest counts, wherever it is. See journal/recordings-in-a-store.md.

const (
	// transfersAtOnce is how many objects of one stream are on their way at a time.
	transfersAtOnce = 8
	// relistAfter is how long a replay goes by what the store was last seen to have.
	relistAfter = 5 * time.Second
	// relistWithin is how long it then waits for news, so that a store which hangs leaves it what is known. A later replay gets the rest.
	relistWithin = 2 * time.Second
)

// Store is a bucket of objects, whose names are paths. Its methods wait for the network.
type Store interface {
	fmt.Stringer
	// List returns the sizes of what lies directly in a folder, whose name is empty or ends in a slash. So does that of a folder in it.
	List(ctx context.Context, folder string) (map[string]int64, error)
	// Get returns an error that is fs.ErrNotExist only if the store says that it has no such object.
	Get(ctx context.Context, name string) ([]byte, error)
	// Has returns false and no error only if the store says that it has no such object.
	Has(ctx context.Context, name string) (bool, error)
	// Put returns nil once the store has the object for good. After an error, it may still get it at any time. A journal is sent in a single request.
	Put(ctx context.Context, name string, data []byte) error
}

// shelf is one stream's folder in a store. The nil shelf is that of a recording without a store.
type shelf struct {
	store  Store
	prefix string

	listing  *semaphore.Weighted // held while it asks the store
	mu       sync.Mutex
	copies   *copies // nil until it has been listed
	listedAt time.Time
	relisted chan struct{} // closed when the latest listing for a replay has ended
	probedAt time.Time     // when it last began to look for what has been deleted
}

// copies are the journals of which the store has more than the spool, and the initialisation sections that they name. So the folder's writer never waits for the store. They never change.
type copies struct {
	files   map[string][]byte
	deleted map[string]bool // the segments that a lifecycle rule has taken
	lost    map[string]bool // those that vanished from a spool before the store had them
}

func shelfOf(store Store, id media.StreamID) *shelf {
	if store == nil {
		return nil
	}
	return &shelf{store: store, prefix: id.String() + "/", listing: semaphore.NewWeighted(1)}
}

// ReadStore is Read for a store.
func ReadStore(ctx context.Context, store Store, id media.StreamID) (*Recording, error) {
	d := &reader{shelf: shelfOf(store, id)}
	if _, err := d.shelf.list(ctx, ""); err != nil {
		return nil, err
	}
	whole, err := d.read()
	if err == nil {
		err = whole.probe(ctx)
	}
	if err != nil {
		return nil, err
	}
	return d.readWhole()
}

func (s *shelf) latest() (*copies, time.Time) {
	if s == nil {
		return nil, time.Time{}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.copies, s.listedAt
}

// forget is for a folder that has left the spool.
func (s *shelf) forget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.copies, s.probedAt = nil, time.Time{}
}

// update lists the shelf if that is due. While the spool is being written, once is enough: another packager's takes would change a replay that is under way.
func (s *shelf) update(spool string, written bool) error {
	known, at := s.latest()
	if s == nil || known != nil && (written || time.Since(at) < relistAfter) {
		return nil
	} else if known == nil { // the spool alone might pass for all that there is
		_, err := s.list(context.Background(), spool)
		return err
	}
	select {
	case <-s.relist(spool):
	case <-time.After(relistWithin):
	}
	if known, now := s.latest(); now.Equal(at) && len(cmp.Or(known, new(copies)).files) == 0 && isAbsent(spool, takesFolder) {
		return fmt.Errorf("%v%s cannot be listed", s.store, s.prefix)
	}
	return nil
}

// relist begins a listing unless one is under way, and returns a channel that is closed at its end.
func (s *shelf) relist(spool string) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.relisted == nil {
		done := make(chan struct{})
		s.relisted = done
		go func() {
			_, _ = s.list(context.Background(), spool) // listedAt shows whether it has succeeded
			s.mu.Lock()
			defer s.mu.Unlock()
			s.relisted = nil
			close(done)
		}()
	}
	return s.relisted
}

// storedJournal describes the store's copies of one journal.
type storedJournal struct {
	longest      string // the object's path in the folder
	size, sealed int64  // of that, and of the longest that is sealed
}

// listJournals returns the store's journals by journalOf.
func (s *shelf) listJournals(ctx context.Context) (map[string]storedJournal, error) {
	listed, err := s.store.List(ctx, s.prefix+takesFolder+"/")
	journals := map[string]storedJournal{}
	for name, size := range listed {
		if name = takesFolder + "/" + name; !strings.HasSuffix(name, journalSuffix) {
			continue
		}
		j := journals[journalOf(name)]
		if isSealed(name) {
			j.sealed = max(j.sealed, size)
		}
		if size > j.size || size == j.size && isSealed(name) {
			j.longest, j.size = name, size
		}
		journals[journalOf(name)] = j
	}
	return journals, err
}

// list fetches the journals of which neither it nor a folder of the spool has as much as the store, and describes all.
func (s *shelf) list(ctx context.Context, spool string) (map[string]storedJournal, error) {
	if err := s.listing.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.listing.Release(1)
	journals, err := s.listJournals(ctx)
	if err != nil {
		return nil, err
	}
	spooled, _, err := journalSizes(spool)
	if err != nil {
		return nil, err
	}
	known, _ := s.latest()
	before := cmp.Or(known, new(copies)).files
	files, fetched, inits := map[string][]byte{}, map[string][]byte{}, map[string]bool{}
	var wanted []string
	for name, j := range journals {
		if before[name] != nil && int64(len(before[name])) >= j.size {
			files[name] = before[name]
		} else if spooled[name] < j.size {
			wanted = append(wanted, j.longest)
		}
	}
	if err := s.fetch(ctx, wanted, fetched); err != nil {
		return nil, err
	}
	for object, text := range fetched {
		if listed := journals[journalOf(object)].size; int64(len(text)) < listed {
			return nil, fmt.Errorf("%v%s%s has %d bytes, and was listed with %d", s.store, s.prefix, object, len(text), listed)
		}
		files[journalOf(object)] = text
		lines, _ := parseJournal(text) // whoever reads the recording is told what is wrong
		for _, line := range lines {
			if line.Segment != nil && before[line.Segment.Init] == nil {
				inits[line.Segment.Init] = true
			}
		}
	}
	for name, data := range before {
		if !strings.HasSuffix(name, journalSuffix) {
			files[name] = data
		}
	}
	if err := s.fetch(ctx, slices.Collect(maps.Keys(inits)), files); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.listedAt = time.Now(); s.copies == nil || len(wanted) > 0 || len(files) != len(before) {
		next := *cmp.Or(s.copies, new(copies))
		next.files, s.copies = files, &next
	}
	return journals, nil
}

// fetch adds objects to some files. It leaves out those that have been deleted.
func (s *shelf) fetch(ctx context.Context, names []string, files map[string][]byte) error {
	var mu sync.Mutex
	return each(ctx, names, func(ctx context.Context, name string) error {
		data, err := s.store.Get(ctx, s.prefix+name)
		mu.Lock()
		defer mu.Unlock()
		if err == nil {
			files[name] = data
		} else if errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
		return err
	})
}

// each does a few transfers at a time, and stops at the first that fails.
func each(ctx context.Context, names []string, transfer func(context.Context, string) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(transfersAtOnce)
	for _, name := range names {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return transfer(ctx, name)
		})
	}
	return group.Wait()
}

// place is where a recording's files are.
type place struct {
	folder   string // empty if there is only the store
	shelf    *shelf
	unstored map[string][]byte // see withRemainders
}

// readInit never waits for the store.
func (p place) readInit(name string) ([]byte, error) {
	if known, _ := p.shelf.latest(); known != nil && known.files[name] != nil {
		return known.files[name], nil
	}
	return place{folder: p.folder}.read(name)
}

func (p place) read(name string) (data []byte, err error) {
	if data = p.unstored[name]; data != nil {
		return data, nil
	}
	if err = fmt.Errorf("%s: %w", name, fs.ErrNotExist); p.folder != "" {
		data, err = os.ReadFile(filepath.Join(p.folder, name))
	}
	if p.shelf != nil && errors.Is(err, fs.ErrNotExist) {
		return p.shelf.store.Get(context.Background(), p.shelf.prefix+name)
	}
	return data, err
}

// path names a file in an error.
func (p place) path(name string) string {
	if p.shelf != nil {
		return p.shelf.store.String() + p.shelf.prefix + name
	}
	return filepath.Join(p.folder, name)
}

// storedFolders adds to some names those of the folders in a folder of the store.
func (r *Recorder) storedFolders(folder string, names []string) ([]string, error) {
	if r.spool == nil {
		return names, nil
	}
	listed, err := r.spool.store.List(context.Background(), folder)
	for _, name := range slices.Sorted(maps.Keys(listed)) {
		if name, isFolder := strings.CutSuffix(name, "/"); isFolder && name != marksFolder && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names, err
}

// Streams is the function of that name, with the streams that only the store has. It waits for the disk and the store.
func (r *Recorder) Streams(broadcast string) ([]string, error) {
	spooled, err := Streams(r.dir.path, broadcast)
	if err != nil {
		return nil, err
	}
	names, err := r.storedFolders(broadcast+"/", spooled)
	if len(names) == len(spooled) {
		return names, err
	}
	ranks := map[string]int{}
	for _, name := range names {
		whole, err := r.Read(media.StreamID{Broadcast: broadcast, Stream: name})
		switch {
		case err != nil: // its replay says why
		case !whole.Has(0):
			ranks[name] = 2
		case !whole.Has(hls.Opus):
			ranks[name] = 1
		}
	}
	slices.SortFunc(names, func(a, b string) int { return cmp.Or(cmp.Compare(ranks[a], ranks[b]), cmp.Compare(a, b)) })
	return names, err
}
