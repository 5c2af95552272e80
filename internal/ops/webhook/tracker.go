package webhook

import (
	"cmp"
	"slices"
	"time"

	"spillway.example/spillway/internal/media"
)

const (
	// A stream has ended once nothing has been on air for endGrace, which outlasts a takeover and an encoder's reconnection.
	endGrace = 10 * time.Second
	// stopGrace is enough if its sender said goodbye, and no other is connected.
	stopGrace = time.Second
	// endedMemory is how long an end is remembered once it has been delivered, for an origin that comes back with old state.
	endedMemory = time.Hour
)

// Report is what one origin says of its senders.
type Report struct {
	OnAir   []Airing         `codec:",omitempty"`
	Waiting []media.StreamID `codec:",omitempty"` // those with a sender that stands by or is starting
	Stopped []Airing         `codec:",omitempty"` // Since is when a sender on air said goodbye
	// Receiver is a digest of its webhook's URL, and is empty if it has none. Delivered has the IDs of the events that it has lately delivered there.
	Receiver  string   `codec:",omitempty"`
	Delivered []string `codec:",omitempty"`
}

// History is what a tracker knows of one stream. Origins store it, and pass it to each other.
type History struct {
	Latest  Event    `json:"latest"`
	Pending []Event  `json:"pending,omitempty"` // oldest first
	Settled []string `json:"settled,omitempty"` // the IDs of the last events that were delivered or given up
}

// stream is a History, and the state of this origin's own work on it.
type stream struct {
	History
	onAirAt   time.Time // when it was last seen on air
	missingAt time.Time // the first round since then; zero while it is on air
	attempt
}

// tracker turns the origins' reports into events, and holds those until they are delivered. It does no I/O.
type tracker struct {
	streams map[media.StreamID]*stream
	changes uint64 // of any History
	dropped uint64 // events that were given up
}

func (t *tracker) stream(id media.StreamID) *stream {
	if t.streams == nil {
		t.streams = map[media.StreamID]*stream{}
	}
	if t.streams[id] == nil {
		t.streams[id] = new(stream)
	}
	return t.streams[id]
}

// sighting is what one round has shown of a stream.
type sighting struct {
	onAir     Airing // the newest; zero if there is none
	waiting   bool
	stoppedAt int64
}

func sight(reports map[string]Report) map[media.StreamID]sighting {
	all := map[media.StreamID]sighting{}
	for _, report := range reports {
		for _, airing := range report.OnAir {
			if seen := all[airing.Stream]; cmp.Or(cmp.Compare(airing.Since, seen.onAir.Since), cmp.Compare(airing.Origin, seen.onAir.Origin)) > 0 {
				seen.onAir = airing
				all[airing.Stream] = seen
			}
		}
		for _, id := range report.Waiting {
			seen := all[id]
			seen.waiting = true
			all[id] = seen
		}
		for _, stop := range report.Stopped {
			seen := all[stop.Stream]
			seen.stoppedAt = max(seen.stoppedAt, stop.Since)
			all[stop.Stream] = seen
		}
	}
	return all
}

// observe takes one round: the reports of the origins that answered, by name.
// notLive reports whether a stream that none of them has on air is known to be on air nowhere else.
func (t *tracker) observe(now time.Time, reports map[string]Report, notLive func(media.StreamID) bool) {
	seen := sight(reports)
	for id, sighted := range seen {
		if sighted.onAir.Origin == "" {
			continue
		}
		s := t.stream(id)
		if s.onAirAt, s.missingAt = now, (time.Time{}); !s.Latest.live() || !s.Latest.Airing.is(sighted.onAir) {
			t.add(now, s, s.Latest.thenOnAir(now.UnixMilli(), sighted.onAir))
		}
	}
	for id, s := range t.streams {
		_, answered := reports[s.Latest.Airing.Origin]
		switch {
		case seen[id].onAir.Origin != "":
		case !s.Latest.live():
			if len(s.Pending) == 0 && now.Sub(time.UnixMilli(s.Latest.At)) > endedMemory {
				delete(t.streams, id)
			}
		case s.missingAt.IsZero():
			s.missingAt = now
		case notLive(id):
			t.endIfDue(now, s, seen[id], answered)
		}
	}
}

// observeOwn takes this origin's report alone. That can show only that a session is newer than all of its stream's events.
func (t *tracker) observeOwn(now time.Time, own Report) {
	for _, airing := range own.OnAir {
		s := t.stream(airing.Stream)
		if airing.Since > s.Latest.At {
			t.add(now, s, s.Latest.thenOnAir(now.UnixMilli(), airing))
		}
		if s.Latest.live() && s.Latest.Airing.is(airing) {
			s.onAirAt, s.missingAt = now, time.Time{}
		}
	}
}

func (t *tracker) endIfDue(now time.Time, s *stream, seen sighting, originAnswers bool) {
	reason, grace := SenderLost, endGrace
	if seen.stoppedAt >= s.Latest.Airing.Since {
		if reason = Stopped; !seen.waiting {
			grace = stopGrace
		}
	} else if !originAnswers {
		reason = OriginLost
	}
	if now.Sub(s.missingAt) >= grace {
		t.add(now, s, s.Latest.thenEnded(cmp.Or(s.onAirAt, s.missingAt).UnixMilli(), reason))
	}
}

// add takes an event that this origin has worked out.
func (t *tracker) add(now time.Time, s *stream, event Event) {
	s.Latest = event
	t.changes++
	t.enqueue(now, s, event)
}

// missing returns the streams that have been on air, were not in the last round, and have yet to end.
func (t *tracker) missing() (ids []media.StreamID) {
	for id, s := range t.streams {
		if s.Latest.live() && !s.missingAt.IsZero() {
			ids = append(ids, id)
		}
	}
	return ids
}

// histories returns all, in the order of their streams' names.
func (t *tracker) histories() (all []History) {
	for _, s := range t.streams {
		all = append(all, History{s.Latest, slices.Clone(s.Pending), slices.Clone(s.Settled)})
	}
	slices.SortFunc(all, func(a, b History) int { return cmp.Compare(a.name(), b.name()) })
	return all
}

func (h History) name() string { return h.Latest.Airing.Stream.String() }

// adopt merges in the histories from its disk, or from an origin that it has not been following.
// Afterwards it holds every event that either had pending, and that neither has settled.
func (t *tracker) adopt(now time.Time, histories []History) {
	for _, other := range histories {
		s := t.stream(other.Latest.Airing.Stream)
		for _, id := range other.Settled {
			t.settle(now, s, id)
		}
		for _, event := range other.Pending {
			t.enqueue(now, s, event)
		}
		if other.Latest.At > s.Latest.At {
			s.Latest = other.Latest
			t.changes++
		}
	}
}
