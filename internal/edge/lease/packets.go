package lease

import "math"

// A packet lease bounds the count of all the packets that a session has sealed, RTP and RTCP, on every SSRC together.
// Each packet advances one index by one at most. So if the owner reports its indexes when it asks for Span more packets,
// no index passes its reported value by more than Span, and the send path needs only one comparison.
const (
	// Span is how many packets a lease allows.
	Span = 8192
	// renewAfter packets of a lease, the owner asks for the next. The rest lasts a second at 50 Mbit/s.
	renewAfter = Span / 4
	// fence exceeds the clients' replay windows. Once a viewer has a packet from the backup, it drops any late one from the owner.
	fence = 1100
	// Jump is how far above each reported index a backup begins.
	Jump = Span + fence
	// MaxBackups is how many backups a session has, and so how often it can migrate.
	MaxBackups = 2
	// Unlimited is the limit of a session that is in no pact.
	Unlimited = math.MaxUint64

	// A viewer may get no packet on an RTX SSRC between migrations, and SRTP misreads an index that is 2^15 ahead (RFC 3711, 3.3.1).
	_ = uint(1<<15 - MaxBackups*Jump - Span)
)

// Budget is the owner's side of one session's packet lease. The zero Budget is that of a session in no pact.
type Budget struct {
	pact           Pact
	granted, asked uint64
}

// Pact returns the pact that the session is in, or the zero Pact.
func (b *Budget) Pact() Pact { return b.pact }

// Limit returns how many packets the session may have sealed in all.
func (b *Budget) Limit() uint64 {
	if b.pact.Serial == 0 {
		return Unlimited
	}
	return b.granted
}

// Enrol puts a session that is in no pact into one. Its first lease needs no grant, because the backup never hears of a lower one.
func (b *Budget) Enrol(pact Pact, sealed uint64) { *b = Budget{pact, sealed + Span, sealed + Span} }

// Due reports whether it is time to Ask.
func (b *Budget) Due(sealed uint64) bool { return sealed+Span >= b.asked+renewAfter }

// Ask returns the limit to ask the backup for. The session's present indexes must go with it.
func (b *Budget) Ask(sealed uint64) uint64 {
	b.asked = sealed + Span
	return b.asked
}

// Grant takes a limit that went with a granted renewal of a pact.
func (b *Budget) Grant(pact Pact, limit uint64) {
	if pact == b.pact {
		b.granted = max(b.granted, limit)
	}
}

// Free takes the session out of a pact. The owner must have won that pact, or a granted renewal of it must have said that the backup's Hold is spent.
func (b *Budget) Free(pact Pact) {
	if pact == b.pact {
		*b = Budget{}
	}
}

// Hold is a backup's side of one session's packet lease. A backup gets a Hold only once, when the session begins.
type Hold struct {
	pact  Pact
	limit uint64
	spent bool
}

// Pact returns the pact of the highest lease.
func (h *Hold) Pact() Pact { return h.pact }

// Raise takes a limit that came with a granted renewal. It reports whether the indexes that came with it replace those that the backup has.
func (h *Hold) Raise(pact Pact, limit uint64) bool {
	if h.spent || limit < h.limit {
		return false
	}
	h.pact, h.limit = pact, limit
	return true
}

// Inherit makes the backup the session's owner, if the session is in the given pact. The backup must have won that pact,
// or the owner must have stopped for good and handed the session over. It returns the count of sealed packets to go on from.
func (h *Hold) Inherit(pact Pact) (sealed uint64, ok bool) {
	if h.spent || h.limit == 0 || pact != h.pact {
		return 0, false
	}
	sealed = h.limit + fence
	h.Drop()
	return sealed, true
}

// Drop gives the session up for good.
func (h *Hold) Drop() { *h = Hold{spent: true} }

// Spent reports whether the backup can no longer inherit the session.
func (h *Hold) Spent() bool { return h.spent }
