package backup

import (
	"math/rand/v2"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/rtc/transport"
)

// introduceWithin is how long a viewer's answer waits for its backups.
const introduceWithin = maxRoundTrip + 20*time.Millisecond

// firstCallWithin adds the three round trips that opening a connection takes.
const firstCallWithin = introduceWithin + 3*maxRoundTrip

// returnWithin is how long an edge that has left is expected back.
const returnWithin = time.Minute

// introduction is an Introduction on its way to one backup.
type introduction struct {
	Introduction
	session *session
	place   int
	refused bool
	done    chan<- struct{} // nil if nobody waits for it
}

func (p *peer) introduce(b *introduction) {
	b.session.introducing++
	p.begun = append(p.begun, b)
}

// postponedBy outlasts the rush of a failover. The sessions are then spread over as long again.
const postponedBy = 3 * time.Second

// Postpone has Introduce only list the session's backups. They are called some seconds later, like any that has been away.
func (c *Cover) Postpone() { c.leases.postponed = true }

// Introduce chooses a new session's backups, and returns their names and candidates for the answer.
// One that replaces another session of this edge gets the same. It waits for a round trip to them. Any goroutine but a shard may call it.
func (c *Cover) Introduce(description Description, viewing *Viewing, replaced string) (names []string, candidates [][]transport.Candidate) {
	var err error
	if description.Viewing, err = pack(viewing); err != nil {
		c.leases.service.config.Log.Error("a session cannot be described to its backups", "error", err)
		return nil, nil
	}
	s := c.leases.service
	homes := s.config.Homes.Groups(viewing.Request)
	s.mu.Lock()
	defer s.mu.Unlock()
	stock := !viewing.Offer.Overlaps
	chosen := s.chooseBackups(s.clock.look(), homes, stock)
	if stock && len(chosen) < lease.MaxBackups && s.awaitNewEdges() {
		chosen = s.chooseBackups(s.clock.look(), homes, stock)
	}
	if old := s.sessions[replaced]; old != nil {
		chosen = old.sameBackups(s.clock.look(), chosen)
	}
	if (stock || c.leases.postponed) && len(chosen) == 0 {
		chosen = s.awaitedEdge(s.clock.look())
	}
	return c.introduce(nil, &description, chosen, Lineup{Stock: stock, Follows: knownToFollow(&description, &viewing.Offer)})
}

// sameBackups returns those of the session's backups that are usable, and fills them up from others.
func (owned *session) sameBackups(now mono.Time, others []*peer) (same []*peer) {
	for _, p := range slices.Concat(owned.counted[:], others) {
		if p != nil && p.mayBackUp(now) && len(same) < lease.MaxBackups && !slices.Contains(same, p) {
			same = append(same, p)
		}
	}
	return same
}

// awaitedEdge returns the edge that answered last, if it may only be restarting. A session without any backup keeps a place for it.
func (s *Service) awaitedEdge(now mono.Time) (awaited []*peer) {
	since := now.Add(-returnWithin)
	for _, p := range s.peers {
		allowed := p.roundTrip <= maxRoundTrip && (!s.config.ZoneOnly || p.member.Zone == s.config.Self.Zone)
		if allowed && p.candidates != nil && (p.answeredAt > since || p.answeredAt == since && awaited != nil && p.name < awaited[0].name) {
			awaited, since = []*peer{p}, p.answeredAt
		}
	}
	return awaited
}

// awaitNewEdges waits for the first calls to edges that have just become known, as all have to an edge that has just started.
// No backup can be added to a session later. It releases the lock meanwhile, and reports whether it has waited.
func (s *Service) awaitNewEdges() (waited bool) {
	c := &s.choice
	unread := func() bool { return !slices.Equal(s.config.Members(), c.members) }
	if unread() {
		c.reviewAt, c.changedAt = 0, mono.Now()
		s.kick()
	}
	isUntried := func(p *peer) bool { return p.health == untried }
	for until := c.changedAt.Add(firstCallWithin); mono.Now() < until && (unread() || slices.ContainsFunc(c.edges, isUntried)); waited = true {
		s.mu.Unlock()
		time.Sleep(leastCallGap)
		s.mu.Lock()
	}
	return waited
}

// Reintroduce tells a session's other edges of the credentials of an ICE restart, and returns their candidates for the reply.
// The client forgets which pair it had selected, so even edges that the session has left become its backups.
// It waits like Introduce. For credentials with which the client has checked a backup, it only returns the candidates.
func (c *Cover) Reintroduce(local, remote transport.Credentials, restartedFrom string) (candidates [][]transport.Candidate) {
	for c.leases.restarting.Swap(true) {
		time.Sleep(leastCallGap)
	}
	defer c.leases.restarting.Store(false)
	s := c.leases.service
	s.mu.Lock()
	defer s.mu.Unlock()
	s.runTasks()
	earlier := c.leases.session.Load()
	if earlier == nil {
		return nil
	}
	l, description := earlier.lineup.Load(), *earlier.description
	var listed []*peer             // the session's URL names these, and cannot change
	for _, i := range l.others() { // so that each keeps its rank
		listed, candidates = append(listed, l.peers[i]), append(candidates, l.peers[i].candidates)
	}
	if description.Local != local || l.Owner != 0 || !l.checksBackups() {
		description.Local, description.Remote.Credentials, description.RestartedFrom = local, remote, restartedFrom
		_, candidates = c.introduce(earlier, &description, listed, Lineup{Stock: l.Stock, Follows: l.Follows, Failures: l.Failures})
	}
	return candidates
}

// introduce gives the session a new record, in place of any earlier one. It releases the lock while it waits for the backups to stand by, because a backup
// ignores the checks of a session that it does not know, and some clients send only one. One that is slow or away is listed all the same.
func (c *Cover) introduce(earlier *session, d *Description, chosen []*peer, l Lineup) (names []string, candidates [][]transport.Candidate) {
	s := c.leases.service
	l.Places = []Place{{Node: s.config.Self.Name}}
	for _, p := range chosen {
		l.Places = append(l.Places, Place{Node: p.name})
	}
	owned := s.newSession(d, l)
	if earlier == nil {
		if c.leases.session.Store(owned); c.leases.closed.Load() || len(chosen) == 0 {
			c.leases.session.Store(nil)
			return nil, nil
		}
	} else {
		defer c.replace(earlier, owned) // which covers the session until then
	}
	s.own(owned)
	sent, done := make([]*introduction, len(chosen)), make(chan struct{}, len(chosen))
	for i, p := range chosen {
		sent[i] = &introduction{Introduction: Introduction{Description: d}, session: owned, place: i + 1, done: done}
		postponed := c.leases.postponed && earlier == nil
		if postponed {
			owned.recalls[i+1].dueAt = mono.Now().Add(postponedBy + rand.N(postponedBy))
			s.choice.sweepAt = min(s.choice.sweepAt, owned.recalls[i+1].dueAt)
		}
		if postponed || !p.mayBackUp(mono.Now()) {
			sent[i].refused = true
			done <- struct{}{}
		} else if p.introduce(sent[i]); l.Stock {
			p.awaitHandshake(mono.Now())
		}
	}

	s.mu.Unlock()
	s.kick()
	await(done, len(chosen), introduceWithin)
	s.mu.Lock()

	for i, p := range chosen {
		if sent[i].refused || p.candidates == nil {
			owned.changePlace(i+1, func(place *Place) { place.Unlisted = true })
		}
		names, candidates = append(names, p.name), append(candidates, p.candidates)
	}
	return names, candidates
}

// replace gives the session its record after an ICE restart, and ends the holds that only the earlier one has.
func (c *Cover) replace(earlier, owned *session) {
	s := c.leases.service
	if c.leases.session.CompareAndSwap(earlier, owned) {
		for i, place := range earlier.lineup.Load().Places {
			if owned.placeWith(place.Process, place.Hold) >= 0 {
				earlier.changePlace(i, func(place *Place) { place.Process = 0 })
			}
		}
		s.dismiss(earlier)
	} else if s.runTasks(); earlier.dismissed {
		s.dismiss(owned)
	} else {
		s.forget(owned)
	}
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
	b.session.introducing--
	switch b.refused = len(holds) == 0 || holds[0] == 0; {
	case b.refused:
		p.service.choice.sweepAt = 0
	case b.session.dismissed:
		p.ended = append(p.ended, HoldID{b.Description.Session, holds[0]})
	default:
		b.session.changePlace(b.place, func(place *Place) {
			place.Process, place.Hold, place.Recalled, place.Unlisted = p.process, holds[0], b.Paths != nil, false
		})
		if b.Paths != nil {
			b.session.recalls[b.place].begin(mono.Now())
		}
	}
	if b.done != nil {
		b.done <- struct{}{}
	}
}
