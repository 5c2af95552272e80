package protocol

import (
	"fmt"
	"sync"
)

// reviewsBeforeRaise is how many reviews in a row must find that every node has the next version. Reviews come about once a second,
// so this outlasts the time in which a fleet finds a seed that has restarted, and in which a node with blocked gossip dials it again.
const reviewsBeforeRaise = 5

// Agreement is one node's knowledge of the versions that its fleet speaks, and the only place where a new meaning is turned on.
//
// The node starts at its oldest version. It goes up once every member has had the next for some seconds, and down at the
// first word from an older node, by gossip, link or call. Nodes therefore change at different moments. That is safe,
// because a message is read in the version of its stamp, or not at all.
//
// It is safe for concurrent use. A nil Agreement is that of a node of this release that has just started.
type Agreement struct {
	own Range

	mu      sync.Mutex
	common  Range   // what the live members, and the nodes heard since the last review, all speak
	version Version // always in common
	reviews int     // in a row, at which every node had a later version
}

// NewAgreement returns the agreement of a node that speaks these versions, and has heard of no other.
func NewAgreement(own Range) *Agreement {
	return &Agreement{own: own, common: own, version: own.Oldest}
}

// Stamp returns the stamp for a message that is written now. Its Version is the one in force at this node.
func (a *Agreement) Stamp() Stamp {
	if a == nil {
		a = NewAgreement(ThisRelease())
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return Stamp{Version: a.version, Sender: a.own}
}

// Common returns the versions that all live members speak.
func (a *Agreement) Common() Range {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.common
}

// Admit takes word from a node that speaks these versions. It fails, and changes nothing, if they include
// none that all live members speak. Sharing one with this node is not enough, since the others could not read it.
func (a *Agreement) Admit(peer Range) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.common.Overlaps(peer) {
		return fmt.Errorf("protocol mismatch: one side speaks versions %v and the other %v; upgrade or roll back by one release at a time", peer, a.common)
	}
	a.common = a.common.shared(peer)
	a.version = a.common.nearest(a.version)
	return nil
}

// Accept admits the sender of a message, and fails unless this node can also read the message's version.
func (a *Agreement) Accept(stamp Stamp) error {
	if a == nil {
		a = NewAgreement(ThisRelease())
	}
	if err := a.Admit(stamp.Sender); err != nil {
		return err
	}
	if stamp.Version != Any && !a.own.Has(stamp.Version) {
		return fmt.Errorf("a message is in protocol version %d, and this node speaks %v", stamp.Version, a.own)
	}
	return nil
}

// Review takes the member list, about once a second. Absent members keep a new version off, because
// it may be only their gossip that is blocked. They keep no node out, because they may be dead.
func (a *Agreement) Review(alive, absent []Range) {
	a.mu.Lock()
	defer a.mu.Unlock()
	lowest := a.common.Newest
	a.common = a.own
	for _, member := range alive {
		if a.common.Overlaps(member) {
			a.common = a.common.shared(member)
		}
		lowest = min(lowest, member.Newest)
	}
	for _, member := range absent {
		lowest = min(lowest, member.Newest)
	}
	if a.reviews++; lowest <= a.version {
		a.version, a.reviews = lowest, 0
	} else if a.reviews >= reviewsBeforeRaise {
		a.version, a.reviews = a.version+1, 0
	}
	a.version = a.common.nearest(a.version)
}
