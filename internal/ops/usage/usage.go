// Package usage keeps what each broadcast has used, for billing. Unlike the audience's figures, it is on disk and lasts for over a year.
//
// It has one entry for each process that has served a broadcast. An entry only rises, so copies merge in any order and count nothing twice.
// See journal/api.md.
package usage

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"spillway.example/spillway/internal/control/replica"
	"spillway.example/spillway/internal/ops/audience"
	"spillway.example/spillway/internal/ops/status"
)

// Life is how long an entry outlasts its last viewer: a year's bills, and a month to dispute the last.
const Life = 400 * 24 * time.Hour

// Entry is what one process has counted of a broadcast.
type Entry struct {
	Broadcast string `json:"broadcast"`
	Node      string `json:"node"`
	Epoch     int64  `json:"epoch"`   // as in audience.Counts
	UsedAt    int64  `json:"used_at"` // seconds since 1970
	Sessions  int64  `json:"sessions"`
	WatchMS   int64  `json:"watch_ms"`
	Bytes     int64  `json:"bytes"`
}

// Rules describe the entries to package replica.
var Rules = replica.Rules[Entry]{
	Key: func(e Entry) string { return fmt.Sprint(e.Broadcast, " ", e.Node, " ", e.Epoch) },
	Merge: func(a, b Entry) Entry {
		a.UsedAt, a.Sessions, a.WatchMS, a.Bytes = max(a.UsedAt, b.UsedAt), max(a.Sessions, b.Sessions), max(a.WatchMS, b.WatchMS), max(a.Bytes, b.Bytes)
		return a
	},
	Expires: func(e Entry) time.Time { return time.Unix(e.UsedAt, 0).Add(Life) },
}

// Note takes a reading of one process's counts. One that tells nothing new changes nothing.
func Note(set *replica.Set[Entry], usedAt int64, broadcast, node string, life audience.Life) {
	read := Entry{
		Broadcast: broadcast, Node: node, Epoch: life.Epoch, UsedAt: usedAt,
		Sessions: life.Totals.Sessions, WatchMS: int64(math.Round(1000 * life.Totals.WatchSeconds())), Bytes: life.Totals.Bytes,
	}
	if known, _ := set.Get(Rules.Key(read)); read.Sessions > known.Sessions || read.WatchMS > known.WatchMS || read.Bytes > known.Bytes {
		set.Merge(read)
	}
}

// Sum returns each broadcast's usage, by name.
func Sum(entries []Entry) []status.Usage {
	sums := map[string]Entry{}
	for _, e := range entries {
		sum := sums[e.Broadcast]
		sums[e.Broadcast] = Entry{
			Epoch: min(cmp.Or(sum.Epoch, e.Epoch), e.Epoch), UsedAt: max(sum.UsedAt, e.UsedAt),
			Sessions: sum.Sessions + e.Sessions, WatchMS: sum.WatchMS + e.WatchMS, Bytes: sum.Bytes + e.Bytes,
		}
	}
	all := make([]status.Usage, 0, len(sums))
	for _, name := range slices.Sorted(maps.Keys(sums)) {
		sum := sums[name]
		all = append(all, status.Usage{
			Broadcast: name, First: time.UnixMicro(sum.Epoch).Truncate(time.Second).UTC(), Last: time.Unix(sum.UsedAt, 0).UTC(),
			Sessions: sum.Sessions, WatchSeconds: float64(sum.WatchMS) / 1000, Bytes: sum.Bytes,
		})
	}
	return all
}
