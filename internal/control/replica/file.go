package replica

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"sync"

	"spillway.example/spillway/internal/base/statefile"
)

const (
	fileVersion = 1
	// A file is written afresh once it is this much larger than twice its records.
	spareBytes = 64 << 10
)

// file has one line for each Save, with the records that had changed.
type file struct {
	health statefile.Health

	mu     sync.Mutex
	log    *statefile.Log // nil if the Set is only in memory
	saved  uint64         // the number of the latest change that is on disk
	closed bool
}

// New returns an empty Set that is only in memory.
func New[R any](rules Rules[R]) *Set[R] {
	return &Set[R]{rules: rules, process: rand.Uint64(), latest: map[string]*change[R]{}, cursors: map[string]Cursor{}}
}

// OpenOrBegin is Open for records that a node can do without. Beside an error it returns a Set with the records that are whole, whose first Save replaces the file.
func OpenOrBegin[R any](path string, rules Rules[R]) (*Set[R], error) {
	s, err := Open(path, rules)
	if err != nil {
		s = New(rules)
		s.file.log, _ = statefile.NewLog(path, fileVersion) // without a directory, it is only in memory
		_ = s.Adopt(path)                                   // the error of Open says what is wrong
	}
	return s, err
}

// Adopt merges the records that are whole in another Set's file, if that is there. It may be damaged, or in use.
func (s *Set[R]) Adopt(path string) error {
	lines, err := statefile.WholeValues(path, fileVersion)
	for _, line := range lines {
		var records []R
		if json.Unmarshal(line, &records) == nil {
			s.Merge(records...)
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Open reads a Set from its file, if there is one, and writes nothing. With an empty path, the Set is only in memory.
func Open[R any](path string, rules Rules[R]) (*Set[R], error) {
	s := New(rules)
	if path == "" {
		return s, nil
	}
	log, lines, err := statefile.OpenLog(path, fileVersion)
	if err != nil {
		return nil, err
	}
	for _, line := range lines {
		var records []R
		if err := json.Unmarshal(line, &records); err != nil {
			return nil, fmt.Errorf("%s is damaged: %w", path, err)
		}
		s.Merge(records...)
	}
	s.file.log, s.file.saved = log, s.changes
	return s, nil
}

// Durable reports whether the Set has a file.
func (s *Set[R]) Durable() bool { return s.file.log != nil }

var errClosed = errors.New("the node is stopping")

// Save returns once all that the Set had at the call is on disk, or at once if it is not Durable.
// Calls that come during a write share the next one.
func (s *Set[R]) Save() error {
	f, wanted := &s.file, s.Version().Changes
	f.mu.Lock()
	defer f.mu.Unlock()
	if !s.Durable() || f.saved >= wanted {
		return nil
	} else if f.closed {
		return errClosed
	}
	write, after := f.log.Append, f.saved
	if !f.log.Appendable() || f.log.Size() > 2*s.Version().Bytes+spareBytes {
		write, after = f.log.Replace, 0
	}
	records, upTo := s.Since(after)
	err := f.health.Watch(func() error { return write(records) })
	if err == nil {
		f.saved = upTo
	}
	return err
}

// Close saves the Set. Nothing is written once it has returned.
func (s *Set[R]) Close() error {
	err := s.Save()
	s.file.mu.Lock()
	defer s.file.mu.Unlock()
	s.file.closed = true
	return err
}

// Problem returns an error if the latest write has failed, or hangs.
func (s *Set[R]) Problem() error { return s.file.health.Problem() }
