package token

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/control/signal"
)

// Revocations are the holders that the operator has shut out, kept in a file. It has one entry
// a line: a holder's name, a token's fingerprint, or a token. A nil *Revocations revokes nobody.
// All methods but Reload are safe for concurrent use.
type Revocations struct {
	path    string
	last    *reading // nil if it failed
	settled bool     // it repeated the one before
	whole   *reading // the last that was put in force
	writers writers
	list    atomic.Pointer[revoked]
}

const errStalledWriter = Doubt("a program still has it open for writing; until that closes it, a last name with no line end is not revoked, and nobody is let back in")

type revoked struct {
	entries  map[string]bool // by key
	digest   string
	modified time.Time
	problem  error // what is wrong with the file
}

// LoadRevocations fails if the file cannot be read or has a bad line. A node that starts
// has no earlier list to fall back on, so going on could let somebody back in.
func LoadRevocations(path string) (*Revocations, error) {
	r := &Revocations{path: path}
	r.list.Store(new(revoked))
	file, err := r.read()
	if err != nil {
		return nil, r.inFile(err)
	}
	if file.bad != nil {
		return nil, r.inFile(file.bad)
	}
	if r.last, r.whole = file, file; file.writing {
		r.whole = new(reading)
	}
	r.take(file)
	return r, nil
}

// Reload reads the file again. It reports whether the entries changed, and the file's problem.
// Unless that is a Doubt, the good lines are in force, and so are all that were before. Since a file that is being
// copied lacks its end, an entry outlasts its line, and a name with no line end waits, until the file has no writer and has been read twice.
func (r *Revocations) Reload() (changed bool, err error) {
	old := *r.list.Load()
	switch file, err := r.read(); {
	case err != nil:
		r.last, old.problem = nil, r.inFile(err)
		r.list.Store(&old)
	case file != r.last:
		r.take(file)
	}
	return r.Digest() != old.digest, r.Problem()
}

// read returns the file as it is now. That is r.last if it has settled and not changed since.
func (r *Revocations) read() (*reading, error) {
	opened, err := os.Open(r.path)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	content, err := readContent(opened)
	if err != nil {
		return nil, err
	}
	file, err := decode(content)
	if err != nil {
		return nil, err
	}
	same := r.last != nil && file.text == r.last.text
	writing := r.writers.has(opened)
	info, err := opened.Stat()
	switch {
	case err != nil:
		return nil, err
	case same && r.settled && info.ModTime().Equal(r.last.modified):
		return r.last, nil
	case same:
		*file = *r.last
	default:
		file.parse()
	}
	// If the size differs, a writer has finished since the content was read.
	file.modified, file.writing = info.ModTime(), writing || info.Mode().IsRegular() && info.Size() != int64(len(content))
	return file, nil
}

func (r *Revocations) take(file *reading) {
	old, entries, err := r.list.Load(), maps.Clone(file.entries), file.bad
	switch {
	case file.writing:
	case file.cutsOneOf(old.entries):
		err = cmp.Or(err, fmt.Errorf("line %d: it stops in the middle of a name that is in force; copy the file again, or end the line if it is right", file.lastLine()))
	case file.open != "" && r.last != nil && r.last.has(file.open):
		entries[file.open] = true
	}
	if file.runsInto(r.whole) {
		err = cmp.Or(err, fmt.Errorf("line %d: it had no line end, and text was added to it; split it, or put a blank line before it if it is right", r.whole.lastLine()))
	}
	doubt := file.doubt
	if file.writing && r.last != nil && file.text == r.last.text && file.wouldChange(old.entries) {
		doubt = cmp.Or[error](doubt, errStalledWriter)
	}
	r.last, r.settled = file, r.last != nil && file.repeats(r.last)
	list := &revoked{entries: entries, modified: old.modified, problem: r.inFile(cmp.Or(err, doubt))}
	if err != nil || !r.settled {
		maps.Copy(entries, old.entries)
	} else {
		r.whole, list.modified = file, file.modified
	}
	if len(entries) > 0 {
		sum := sha256.Sum256([]byte(strings.Join(slices.Sorted(maps.Keys(entries)), "\n")))
		list.digest = hex.EncodeToString(sum[:8])
	}
	if list.digest != old.digest {
		list.modified = file.modified
	}
	r.list.Store(list)
}

func (r *Revocations) inFile(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("revocation file %s: %w", r.path, err)
}

// Check returns a *signal.Refusal if the holder, or its token, is revoked.
func (r *Revocations) Check(holder signal.Holder) error {
	if entries := r.current().entries; len(entries) > 0 && (entries[holder.Token] || entries[key(holder.Name)]) {
		return ErrRevoked
	}
	return nil
}

// Len returns the number of entries in force.
func (r *Revocations) Len() int { return len(r.current().entries) }

// Entries returns those in force, which are names and fingerprints. The caller must not change them.
func (r *Revocations) Entries() map[string]bool { return r.current().entries }

// Modified returns when the latest file with those entries was written.
func (r *Revocations) Modified() time.Time { return r.current().modified }

// Digest is the same on nodes that have the same entries in force, and empty if there are none.
func (r *Revocations) Digest() string { return r.current().digest }

// Problem returns what was wrong with the file when it was last read.
func (r *Revocations) Problem() error { return r.current().problem }

func (r *Revocations) current() revoked {
	if r == nil {
		return revoked{}
	}
	return *r.list.Load()
}
