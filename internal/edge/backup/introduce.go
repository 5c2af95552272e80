package backup

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/rtc/transport"
)

// introduceWithin is how long a viewer's answer waits for its backups.
const introduceWithin = maxRoundTrip + leastCallGap

// introduction is a Description on its way to one backup.
type introduction struct {
	description *Description
	done        chan acceptance
}

// acceptance is a backup's reply to an introduction. It has no candidates if the backup does not stand by.
type acceptance struct {
	process    lease.Process
	candidates []transport.Candidate
}

// Introduce chooses a new session's backups, and waits until they stand by. It returns the names and candidates of those that do,
// for the answer. A backup that did not yet know the session would ignore the viewer's first check, and some clients send only one.
// Any goroutine but a shard may call it, once.
func (c *Cover) Introduce(description Description) (names []string, candidates [][]transport.Candidate) {
	s := c.service
	s.mu.Lock()
	chosen := s.chooseBackups(mono.Now())
	replies := make([]chan acceptance, len(chosen))
	for i, p := range chosen {
		replies[i] = make(chan acceptance, 1)
		p.begun = append(p.begun, introduction{&description, replies[i]})
	}
	s.mu.Unlock()
	s.kick()

	list := &backups{session: description.Session}
	deadline := time.Now().Add(introduceWithin)
	for i, p := range chosen {
		if accepted := await(replies[i], deadline); len(accepted.candidates) > 0 {
			list.standIns = append(list.standIns, &standIn{peer: p, process: accepted.process})
			names, candidates = append(names, p.name), append(candidates, accepted.candidates)
		}
	}
	c.backups.Store(list)
	return names, candidates
}

// await returns an acceptance that has come by the deadline or by now, or else the zero one.
func await(reply <-chan acceptance, deadline time.Time) acceptance {
	if len(reply) > 0 {
		return <-reply
	}
	select {
	case accepted := <-reply:
		return accepted
	case <-time.After(time.Until(deadline)):
		return acceptance{}
	}
}
