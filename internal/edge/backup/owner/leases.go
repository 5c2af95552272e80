package owner

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/rtc/udp"
)

// leases keeps one session in a pact with each of its backups, and asks them for its packet leases. It belongs to the session's shard.
type leases struct {
	owner      *Owner
	session    atomic.Pointer[session] // nil while it has no backups
	closed     atomic.Bool
	restarting atomic.Bool // a call of Reintroduce is under way

	packets    lease.Budget
	bonds      [lease.MaxBackups]*bond            // by rank
	keyed      [lease.MaxBackups]*bond            // the latest whose backup is known to have the session's secrets
	succession message.Packed[message.Succession] // the budget's latest
	withheld   bool                               // it is to be in no pact, although its backups stand by
	postponed  bool                               // see Cover.Postpone
	inherited  bool                               // it has come from another edge
	appealed   bool                               // it leaves all pacts for an appeal
	probation  uint64                             // its limit until the viewer has backed this edge, or zero. It enters no pact meanwhile
	flagged    bool                               // as of the latest lease
	covered    bool                               // a backup could take over

	stoppedAt mono.Time // from when its last owner sends nothing
	readyAt   mono.Time // when it could first have entered a pact
	askedAt   mono.Time
	path      udp.Ends  // to the viewer, as of the latest lease or the one that is due
	staleAt   mono.Time // when the backups are to be sent the session's state again
	retellAt  mono.Time // that may wait until then, for a publication that it has left
	pressing  bool      // that is not to wait for their next renewals
	awaited   uint64    // nothing may be sent while a backup can hold a lease with a lower number

	// Until heirUntil, the session is about to be handed to the backup of this rank, and so leaves the other's pact.
	heir      lease.Rank
	heirUntil mono.Time
	search    *heirSearch // nil until a hand-over is tried
}

// upkeep does all that is due, and returns when to call it again.
func (l *leases) upkeep(now mono.Time, conn Conn, session Session, seated bool) mono.Time {
	owned := l.follow()
	for r := range lease.Rank(lease.MaxBackups) {
		l.readGrants(now, r)
		if b := l.bonds[r]; b != nil && l.packets.Leasing(r) && (b.session != owned || l.leaves(now, r)) {
			l.withdraw(r, nil)
		}
	}
	next := now.Add(budget.RestInterval)
	if owned != nil {
		owned.noteViewer(conn.Path().Peer)
		next = now.Add(l.enrol(now, owned, conn.Counts().Packets))
	}
	l.covered = false
	for r, b := range l.bonds {
		var leased *bond
		if l.packets.Leasing(lease.Rank(r)) {
			lineup := b.session.lineup.Load()
			if lineup.Places[b.place].Paths == nil {
				next = min(next, now.Add(budget.UpkeepInterval))
			} else if l.keyed[r] == b && seated {
				leased, l.covered = b, l.covered || b.pact.winnable.Load()
			}
			if b.told != nil && b.told.Failures != lineup.Failures {
				l.staleAt = 0
			} else if b.told != lineup {
				l.staleAt = min(l.staleAt, now.Add(budget.LineupDelay))
			}
		}
		if owned != nil {
			owned.leased[r].Store(leased)
		}
	}
	if now >= l.staleAt || conn.Counts().Packets >= l.dueAt(now) {
		l.askedAt, l.staleAt, l.path = now, now.Add(budget.RefreshInterval), conn.Path()
		l.ask(conn, session, nil)
	}
	if now < l.heirUntil {
		return 0
	}
	for _, b := range l.bonds {
		if b != nil && b.read != b.asked {
			next = min(next, now.Add(budget.UpkeepInterval))
		}
	}
	return min(next, l.staleAt)
}

// follow returns the session's record. After an ICE restart, it moves those bonds to the new one whose backups have kept their holds.
func (l *leases) follow() *session {
	owned := l.session.Load()
	for _, b := range l.bonds {
		if b != nil && owned != nil && b.session != owned {
			if place := owned.placeWith(b.pact.id.Backup, b.hold.Number); place >= 0 {
				b.session, b.place, l.staleAt = owned, place, 0
			}
		}
	}
	return owned
}

// held reports whether the session may go to no backup.
func (l *leases) held() bool { return l.withheld || l.probation != 0 }

func (l *leases) leaves(now mono.Time, r lease.Rank) bool {
	return l.held() || l.appealed || now < l.heirUntil && r != l.heir
}

// readGrants takes what the Owner has learnt about one of the bonds.
func (l *leases) readGrants(now mono.Time, r lease.Rank) {
	b := l.bonds[r]
	if b == nil {
		return
	}
	granted := b.granted.Load() // before spent, which the Owner writes first
	if b.spent.Load() || mono.Time(b.pact.until.Load()) == mono.Never {
		l.packets.Free(r, b.pact.id)
		l.pressing = l.pressing || b.spent.Load() // that backup could still win the succession, for other sessions
	} else if granted != b.read {
		l.packets.Grant(r, b.pact.id, *granted)
		l.keyed[r], b.read = b, granted
	}
	if l.packets.Pact(r) != b.pact.id {
		l.unbind(r)
		l.staleAt = min(l.staleAt, max(now, l.heirUntil)) // the other backup no longer needs the succession
	}
}

// enrol puts the session into the pacts with its usable backups, as far as it may yet. It returns how soon to try again.
func (l *leases) enrol(now mono.Time, owned *session, sealed uint64) time.Duration {
	if l.bonds[lease.First] != nil && l.bonds[lease.Second] != nil {
		return budget.RestInterval
	}
	lineup := owned.lineup.Load()
	if lineup.Failures >= lease.MaxJumps {
		return budget.RestInterval
	}
	if !lease.MayEnrol(now, l.stoppedAt) {
		return budget.UpkeepInterval
	}
	var pacts [lease.MaxBackups]*pact
	var places [lease.MaxBackups]int
	waits := false
	for r, i := range lineup.backups() {
		p := lineup.peers[i]
		switch t := p.view.Load().pact; {
		case l.leaves(now, r), p.view.Load().rests:
		case t != nil && l.bonds[r] == nil && !l.mayEnterYet(now, owned, r, t):
			waits = true
		case t != nil && t.id.Backup == lineup.Places[i].Process && (l.bonds[r] != nil || l.mayEnter(now, t)):
			pacts[r], places[r] = t, i
		case l.bonds[r] == nil:
			if waits = true; !p.wanted.Swap(true) {
				l.owner.loop.Kick()
			}
		}
	}
	if l.awaitsRenewal(now, lineup, pacts) {
		return 0
	}
	if first, second := pacts[lease.First], pacts[lease.Second]; first != nil && second != nil && l.packets.Propose(first.id, second.id) {
		l.succession, l.staleAt = first.successionWith(second), 0
	}
	for r := range lease.Rank(lease.MaxBackups) {
		if t := pacts[r]; t != nil && l.packets.Enrol(r, t.id, sealed) {
			l.bonds[r], l.staleAt = &bond{pact: t, session: owned, place: places[r], hold: message.HoldID{Session: owned.description.Session, Number: lineup.Places[places[r]].Hold}}, 0
			t.sessions[r].Add(1)
		}
	}
	switch exposed := l.packets.Limit() == lease.Unlimited; {
	case waits && exposed:
		return 0
	case waits || exposed:
		return budget.UpkeepInterval
	}
	return budget.RestInterval
}

// awaitsRenewal keeps a new session of one of our clients out of its pacts, until one has been renewed since it connected. If the edge had
// been cut off by then, the session would have to stop with the others, and no backup would have its keys. A stock client's handshake is held instead.
func (l *leases) awaitsRenewal(now mono.Time, of *lineup, pacts [lease.MaxBackups]*pact) bool {
	if l.inherited || of.Stock || l.packets.Next() > 1 {
		return false
	}
	l.readyAt = cmp.Or(l.readyAt, now)
	return pacts != [lease.MaxBackups]*pact{} && !slices.ContainsFunc(pacts[:], func(t *pact) bool { return t != nil && mono.Time(t.grantedAt.Load()) >= l.readyAt })
}

// mayEnter reports false for a session that is migrated or has had a lease, and a pact whose term has run out. The backup may have won that pact
// already, and would not know of the session. A new session can enter, since its handshake is then held back and aborted.
func (l *leases) mayEnter(now mono.Time, t *pact) bool {
	return !l.inherited && l.packets.Next() <= 1 || now < mono.Time(t.until.Load())
}

func (l *leases) unbind(r lease.Rank) {
	if b := l.bonds[r]; b != nil {
		b.pact.sessions[r].Add(-1)
		b.pact.mail.Put(ask{bond: b})
		l.bonds[r] = nil
	}
}

// hasSecrets reports whether one of a backup's holds is known to have the session's secrets.
func (l *leases) hasSecrets(r lease.Rank, backup lease.Process, hold message.HoldID) bool {
	b := l.keyed[r]
	return b != nil && b.pact.id.Backup == backup && b.hold == hold
}

// ask sends the backups the session's state, with their next renewals. It adds those leases to the receipt, if there is one.
func (l *leases) ask(conn Conn, session Session, receipt *Receipt) {
	var needsSecrets [lease.MaxBackups]bool
	leasing := false
	for r := range lease.Rank(lease.MaxBackups) {
		if b := l.bonds[r]; l.packets.Leasing(r) {
			leasing, needsSecrets[r] = true, !l.hasSecrets(r, b.pact.id.Backup, b.hold)
		}
	}
	pressing := l.pressing
	if l.pressing = false; !leasing {
		return
	}
	state, terms := session.State(needsSecrets != [lease.MaxBackups]bool{}), l.packets.Ask(conn.Counts().Packets)
	l.flagged = state.Flagged
	packed := message.PackLater(&state)
	exposed := !l.covered // no backup could take over, so one is told at once
	for r := range lease.Rank(lease.MaxBackups) {
		if !l.packets.Leasing(r) {
			continue
		}
		b := l.bonds[r]
		next := &message.Lease{Hold: b.hold, Limit: terms.Limit, Number: terms.Number, Path: conn.Path(), State: packed, Added: state.Added, Dropped: state.Dropped, Terms: state.LeaseTerms()}
		if next.Witnessed = state.Witnessed && b.pact.appealable && b.session.lineup.Load().mayStayAt(b.place); !next.Witnessed {
			b.unwitnessed = terms.Number
		}
		if state.Flagged && b.pact.appealable && b.session.lineup.Load().mayStayAt(b.place) {
			next.FlagWindow = b.pact.flagWindow()
		} else {
			b.unflagged = terms.Number
		}
		if needsSecrets[r] {
			next.Secrets = state.Secrets
		}
		if terms.Succession != (lease.Pact{}) {
			next.Succession, next.Rank = l.succession, r
		}
		if lineup := b.session.lineup.Load(); lineup != b.told {
			next.Lineup, b.told = &lineup.Lineup, lineup
		}
		held := next.Secrets != nil && next.Secrets.LastFlight != nil // the handshake waits for the grant
		l.send(ask{bond: b, lease: next, terms: &terms, urgent: pressing || (exposed || held) && b.asked == nil || !l.packets.Replaced(l.awaited)}, receipt)
		exposed = false
	}
}

// withdraw tells a backup that it must not take the session over.
func (l *leases) withdraw(r lease.Rank, receipt *Receipt) {
	b, terms := l.bonds[r], l.packets.Withdraw(r)
	b.withdrawn.Store(true)
	last := &message.Lease{Hold: b.hold, Limit: terms.Limit, Number: terms.Number, Withdrawn: true}
	l.send(ask{bond: b, lease: last, terms: &terms, urgent: receipt == nil}, receipt)
}

func (l *leases) send(a ask, receipt *Receipt) {
	if a.bond.asked = a.terms; receipt != nil {
		granted := make(chan struct{})
		a.granted, *receipt = granted, append(*receipt, awaitedGrant{a.bond.pact, granted})
	}
	if a.bond.pact.mail.Put(a); a.urgent || receipt != nil {
		l.owner.loop.Do(a.bond.pact.with.attend)
	}
}
