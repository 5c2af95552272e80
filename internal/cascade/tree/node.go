// Package tree is the logic of one node in the tree of origins, relays and edges.
//
// A Node is a state machine: it takes the time and messages, and sends messages.
// It has no goroutines, locks, sockets or clock, so a whole fleet can run in virtual time.
//
// An origin numbers a publication's chunks once. Every other node puts them back
// in order and passes on only the gap-free prefix, so a loss is seen on its own
// link alone. A parent keeps almost nothing per child: it pushes new chunks, says
// in every heartbeat what its cache holds, and answers requests. Repairing a loss,
// resuming at another parent and seeding a cold node are then all the same thing:
// the child asks for what it lacks.
package tree

import (
	"cmp"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/control/protocol"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

const (
	// beatInterval is the pace of a node's timers, and of its beats to the children that it
	// feeds. It is how long a lost last chunk goes unnoticed.
	beatInterval = 50 * time.Millisecond
	// beatsPerRound beats make a round, in which children report, standbys get a beat and loads move a hop.
	beatsPerRound = 2
	// silence is how long a parent may go unheard before it is left: five beats in a row.
	silence = 250 * time.Millisecond
	// readyWithin is how recently a node must have been fed to call itself ready.
	readyWithin = time.Second
)

// LinkID names a link. The Network chooses it, and never uses it twice.
type LinkID uint64

// Network carries a node's messages, authenticated but unreliable. Its methods must not call the node.
type Network interface {
	// Dial begins a link to a parent. If that succeeds, Node.Connected follows.
	Dial(Peer) LinkID
	// Send must not keep the message.
	Send(link LinkID, message []byte)
	// Close forgets a link, after sending what was passed to Send.
	Close(LinkID)
}

// Config describes a node.
type Config struct {
	Name    string
	Alias   string // as in Peer
	Zone    string
	Tier    Tier
	Network Network
	Sink    Sink // an edge's
	Random  *rand.Rand
	Log     *slog.Logger

	Election Election            // zero for the default
	Protocol *protocol.Agreement // nil in a fleet of this release alone
	Packager bool                // the node is on the edges' tier, but seats no viewers and so reports no load
}

// Node is one origin, relay or edge. Only one goroutine may use it at a time.
type Node struct {
	Config
	counters Counters
	encoder  wire.Encoder
	refusals rate.Sometimes // paces the log, and nothing else

	// The order of a map never matters, so that a run repeats exactly.
	feeds    []*feed
	feedByID map[wire.PublicationID]*feed
	memory   memory
	loads    loadTable
	load     signal.Load
	standing Standing

	upstream
	downstream
	uplink uplink
	publisher

	airChanged bool // the origins must hear at once who is on air, or who claims to be

	tickedAt  mono.Time
	fedAt     mono.Time
	awaitFrom mono.Time // since when it has given the origins time to answer, less its own pauses
	beats     int
	beatAt    mono.Time // when the next beat is due
}

// New returns a cold node.
func New(config Config) *Node {
	config.Election = cmp.Or(config.Election, defaultElection)
	return &Node{
		Config:     config,
		encoder:    wire.Encoder{Protocol: config.Protocol},
		refusals:   rate.Sometimes{First: 8, Interval: 10 * time.Second},
		feedByID:   map[wire.PublicationID]*feed{},
		memory:     memory{byStream: map[media.StreamID]*record{}},
		loads:      newLoadTable(),
		upstream:   upstream{parentByLink: map[LinkID]*parent{}},
		downstream: downstream{childByLink: map[LinkID]*child{}},
	}
}

func (n *Node) self() Peer { return Peer{Name: n.Name, Alias: n.Alias, Zone: n.Zone, Tier: n.Tier} }

// isOwn reports whether a peer is in the node's own process.
func (n *Node) isOwn(peer Peer) bool { return peer.id() == n.self().id() }

// Connected says that a link's handshake is done, whichever side dialled.
func (n *Node) Connected(now mono.Time, link LinkID) {
	if p := n.parentByLink[link]; p != nil {
		p.link.connected = true
		n.report(now, p)
		return
	}
	n.accept(now, link)
}

// Receive takes one message from a link. It does not keep the bytes. Call Tick after a batch of them.
func (n *Node) Receive(now mono.Time, link LinkID, data []byte) {
	message, err := wire.Decoder{Protocol: n.Protocol}.Parse(data)
	if errors.Is(err, wire.ErrMalformed) {
		n.counters.Malformed++
	} else if err != nil {
		return // it is meant for another release
	} else if p := n.parentByLink[link]; p != nil {
		n.fromParent(now, p, message)
	} else if c := n.childByLink[link]; c != nil {
		n.fromChild(now, c, message)
	}
}

// Tick does what is due, and returns when it should be called again at the latest.
// It should also be called soon after any other method that changes the node.
func (n *Node) Tick(now mono.Time) (next mono.Time) {
	if pause := now.Sub(n.tickedAt); pause > silence {
		n.resume(now, pause)
		n.awaitAgain(now, pause)
	}
	n.tickedAt = now
	beat := now >= n.beatAt
	round := beat && n.beats%beatsPerRound == 0
	if beat {
		n.beats++
		n.beatAt = now.Add(beatInterval)
	}
	if round {
		n.refreshLoads(now)
		n.reviewUplink(now)
	}
	if beat || n.reviewDue {
		n.reviewDue = false
		n.review(now)
	}
	n.sendReports(now, round)
	// Chunks go first, so that the beat counts them. But a child drops those of a publication that has yet to be announced.
	if !n.announceDue {
		n.push()
	}
	n.sendBeats(now, beat, round)
	n.push()
	return min(n.beatAt, n.askForHoles(now))
}

func (n *Node) review(now mono.Time) {
	if n.Tier == Origin {
		n.reviewPublications(now)
		n.shedStrays(now)
	} else {
		n.reviewFeeds(now)
		n.reviewLacks(now)
		n.reviewParents(now)
	}
	n.retireFeeds(now)
}

// HasNews reports whether children are waiting to hear something at the next Tick.
func (n *Node) HasNews() bool { return n.announceDue }

// FedAt returns the last moment at which the node was known to reach an origin, and to
// be of use to viewers; Lacks tells of single streams. It is zero on a node that has not been seeded.
func (n *Node) FedAt() mono.Time { return n.fedAt }

// Ready reports whether the node is fed. An origin is, once the fleet has found it, unless it is cut off.
func (n *Node) Ready(now mono.Time) bool { return now.Sub(n.fedAt) < readyWithin && !n.cutOff }

// Close says goodbye on every link, so that the nodes at their other ends need not wait for silence.
func (n *Node) Close(now mono.Time) {
	for _, p := range n.parents {
		if p.link != nil {
			n.hangUp(now, p)
		}
	}
	for len(n.children) > 0 {
		n.dismiss(n.children[0], "")
	}
}

func (n *Node) send(link LinkID, message wire.Message) {
	n.encoder.Encode(message, func(data []byte) { n.Network.Send(link, data) })
}
