package backup

import (
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/rtc/udp"
)

const (
	// upkeepInterval is how often a session looks after its leases while it awaits a grant, and restInterval otherwise. Its other ticks only compare them.
	upkeepInterval, restInterval = 100 * time.Millisecond, time.Second
	// refreshInterval bounds the age of the state that a backup has of a thin stream.
	refreshInterval = 30 * time.Second
	// lineupDelay is how long a change of a session's other backups may wait to be told to its first.
	lineupDelay = 10 * time.Second
	// wakingTime is how long a process that has stood still takes to catch up with its feed and its viewers.
	wakingTime = time.Second
)

// Conn is the part of a transport.Conn that a Cover needs.
type Conn interface {
	Counts() transport.Counts
	Path() udp.Ends
	SetLease(transport.Lease)
}

// Session is the viewer that a Cover belongs to.
type Session interface {
	// State returns where the session stands. It is called between two batches.
	State(withSecrets bool) State
}

// Right is what an edge may do with a session just now.
type Right uint8

// The rights.
const (
	Send Right = iota
	Wait       // a lease has run out, so the edge must send nothing, not even a goodbye
	Quit       // the session is its backup's
)

// Cover keeps one session's backups able to take over. It belongs to the session's shard. The zero Cover has no backups.
type Cover struct {
	service   *Service
	session   atomic.Pointer[session] // nil while it has no backups
	closed    atomic.Bool
	inherited bool // it has migrated to this edge
	interim   bool // as of the last look at the lineup

	pact       *pact  // the bond's, which every tick reads; nil without a bond
	spent      uint64 // its count of spent bonds, as of the last upkeep
	budget     lease.Budget
	upkeepAt   mono.Time
	upkeepFrom uint64 // the count of sealed packets at which the next lease is due
	awaited    uint64 // nothing may be sent until so many of the bond's leases are granted

	leases  uint64 // how many it has made
	bond    *bond
	asks    uint64  // how many leases it has asked for under that bond
	told    *lineup // the latest that went with one of those
	keyed   *bond   // the latest whose backup is known to have the session's secrets
	covered bool    // the bond's backup could take over
	askedAt mono.Time
	staleAt mono.Time // when the backup is to be sent the session's state again
}

// Init ties a new session's Cover to a Service, which may be nil.
func (c *Cover) Init(s *Service) { c.service = s }

// Inherit ties the Cover of a migrated session to its remaining backups.
func (c *Cover) Inherit(m Migration) {
	c.service, c.interim = m.service, m.session.lineup.Load().interim()
	c.session.Store(m.session)
	c.inherited = true
}

// Step looks after the session's leases, and returns what the edge may do. Call it at the start of each tick.
func (c *Cover) Step(now mono.Time, conn Conn, session Session) Right {
	if c.service == nil {
		return Send
	}
	sealed := conn.Counts().Packets
	if now >= c.upkeepAt || sealed >= c.upkeepFrom || c.pact != nil && c.pact.spent.Load() != c.spent {
		c.upkeep(now, conn, session)
	}
	if c.pact == nil {
		return Send
	}
	switch until := mono.Time(c.pact.until.Load()); {
	case until == 0:
		return Quit
	case until == mono.Never:
		c.upkeep(now, conn, session)
	case now >= until || sealed >= c.budget.Limit() || c.awaited != 0:
		c.upkeepAt = 0
		return Wait
	}
	return Send
}

func (c *Cover) upkeep(now mono.Time, conn Conn, session Session) {
	c.upkeepAt = now.Add(upkeepInterval)
	settled := false // every lease that it has asked for is granted
	if b := c.bond; b != nil {
		c.spent = c.pact.spent.Load()
		grants := b.grants.Load()
		granted := b.granted.Load() // before spent, which the Service writes first
		if b.spent.Load() || mono.Time(c.pact.until.Load()) == mono.Never {
			c.budget.Free(b.pact.id)
			c.unbind()
		} else if granted != 0 {
			c.budget.Grant(b.pact.id, granted)
			if c.keyed, settled = b, grants == c.asks; grants >= c.awaited {
				c.awaited = 0
			}
		}
	}
	sealed, owned := conn.Counts().Packets, c.session.Load()
	if c.bond == nil && owned != nil {
		c.enrol(owned, sealed)
	}
	if c.bond != nil {
		current := owned != nil && owned.bond.Load() == c.bond
		c.setCovered(current && c.keyed == c.bond && len(c.bond.pact.arbiters) > 0)
		latest := c.told
		if current {
			latest = owned.lineup.Load()
		}
		if latest != c.told {
			c.staleAt = min(c.staleAt, now.Add(lineupDelay))
		}
		if now >= c.staleAt || sealed >= c.budget.DueAt(now.Sub(c.askedAt)) {
			c.askedAt, c.staleAt = now, now.Add(refreshInterval)
			c.ask(conn, session, latest, nil)
		} else if current && settled {
			c.upkeepAt = min(now.Add(restInterval), c.staleAt)
		}
	}
	c.upkeepFrom = c.budget.DueAt(now.Sub(c.askedAt))
	var bounds transport.Lease
	if c.pact != nil {
		bounds = transport.Lease{Packets: c.budget.Limit(), Until: &c.pact.until}
	}
	conn.SetLease(bounds)
}

// enrol puts the session into the pact with its first usable backup, or asks for such a pact.
func (c *Cover) enrol(owned *session, sealed uint64) {
	l := owned.lineup.Load()
	i, ok := l.firstBackup()
	if !ok || l.Failures >= lease.MaxJumps {
		return
	}
	p := l.peers[i]
	t := p.view.Load().pact
	if t == nil || t.id.Backup != l.Places[i].Process {
		if c.upkeepAt = 0; !p.wanted.Swap(true) {
			c.service.kick()
		}
		return
	}
	c.bond = &bond{pact: t, peer: p, hold: HoldID{owned.description.Session, l.Places[i].Hold}}
	c.pact, c.asks, c.told, c.staleAt = t, 0, nil, 0
	c.budget.Enrol(t.id, sealed)
	t.sessions.Add(1)
	owned.bond.Store(c.bond)
}

func (c *Cover) unbind() {
	if c.bond != nil {
		c.bond.pact.sessions.Add(-1)
	}
	c.bond, c.pact, c.awaited = nil, nil, 0
	c.setCovered(false)
}

func (c *Cover) setCovered(covered bool) {
	switch {
	case covered && !c.covered:
		c.service.covered.Add(1)
	case c.covered && !covered:
		c.service.covered.Add(-1)
	}
	c.covered = covered
}

// ask sends the backup the session's state, with the next renewal. The channel, if any, is closed at the grant.
func (c *Cover) ask(conn Conn, session Session, latest *lineup, granted chan<- struct{}) {
	b := c.bond
	l := c.lease(conn, session, b.pact.id.Backup, b.hold)
	if latest != c.told {
		l.Lineup, c.told = &latest.Lineup, latest
	}
	owned := c.session.Load()
	l.Withdrawn = owned == nil || owned.bond.Load() != b
	c.asks++
	urgent := c.awaited != 0 || c.asks == 1 && (c.keyed != nil || c.inherited)
	if b.pact.mail.Put(ask{b, l, urgent, granted}); urgent || granted != nil {
		c.service.kick()
	}
}

// lease returns the session's next Lease for one of a backup's holds.
func (c *Cover) lease(conn Conn, session Session, backup lease.Process, hold HoldID) *Lease {
	hasSecrets := c.keyed != nil && c.keyed.pact.id.Backup == backup && c.keyed.hold == hold
	state := session.State(!hasSecrets)
	c.leases++
	return &Lease{Hold: hold, Number: c.leases, Limit: c.budget.Ask(conn.Counts().Packets), Path: conn.Path(), Secrets: state.Secrets, State: Packed[State]{value: &state}}
}

// Changed has the backup sent the session's state soon.
func (c *Cover) Changed() { c.staleAt, c.upkeepAt = 0, 0 }

// Outdated is Changed for a state from which the backup must not take over any more. The session waits until the backup has the new one.
func (c *Cover) Outdated() {
	if c.Changed(); c.bond != nil {
		c.awaited = c.asks + 1
	}
}

// Waking reports whether the process has just stood still. Its feed and its viewers then seem lost, although they are not.
func (c *Cover) Waking(now mono.Time) bool {
	return now.Sub(mono.Time(c.service.clock.wokeAt.Load())) < wakingTime
}

// heir returns the place to which the session would be handed, and that of the backup which has a feed and room for it.
// A session in a pact can go only to that pact's backup, which passes it on if the two differ.
func (c *Cover) heir() (l *lineup, heir, taker int, ok bool) {
	owned := c.session.Load()
	if owned == nil {
		return nil, 0, 0, false
	}
	l = owned.lineup.Load()
	if taker, ok = l.taker(); !ok || c.bond == nil {
		return l, taker, taker, ok
	}
	for i, place := range l.Places {
		if place.Process == c.bond.pact.id.Backup && place.Hold == c.bond.hold.Number {
			return l, i, taker, true
		}
	}
	return nil, 0, 0, false
}

// Outlook is what a session could expect if it were handed over now.
type Outlook uint8

// The outlooks, worst first.
const (
	NoTaker      Outlook = iota // no backup has a feed and room
	LowestLayers                // the backup has no room for more
	InterimPlace                // it has, but the session could not stay there
	AllLayers
)

// Outlook returns the session's.
func (c *Cover) Outlook() Outlook {
	switch l, _, taker, ok := c.heir(); {
	case !ok:
		return NoTaker
	case l.peers[taker].ample.Load() <= 0:
		return LowestLayers
	case taker < max(l.Owner, l.Selected):
		return InterimPlace
	}
	return AllLayers
}

// ExpectsBackup reports whether an edge that has just restarted could yet stand by for the session again.
func (c *Cover) ExpectsBackup() bool {
	if owned := c.session.Load(); owned != nil {
		l := owned.lineup.Load()
		for i := range l.others() {
			if l.Places[i].Paths != nil {
				return true
			}
		}
	}
	return false
}

// Interim reports whether the edge serves the session only until the one that its client has selected is back. The client's
// feedback and checks then go to that one's address. It also reports whether the session can now go to an edge at which it may stay.
func (c *Cover) Interim() (interim, over bool) {
	if !c.interim {
		return false, false
	}
	owned := c.session.Load()
	if c.interim = owned != nil && owned.lineup.Load().interim(); !c.interim {
		return false, false
	}
	l, heir, _, ok := c.heir()
	return true, ok && heir >= l.Selected && l.takes(heir)
}

// HandOver gives the session to a backup, if one can take it. The caller must then abandon the session, and send nothing more.
func (c *Cover) HandOver(conn Conn, session Session) bool {
	l, heir, taker, ok := c.heir()
	if !ok {
		return false
	}
	s, place := c.service, l.Places[heir]
	hold := HoldID{c.session.Load().description.Session, place.Hold}
	t := transfer{Transfer{Lease: *c.lease(conn, session, place.Process, hold)}, mono.Now()}
	t.Lease.Lineup = &l.Lineup
	l.peers[taker].room.Add(-1)
	l.peers[taker].ample.Add(-1)
	s.handedOver.Add(1)
	s.tasks.Put(func() { l.peers[heir].transfer(place.Process, t) })
	s.kick()
	return true
}

// Dismiss tells the backups that they are no longer needed. A session that goes on keeps to its leases until its backup has confirmed that.
func (c *Cover) Dismiss() {
	if owned := c.session.Swap(nil); owned != nil {
		c.service.tasks.Put(func() { c.service.dismiss(owned) })
		c.upkeepAt = 0
		c.setCovered(false)
	}
}

// Close notes that the session has left this edge.
func (c *Cover) Close() {
	c.closed.Store(true)
	if owned := c.session.Swap(nil); owned != nil {
		c.service.tasks.Put(func() { c.service.forget(owned) })
	}
	if c.bond != nil {
		c.bond.pact.mail.Put(ask{bond: c.bond})
	}
	c.unbind()
}
