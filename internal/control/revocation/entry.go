package revocation

import (
	"fmt"
	"slices"
	"time"

	"spillway.example/spillway/internal/control/replica"
)

// Entry is the latest word on one holder or token. Its times are in milliseconds since 1970.
type Entry struct {
	Key      string `json:"key"`    // as token.Revocation.Key gives it
	Holder   string `json:"holder"` // as the operator gave it, or a token's fingerprint
	Note     string `json:"note,omitempty"`
	Restored bool   `json:"restored,omitempty"` // it has been let back in. The entry stays, or a node that was down would bring the revocation back
	// Stamp orders the entries of one key. It is always above the stamp that it replaces.
	Stamp int64 `json:"stamp"`
	// Until is when the revocation ends. Zero is never.
	Until int64 `json:"until,omitempty"`
	// Forget is when every node drops the entry. That is no sooner than for any entry that it has replaced, which an old disk could bring back. Zero is never.
	Forget int64 `json:"forget,omitempty"`
}

func (e Entry) inForce(now time.Time) bool {
	return !e.Restored && (e.Until == 0 || now.UnixMilli() < e.Until)
}

// End returns when the revocation ends, or the zero time if it does not.
func (e Entry) End() time.Time { return timeOrNever(e.Until) }

func timeOrNever(ms int64) time.Time {
	if ms == 0 {
		return time.Time{}
	}
	return time.UnixMilli(ms).UTC()
}

// later compares times of which zero is never.
func later(a, b int64) int64 {
	if a == 0 || b == 0 {
		return 0
	}
	return max(a, b)
}

// precedence orders the entries of one key. A tie goes to the revocation, and then to the copy that has an end, since files of release 0.7.1 have entries without theirs.
func (e Entry) precedence() []int64 {
	if e.Restored {
		return []int64{e.Stamp, 0}
	}
	return []int64{e.Stamp, 1, e.Until}
}

var entryRules = replica.Rules[Entry]{
	Key: func(e Entry) string { return e.Key },
	Merge: func(old, e Entry) Entry {
		forget := later(old.Forget, e.Forget)
		if slices.Compare(e.precedence(), old.precedence()) <= 0 {
			e = old
		}
		e.Forget = forget
		return e
	},
	Expires: func(e Entry) time.Time { return timeOrNever(e.Forget) },
	Digest: func(e Entry) uint64 {
		text := fmt.Sprintln(e.Key, e.Stamp, e.Restored)
		if e.Until != 0 || e.Forget != 0 {
			text += fmt.Sprintln(e.Until, e.Forget)
		}
		return replica.Hash(text)
	},
	Part: func(e Entry) uint64 { return uint64(e.Stamp) }, // so that a batch which a node has missed makes only one part differ
}
