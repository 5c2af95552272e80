// Package protocol lets adjacent releases share a fleet. It numbers the meanings of what nodes say
// to each other, and decides which one a node writes. docs/contributing/compatibility.md has the rules for a change.
package protocol

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// Version numbers the meanings of all messages between nodes. An addition that an older node may skip needs no new one.
type Version int

// The versions that this release reads and writes. The oldest must be no later than the previous release's newest.
const (
	oldest Version = 6
	newest Version = 6
)

// Any stamps a message that opens or closes a conversation. Such a message never changes its meaning, so every release reads it.
const Any Version = 0

// Range is the versions from Oldest to Newest, both included.
type Range struct{ Oldest, Newest Version }

// ThisRelease returns the versions that this program speaks.
func ThisRelease() Range { return Range{oldest, newest} }

// Has reports whether the version is in the range.
func (r Range) Has(v Version) bool { return r.Oldest <= v && v <= r.Newest }

// Overlaps reports whether some version is in both ranges.
func (r Range) Overlaps(other Range) bool {
	both := r.shared(other)
	return both.Oldest <= both.Newest
}

// shared returns the versions that are in both ranges.
func (r Range) shared(other Range) Range {
	return Range{max(r.Oldest, other.Oldest), min(r.Newest, other.Newest)}
}

// nearest returns the version in the range that is closest to v.
func (r Range) nearest(v Version) Version { return min(max(v, r.Oldest), r.Newest) }

// String returns the form "5-6", in which gossip, calls and the fleet view carry a range.
func (r Range) String() string { return fmt.Sprintf("%d-%d", r.Oldest, r.Newest) }

// MarshalText implements encoding.TextMarshaler.
func (r Range) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Range) UnmarshalText(text []byte) error {
	from, to, _ := strings.Cut(string(text), "-")
	first, firstErr := strconv.Atoi(from)
	last, lastErr := strconv.Atoi(to)
	if errors.Join(firstErr, lastErr) != nil {
		return fmt.Errorf("%.40q is no range of protocol versions", text)
	}
	*r = Range{Version(first), Version(last)}
	return nil
}

// Stamp is what a message says of its own meaning and of its sender.
type Stamp struct {
	Version Version // in which the message is written
	Sender  Range
}
