package backup

import (
	"time"

	"spillway.example/spillway/internal/rtc/transport"
)

// introduceWithin is how long a viewer's answer waits for its backups.
const introduceWithin = maxRoundTrip + leastCallGap

// introduction is an Introduction on its way to one backup.
type introduction struct {
	Introduction
	session *session
	place   int
	refused bool
	done    chan<- struct{} // nil if nobody waits for it
}

// Introduce chooses a new session's backups, and returns their names and candidates for the answer. It waits until they stand by,
// because a backup ignores the checks of a session that it does not know, and some clients send only one.
// A backup that is slow to reply is listed all the same. Any goroutine but a shard may call it.
func (c *Cover) Introduce(description Description) (names []string, candidates [][]transport.Candidate) {
	s := c.service
	s.mu.Lock()
	chosen := s.chooseBackups(s.clock.look())
	owned, done := &session{description: &description}, make(chan struct{}, len(chosen))
	places := []Place{{Node: s.config.Self.Name}}
	var sent []*introduction
	for i, p := range chosen {
		sent = append(sent, &introduction{Introduction: Introduction{Description: &description}, session: owned, place: i + 1, done: done})
		places, p.begun = append(places, Place{Node: p.name}), append(p.begun, sent[i])
	}
	owned.lineup.Store(s.newLineup(Lineup{Places: places}))
	s.own(owned)
	s.mu.Unlock()
	if c.session.Store(owned); c.closed.Load() || len(chosen) == 0 {
		c.dismissSession()
		return nil, nil
	}
	s.kick()
	await(done, len(chosen), introduceWithin)

	s.mu.Lock()
	defer s.mu.Unlock()
	for i, p := range chosen {
		if !sent[i].refused && p.candidates != nil {
			names, candidates = append(names, p.name), append(candidates, p.candidates)
		}
	}
	return names, candidates
}

// await returns after so many signals, or after a time.
func await(signals <-chan struct{}, count int, limit time.Duration) {
	for timeout := time.After(limit); count > 0; count-- {
		select {
		case <-signals:
		case <-timeout:
			return
		}
	}
}

// introduced takes the outcome of an introduction. The first of the holds is the one that the peer has made for it, if there is any.
func (p *peer) introduced(b *introduction, holds []uint64) {
	switch b.refused = len(holds) == 0 || holds[0] == 0; {
	case b.refused:
	case b.session.dismissed:
		p.ended = append(p.ended, HoldID{b.Description.Session, holds[0]})
	default:
		b.session.setPlace(b.place, Place{Node: p.name, Process: p.process, Hold: holds[0]})
	}
	if b.done != nil {
		b.done <- struct{}{}
	}
}
