package owner

import (
	"math/rand/v2"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/rtc/transport"
)

// introduction is an Introduction on its way to one backup.
type introduction struct {
	message.Introduction
	session *session
	place   int
	refused bool
	done    chan<- struct{} // nil if nobody waits for it
}

// release ends the wait for the introduction.
func (b *introduction) release() {
	if b.done != nil {
		b.done <- struct{}{}
		b.done = nil
	}
}

// distant reports whether a viewer's answer should not wait for the peer's reply. An introduction that has left
// arrives before the viewer's check, which goes by way of the viewer. Our own clients repeat theirs.
func (p *backupPeer) distant() bool { return p.CoversZone() && p.RoundTrip > budget.NearRoundTrip }

// keepsTo reports whether the peer's present process would hold a session to its terms.
func (p *backupPeer) keepsTo(d *message.Description) bool { return !d.OnTerms || p.Extends }

func (p *backupPeer) introduce(b *introduction) {
	b.session.introducing++
	p.begun = append(p.begun, b)
}

// Postpone has Introduce only list the session's backups. They are called some seconds later, like any that has been away.
func (c *Cover) Postpone() { c.leases.postponed = true }

// Introduce chooses a new session's backups, and returns their names and candidates for the answer.
// One that replaces another session of this edge gets the same. It waits for a round trip to them. Any goroutine but a shard may call it.
func (c *Cover) Introduce(description message.Description, viewing *message.Viewing, replaced string) (names []string, candidates [][]transport.Candidate) {
	var err error
	if description.Viewing, err = message.Pack(viewing); err != nil {
		c.leases.owner.config.Log.Error("a session cannot be described to its backups", "error", err)
		return nil, nil
	}
	o := c.leases.owner
	wish := o.choice.Wish(viewing)
	o.loop.Lock()
	defer o.loop.Unlock()
	chosen := o.records(o.choice.Backups(o.loop.Clock.Look(), wish))
	if wish.Stock && (len(chosen) < lease.MaxBackups || o.choice.AwaitsZones()) && o.awaitNewEdges() {
		chosen = o.records(o.choice.Backups(o.loop.Clock.Look(), wish))
	}
	if old := o.sessions[replaced]; old != nil {
		chosen = old.sameBackups(chosen)
	}
	if (wish.Stock || c.leases.postponed) && len(chosen) == 0 {
		chosen = o.records(o.choice.Returning(o.loop.Clock.Look()))
	}
	return c.introduce(nil, &description, chosen, message.Lineup{Stock: wish.Stock, Follows: knownToFollow(&description, &viewing.Offer)})
}

// sameBackups returns those of the session's backups that are usable, and fills them up from others.
func (owned *session) sameBackups(others []*backupPeer) (same []*backupPeer) {
	for _, p := range slices.Concat(owned.counted[:], others) {
		if p != nil && (p.MayBackUp() || slices.Contains(others, p)) && len(same) < lease.MaxBackups && !slices.Contains(same, p) {
			same = append(same, p)
		}
	}
	return same
}

// awaitNewEdges waits for the first calls to edges that have just become known, as all have to an edge that has just started.
// No backup can be added to a session later. It releases the lock meanwhile, and reports whether it has waited.
func (o *Owner) awaitNewEdges() (waited bool) {
	if o.peers.Unread() {
		o.peers.ReviewAt, o.peers.ChangedAt = 0, mono.Now()
		o.loop.Kick()
	}
	for until := o.peers.ChangedAt.Add(budget.FirstCallWithin); mono.Now() < until && (o.peers.Unread() || o.choice.AwaitsFirstCalls()); waited = true {
		o.loop.Unlock()
		time.Sleep(budget.LeastCallGap)
		o.loop.Lock()
	}
	return waited
}

// Reintroduce tells a session's other edges of the credentials of an ICE restart, and returns their candidates for the reply.
// The client forgets which pair it had selected, so even edges that the session has left become its backups.
// It waits like Introduce. For credentials with which the client has checked a backup, it only returns the candidates.
func (c *Cover) Reintroduce(local, remote transport.Credentials, restartedFrom string) (candidates [][]transport.Candidate) {
	for c.leases.restarting.Swap(true) {
		time.Sleep(budget.LeastCallGap)
	}
	defer c.leases.restarting.Store(false)
	o := c.leases.owner
	o.loop.Lock()
	defer o.loop.Unlock()
	o.loop.RunTasks()
	earlier := c.leases.session.Load()
	if earlier == nil {
		return nil
	}
	l, description := earlier.lineup.Load(), *earlier.description
	var listed []*backupPeer       // the session's URL names these, and cannot change
	for _, i := range l.others() { // so that each keeps its rank
		listed, candidates = append(listed, l.peers[i]), append(candidates, l.peers[i].Candidates)
	}
	if description.Local != local || l.Owner != 0 || !l.checksBackups() {
		description.Local, description.Remote.Credentials, description.RestartedFrom = local, remote, restartedFrom
		_, candidates = c.introduce(earlier, &description, listed, message.Lineup{Stock: l.Stock, Follows: l.Follows, Failures: l.Failures})
	}
	return candidates
}

// introduce gives the session a new record, in place of any earlier one. It releases the lock while it waits for the backups to stand by, because a backup
// ignores the checks of a session that it does not know, and some clients send only one. One that is slow or away is listed all the same.
func (c *Cover) introduce(earlier *session, d *message.Description, chosen []*backupPeer, l message.Lineup) (names []string, candidates [][]transport.Candidate) {
	o := c.leases.owner
	l.Places = []message.Place{{Node: o.config.Name}}
	for _, p := range chosen {
		l.Places = append(l.Places, message.Place{Node: p.Name})
	}
	owned := o.newSession(d, l)
	if earlier == nil {
		if c.leases.session.Store(owned); c.leases.closed.Load() || len(chosen) == 0 {
			c.leases.session.Store(nil)
			return nil, nil
		}
	} else {
		defer c.replace(earlier, owned) // which covers the session until then
	}
	o.own(owned)
	sent, done := make([]*introduction, len(chosen)), make(chan struct{}, len(chosen))
	for i, p := range chosen {
		sent[i] = &introduction{Introduction: message.Introduction{Description: d}, session: owned, place: i + 1, done: done}
		postponed := c.leases.postponed && earlier == nil
		if postponed {
			owned.recalls[i+1].dueAt = mono.Now().Add(budget.PostponedBy + rand.N(budget.PostponedBy))
			o.sweepAt = min(o.sweepAt, owned.recalls[i+1].dueAt)
		}
		if postponed || !p.MayBackUp() {
			sent[i].refused = true
			sent[i].release()
		} else if p.introduce(sent[i]); l.Stock {
			p.awaitHandshake(mono.Now())
		} else if p.distant() {
			sent[i].release()
		}
	}

	for _, p := range chosen {
		p.attend()
	}
	o.loop.Unlock()
	await(done, len(chosen), budget.IntroduceWithin)
	o.loop.Lock()

	for i, p := range chosen {
		if sent[i].refused || p.Candidates == nil {
			owned.changePlace(i+1, func(place *message.Place) { place.Unlisted = true })
		}
		names, candidates = append(names, p.Name), append(candidates, p.Candidates)
	}
	return names, candidates
}

// replace gives the session its record after an ICE restart, and ends the holds that only the earlier one has.
func (c *Cover) replace(earlier, owned *session) {
	o := c.leases.owner
	if c.leases.session.CompareAndSwap(earlier, owned) {
		for i, place := range earlier.lineup.Load().Places {
			if owned.placeWith(place.Process, place.Hold) >= 0 {
				earlier.changePlace(i, func(place *message.Place) { place.Process = 0 })
			}
		}
		o.dismiss(earlier)
	} else if o.loop.RunTasks(); earlier.dismissed {
		o.dismiss(owned)
	} else {
		o.forget(owned)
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
func (p *backupPeer) introduced(b *introduction, holds []uint64) {
	b.session.introducing--
	switch b.refused = len(holds) == 0 || holds[0] == 0; {
	case b.refused:
		p.owner.sweepAt = 0
	case b.session.dismissed:
		p.ended = append(p.ended, message.HoldID{Session: b.Description.Session, Number: holds[0]})
	default:
		b.session.changePlace(b.place, func(place *message.Place) {
			place.Process, place.Hold, place.Recalled, place.Unlisted = p.Process, holds[0], b.Paths != nil, false
		})
		if b.Paths != nil {
			b.session.recalls[b.place].begin(mono.Now())
		}
	}
	b.release()
}
