package tree

import (
	"cmp"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/media"
)

const (
	// maxRecords bounds the streams that a node remembers. The longest idle is forgotten first.
	maxRecords = 4 * MaxStreams
	// newsFor is how long a changed record goes up in every report, in case some are lost.
	newsFor = time.Second
	// recordsPerRound is how many other records go up in a report, each in its turn.
	recordsPerRound = 8
	// outlived is by how much a publication's newest frame must be newer than another's to prove
	// that it is the later. It exceeds what ages can be wrong by, after crossing two links.
	outlived = 500 * time.Millisecond
)

// record is what a node knows of a stream. It outlasts the stream's publications.
type record struct {
	stream media.StreamID

	// The most that was heard from anyone. It goes up to the origins, whose next publication starts above it.
	epoch      wire.Epoch
	cutoff     int64 // of that epoch: senders numbered below it have been replaced
	position   media.Position
	positionAt mono.Time
	newsAt     mono.Time // when the parents last had to be told

	taken identity // the last publication that this node carried
	feed  *feed    // that publication, while it is carried
	shown shown

	gotAt  mono.Time // when the node last had all that the origin had sent
	fedAt  mono.Time // when its viewers last had nothing to gain by moving
	served served

	bid   wire.Bid // the best for the stream that an origin has lately sent
	bidAt mono.Time

	waitingAt mono.Time          // when it last heard of a sender that is off the air
	standby   wire.PublicationID // the last of those that has a priority
	standbyAt mono.Time
	endedAt   mono.Time // at an edge: since when the sink has been left a publication that is over; zero if it has none

	// At an origin.
	air     air
	senders []*Publication
}

// identity is a publication's place in the order of epochs, and in real time.
type identity struct {
	epoch     wire.Epoch
	startedAt mono.Time
	frameAt   mono.Time // of its newest frame
}

// admits reports whether a publication may follow the one last carried. A higher epoch is
// not enough: one whose origin had a fast clock can surface from behind a partition after
// its sender has moved on, and its frames would take viewers back in time.
func (r *record) admits(next identity) bool {
	if order := next.epoch.Compare(r.taken.epoch); order <= 0 {
		return order == 0
	}
	return next.startedAt > r.taken.startedAt || next.frameAt.Sub(r.taken.frameAt) > outlived
}

// hear merges what another node knew at the given time.
func (r *record) hear(now, at mono.Time, heard *wire.Heard) {
	if cmp.Or(heard.Epoch.Compare(r.epoch), cmp.Compare(heard.Cutoff, r.cutoff)) > 0 {
		r.epoch, r.cutoff, r.newsAt = heard.Epoch, heard.Cutoff, now
	}
	r.reach(at.Add(-heard.Age), heard.Position)
}

// reach notes a position that seems to have been live at the given time. It may have lain in a socket through a
// pause, so it is dated no later than the timeline can have got there. The allowance is for a sender that runs slow.
func (r *record) reach(at mono.Time, position media.Position) {
	if position <= r.position {
		return
	}
	gained := position - r.position
	if longest := gained + gained/16; r.position > 0 && longest < media.Ticks(at.Sub(r.positionAt)) {
		at = r.positionAt.Add(longest.Duration())
	}
	r.position, r.positionAt = position, at
}

// overtakes reports whether what was heard rules a publication out: a higher epoch exists,
// or viewers have been shown a position so far ahead that they would wait too long for this one.
func (r *record) overtakes(epoch wire.Epoch, position media.Position) bool {
	return r.epoch.Compare(epoch) > 0 || r.position > position+media.Second
}

// memory holds a node's records.
type memory struct {
	records  []*record
	byStream map[media.StreamID]*record
	turn     int
}

// of returns the stream's record, which may be new.
func (m *memory) of(stream media.StreamID) *record {
	if r := m.byStream[stream]; r != nil {
		return r
	}
	if len(m.records) == maxRecords {
		m.forgetOne()
	}
	r := &record{stream: stream}
	m.records, m.byStream[stream] = append(m.records, r), r
	return r
}

func (m *memory) forgetOne() {
	usedAt := func(r *record) mono.Time {
		if r.feed != nil || len(r.senders) > 0 || r.endedAt != 0 {
			return mono.Never
		}
		return r.positionAt
	}
	idlest := slices.MinFunc(m.records, func(a, b *record) int { return cmp.Compare(usedAt(a), usedAt(b)) })
	m.records = without(m.records, idlest)
	delete(m.byStream, idlest.stream)
}

// nextRound gives other records their turn.
func (m *memory) nextRound() { m.turn = (m.turn + recordsPerRound) % max(len(m.records), 1) }

// tell lists the records that are news, and those whose turn it is.
func (m *memory) tell(now mono.Time) []wire.Heard {
	var heard []wire.Heard
	for i := range m.records {
		r := m.records[(m.turn+i)%len(m.records)]
		if i < recordsPerRound || now.Sub(r.newsAt) < newsFor {
			heard = append(heard, wire.Heard{Stream: r.stream, Epoch: r.epoch, Cutoff: r.cutoff, Position: r.position, Age: now.Sub(r.positionAt)})
		}
	}
	return heard
}

// without removes an element from a list, in place.
func without[T comparable](list []T, element T) []T {
	return slices.DeleteFunc(list, func(e T) bool { return e == element })
}
