package orders

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"spillway.example/spillway/internal/control/replica"
)

// A packager that has been away must know what was wanted meanwhile, and an order says only what is wanted now. So each
// node notes the changes that it sees, also those of a node that keeps no history. A repeat is no change.

// maxChanges is how many of a broadcast's are kept.
const maxChanges = 100

// Change is an order that has altered what is wanted of a broadcast's recording.
type Change struct {
	Stamp     int64 `json:"stamp"` // as in Order, like the other fields
	Record    bool  `json:"record,omitempty"`
	Withdrawn bool  `json:"withdrawn,omitempty"`
}

func (c Change) rank() int { return slices.Index([]bool{c.Withdrawn, c.Record, true}, true) }

// History has a broadcast's latest changes, oldest first.
type History struct {
	Broadcast string   `json:"broadcast"`
	Changes   []Change `json:"changes"`
}

var historyRules = replica.Rules[History]{
	Key: func(h History) string { return h.Broadcast },
	Merge: func(a, b History) History {
		all := slices.Concat(a.Changes, b.Changes)
		slices.SortFunc(all, func(a, b Change) int { return cmp.Or(cmp.Compare(a.Stamp, b.Stamp), cmp.Compare(a.rank(), b.rank())) })
		all = slices.Compact(all)
		return History{a.Broadcast, all[max(len(all)-maxChanges, 0):]}
	},
	Expires: func(h History) (at time.Time) {
		if n := len(h.Changes); n > 0 && h.Changes[n-1].Withdrawn {
			at = time.UnixMilli(h.Changes[n-1].Stamp).Add(withdrawnLife)
		}
		return at
	},
}

// Saved is what a node has of the orders. The history has a file of its own, since release 0.8.0 would strip it from an order.
type Saved struct {
	*replica.Set[Order]
	history *replica.Set[History]
}

// OpenSaved reads both files. Beside an error, it returns empty sets in place of those that cannot be read.
func OpenSaved(ordersPath, historyPath string) (Saved, error) {
	set, unread := replica.OpenOrBegin(ordersPath, rules)
	history, err := replica.OpenOrBegin(historyPath, historyRules)
	return Saved{set, history}, errors.Join(unread, err)
}

// Close saves and closes both files.
func (s Saved) Close() error { return errors.Join(s.Set.Close(), s.history.Close()) }

// Changes returns those that have led to an order about a recording, oldest first. It adds the order to the history if that is one.
func (s Saved) Changes(order Order) []Change {
	history, _ := s.history.Get(order.Broadcast)
	changes := slices.DeleteFunc(slices.Clone(history.Changes), func(c Change) bool { return c.Stamp > order.Stamp })
	last, next := Change{Withdrawn: true}, Change{order.Stamp, order.Record, order.Withdrawn}
	if len(changes) > 0 {
		last = changes[len(changes)-1]
	}
	if last.rank() != next.rank() {
		changes = append(changes, next)
		s.history.Merge(History{order.Broadcast, []Change{next}})
	}
	return changes
}
