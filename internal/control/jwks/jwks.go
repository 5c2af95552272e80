// Package jwks keeps the public keys with which another site signs watch tokens, as a JSON Web Key Set (RFC 7517) from a file or a URL.
//
// The last good set stays in use while its source fails, and a URL's is kept on disk for the next start. See journal/token-keys.md.
package jwks

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/MicahParks/jwkset"
	"github.com/golang-jwt/jwt/v5"
	"golang.org/x/sync/singleflight"

	"spillway.example/spillway/internal/base/statefile"
	"spillway.example/spillway/internal/control/signal"
)

const (
	// answerWithin is how long a token may wait for its key. That leaves its viewer time to hear a reason within 3 s.
	answerWithin = 2500 * time.Millisecond
	// leastPause is the time between two readings of a URL, however many tokens name keys that it lacks.
	leastPause = answerWithin * 3 / 5
	// refreshEvery is how often a URL is read otherwise, and so how long a key holds once it has been removed.
	refreshEvery = time.Minute
)

var errUnread = signal.Refuse(signal.Unavailable, "this node cannot read the keys that sign such tokens")

// Set is the keys of one source. It is safe for concurrent use.
type Set struct {
	source source
	file   statefile.File[stored]
	keys   atomic.Pointer[keys] // nil until some have been read

	saving  sync.Mutex
	waiting singleflight.Group
	mu      sync.Mutex // held through a reading
	triedAt time.Time
	problem error // of the latest reading
}

// stored is a node's copy of a URL's keys.
type stored struct {
	URL  string          `json:"url"`
	Keys json.RawMessage `json:"keys"`
}

// Open fails if the location is neither a file with keys nor a safe URL. It does not wait for a URL, but takes its copy from statePath, which may be empty.
func Open(location, statePath string) (*Set, error) {
	from, err := parseSource(location)
	if err != nil {
		return nil, err
	}
	s := &Set{source: from}
	if from.url == nil {
		_, err = s.Reload()
		return s, err
	}
	s.file = statefile.File[stored]{Path: statePath, Version: 1}
	if kept, err := s.file.Load(); err == nil && kept.URL == from.String() { // a damaged copy is replaced at the first reading
		if parsed, err := parse(kept.Keys); err == nil {
			s.keys.Store(parsed)
		}
	}
	return s, nil
}

// Reload reads the source if that is due. It is for calling every second, and returns the latest reading's error.
func (s *Set) Reload() (changed bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	due := refreshEvery
	if s.source.url == nil {
		due = 0
	} else if s.keys.Load() == nil {
		due = leastPause
	}
	if time.Since(s.triedAt) >= due {
		changed = s.read()
	}
	return changed, s.problem
}

// read needs the lock.
func (s *Set) read() (changed bool) {
	s.triedAt = time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), answerWithin)
	defer cancel()
	text, err := s.source.read(ctx)
	var parsed *keys
	if err == nil {
		parsed, err = parse(text)
	}
	if s.problem = err; err != nil {
		s.problem = fmt.Errorf("%v: %w", s.source, err)
		return false
	}
	if old := s.keys.Swap(parsed); old != nil && bytes.Equal(old.text, parsed.text) {
		return false
	}
	go s.save()
	return true
}

// save does without the copy if the disk fails. The node's other files then say so.
func (s *Set) save() {
	s.saving.Lock()
	defer s.saving.Unlock()
	_ = s.file.Save(stored{s.source.String(), s.keys.Load().text})
}

// Key implements token.PublicKeys. A key may have just been added, so it denies one only on a reading that began after the call.
func (s *Set) Key(token *jwt.Token) (any, error) {
	if known := s.keys.Load(); known != nil {
		if key, err := known.find(token); !errors.Is(err, jwkset.ErrKeyNotFound) {
			return key, err
		}
	}
	for came, late := time.Now(), time.After(answerWithin); ; {
		select {
		case <-late:
			return nil, errUnread
		case result := <-s.waiting.DoChan("", s.readSoon):
			if began, _ := result.Val.(time.Time); began.Before(came) {
				continue
			} else if result.Err != nil {
				return nil, errUnread
			}
			return s.keys.Load().find(token)
		}
	}
}

// readSoon returns when its reading began.
func (s *Set) readSoon() (any, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.source.url != nil {
		time.Sleep(leastPause - time.Since(s.triedAt))
	}
	s.read()
	return s.triedAt, s.problem
}

// Doubt implements token.PublicKeys.
func (s *Set) Doubt() error {
	if s.keys.Load() == nil {
		return errUnread
	}
	return nil
}
