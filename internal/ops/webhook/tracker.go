package webhook

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"spillway.example/spillway/internal/media"
)

const (
	// A stream has ended once nothing has been on air for endGrace, which outlasts a takeover and an encoder's reconnection.
	endGrace = 10 * time.Second
	// stopGrace is enough if its sender said goodbye, and no other is connected.
	stopGrace = time.Second
	// An ended stream's history is kept whole for endedMemory. After that, the latest maxOldEnds streams keep their last event.
	endedMemory = time.Hour
	maxOldEnds  = 512
	// markInterval is how often it is stored that streams are still on air. After a restart, an end may be dated so much too early.
	markInterval = 2 * time.Second
)

// Report is what one origin says of its senders.
type Report struct {
	OnAir   []Airing         `codec:",omitempty"`
	Waiting []media.StreamID `codec:",omitempty"` // those with a sender that stands by or is starting
	Stopped []Airing         `codec:",omitempty"` // the sessions that have lately said goodbye while on air
	Silent  []media.StreamID `codec:",omitempty"` // those whose place a sender holds, although it sends nothing
	// Receiver is a digest of its webhook's URL, and is empty if it has none. Delivered has the IDs of the events that it has lately delivered there.
	Receiver  string   `codec:",omitempty"`
	Delivered []string `codec:",omitempty"`
	// Pause is what is left of the one that the receiver has asked of it.
	Pause time.Duration `codec:",omitempty"`
}

// stream is a History, and the state of this origin's own work on it.
type stream struct {
	History
	version   uint64             // the tracker's, when the History last changed
	latestAt  time.Time          // when Latest came to this origin
	missingAt time.Time          // the first round since it was last seen on air; zero while it is
	offAirAt  time.Time          // since when every round has confirmed that it is off air
	heldUntil time.Time          // until when no start is sent, since another origin may be sending a later one
	arrivals  map[string]arrival // of the pending events, by ID
	attempts
}

// tracker turns the origins' reports into events, and holds those until they are delivered. It does no I/O.
type tracker struct {
	streams   map[media.StreamID]*stream
	version   uint64    // it rises with each change that is to be stored
	markedAt  time.Time // when the streams on air last counted as changed
	forgotten int64     // the time of the newest end whose history has been deleted, here or at another origin
	dropped   uint64    // events that were given up
	// receiverAway says that the latest attempt failed as any other would have. Otherwise it may be the event that the receiver cannot take.
	receiverAway bool
	// senders has the streams of which each origin had one, by its last report.
	senders map[string][]media.StreamID
}

func (t *tracker) touch(s *stream) {
	t.version++
	s.version = t.version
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

// survey is what one round has found out.
type survey struct {
	began   time.Time
	self    string            // this origin's name. Its report is new, and the others' may be as old as the round
	reports map[string]Report // of the origins that answered, by name
	silent  []string          // the others
	whole   bool              // no other origin can be running
	// Otherwise it may be this origin that is cut off, and witnesses must confirm an end.
	notLive    []media.StreamID // a witness would tell viewers that these are not live
	silentGone bool             // a witness takes the origins that did not answer for dead, and sees no sign of a split
	othersGone bool             // and this origin has met all that there are
	sends      bool             // this origin is on the side of any split that sends events
	cutOff     []string         // the origins that did not answer, although gossip shows them alive
}

// sighting is what one round has shown of a stream.
type sighting struct {
	onAir           Airing // the newest; zero if there is none
	waiting, silent bool
	goodbye         bool // from the session of the stream's latest event
}

func (t *tracker) sight(reports map[string]Report) map[media.StreamID]sighting {
	all := map[media.StreamID]sighting{}
	note := func(id media.StreamID, edit func(*sighting)) {
		seen := all[id]
		edit(&seen)
		all[id] = seen
	}
	for origin, report := range reports {
		for _, airing := range report.OnAir {
			if newest := all[airing.Stream].onAir; cmp.Or(cmp.Compare(airing.Since, newest.Since), cmp.Compare(airing.Origin, newest.Origin)) > 0 {
				note(airing.Stream, func(seen *sighting) { seen.onAir = airing })
			}
		}
		for _, id := range report.Waiting {
			note(id, func(seen *sighting) { seen.waiting = true })
		}
		for _, id := range report.Silent {
			note(id, func(seen *sighting) { seen.silent = true })
		}
		for _, stop := range report.Stopped {
			if s := t.streams[stop.Stream]; s != nil && origin == s.Latest.Airing.Origin && stop.Since >= s.Latest.Airing.Since {
				note(stop.Stream, func(seen *sighting) { seen.goodbye = true })
			}
		}
	}
	return all
}

// observe takes one round.
func (t *tracker) observe(now time.Time, round survey) {
	sightings := t.sight(round.reports)
	t.noteSenders(round)
	for id, seen := range sightings {
		if seen.onAir.Origin != "" {
			t.stream(id)
		}
	}
	mark := now.Sub(t.markedAt) >= markInterval
	var longEnded []*stream
	for id, s := range t.streams {
		switch seen := sightings[id]; {
		case seen.onAir.Origin != "":
			if t.noteOnAir(now, s, seen.onAir, round); mark {
				t.touch(s)
			}
		case s.Latest.live():
			t.noteMissing(now, s, seen, round)
		case s.waiting() == 0 && !seen.silent && !seen.waiting && now.Sub(time.UnixMilli(max(s.Latest.At, s.NoticedAt))) > endedMemory:
			longEnded = append(longEnded, s)
		}
	}
	if t.forget(longEnded); mark {
		t.markedAt = now
	}
}

func (t *tracker) noteSenders(round survey) {
	senders := map[string][]media.StreamID{}
	for _, origin := range round.silent {
		senders[origin] = t.senders[origin]
	}
	for origin, report := range round.reports {
		senders[origin] = slices.Concat(report.Waiting, report.Silent)
		for _, airing := range report.OnAir {
			senders[origin] = append(senders[origin], airing.Stream)
		}
	}
	t.senders = senders
}

// leftForGood reports whether a stream's sender has said goodbye on the side that sends, and no other is known on any side.
// Witnesses confirm nothing while they suspect a split, as they do for long after a zone is lost.
func (t *tracker) leftForGood(s *stream, round survey) bool {
	return s.Goodbye && round.sends && len(round.cutOff) == 0 &&
		!slices.ContainsFunc(round.silent, func(origin string) bool { return slices.Contains(t.senders[origin], s.Latest.Airing.Stream) })
}

// forget bounds what is kept of streams that ended long ago and have no sender.
// Their last event shows an origin that comes back with old state that there is nothing left to end.
func (t *tracker) forget(longEnded []*stream) {
	slices.SortFunc(longEnded, func(a, b *stream) int { return byTime(b.Latest, a.Latest) })
	for place, s := range longEnded {
		s.Past, s.Settled = s.Past[max(0, len(s.Past)-1):], s.Settled[max(0, len(s.Settled)-1):]
		if s.Noticed = s.Noticed[max(0, len(s.Noticed)-1):]; place >= maxOldEnds {
			delete(t.streams, s.Latest.Airing.Stream)
			t.forgotten = max(t.forgotten, s.Latest.At)
		}
	}
}

func (t *tracker) noteOnAir(now time.Time, s *stream, airing Airing, round survey) {
	heardAt := round.began.UnixMilli() - airing.Quiet
	if airing.Origin == round.self {
		heardAt = now.UnixMilli() - airing.Quiet
	}
	airing.Quiet = 0
	last, lastOnAir := s.Latest, time.UnixMilli(s.OnAirAt)
	if !last.live() || !last.Airing.is(airing) {
		_, answered := round.reports[last.Airing.Origin]
		longGone := now.Sub(lastOnAir) > endGrace
		// The reports may be older than the latest event. Or another origin may still see a newer session, which this one cannot.
		if s.latestAt.After(round.began) && airing.Since <= last.At || last.live() && airing.Since <= last.Airing.Since && !answered && !longGone {
			return
		}
		t.change(now, s, func() {
			// No origin was running to see this outage.
			if last.live() && (round.whole || round.othersGone) && s.OnAirAt != 0 && longGone && time.UnixMilli(airing.Since).Sub(lastOnAir) > endGrace {
				s.add(s.end(SenderLost))
			}
			s.add(s.Latest.thenOnAir(now.UnixMilli(), airing))
		})
	}
	s.OnAirAt, s.missingAt, s.offAirAt = max(s.OnAirAt, heardAt), time.Time{}, time.Time{}
}

func (t *tracker) noteMissing(now time.Time, s *stream, seen sighting, round survey) {
	if seen.goodbye && !s.Goodbye {
		s.Goodbye = true
		t.touch(s)
	}
	s.missingAt = cmp.Or(s.missingAt, now)
	s.OnAirAt = cmp.Or(s.OnAirAt, now.UnixMilli())
	reason, grace := SenderLost, endGrace
	if _, answered := round.reports[s.Latest.Airing.Origin]; !answered {
		reason = OriginLost
	}
	if s.Goodbye && !seen.waiting {
		grace = stopGrace
	}
	certain := round.whole || t.leftForGood(s, round)
	offAir := certain || seen.silent && round.othersGone || slices.Contains(round.notLive, s.Latest.Airing.Stream)
	if s.offAirAt = cmp.Or(s.offAirAt, now); !offAir {
		s.offAirAt = time.Time{}
		return
	}
	// Origins that run, and have not answered, may know of later sessions. The session's own knows when and why it ended.
	leftToItsOrigin := !s.Goodbye && slices.Contains(round.cutOff, s.Latest.Airing.Origin)
	informed := certain || round.silentGone || now.Sub(s.offAirAt) >= standInDelay && !leftToItsOrigin
	if informed && now.Sub(s.missingAt) >= grace {
		t.change(now, s, func() { s.add(s.end(reason)) })
	}
}

// observeOwn takes this origin's report alone. That can show only that a session is newer than all of its stream's events, or still on air.
func (t *tracker) observeOwn(now time.Time, own Report) {
	for _, airing := range own.OnAir {
		if s := t.stream(airing.Stream); airing.Since > s.Latest.At || s.Latest.live() && s.Latest.Airing.is(airing) {
			t.noteOnAir(now, s, airing, survey{began: now})
		}
	}
}

// missing returns the streams that have been on air, were not in the last round or not lately, and have yet to end.
func (t *tracker) missing(now time.Time) (ids []media.StreamID) {
	for id, s := range t.streams {
		if s.Latest.live() && (!s.missingAt.IsZero() || now.Sub(time.UnixMilli(s.OnAirAt)) > endGrace) {
			ids = append(ids, id)
		}
	}
	return ids
}

// changedSince returns the histories that have changed since a version, in the order of their streams' names.
func (t *tracker) changedSince(version uint64) (changed []History) {
	for _, s := range t.streams {
		if s.version > version {
			history := s.clone()
			history.Forgotten = t.forgotten
			changed = append(changed, history)
		}
	}
	slices.SortFunc(changed, func(a, b History) int { return cmp.Compare(a.name(), b.name()) })
	return changed
}

// adopt merges in the histories from its disk, or from another origin.
func (t *tracker) adopt(now time.Time, histories []History) {
	known := t.forgotten
	for _, other := range histories {
		t.forgotten = max(t.forgotten, other.Forgotten)
	}
	// An origin that has been away may have a stream on air whose end the others have sent, and have since forgotten.
	// One that was not away has forgotten up to there by itself, and keeps the streams that still await their ends.
	if t.forgotten > known {
		maps.DeleteFunc(t.streams, func(_ media.StreamID, s *stream) bool { return s.activeAt() > known && s.outdated(t.forgotten) })
	}
	for _, other := range histories {
		if t.streams[other.Latest.Airing.Stream] == nil && other.outdated(t.forgotten) && other.activeAt() > other.Forgotten {
			continue
		}
		s := t.stream(other.Latest.Airing.Stream)
		t.change(now, s, func() { s.merge(other) })
	}
}
