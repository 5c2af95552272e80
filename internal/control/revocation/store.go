// Package revocation keeps the revocations that are made through the admin API, and passes them between nodes.
//
// A change is confirmed once a majority of the voters has it on disk. A node that starts accepts no token until it has
// read all the voters, or a majority that has caught up itself. One of those has each confirmed change, even if another
// has come back with an old or empty disk. If all have, they take the list back from the other nodes. See journal/fleet-revocations.md.
package revocation

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"spillway.example/spillway/internal/base/statefile"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
)

const fileVersion = 1

// stored is the content of a node's file.
type stored struct {
	Entries []Entry `json:"entries"`
}

// Store is a node's list, and the file that keeps it. It is safe for concurrent use.
type Store struct {
	list list
	disk statefile.Health

	saving       sync.Mutex
	file         statefile.File[stored]
	directory    os.FileInfo // from which the file was read
	savedChanges uint64      // zero at the start, so that a file without a checksum soon gets one
}

// Open reads a node's file, or begins one. With an empty path, the list is only in memory.
func Open(path string) (*Store, error) {
	s := &Store{file: statefile.File[stored]{Path: path, Version: fileVersion}}
	kept, err := s.file.Load()
	if err != nil {
		return nil, err
	}
	if s.durable() {
		if s.directory, err = os.Stat(filepath.Dir(path)); err != nil {
			return nil, err
		}
	}
	s.list.merge(kept.Entries)
	if kept.Entries == nil {
		err = s.file.Save(stored{[]Entry{}}) // a directory that cannot be written shows at the start
	}
	return s, err
}

func (s *Store) durable() bool { return s.file.Path != "" }

// save returns once all that the list had at the call is on disk.
func (s *Store) save() error {
	s.saving.Lock()
	defer s.saving.Unlock()
	_, changes := s.list.sizes()
	if !s.durable() || changes == s.savedChanges {
		return nil
	}
	entries, upTo := s.list.since(0, math.MaxInt, nil)
	err := s.disk.Watch(func() error { return s.write(entries) })
	if err == nil {
		s.savedChanges = upTo
	}
	return err
}

var errOtherDirectory = errors.New("the state directory has been unmounted or replaced; put it back, or restart the node")

// write fails if the entries have not gone where the next start will look, as under a bare mount point.
func (s *Store) write(entries []Entry) error {
	if !s.inPlace() {
		return errOtherDirectory
	}
	err := s.file.Save(stored{entries})
	if err == nil && !s.inPlace() {
		return errOtherDirectory
	}
	return err
}

func (s *Store) inPlace() bool {
	directory, err := os.Stat(filepath.Dir(s.file.Path))
	return err == nil && os.SameFile(directory, s.directory)
}

// Problem returns why the file cannot be written, or nil.
func (s *Store) Problem() error { return s.disk.Problem() }

// has reports whether a holder or its token is revoked.
func (s *Store) has(holder signal.Holder) bool {
	return s.Summary().Revoked > 0 && slices.ContainsFunc(token.KeysOf(holder), func(key string) bool {
		entry, known := s.list.get(key)
		return known && !entry.Restored
	})
}

// Summary describes the revocations in force.
func (s *Store) Summary() Summary {
	s.list.mu.RLock()
	defer s.list.mu.RUnlock()
	return s.list.summary
}

// Revoked returns the entries in force, the oldest change first.
func (s *Store) Revoked() []Entry {
	entries, _ := s.list.since(0, math.MaxInt, nil)
	return slices.DeleteFunc(entries, func(entry Entry) bool { return entry.Restored })
}
