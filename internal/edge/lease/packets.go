package lease

import "math"

// A packet lease bounds the count of all the packets that a session has sealed, RTP and RTCP, on every SSRC together.
// Each packet advances one index by one at most. So if the owner reports its indexes when it asks for Span more packets,
// no index passes its reported value by more than Span, and the send path needs only one comparison.
const (
	// Span is how many packets a lease allows.
	Span = 8192
	// The owner asks for the next lease when reserve packets are left, which last a second unless the session is fast.
	// One that has used as many within a second asks at once. The rest then lasts a second at 50 Mbit/s.
	reserve = Span / 4
	// TickPackets is more than one tick sends. A session stops so far short of its limit, because a tick
	// that crossed it would have numbered packets that it may not send, and would leave a hole.
	TickPackets = reserve / 2
	// fence exceeds the clients' replay windows. Once a viewer has a packet from the backup, it drops any late one from the owner.
	fence = 1100
	// Jump is how far above each reported index a backup begins.
	Jump = Span + fence
	// MaxBackups is how many backups a session has.
	MaxBackups = 2
	// MaxJumps is how often a session can be taken over from a failed edge while one of its SSRCs carries nothing.
	MaxJumps = 3
	// Unlimited is the limit of a session that is in no pact.
	Unlimited = math.MaxUint64

	// A viewer may get no packet on an RTX SSRC between migrations, and SRTP misreads an index that is 2^15 ahead (RFC 3711, 3.3.1).
	_ = uint(1<<15 - MaxJumps*Jump - reserve)
)

// Hold is a backup's side of one session's packet lease. Each time that a backup is told of a session, it makes a new Hold with a new name,
// so no message can bring back one that is spent.
type Hold struct {
	pact   Pact
	limit  uint64
	number uint64
	spent  bool
}

// Pact returns the pact of the highest lease.
func (h *Hold) Pact() Pact { return h.pact }

// Raise takes a lease that came with a granted renewal. It reports whether the state that came with it replaces the one that the backup has.
// Leases with the same limit go by their numbers. One that withdraws the session leaves it in no pact.
func (h *Hold) Raise(pact Pact, limit, number uint64, withdrawn bool) bool {
	if h.spent || limit < h.limit || limit == h.limit && number < h.number {
		return false
	}
	if h.pact, h.limit, h.number = pact, limit, number; withdrawn {
		h.pact = Pact{}
	}
	return true
}

// Inherit makes the backup the session's owner, if the session is in the given pact. The backup must have won that pact,
// and the succession if its latest lease names one.
func (h *Hold) Inherit(pact Pact) bool { return h.limit != 0 && pact == h.pact && h.Accept() }

// Past returns the count of sealed packets from which a backup goes on after a lease.
func Past(limit uint64) uint64 { return limit + fence }

// Accept makes the backup the owner of a session that is handed over, and reports false if the Hold is spent. The last owner must have
// stopped for good, while the session was in no pact with another backup (Budget.MayHandOver). It does not matter how a pact with this one has ended since.
func (h *Hold) Accept() bool {
	defer h.Drop()
	return !h.spent
}

// Drop gives the session up for good.
func (h *Hold) Drop() { *h = Hold{spent: true} }

// Spent reports whether the backup can no longer inherit the session.
func (h *Hold) Spent() bool { return h.spent }
