// Package revocation keeps the revocations that are made through the admin API, and passes them between nodes.
//
// A change is confirmed once it is on the disks of a majority of the voters, and of the five nodes of each diskSet.
// A node that starts accepts no token until it has read so many of either that one must have each confirmed change,
// even if another has come back with an old disk. It must do so again within a lease, or it admits no new holder.
// Those that it reads put it on their roll, so that a change can name it if it does not answer. See journal/fleet-revocations.md.
package revocation

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/statefile"
	"spillway.example/spillway/internal/control/replica"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
)

// stored is the content of a node's file. Earlier releases wrote it so, and must read it after a rollback, so it is not a replica's own file.
type stored struct {
	Entries  []Entry   `json:"entries"`
	DiskSets []diskSet `json:"disk_sets,omitempty"`
	Filled   bool      `json:"filled,omitempty"` // as in Store
}

// version tells one content of a Store from the next.
type version struct {
	entries, diskSets uint64
	filled            bool
}

// Store is a node's list, and the file that keeps it. It is safe for concurrent use.
type Store struct {
	entries  *replica.Set[Entry]
	diskSets *replica.Set[diskSet]
	filled   atomic.Bool // a process has caught up on this disk, which is otherwise no better than an empty one
	summary  atomic.Pointer[Summary]
	disk     statefile.Health

	saving sync.Mutex
	file   statefile.File[stored]
	place  statefile.Place
	saved  version // zero at the start, so that a file without a checksum soon gets one
	closed bool
}

// Open reads a node's file, or begins one. With an empty path, the list is only in memory.
func Open(path string) (*Store, error) {
	s := &Store{entries: replica.New(entryRules), diskSets: replica.New(diskSetRules), file: statefile.File[stored]{Path: path, Version: 1}}
	kept, err := s.file.Load()
	if err != nil || !s.durable() {
		return s, err
	}
	if s.place, err = statefile.PlaceOf(path); err != nil {
		return nil, err
	}
	s.entries.Merge(kept.Entries...)
	s.diskSets.Merge(kept.DiskSets...)
	s.filled.Store(kept.Filled)
	if kept.Entries == nil {
		err = s.file.Save(stored{Entries: []Entry{}}) // a directory that cannot be written shows at the start
	}
	return s, err
}

// Adopt adds the entries in a file that another node of the fleet has written, as a reading of that node would.
func (s *Store) Adopt(path string) error {
	kept, err := statefile.File[stored]{Path: path, Version: s.file.Version}.Load()
	if err == nil {
		s.entries.Merge(kept.Entries...)
	}
	return err
}

func (s *Store) durable() bool { return s.file.Path != "" }

// save returns once all that the Store had at the call is on disk.
func (s *Store) save() error {
	s.saving.Lock()
	defer s.saving.Unlock()
	// This comes before the content, which is then at least as new.
	now := version{filled: s.filled.Load(), diskSets: s.diskSets.Version().Changes, entries: s.entries.Version().Changes}
	if !s.durable() || now == s.saved {
		return nil
	} else if s.closed {
		return errors.New("the node is stopping")
	}
	content := stored{Filled: now.filled, DiskSets: s.diskSets.All(), Entries: append([]Entry{}, s.entries.All()...)}
	err := s.disk.Watch(func() error { return s.place.Write(func() error { return s.file.Save(content) }) })
	if err == nil {
		s.saved = now
	}
	return err
}

// Close saves the Store. Nothing is written once it has returned.
func (s *Store) Close() error {
	err := s.save()
	s.saving.Lock()
	defer s.saving.Unlock()
	s.closed = true
	return err
}

// Problem returns why the file cannot be written, or nil.
func (s *Store) Problem() error { return s.disk.Problem() }

// has reports whether a holder or its token is revoked.
func (s *Store) has(holder signal.Holder) bool {
	return !s.entries.Empty() && slices.ContainsFunc(token.KeysOf(holder), func(key string) bool {
		entry, known := s.entries.Get(key)
		return known && entry.inForce(time.Now())
	})
}

// Summary describes the revocations that are in force at a node.
type Summary struct {
	Revoked  int
	Digest   uint64 // the same where they are
	Modified time.Time
	upTo     uint64
	until    int64 // when the first of them ends
}

// Summary describes the revocations in force.
func (s *Store) Summary() (sum Summary) {
	now := time.Now()
	if last := s.summary.Load(); last != nil && last.upTo == s.entries.Version().Changes && now.UnixMilli() < last.until {
		return *last
	}
	entries, upTo := s.entries.Since(0)
	sum.until = math.MaxInt64
	for _, entry := range entries {
		if at := time.UnixMilli(entry.Stamp); at.After(sum.Modified) {
			sum.Modified = at
		}
		if entry.inForce(now) {
			sum.until = min(sum.until, cmp.Or(entry.Until, sum.until))
			sum.Revoked, sum.Digest = sum.Revoked+1, sum.Digest^replica.Hash(entry.Key)
		}
	}
	sum.upTo = upTo
	s.summary.Store(&sum)
	return sum
}

// Revoked returns the entries in force, the oldest change first.
func (s *Store) Revoked() []Entry {
	now := time.Now()
	return slices.DeleteFunc(s.entries.All(), func(entry Entry) bool { return !entry.inForce(now) })
}
