// Package catalog is a node's memory of streams: for each, the highest epoch and position that it has heard of.
//
// Records outlast publications, and children repeat them to their parents. So an origin, even one that has just
// restarted, begins the next publication above all that viewers have seen.
package catalog

import (
	"cmp"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/media"
)

const (
	// MaxStreams is the most live streams in a fleet.
	MaxStreams = 4096
	// MaxRecords is the most streams that a node remembers, unless more are in use. The longest idle is forgotten first.
	MaxRecords = 2 * MaxStreams
	// repeatFor is how long a changed record is repeated in the reports, in case some are lost.
	repeatFor = time.Second
	// recordsPerRound is how many other records go up in a report, each in its turn.
	recordsPerRound = 8
	// claimLife is how long word of a waiting sender counts. It outlasts a few lost beats.
	claimLife = 500 * time.Millisecond
	// maxEarlier is how many of a stream's earlier publications a record tells apart.
	maxEarlier = 8
	// useLife is how long a record is kept in any case after it was last used. It outlasts every ask, claim and bid.
	useLife = 5 * time.Second
)

// Record is what a node knows of a stream.
type Record struct {
	Stream media.StreamID

	// The most that was heard from anyone.
	Epoch      wire.Epoch
	Cutoff     int64 // as of that epoch, senders numbered below it have been replaced
	Position   media.Position
	PositionAt mono.Time // when that position was live

	Carried   Span      // the last publication that this node carried
	ClaimedAt mono.Time // when the node last heard of a sender that is waiting to go on air

	earlier   []ending   // by epoch
	reachedIn wire.Epoch // the highest that was known when Position was last noted

	changedAt mono.Time // when the parents last had to be told
	untold    bool      // no round has told them yet
	usedAt    mono.Time // when a part of the node last needed it
	slot      int       // its row in every Table
	pins      int
}

// Span is a publication's place in the order of epochs, and in real time.
type Span struct {
	Epoch     wire.Epoch
	StartedAt mono.Time
	FrameAt   mono.Time // when its origin had its newest frame
}

// Hear merges what another node knew at sentAt.
func (r *Record) Hear(now, sentAt mono.Time, heard *wire.Heard) {
	if cmp.Or(heard.Epoch.Compare(r.Epoch), cmp.Compare(heard.Cutoff, r.Cutoff)) > 0 {
		r.Epoch, r.Cutoff, r.changedAt, r.untold = heard.Epoch, heard.Cutoff, now, true
	}
	if r.Reach(sentAt.Add(-heard.Age), heard.Position); heard.Epoch.Compare(r.Epoch) < 0 && heard.Position < r.Position {
		r.remember(ending{heard.Epoch, heard.Position, sentAt.Add(-heard.Age)})
	}
}

// HearOffer is Hear for a publication that a parent offers. If that is out of date, the parents are told.
func (r *Record) HearOffer(now, sentAt mono.Time, offered *wire.Heard) {
	if r.Hear(now, sentAt, offered); r.Overtakes(offered.Epoch, offered.Position) {
		r.Repeat(now)
	}
}

// Repeat has the record go up in the reports for a while, as if it had changed.
func (r *Record) Repeat(now mono.Time) {
	r.changedAt, r.untold = now, r.untold || now.Sub(r.changedAt) >= repeatFor
}

// Heard describes the record to a parent.
func (r *Record) Heard(now mono.Time) wire.Heard {
	return wire.Heard{Stream: r.Stream, Epoch: r.Epoch, Cutoff: r.Cutoff, Position: r.Position, Age: now.Sub(r.PositionAt)}
}

// Reach notes a position that seems to have been live at the given time. The message may have waited in a socket through
// a pause, so the position is dated no later than the timeline can have got there. A sender may run a sixteenth slow.
func (r *Record) Reach(at mono.Time, position media.Position) {
	if r.reachedIn != r.Epoch {
		r.remember(ending{r.reachedIn, r.Position, r.PositionAt})
		r.reachedIn = r.Epoch
	}
	if position <= r.Position {
		return
	}
	gained := position - r.Position
	if longest := gained + gained/16; r.Position > 0 && longest < media.Ticks(at.Sub(r.PositionAt)) {
		at = r.PositionAt.Add(longest.Duration())
	}
	r.Position, r.PositionAt = position, at
}

// ending is how far a publication is known to have got.
type ending struct {
	epoch    wire.Epoch
	position media.Position
	at       mono.Time
}

// remember notes an earlier publication. Of too many, the oldest two become one, so that no time on air is forgotten.
func (r *Record) remember(e ending) {
	i, known := slices.BinarySearchFunc(r.earlier, e, func(a, b ending) int { return a.epoch.Compare(b.epoch) })
	switch {
	case e.position == 0 || e.epoch == wire.Epoch{}:
	case !known:
		if r.earlier = slices.Insert(r.earlier, i, e); len(r.earlier) > maxEarlier {
			if r.earlier[1].epoch = r.earlier[0].epoch; r.earlier[1].position < r.earlier[0].position {
				r.earlier[1] = r.earlier[0]
			}
			r.earlier = slices.Delete(r.earlier, 0, 1)
		}
	case e.position > r.earlier[i].position:
		r.earlier[i] = e
	}
}

// AppendEarlier describes the publications before the latest to a recorder, oldest first.
func (r *Record) AppendEarlier(past []wire.Heard, now mono.Time) []wire.Heard {
	for _, e := range r.earlier {
		past = append(past, wire.Heard{Stream: r.Stream, Epoch: e.epoch, Position: e.position, Age: now.Sub(e.at)})
	}
	return past
}

// Overtakes reports whether a publication is out of date: a higher epoch exists,
// or viewers have been shown a position so far ahead that they would wait too long for this one.
func (r *Record) Overtakes(epoch wire.Epoch, position media.Position) bool {
	return r.Epoch.Compare(epoch) > 0 || r.Position > position+media.Second
}

// Awaited reports whether a sender is waiting to continue the stream.
func (r *Record) Awaited(now mono.Time) bool { return now.Sub(r.ClaimedAt) < claimLife }

// Compare orders records in a way that is the same in every run.
func (r *Record) Compare(other *Record) int { return cmp.Compare(r.slot, other.slot) }

// Pin keeps the record from being forgotten, until a matching Unpin.
func (r *Record) Pin() { r.pins++ }

// Unpin undoes one Pin.
func (r *Record) Unpin() { r.pins-- }

// Catalog holds a node's records. Its zero value is empty.
type Catalog struct {
	// NewsForChildren is set when a beat must go out at once, and NewsForOrigins when a report must. Whoever sends those clears them.
	NewsForChildren, NewsForOrigins bool

	// Limit takes the place of MaxRecords. Only tests set it.
	Limit int

	now      mono.Time
	records  []*Record // a slice, so that a simulated run repeats exactly
	byStream map[media.StreamID]*Record
	round    int
}

// Records returns every record, oldest first. The caller must not change the slice.
func (c *Catalog) Records() []*Record { return c.records }

// Find returns the stream's record, or nil.
func (c *Catalog) Find(stream media.StreamID) *Record { return c.byStream[stream] }

// Tick tells the catalog the time, by which it dates the use of records.
func (c *Catalog) Tick(now mono.Time) { c.now = now }

// Of returns the record of a stream that is in use, which may be new.
func (c *Catalog) Of(stream media.StreamID) *Record {
	r := c.admit(stream, mono.Never)
	r.usedAt = c.now
	return r
}

// Hear merges what a child remembers of a stream. That is no use of it, so it displaces only a record that has been idle for longer.
func (c *Catalog) Hear(now, sentAt mono.Time, heard *wire.Heard) {
	if r := c.admit(heard.Stream, sentAt.Add(-heard.Age)); r != nil {
		r.Hear(now, sentAt, heard)
	}
}

// admit returns the record of a stream that has been idle since a time, which is mono.Never for one in use.
// A full catalog forgets the idlest for it, or returns nil if this one is the idlest. It grows only for one in use.
func (c *Catalog) admit(stream media.StreamID, idleSince mono.Time) *Record {
	if r := c.byStream[stream]; r != nil {
		return r
	}
	r := &Record{Stream: stream, slot: len(c.records)}
	if len(c.records) == 0 {
		c.byStream = map[media.StreamID]*Record{}
	} else if len(c.records) >= cmp.Or(c.Limit, MaxRecords) {
		idlest := slices.MinFunc(c.records, func(a, b *Record) int { return cmp.Compare(c.idleSince(a), c.idleSince(b)) })
		if c.idleSince(idlest) < idleSince {
			c.records, r.slot = slices.DeleteFunc(c.records, func(r *Record) bool { return r == idlest }), idlest.slot
			delete(c.byStream, idlest.Stream)
		} else if idleSince != mono.Never {
			return nil
		}
	}
	c.records, c.byStream[stream] = append(c.records, r), r
	return r
}

func (c *Catalog) idleSince(r *Record) mono.Time {
	if r.pins > 0 || r.usedAt != 0 && c.now.Sub(r.usedAt) < useLife {
		return mono.Never
	}
	return max(r.PositionAt, r.usedAt)
}

// Heard lists the records for a report: those that have just changed, those whose turn it is, and a ration of those that changed lately.
func (c *Catalog) Heard(now mono.Time, brief bool) (heard []wire.Heard) {
	var repeats []*Record
	for i := range c.records {
		if r := c.records[(c.round*recordsPerRound+i)%len(c.records)]; i < recordsPerRound || r.untold {
			heard = append(heard, r.Heard(now))
		} else if now.Sub(r.changedAt) < repeatFor {
			repeats = append(repeats, r)
		}
	}
	for _, r := range hop.Ration(repeats, c.round, brief) {
		heard = append(heard, r.Heard(now))
	}
	return heard
}

// NextRound says that a round's reports have gone, and gives other records their turn.
func (c *Catalog) NextRound() {
	c.round++
	for _, r := range c.records {
		r.untold = false
	}
}

// Table holds one part's own state for each record, and forgets it with the record. Its zero value is empty.
type Table[T any] struct{ rows []row[T] }

type row[T any] struct {
	record *Record
	value  *T
}

// Of returns the state for a record, which starts as the zero T.
func (t *Table[T]) Of(r *Record) *T {
	for len(t.rows) <= r.slot {
		t.rows = append(t.rows, row[T]{})
	}
	if t.rows[r.slot].record != r {
		t.rows[r.slot] = row[T]{r, new(T)}
	}
	return t.rows[r.slot].value
}
