// Package tree puts together the three kinds of node that carry streams: Origin, Relay and Edge.
//
// Each is a state machine: it takes the time and messages, and sends messages. It has no goroutines, locks,
// sockets or clock, so a whole fleet can run in virtual time. The logic is in the parts, which ../README.md lists.
package tree

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/downstream"
	"spillway.example/spillway/internal/cascade/election"
	"spillway.example/spillway/internal/cascade/feed"
	"spillway.example/spillway/internal/cascade/health"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/loads"
	"spillway.example/spillway/internal/cascade/topology"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/control/affinity"
	"spillway.example/spillway/internal/control/protocol"
	"spillway.example/spillway/internal/control/signal"
)

// Config describes a node.
type Config struct {
	Self     topology.Peer
	Network  hop.Network
	Random   *rand.Rand
	Log      *slog.Logger
	Election election.Timing     // zero for the default
	Protocol *protocol.Agreement // nil in a fleet of this release alone

	// Tests set these, to get the behaviour of a fleet with many streams from a few.
	AlwaysSelective bool
	StreamsPerTrunk int
	MaxStreams      int
	MaxRecords      int

	Sink       feed.Sink   // an edge's
	Missed     feed.Missed // an edge's, or nil
	Records    []string    // the patterns of the broadcasts that the leaf's packager records, as in wire.Demand
	BothRelays bool        // as in upstream.Parents
	Seatless   bool        // the leaf seats no viewers, and so reports no load
}

// Node is what every tier does. Only one goroutine may use a node at a time.
type Node interface {
	// SetStanding says what gossip knows of the node itself. The list of peers that follows must be no older.
	SetStanding(topology.Standing)
	// SetPeers lists the fleet's origins and relays.
	SetPeers(now mono.Time, peers []topology.Peer)
	// Connected says that a link's handshake is done, whichever side dialled.
	Connected(now mono.Time, link hop.LinkID)
	// Receive takes one message from a link. It does not keep the bytes.
	Receive(now mono.Time, link hop.LinkID, data []byte)
	// Tick does what is due, and returns when to call it again at the latest.
	// Also call it soon after a batch of messages, or anything else that changes the node.
	Tick(now mono.Time) (next mono.Time)
	// NoteStep says how long the last batch of messages and its Tick took, with the batches before it that left others waiting.
	NoteStep(now mono.Time, took time.Duration)
	// NoteDrops says that the node's own socket has just overflowed.
	NoteDrops(now mono.Time)
	// Close says goodbye on every link, so that the nodes at their other ends need not wait for silence.
	Close(now mono.Time)

	// FedAt returns when the node was last known to reach an origin and to be of use to viewers, or zero if it never was.
	FedAt() mono.Time
	// Ready reports whether the node is fed. An origin is once the fleet has found it, unless it is cut off.
	Ready(now mono.Time) bool
	// Edges returns the edges lately heard of, as loads.Table.Edges does.
	Edges() []loads.Edge
	// OtherEdges returns the totals of each zone, without the node itself.
	OtherEdges() signal.Totals
	// Streams lists the live publications that the node carries.
	Streams() []feed.Stats
	// Census returns what front doors need to know of the audiences, or nil unless the fleet is selective.
	Census(now mono.Time) *affinity.Census
	// Stats returns a snapshot of the node.
	Stats(now mono.Time) Stats
}

// Parent is a Node that has children: an origin or a relay.
type Parent interface {
	// NoteWork is downstream.Children.NoteWork. Call it once a round.
	NoteWork(downstream.WorkSample)
}

// Stats is a snapshot of a node, for operators.
type Stats struct {
	Parents  []hop.Stats
	Children []hop.Stats
	Streams  []feed.Stats
	hop.Counters
}

// New returns a cold *Origin, *Relay or *Edge.
func New(config Config) Node {
	switch config.Self.Tier {
	case topology.Origin:
		return newOrigin(config)
	case topology.Relay:
		return newRelay(config)
	default:
		return newEdge(config)
	}
}

// core is the state that every tier has.
type core struct {
	self        topology.Peer
	standing    topology.Standing
	decoder     wire.Decoder
	port        *hop.Port
	feeds       *feed.Set
	served      *health.Served
	edges       *loads.Table
	clock       clock
	selectivity selectivity
	audiences   audiences
}

func newCore(config Config, sink feed.Sink) core {
	feeds := feed.NewSet(sink, config.Log)
	feeds.Catalog.Limit, feeds.Patient, feeds.Missed = config.MaxRecords, config.Seatless, config.Missed
	feeds.SetDemand(0, config.AlwaysSelective, wire.AllChunks)
	return core{
		selectivity: selectivity{always: config.AlwaysSelective}, audiences: newAudiences(),
		self: config.Self, feeds: feeds, served: health.NewServed(feeds.Catalog), edges: loads.NewTable(config.Self, config.Random),
		decoder: wire.Decoder{Protocol: config.Protocol}, port: &hop.Port{Network: config.Network, Encoder: wire.Encoder{Protocol: config.Protocol}},
	}
}

func (c *core) SetStanding(standing topology.Standing) { c.standing = standing }
func (c *core) Edges() []loads.Edge                    { return c.edges.Edges() }
func (c *core) OtherEdges() signal.Totals              { return c.edges.Others() }
func (c *core) Streams() []feed.Stats                  { return c.feeds.Stats() }

// NoteStep implements Node.
func (c *core) NoteStep(now mono.Time, took time.Duration) { c.port.Lateness.Note(now, took) }

// NoteDrops implements Node.
func (c *core) NoteDrops(now mono.Time) { c.port.Lateness.NoteDrops(now) }

// tick is clock.tick, and notes by how much a beat is late.
func (c *core) tick(now mono.Time) (pause time.Duration, beat, round bool) {
	if c.clock.beats > 0 {
		c.NoteStep(now, now.Sub(c.clock.beatAt))
	}
	c.feeds.Catalog.Tick(now)
	return c.clock.tick(now)
}

// parse reads a message. One that is meant for another release is skipped without being counted.
func (c *core) parse(data []byte) (message wire.Message, ok bool) {
	message, err := c.decoder.Parse(data)
	if errors.Is(err, wire.ErrMalformed) {
		c.port.Counters.Malformed++
	}
	return message, err == nil
}

// clock divides a node's time into beats and rounds.
type clock struct {
	tickedAt mono.Time
	beatAt   mono.Time // when the next beat is due
	beats    int
}

// tick returns for how long the node has been paused, if it has, and whether a beat or a round begins.
func (c *clock) tick(now mono.Time) (pause time.Duration, beat, round bool) {
	if gap := now.Sub(c.tickedAt); gap > hop.Pause {
		pause = gap
	}
	if c.tickedAt, beat = now, now >= c.beatAt; beat {
		round = c.beats%int(hop.RoundInterval/hop.BeatInterval) == 0
		c.beats, c.beatAt = c.beats+1, now.Add(hop.BeatInterval)
	}
	return pause, beat, round
}
