package revocation

import (
	"fmt"

	"spillway.example/spillway/internal/control/replica"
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

var entryRules = replica.Rules[Entry]{
	Key: func(e Entry) string { return e.Key },
	Merge: func(old, e Entry) Entry { // a tie goes to the revocation
		if e.Stamp > old.Stamp || e.Stamp == old.Stamp && old.Restored && !e.Restored {
			return e
		}
		return old
	},
	Digest: func(e Entry) uint64 { return replica.Hash(fmt.Sprintln(e.Key, e.Stamp, e.Restored)) },
	Part:   func(e Entry) uint64 { return uint64(e.Stamp) }, // so that a batch which a node has missed makes only one part differ
}
