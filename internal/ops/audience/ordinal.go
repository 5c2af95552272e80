package audience

import (
	"maps"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// ordinalLife is how long a session carries its Ordinal, and how long its next edge then reports that. It outlasts two of the longest rounds.
	ordinalLife = 35 * time.Second
	// maxOrdinals fit in one call with a node's counts.
	maxOrdinals = 500
)

// Ordinal is a session's number among those of its broadcast at its first edge. That edge may die before any round has read its count.
// The next edge therefore reports the Ordinal, as one more reading of that count. Readings replace each other, so nothing is counted twice.
type Ordinal struct {
	_struct struct{} `codec:",toarray"` //nolint:unused // the codec reads its tag

	Node            string
	Epoch, Sessions int64
}

// Number gives a visit that has connected its Ordinal, unless it has had one. Call it before a backup learns of the session.
func (r *Register) Number(visit *Visit) {
	visit.mu.Lock()
	defer visit.mu.Unlock()
	if visit.numberedIn != nil || visit.history.Migrations > 0 {
		return
	}
	e := r.entry(visit.identity.Broadcast, MaxBroadcasts)
	visit.numberedIn = e
	if number := e.numbered.Add(1); e.Broadcast != Other {
		visit.history.Ordinal = &Ordinal{Node: r.Node, Epoch: e.Epoch, Sessions: number}
	}
}

// returnNumber is for a visit that has ended without being counted, as when its handshake is aborted.
func (v *Visit) returnNumber() {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.numberedIn != nil {
		v.numberedIn.numbered.Add(-1)
	}
}

// ordinals are the highest that sessions have lately brought from other edges.
type ordinals map[series]highest

type series struct {
	broadcast, node string
	epoch           int64
}

type highest struct {
	sessions int64
	at       mono.Time
}

// noteOrdinal keeps that of a visit which has migrated to this edge.
func (r *Register) noteOrdinal(now mono.Time, visit *Visit) {
	visit.mu.Lock()
	defer visit.mu.Unlock()
	ordinal := visit.history.Ordinal
	if ordinal == nil || visit.history.Migrations == 0 {
		return
	}
	if r.inherited == nil {
		r.inherited = ordinals{}
	}
	key := series{visit.identity.Broadcast, ordinal.Node, ordinal.Epoch}
	if kept, known := r.inherited[key]; known || len(r.inherited) < maxOrdinals {
		r.inherited[key] = highest{max(kept.sessions, ordinal.Sessions), now}
	}
}

// byBroadcast forgets the old ones, and returns the others.
func (o ordinals) byBroadcast(now mono.Time) map[string][]Ordinal {
	maps.DeleteFunc(o, func(_ series, kept highest) bool { return now.Sub(kept.at) > ordinalLife })
	all := map[string][]Ordinal{}
	for key, kept := range o {
		all[key.broadcast] = append(all[key.broadcast], Ordinal{Node: key.node, Epoch: key.epoch, Sessions: kept.sessions})
	}
	return all
}
