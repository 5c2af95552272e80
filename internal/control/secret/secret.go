// Package secret holds the cluster secret and derives every other key from it.
//
// A ring may hold several secrets. The first signs and all of them verify, so
// a fleet can change its secret one machine at a time.
package secret

import (
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// MinLength refuses a word where a random string belongs: anyone who holds
	// a token can try guesses at the secret offline.
	MinLength = 16
	// maxSecrets bounds the keys tried on a packet that none of them opens.
	maxSecrets = 8
)

// Purpose says what a derived key is for. No key serves two purposes.
type Purpose int

// The purposes that keys are derived for.
const (
	Tokens Purpose = iota
	Tickets
	Gossip
	Links
	Calls
	Calibration
	Segments
	WatchTokens
	Sessions
	Webhooks
	SharedLists
	Relays
	naming
	purposes
)

var labels = [purposes]string{"tokens", "tickets", "gossip", "links", "calls", "calibration", "segments", "watch-tokens", "sessions", "webhooks", "shared-lists", "relays", "naming"}

// derived is the keys of one secret.
type derived [purposes][32]byte

// name identifies a secret in public without giving it away.
func (d *derived) name() string { return hex.EncodeToString(d[naming][:8]) }

// Ring is the set of secrets in force. It is safe for concurrent use.
type Ring struct {
	path      string // empty unless the ring was loaded from a file
	secrets   atomic.Pointer[[]derived]
	suspended atomic.Pointer[[]string]  // by their names
	retiredAt atomic.Pointer[time.Time] // when one was last removed
	// inForce and lastRead are the file's secrets as they are written. They belong to Reload.
	inForce, lastRead []string
}

// Generate returns a new random secret.
func Generate() string { return rand.Text() + rand.Text() }

// Parse reads one secret a line. Blank lines, lines that begin with # and the
// space around a secret are ignored. Errors never quote the text.
func Parse(text string) (*Ring, error) {
	secrets, err := parse(text)
	if err != nil {
		return nil, err
	}
	ring := new(Ring)
	return ring, ring.use(secrets)
}

func (r *Ring) use(secrets []string) (err error) {
	keys := make([]derived, len(secrets))
	for i, secret := range secrets {
		if keys[i], err = derive(secret); err != nil {
			return err
		}
	}
	r.noteRetired(keys)
	r.inForce = secrets
	r.secrets.Store(&keys)
	return nil
}

func parse(text string) ([]string, error) {
	text, _, err := transform.String(unicode.BOMOverride(transform.Nop), text)
	if err != nil {
		return nil, err
	}
	var secrets []string
	for i, line := range strings.Split(lineEnds.Replace(text), "\n") {
		line = strings.TrimSpace(strings.TrimPrefix(line, "\ufeff")) // files that were joined have a mark each
		if line == "" || line[0] == '#' {
			continue
		}
		if utf8.RuneCountInString(line) < MinLength {
			return nil, fmt.Errorf("line %d: a secret needs at least %d characters; `spillway secret` makes one", i+1, MinLength)
		}
		if utf8.RuneCountInString(strings.ReplaceAll(line, "\x00\x00", "")) < MinLength { // anybody could sign with that
			return nil, fmt.Errorf("line %d: it has zero bytes in place of a secret, as a crash leaves them; restore the file", i+1)
		}
		if len(secrets) == maxSecrets {
			return nil, fmt.Errorf("line %d: at most %d secrets can be in force", i+1, maxSecrets)
		}
		secrets = append(secrets, line)
	}
	if len(secrets) == 0 {
		return nil, errors.New("it holds no secret; `spillway secret` makes one")
	}
	return secrets, nil
}

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

func derive(secret string) (keys derived, err error) {
	for purpose, label := range labels {
		key, err := hkdf.Key(sha256.New, []byte(secret), []byte("spillway"), label, len(keys[purpose]))
		if err != nil {
			return keys, err
		}
		copy(keys[purpose][:], key)
	}
	return keys, nil
}

// Keys returns a 32-byte key for each secret that is not suspended, the signing one first.
func (r *Ring) Keys(purpose Purpose) [][]byte {
	secrets := *r.secrets.Load()
	keys := make([][]byte, 0, len(secrets))
	for i := range secrets {
		if i == 0 || !r.suspends(&secrets[i], purpose) {
			keys = append(keys, slices.Clone(secrets[i][purpose][:]))
		}
	}
	return keys
}

// Marks identify the fleet without giving a secret away. Two rings have one in common if they share a secret.
func (r *Ring) Marks() (marks []string) {
	for _, keys := range *r.secrets.Load() {
		marks = append(marks, keys.name())
	}
	return marks
}

// File returns the absolute path from which the ring was loaded, or "".
func (r *Ring) File() string {
	if path, err := filepath.Abs(r.path); r.path != "" && err == nil {
		return path
	}
	return ""
}

// PSKName names the key with which this node dials a link.
func (r *Ring) PSKName() []byte { return []byte((*r.secrets.Load())[0].name()) }

// PSK returns the link key of the given name.
func (r *Ring) PSK(name []byte) ([]byte, error) {
	for _, keys := range *r.secrets.Load() {
		if keys.name() == string(name) {
			return keys[Links][:], nil
		}
	}
	return nil, errors.New("the peer holds another cluster secret")
}
