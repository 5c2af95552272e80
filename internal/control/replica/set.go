// Package replica keeps copies of a set of records at several nodes, without a leader or a majority.
//
// Two versions of one record merge into one, so copies that have been given the same records are equal, in whatever
// order those came. A Set is one node's copy, and keeps it in a file. A Shared passes it between nodes. Its user
// decides which nodes to read, and how many disks confirm a change. See journal/replica.md.
package replica

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"slices"
	"sync"
	"time"
)

// Rules describe one kind of record. A record must come through JSON and MessagePack unchanged, must not be changed
// once a Set has it, and should be far smaller than pageBytes.
type Rules[R any] struct {
	// Key names a record. A Set has one version for each key.
	Key func(R) string
	// Merge makes one version of two, and changes neither. The order and the number of merges must not matter.
	Merge func(a, b R) R
	// Expires, if set, says when every copy forgets a record. The zero time is never.
	Expires func(R) time.Time
	// Digest, if set, tells a record's versions apart, in place of a hash of its JSON.
	Digest func(R) uint64
	// Part, if set, groups records that are likely to be missed together, in place of their keys' hashes.
	Part func(R) uint64
}

// Set is one node's copy. It numbers its changes, so that another node, or its file, can take only those that it lacks.
// It is safe for concurrent use, and only Save and Close wait for the disk.
type Set[R any] struct {
	rules Rules[R]
	file  file

	mu      sync.RWMutex
	process uint64 // the numbers of the changes hold only for this
	latest  map[string]*change[R]
	log     []*change[R] // by number, with some that are gone
	changes uint64
	digest  uint64        // of all records
	parts   [parts]uint64 // the same for each part
	bytes   int           // of all records, as JSON
	sweepAt time.Time     // when a record has next expired; zero if none will
	cursors map[string]Cursor
}

type change[R any] struct {
	record               R
	number, digest, part uint64
	bytes                int
	expires              time.Time
	gone                 bool // it has been replaced, or has expired
}

func (c *change[R]) expired(now time.Time) bool { return !c.expires.IsZero() && !now.Before(c.expires) }

// Hash is the hash of which digests are made.
func Hash(text string) uint64 {
	sum := sha256.Sum256([]byte(text))
	return binary.BigEndian.Uint64(sum[:])
}

func (s *Set[R]) describe(record R) *change[R] {
	text, err := json.Marshal(record)
	if err != nil {
		panic(err) // the Rules forbid such a type
	}
	c := &change[R]{record: record, bytes: len(text)}
	if s.rules.Digest != nil {
		c.digest = s.rules.Digest(record)
	} else {
		c.digest = Hash(string(text))
	}
	if s.rules.Part != nil {
		c.part = s.rules.Part(record) % parts
	} else {
		c.part = Hash(s.rules.Key(record)) % parts
	}
	if s.rules.Expires != nil {
		c.expires = s.rules.Expires(record)
	}
	return c
}

// Merge takes records into memory, and returns the new versions of those that have changed the Set.
func (s *Set[R]) Merge(records ...R) (changed []R) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.sweep()
	for _, record := range records {
		key := s.rules.Key(record)
		old := s.latest[key]
		if old != nil {
			record = s.rules.Merge(old.record, record)
		}
		c := s.describe(record)
		if old != nil && old.digest == c.digest {
			continue
		}
		if old != nil {
			s.remove(old)
		}
		if !c.expired(now) {
			s.add(c)
			changed = append(changed, record)
		}
	}
	if len(s.log) > 2*len(s.latest) {
		s.log = slices.DeleteFunc(s.log, func(c *change[R]) bool { return c.gone })
	}
	return changed
}

func (s *Set[R]) add(c *change[R]) {
	s.changes++
	c.number = s.changes
	s.latest[s.rules.Key(c.record)], s.log = c, append(s.log, c)
	s.digest, s.parts[c.part], s.bytes = s.digest^c.digest, s.parts[c.part]^c.digest, s.bytes+c.bytes
	s.sweepBy(c.expires)
}

func (s *Set[R]) remove(c *change[R]) {
	delete(s.latest, s.rules.Key(c.record))
	s.digest, s.parts[c.part], s.bytes = s.digest^c.digest, s.parts[c.part]^c.digest, s.bytes-c.bytes
	*c = change[R]{number: c.number, gone: true}
}

// sweepBy rounds up to a second, so that a Set is swept at most that often.
func (s *Set[R]) sweepBy(expires time.Time) {
	if at := expires.Add(time.Second - 1).Truncate(time.Second); !expires.IsZero() && (s.sweepAt.IsZero() || at.Before(s.sweepAt)) {
		s.sweepAt = at
	}
}

// sweep removes the records that have expired, and returns the time.
func (s *Set[R]) sweep() (now time.Time) {
	if now = time.Now(); s.sweepAt.IsZero() || now.Before(s.sweepAt) {
		return now
	}
	s.sweepAt = time.Time{}
	for _, c := range s.latest {
		if c.expired(now) {
			s.remove(c)
		} else {
			s.sweepBy(c.expires)
		}
	}
	return now
}

// Get returns the record that has a key.
func (s *Set[R]) Get(key string) (record R, found bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if c := s.latest[key]; c != nil && !c.expired(time.Now()) {
		return c.record, true
	}
	return record, false
}

// Empty reports whether the Set has no record. It is as cheap as Get.
func (s *Set[R]) Empty() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return len(s.latest) == 0
}

// All returns the records, the oldest change first.
func (s *Set[R]) All() []R {
	records, _ := s.Since(0)
	return records
}

// Since returns the records that have changed after a number, and the number of the latest change.
func (s *Set[R]) Since(after uint64) (records []R, upTo uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.sweep()
	for _, c := range s.after(after) {
		if !c.gone && !c.expired(now) {
			records = append(records, c.record)
		}
	}
	return records, s.changes
}

func (s *Set[R]) after(number uint64) []*change[R] {
	first, _ := slices.BinarySearchFunc(s.log, number+1, func(c *change[R], number uint64) int { return cmp.Compare(c.number, number) })
	return s.log[first:]
}

// Version describes a Set at one moment.
type Version struct {
	Records, Bytes int
	Changes        uint64 // the number of the latest
	Digest         uint64 // the same for all Sets with the same records
}

// Version describes the Set. It may count a record for a second after that has expired.
func (s *Set[R]) Version() Version {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sweep()
	return Version{len(s.latest), s.bytes, s.changes, s.digest}
}
