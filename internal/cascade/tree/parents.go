package tree

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/media/repair"
)

const (
	// forgetAfter is how long a parent is remembered that is neither listed nor heard.
	forgetAfter = 10 * time.Minute
	// redialAfter is the wait after a link is lost. It need not grow: a dial that
	// gets no answer takes DialTimeout, and sends a few small packets meanwhile.
	redialAfter = 200 * time.Millisecond
	// refusedBackoff is the wait after a parent has turned us away.
	refusedBackoff = 5 * time.Second
)

// parent is a node that this one may feed from.
type parent struct {
	Peer
	rank      uint64      // lower is preferred
	link      *parentLink // nil if there is none
	knownAt   mono.Time   // since when it has been listed, and not absent
	listedAt  mono.Time
	heardAt   mono.Time
	reachedAt mono.Time // an origin's: the last word from it, by any way
	lostWith  []string  // an origin's: the edges that fell silent when it did, and still are
	stoppedAt mono.Time // an origin's: when it was last known not to be running
	forgotten bool      // it is no longer listed, even as absent
	failed    bool      // a link has been lost since it was last heard
	dialAt    mono.Time
	goodAt    mono.Time // since when it has been fit to feed us; zero if it is not
	shunned   shunned   // as one to return to
	window    repairWindow
	refusal   string // the last one logged
}

// upstream is the part of a node that faces its parents.
type upstream struct {
	parents      []*parent // in order of rank
	origins      []*parent // those of them that are origins
	linked       []*parent // those with a link
	parentByLink map[LinkID]*parent
	trunkAt      mono.Time // since when it has been a trunk; zero on branches and edges
	choice

	reviewDue bool // something was heard that may change a decision
	reportDue bool // a keyframe is newly wanted
	askAt     mono.Time
	holes     []repair.Seq // reused
	loadsUp   []wire.Load  // for this round's reports
}

// SetPeers tells the node of the fleet's origins and relays. Those that it knew and that
// are no longer listed stay known, so that nothing depends on the source of the list.
func (n *Node) SetPeers(now mono.Time, peers []Peer) {
	for _, peer := range peers {
		if peer.Tier == Origin && !n.isOwn(peer) {
			n.rivalKnown = true
		}
		if peer.Tier == Relay && n.soughtAt == 0 {
			n.soughtAt = now.Add(DialTimeout)
		}
		if mayFeed(peer, n.self()) {
			n.remember(now, peer)
		}
	}
	for _, p := range n.parents {
		p.forgotten = p.listedAt != now
		p.Absent = p.Absent || p.forgotten
	}
	n.parents = slices.DeleteFunc(n.parents, func(p *parent) bool {
		moved := p.forgotten && slices.ContainsFunc(peers, func(peer Peer) bool { return peer.Name == p.Name && peer.Tier == p.Tier })
		if moved && p.link != nil && !p.link.alive(now) {
			n.hangUp(now, p)
		}
		return p.link == nil && (moved || now.Sub(max(p.listedAt, p.heardAt)) > forgetAfter)
	})
	var trunks map[string]bool
	if n.Tier == Relay {
		trunks = n.takePlace(now, peers)
	}
	for _, p := range n.parents {
		p.rank = n.rank(p.Peer, trunks)
	}
	slices.SortFunc(n.parents, func(a, b *parent) int { return cmp.Compare(a.rank, b.rank) })
	n.origins = slices.DeleteFunc(slices.Clone(n.parents), func(p *parent) bool { return p.Tier != Origin })
}

// remember takes a parent's description. If it has moved, a link that works is left as it is.
func (n *Node) remember(now mono.Time, peer Peer) {
	i := slices.IndexFunc(n.parents, func(p *parent) bool { return p.id() == peer.id() && p.Tier == peer.Tier })
	if i < 0 {
		i, n.parents, n.reviewDue = len(n.parents), append(n.parents, &parent{knownAt: now}), true
	}
	p := n.parents[i]
	if p.Addr != peer.Addr {
		if p.link != nil && !p.link.alive(now) {
			n.hangUp(now, p)
		}
		p.dialAt, p.window, n.reviewDue = now, repairWindow{}, true
	}
	if p.Absent && !peer.Absent {
		p.knownAt, p.dialAt = now, now
	}
	p.Peer, p.listedAt = peer, now
}

// rank orders a node's parents: for a relay the trunks first, then its own zone, then by rendezvous
// hashing, which spreads children evenly and moves only those of a parent that comes or goes.
func (n *Node) rank(peer Peer, trunks map[string]bool) uint64 {
	if n.isOwn(peer) {
		return 0
	}
	rank := lot(n.Name, peer.Name) >> 2
	if peer.Zone != n.Zone {
		rank |= 1 << 62
	}
	if !trunks[peer.Name] {
		rank |= 1 << 63
	}
	return rank
}

// lot is a random number for a pair of names, on which all nodes agree.
func lot(chooser, chosen string) uint64 {
	sum := sha256.Sum256([]byte(chooser + "\x00" + chosen))
	return binary.BigEndian.Uint64(sum[:])
}

func (n *Node) reviewParents(now mono.Time) {
	for _, p := range slices.Backward(n.linked) {
		if p.link.expired(now) {
			if !p.failed {
				n.Log.Warn("a parent does not answer", "parent", p.Name, "tier", p.Tier, "address", p.Addr)
			}
			n.hangUp(now, p)
			n.backOff(now, p)
		}
	}
	if n.needsRelays(now) {
		n.chooseRelays(now)
	} else {
		n.feedTrunk(now)
	}
}

// feedFrom subscribes to an origin. There is no choosing among origins: each holds publications of its own.
func (n *Node) feedFrom(now mono.Time, origin *parent) {
	if n.dial(now, origin) {
		origin.link.active = true
	}
}

// dial opens a link to p unless it has one or must wait, and reports whether it has one now.
func (n *Node) dial(now mono.Time, p *parent) bool {
	if p.link == nil && now >= p.dialAt {
		p.link = &parentLink{id: n.Network.Dial(p.Peer), openedAt: now, relay: p.Tier == Relay, window: &p.window, offers: map[wire.PublicationID]*holding{}, reached: map[string]mono.Time{}}
		n.linked, n.parentByLink[p.link.id] = append(n.linked, p), p
	}
	return p.link != nil
}

func (n *Node) hangUp(now mono.Time, p *parent) {
	if p.link.connected {
		n.send(p.link.id, &wire.Goodbye{})
	}
	n.Network.Close(p.link.id)
	delete(n.parentByLink, p.link.id)
	n.linked = without(n.linked, p)
	p.link, p.goodAt, p.dialAt = nil, 0, now
}

func (n *Node) backOff(now mono.Time, p *parent) {
	p.dialAt, p.failed = now.Add(n.jitter(redialAfter)), true
}

func (n *Node) takeGoodbye(now mono.Time, p *parent, goodbye *wire.Goodbye) {
	n.hangUp(now, p)
	n.backOff(now, p)
	n.reviewDue = true
	if goodbye.Refusal == "" {
		return
	}
	p.dialAt = now.Add(n.jitter(refusedBackoff))
	if p.refusal != goodbye.Refusal {
		p.refusal = goodbye.Refusal
		n.Log.Warn("a parent refused this node", "parent", p.Name, "reason", p.refusal)
	}
}

// jitter returns between half of d and all of it, so that a fleet does not act in step.
func (n *Node) jitter(d time.Duration) time.Duration {
	return d/2 + time.Duration(n.Random.Int64N(int64(d/2)))
}
