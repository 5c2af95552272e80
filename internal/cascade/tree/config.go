package tree

import (
	"cmp"
	"net/netip"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

// Tier is a node's level in the tree. A parent is on a higher tier than its child, unless both are relays.
type Tier uint8

// The tiers, from the top. The values travel between nodes.
const (
	Origin Tier = iota + 1
	Relay
	Edge
)

func (t Tier) String() string {
	switch t {
	case Origin:
		return "origin"
	case Relay:
		return "relay"
	case Edge:
		return "edge"
	}
	return "unknown"
}

// Peer is an origin or a relay that may be dialled.
type Peer struct {
	Name string
	// Alias tells it from another node of that name, and is the same in every list. It may be left out where names are unique.
	Alias string
	Zone  string
	Tier  Tier
	Addr  netip.AddrPort
	// Absent says that gossip has lost it, or that it is drained. It is dialled like any other, since links know better who is alive.
	Absent bool
	// NoEdge says that its process has none, so an edge of its name is another node.
	NoEdge bool
}

func (p Peer) id() string { return cmp.Or(p.Alias, p.Name) }

// Sink takes what an edge receives.
type Sink interface {
	// Begin announces a new publication of the stream: the old one's tracks are over.
	Begin(id media.StreamID)
	// Frame delivers frames in the origin's order. A delta always follows its predecessor
	// on its track, and every frame lies after all frames of earlier publications.
	Frame(now mono.Time, id media.StreamID, frame *media.Frame)
	// End says that the sender has left, or that its origin has long been out of reach.
	End(id media.StreamID)
}

// EdgeLoad is what was last heard of one edge.
type EdgeLoad struct {
	Name string
	Zone string
	signal.Load
	At mono.Time // when the edge measured it, on this node's clock
}
