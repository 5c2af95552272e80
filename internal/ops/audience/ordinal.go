package audience

import (
	"maps"
	"slices"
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

// Announce is Number for a session that no backup knows of. Its number must leave the edge at once in some other way.
func (r *Register) Announce(visit *Visit) {
	r.Number(visit)
	visit.mu.Lock()
	e := visit.numberedIn
	visit.mu.Unlock()
	if e == nil || r.Announced == nil {
		return
	}
	r.entriesMu.Lock()
	if !slices.Contains(r.announced, e) {
		r.announced = append(r.announced, e)
	}
	r.entriesMu.Unlock()
	r.Announced()
}

// ExpectAnnouncement says that such a session is about to connect, so that the way for its number can be made ready.
func (r *Register) ExpectAnnouncement() {
	if r.Announced != nil {
		r.Announced()
	}
}

// TakeAnnounced returns readings of the counts that have had such sessions since the last call, for a Collector to merge.
func (r *Register) TakeAnnounced(clock time.Time) (records []Record) {
	r.entriesMu.Lock()
	defer r.entriesMu.Unlock()
	taken := r.announced[:min(len(r.announced), maxOrdinals)] // a round reads the rest
	r.announced = nil
	for _, e := range taken {
		record := newRecord(e.Broadcast, time.UnixMicro(e.Epoch).Unix(), clock.Unix())
		record.take(r.Node, Share{Epoch: e.Epoch, Current: Totals{Sessions: e.numbered.Load()}})
		records = append(records, record)
	}
	return records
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
	if ordinal == nil || visit.numberedIn != nil {
		return
	}
	r.entry(visit.identity.Broadcast, MaxBroadcasts) // to report it with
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
