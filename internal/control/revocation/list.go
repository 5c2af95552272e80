package revocation

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"
)

// Entry is the latest word on one holder or token.
type Entry struct {
	Key      string `json:"key"`    // as token.Revocation.Key gives it
	Holder   string `json:"holder"` // as the operator gave it, or a token's fingerprint
	Note     string `json:"note,omitempty"`
	Restored bool   `json:"restored,omitempty"` // it has been let back in. The entry stays, or a node that was down would bring the revocation back
	// Stamp orders the entries of one key. It is in milliseconds since 1970, but always above the stamp that it replaces.
	Stamp int64 `json:"stamp"`
}

// replaces breaks a tie in favour of the revocation.
func (e Entry) replaces(old Entry) bool {
	return e.Stamp > old.Stamp || e.Stamp == old.Stamp && old.Restored && !e.Restored
}

func (e Entry) digest() uint64 { return hash(fmt.Sprintln(e.Key, e.Stamp, e.Restored)) }

// parts is the number of pieces in which two lists are compared. Each has some 25 entries of the longest list, or one batch.
const parts = 4096

// part goes by the stamp, so that a batch which a node has missed makes only one part differ.
func (e Entry) part() uint64 { return uint64(e.Stamp) % parts }

func hash(text string) uint64 {
	sum := sha256.Sum256([]byte(text))
	return binary.BigEndian.Uint64(sum[:])
}

// list is a node's copy of the entries. Copies that have been given the same entries are equal, in whatever order those came.
// It numbers its changes, so that another node can fetch only those that it lacks. The zero list is empty, and safe for concurrent use.
type list struct {
	mu      sync.RWMutex
	entries map[string]*change
	log     []*change // by number, with some that have been replaced
	changes uint64
	digest  uint64        // of all entries, with their stamps
	parts   [parts]uint64 // the same for each part
	summary Summary
}

type change struct {
	Entry
	number   uint64
	replaced bool
}

// Summary describes the revocations that are in force at a node.
type Summary struct {
	Revoked  int
	Digest   uint64 // the same where they are
	Modified time.Time
}

func (l *list) merge(entries []Entry) (changed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.entries == nil {
		l.entries = map[string]*change{}
	}
	for _, entry := range entries {
		old, known := l.entries[entry.Key]
		if known && !entry.replaces(old.Entry) {
			continue
		}
		if known {
			l.count(old.Entry, -1)
			old.replaced = true
		}
		l.count(entry, 1)
		l.changes++
		latest := &change{Entry: entry, number: l.changes}
		l.entries[entry.Key], l.log, changed = latest, append(l.log, latest), true
	}
	if len(l.log) > 2*len(l.entries) {
		l.log = slices.DeleteFunc(l.log, func(c *change) bool { return c.replaced })
	}
	return changed
}

// count adds an entry to the digests and the summary, or with a step of -1 takes it out.
func (l *list) count(entry Entry, step int) {
	digest := entry.digest()
	l.digest ^= digest
	l.parts[entry.part()] ^= digest
	l.summary.count(entry, step)
}

func (s *Summary) count(entry Entry, step int) {
	if at := time.UnixMilli(entry.Stamp); at.After(s.Modified) {
		s.Modified = at
	}
	if !entry.Restored {
		s.Revoked, s.Digest = s.Revoked+step, s.Digest^hash(entry.Key)
	}
}

func (l *list) get(key string) (entry Entry, known bool) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if found := l.entries[key]; found != nil {
		return found.Entry, true
	}
	return Entry{}, false
}

// sizes returns the number of entries, and that of the latest change.
func (l *list) sizes() (entries int, changes uint64) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return len(l.entries), l.changes
}

// version returns the number of the latest change, and a digest that is the same for lists with the same entries.
func (l *list) version() (changes, digest uint64) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.changes, l.digest
}

// partDigests returns what another list's since needs, to leave out what this one has.
func (l *list) partDigests() []uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return slices.Clone(l.parts[:])
}

// since returns the first entries that have changed after a number, and the number up to which they are complete.
// Given a reader's partDigests, it leaves out the parts that are the same there.
func (l *list) since(after uint64, limit int, theirs []uint64) (entries []Entry, upTo uint64) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	first, _ := slices.BinarySearchFunc(l.log, after+1, func(c *change, number uint64) int { return cmp.Compare(c.number, number) })
	for _, c := range l.log[first:] {
		if c.replaced || len(theirs) == parts && theirs[c.part()] == l.parts[c.part()] {
			continue
		}
		if entries = append(entries, c.Entry); len(entries) == limit {
			return entries, c.number
		}
	}
	return entries, l.changes
}
