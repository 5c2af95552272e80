package lease

import "time"

// Rank orders a session's backups. The first takes over unless it has failed together with the owner.
type Rank int

// The ranks.
const (
	First Rank = iota
	Second
)

// Other returns the rank of the session's other backup.
func (r Rank) Other() Rank { return First + Second - r }

// Terms are what one lease tells a backup.
type Terms struct {
	Limit      uint64
	Number     uint64 // counts one owner's leases for the session
	Succession Pact   // that the backup must also win; zero if the session is in no other pact
	Withdrawn  bool   // the backup must not take the session over if the owner fails
}

// Budget is the owner's side of one session's packet leases. The session is in at most one pact with each backup, and the owner
// needs the leases of both. The zero Budget is that of a session in no pact.
//
// While the session is in two pacts, every lease that either backup can hold names the succession of those two.
// So at most one of them takes it over.
type Budget struct {
	bonds      [MaxBackups]bond
	asked      uint64 // the limit of the latest lease
	number     uint64 // and its number
	succession Pact
	namedFrom  uint64 // the number of the first lease that names the succession
}

// bond is a session's place in one pact.
type bond struct {
	pact      Pact
	limit     uint64 // the backup holds no lease with a lower one
	number    uint64 // nor with a lower number
	withdrawn bool
}

// Pact returns the session's pact with one of its backups, or the zero Pact.
func (b *Budget) Pact(r Rank) Pact { return b.bonds[r].pact }

// Leasing reports whether a backup is to be sent the leases that Ask returns.
func (b *Budget) Leasing(r Rank) bool { return b.in(r) && !b.bonds[r].withdrawn }

func (b *Budget) in(r Rank) bool { return b.bonds[r].pact.Serial != 0 }

// Limit returns how many packets the session may have sealed in all.
func (b *Budget) Limit() uint64 {
	limit := uint64(Unlimited)
	for r := range Rank(MaxBackups) {
		if b.in(r) {
			limit = min(limit, b.bonds[r].limit)
		}
	}
	return limit
}

// Next returns the number of the next lease.
func (b *Budget) Next() uint64 { return b.number + 1 }

// Replaced reports whether no backup can take over from a lease before the given one.
func (b *Budget) Replaced(number uint64) bool {
	return (!b.in(First) || b.bonds[First].number >= number) && (!b.in(Second) || b.bonds[Second].number >= number)
}

// Propose prepares for the session to be in two pacts, and reports whether that is news. If the session
// is in one of them, that one's backup must then grant a lease before the session can enter the other.
func (b *Budget) Propose(first, second Pact) bool {
	succession := Succession(first, second)
	if succession == b.succession || b.in(First) && b.Pact(First) != first || b.in(Second) && b.Pact(Second) != second {
		return false
	}
	b.succession, b.namedFrom = succession, b.Next()
	return true
}

// Enrol puts the session into a pact, and reports false if it may not yet. Its first lease there needs no grant,
// because the backup never hears of a lower one.
func (b *Budget) Enrol(r Rank, pact Pact, sealed uint64) bool {
	pacts := [MaxBackups]Pact{b.Pact(First), b.Pact(Second)}
	pacts[r] = pact
	if b.in(r) || b.in(r.Other()) && (b.succession != Succession(pacts[First], pacts[Second]) || !b.Replaced(b.namedFrom)) {
		return false
	}
	b.bonds[r] = bond{pact: pact, limit: sealed + Span, number: b.Next()}
	return true
}

// DueAt returns the count of sealed packets at which to Ask, given the time since the last Ask.
func (b *Budget) DueAt(since time.Duration) uint64 {
	switch {
	case !b.Leasing(First) && !b.Leasing(Second):
		return Unlimited
	case since < time.Second:
		return b.asked - Span + reserve
	}
	return b.asked - reserve
}

// Ask returns the next lease. The session's present indexes must go with it.
func (b *Budget) Ask(sealed uint64) Terms {
	b.asked, b.number = sealed+Span, b.Next()
	return Terms{Limit: b.asked, Number: b.number, Succession: b.succession}
}

// Withdraw returns the last lease for one backup. Its grant takes the session out of that pact.
func (b *Budget) Withdraw(r Rank) Terms {
	b.bonds[r].withdrawn, b.number = true, b.Next()
	return Terms{Limit: b.asked, Number: b.number, Withdrawn: true}
}

// Grant takes a lease that went with a granted renewal of a pact.
func (b *Budget) Grant(r Rank, pact Pact, granted Terms) {
	switch held := &b.bonds[r]; {
	case pact != held.pact || granted.Number < held.number:
	case granted.Withdrawn:
		b.Free(r, pact)
	default:
		held.limit, held.number = granted.Limit, granted.Number
	}
}

// Free takes the session out of a pact. The owner must have won that pact, or the backup must have said that its Hold is spent.
func (b *Budget) Free(r Rank, pact Pact) {
	if pact == b.Pact(r) {
		b.bonds[r], b.succession, b.namedFrom = bond{}, Pact{}, 0
	}
}

// MayHandOver reports whether the owner may give the session to one of its backups. It must be in no pact with the other.
func (b *Budget) MayHandOver(to Rank) bool { return !b.in(to.Other()) }
