package backup

import (
	"slices"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/rtc/transport"
)

const (
	// upkeepInterval is how often a session looks after its leases. Its other ticks only compare them.
	upkeepInterval = 100 * time.Millisecond
	// refreshInterval bounds the age of the state that a backup has of a thin stream.
	refreshInterval = 30 * time.Second
)

// Conn is the part of a transport.Conn that a Cover needs.
type Conn interface {
	Counts() transport.Counts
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

// backups are the edges that stand by for a session, in the order in which they may take it over.
type backups struct {
	session  string
	standIns []*standIn
}

// standIn is one of a session's backups.
type standIn struct {
	peer    *peer
	process lease.Process
	spent   bool // it will never take the session over
}

// Cover keeps one session's backups able to take over. It belongs to the session's shard. The zero Cover has no backups.
type Cover struct {
	service *Service
	backups atomic.Pointer[backups] // nil until they are known

	until    *atomic.Int64 // the bond's pact's, which every tick reads; nil without a bond
	bond     *bond
	budget   lease.Budget
	covered  bool // the bond's backup has the session's secrets
	upkeepAt mono.Time
	staleAt  mono.Time // when the backup is to be sent the session's state again
}

// Init ties a new session's Cover to a Service, which may be nil.
func (c *Cover) Init(s *Service) { c.service = s }

// Step looks after the session's leases, and returns what the edge may do. Call it at the start of each tick.
func (c *Cover) Step(now mono.Time, conn Conn, session Session) Right {
	if c.service == nil {
		return Send
	}
	if now >= c.upkeepAt {
		c.upkeep(now, conn, session)
	}
	if c.until == nil {
		return Send
	}
	switch until := mono.Time(c.until.Load()); {
	case until == 0:
		return Quit
	case now >= until || conn.Counts().Packets >= c.budget.Limit():
		c.upkeepAt = 0
		return Wait
	}
	return Send
}

func (c *Cover) upkeep(now mono.Time, conn Conn, session Session) {
	c.upkeepAt = now.Add(upkeepInterval)
	if b := c.bond; b != nil {
		granted := b.granted.Load() // before spent, which the Service writes first
		if b.backup.spent = b.backup.spent || b.spent.Load(); b.spent.Load() || mono.Time(c.until.Load()) == mono.Never {
			c.budget.Free(b.pact.id)
			c.unbind()
		} else if granted != 0 {
			c.budget.Grant(b.pact.id, granted)
			c.setCovered(!b.backup.spent)
		}
	}
	sealed := conn.Counts().Packets
	if c.bond == nil {
		c.enrol(sealed)
	}
	if c.bond != nil && (now >= c.staleAt || c.budget.Due(sealed)) {
		c.staleAt = now.Add(refreshInterval)
		c.ask(sealed, session, false)
	}
	conn.SetLease(transport.Lease{Packets: c.budget.Limit(), Until: c.until})
}

// enrol puts the session into the pact with its first usable backup, or asks for such a pact.
func (c *Cover) enrol(sealed uint64) {
	list := c.backups.Load()
	if list == nil {
		return
	}
	for _, backup := range list.standIns {
		view := backup.peer.view.Load()
		switch {
		case backup.spent || !view.usable || view.process != backup.process:
			continue
		case view.pact == nil:
			if !backup.peer.wanted.Swap(true) {
				c.service.kick()
			}
		default:
			c.bond, c.until, c.staleAt = &bond{pact: view.pact, backup: backup}, &view.pact.until, 0
			c.budget.Enrol(view.pact.id, sealed)
			view.pact.sessions.Add(1)
		}
		return
	}
}

func (c *Cover) unbind() {
	if c.bond != nil {
		c.bond.pact.sessions.Add(-1)
	}
	c.bond, c.until = nil, nil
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

// ask sends the backup the session's state, with the next renewal.
func (c *Cover) ask(sealed uint64, session Session, handedOver bool) {
	list := c.backups.Load()
	l := Lease{Session: list.session, Limit: c.budget.Ask(sealed), HandedOver: handedOver, State: session.State(!c.covered)}
	for _, later := range list.standIns[slices.Index(list.standIns, c.bond.backup)+1:] {
		if !later.spent {
			l.Later = append(l.Later, Address{later.peer.name, later.process})
		}
	}
	c.bond.pact.mail.Put(ask{c.bond, l})
}

// Changed has the backup sent the session's state soon.
func (c *Cover) Changed() { c.staleAt, c.upkeepAt = 0, 0 }

// CanHandOver reports whether a backup has the session's secrets, a feed and room.
func (c *Cover) CanHandOver() bool {
	if !c.covered {
		return false
	}
	p := c.bond.backup.peer
	view := p.view.Load()
	return view.serving && view.pact == c.bond.pact && p.room.Load() > 0 && !c.bond.spent.Load()
}

// HandOver gives the session to its backup, if that can take it. The caller must then abandon the session, and send nothing more.
func (c *Cover) HandOver(conn Conn, session Session) bool {
	if !c.CanHandOver() {
		return false
	}
	c.bond.backup.peer.room.Add(-1)
	c.ask(conn.Counts().Packets, session, true)
	c.service.handedOver.Add(1)
	c.service.kick()
	return true
}

// Dismiss tells the backups that they are no longer needed. A session that goes on keeps to its leases until its backup has confirmed that.
func (c *Cover) Dismiss() {
	list := c.backups.Load()
	if list == nil {
		return
	}
	for _, backup := range list.standIns {
		if p := backup.peer; !backup.spent {
			backup.spent = true
			c.service.tasks.Put(func() { p.ended = append(p.ended, list.session) })
		}
	}
	c.setCovered(false)
}

// Close notes that the session has left this edge.
func (c *Cover) Close() {
	if b := c.bond; b != nil {
		session := c.backups.Load().session
		c.service.tasks.Put(func() { delete(b.pact.bonds, session) })
	}
	c.unbind()
}
