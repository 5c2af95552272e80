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

func hash(text string) uint64 {
	sum := sha256.Sum256([]byte(text))
	return binary.BigEndian.Uint64(sum[:])
}

// list is a node's copy of the entries. Copies that have been given the same entries are equal, in whatever order those came.
// It numbers its changes, so that another node can fetch only those that it lacks. The zero list is empty, and safe for concurrent use.
type list struct {
	mu      sync.RWMutex
	entries map[string]change
	changes uint64
	digest  uint64 // of all entries, with their stamps
	summary Summary
}

type change struct {
	Entry
	number uint64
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
		l.entries = map[string]change{}
	}
	for _, entry := range entries {
		old, known := l.entries[entry.Key]
		if known && !entry.replaces(old.Entry) {
			continue
		}
		if known {
			l.summary.count(old.Entry, -1)
			l.digest ^= old.digest()
		}
		l.summary.count(entry, 1)
		l.digest ^= entry.digest()
		l.changes++
		l.entries[entry.Key], changed = change{entry, l.changes}, true
	}
	return changed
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
	found, known := l.entries[key]
	return found.Entry, known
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

// since returns the first entries that have changed after a number, and the number up to which they are complete.
func (l *list) since(after uint64, limit int) (entries []Entry, upTo uint64) {
	var later []change
	l.mu.RLock()
	if upTo = l.changes; after < upTo {
		for _, c := range l.entries {
			if c.number > after {
				later = append(later, c)
			}
		}
	}
	l.mu.RUnlock()
	slices.SortFunc(later, func(a, b change) int { return cmp.Compare(a.number, b.number) })
	if len(later) > limit {
		later, upTo = later[:limit], later[limit-1].number
	}
	for _, c := range later {
		entries = append(entries, c.Entry)
	}
	return entries, upTo
}
