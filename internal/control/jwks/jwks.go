// Package jwks keeps the public keys with which another site signs watch tokens, as a JSON Web Key Set (RFC 7517) from a file or a URL.
//
// The usable keys of the latest well-formed set are in force, even if there are none. They stay so while the source fails,
// and a URL's are kept on disk for a start at which it does. See journal/token-keys.md.
package jwks

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/MicahParks/jwkset"
	"github.com/golang-jwt/jwt/v5"
	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/base/statefile"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
)

const (
	// answerWithin is how long a token may wait for its key. That leaves its viewer time to hear a reason within 3 s.
	answerWithin = 2500 * time.Millisecond
	// readWithin is how long a reading may take. One that outlasts a token's wait serves that viewer's next try.
	readWithin = 7 * time.Second
	// leastPause is the mean time between readings of a URL, however many tokens name keys that it lacks. That of a file is filePause.
	leastPause, filePause = answerWithin * 3 / 5, 10 * time.Millisecond
	// readingsAtOnce may begin without that pause, so that a new key's first token has all its time for a slow site.
	readingsAtOnce = 2
	// refreshEvery is how often a URL is read otherwise. A removed key must be refused within a minute, even if a reading or two fail.
	refreshEvery = 40 * time.Second
	// retryEvery follows a reading that has failed.
	retryEvery = 5 * time.Second
)

var errUnread = signal.Refuse(signal.Unavailable, "this node cannot read the keys that sign such tokens")

// Set is the keys of one source. It is safe for concurrent use.
type Set struct {
	source source
	file   statefile.File[stored]
	kept   *keys // the copy on disk, or nil. It may be of any age, so it counts only once a reading has failed
	latest atomic.Pointer[reading]

	removedAt atomic.Pointer[time.Time] // when a reading last lacked a key that had been in force

	saving sync.Mutex
	ration *rate.Limiter // of the readings that tokens ask for

	mu   sync.Mutex // for storing latest too
	next time.Time  // when the last reading that was asked for begins
}

// reading is the outcome of one attempt to read the source.
type reading struct {
	began    time.Time
	keys     *keys // those in force, or nil if none were ever read
	problem  error
	outdated chan struct{} // closed when the next has ended
}

// stored is a node's copy of a URL's keys.
type stored struct {
	URL  string          `json:"url"`
	Keys json.RawMessage `json:"keys"`
}

// Open fails if the location is neither a safe URL nor a JWKS file, or if none of a file's keys can check a token.
// It does not wait for a URL, whose copy is kept at statePath, which may be empty.
func Open(location, statePath string) (*Set, error) {
	from, err := parseSource(location)
	if err != nil {
		return nil, err
	}
	s := &Set{source: from, ration: rate.NewLimiter(rate.Every(leastPause), readingsAtOnce)}
	s.latest.Store(&reading{outdated: make(chan struct{})})
	if from.url == nil {
		s.ration.SetLimit(rate.Every(filePause))
		_, err = s.Reload()
		if read := s.latest.Load().keys; read != nil && (len(read.usable) > 0 || len(read.skipped) == 0) {
			err = nil
		}
		return s, err
	}
	s.file = statefile.File[stored]{Path: statePath, Version: 1}
	if kept, err := s.file.Load(); err == nil && kept.URL == from.String() {
		s.kept, _ = parse(kept.Keys) // a damaged copy is replaced at the first reading
	}
	return s, nil
}

// Reload reads the source if that is due. It is for calling every second, and returns the latest reading's error,
// or else a token.Doubt if the set has no keys, or some that cannot be used.
func (s *Set) Reload() (changed bool, err error) {
	last, due := s.latest.Load(), refreshEvery
	switch {
	case s.source.url == nil:
		due = 0
	case last.keys == nil:
		due = leastPause
	case last.problem != nil:
		due = retryEvery
	}
	if time.Since(last.began) >= due {
		changed = s.read()
	}
	if last = s.latest.Load(); last.problem != nil {
		return changed, last.problem
	}
	if flaws := last.keys.flaws(); flaws != "" {
		return changed, token.Doubt(fmt.Sprintf("%v: %s", s.source, flaws))
	}
	return changed, nil
}

// read may overlap with other readings. The one that began last counts.
func (s *Set) read() (changed bool) {
	next := &reading{began: time.Now(), outdated: make(chan struct{})}
	ctx, cancel := context.WithTimeout(context.Background(), readWithin)
	defer cancel()
	text, err := s.source.read(ctx)
	if err == nil {
		next.keys, err = parse(text)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	last := s.latest.Load()
	if next.began.Before(last.began) {
		return false
	}
	if err != nil {
		next.keys, next.problem = cmp.Or(last.keys, s.kept), fmt.Errorf("%v: %w", s.source, err)
	}
	if last.keys != nil && !next.keys.hasAllOf(last.keys) {
		s.removedAt.Store(new(time.Now()))
	}
	s.latest.Store(next)
	close(last.outdated)
	if changed = err == nil && (last.keys == nil || !bytes.Equal(last.keys.text, text)); changed {
		go s.save()
	}
	return changed
}

// save does without the copy if the disk fails. The node's other files then say so.
func (s *Set) save() {
	s.saving.Lock()
	defer s.saving.Unlock()
	_ = s.file.Save(stored{s.source.String(), s.latest.Load().keys.text})
}

// Verify implements token.PublicKeys. A key may have just been added or replaced, so a token that no key
// has signed is tried after every reading, and denied only on one that began after the call.
func (s *Set) Verify(check func(jwt.Keyfunc) error) error {
	came := time.Now()
	var late <-chan time.Time
	for {
		last, err := s.latest.Load(), error(errUnread)
		if last.keys != nil {
			if err = check(last.keys.find); !errors.Is(err, jwkset.ErrKeyNotFound) && !errors.Is(err, jwt.ErrTokenSignatureInvalid) {
				return err
			}
		}
		if late == nil {
			late = time.After(answerWithin)
			s.readAfter(came)
		} else if !last.began.Before(came) {
			if last.problem != nil {
				return errUnread
			}
			return err
		}
		select {
		case <-late:
			return errUnread
		case <-last.outdated:
		}
	}
}

// readAfter sees to it that a reading begins at a given time or later.
func (s *Set) readAfter(at time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.next.After(at) {
		wait := s.ration.Reserve().Delay()
		s.next = time.Now().Add(wait)
		time.AfterFunc(wait, func() { s.read() })
	}
}

// RetiredWithin reports whether a key has been removed so lately.
func (s *Set) RetiredWithin(d time.Duration) bool {
	at := s.removedAt.Load()
	return at != nil && time.Since(*at) < d
}

// Doubt implements token.PublicKeys.
func (s *Set) Doubt() error {
	if s.latest.Load().keys == nil {
		return errUnread
	}
	return nil
}
