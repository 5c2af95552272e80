package cascade

import (
	"log/slog"
	"net/netip"
	"time"

	"spillway.example/spillway/internal/base/host"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/election"
	"spillway.example/spillway/internal/cascade/feed"
	"spillway.example/spillway/internal/cascade/loads"
	"spillway.example/spillway/internal/cascade/topology"
	"spillway.example/spillway/internal/cascade/tree"
	"spillway.example/spillway/internal/control/affinity"
	"spillway.example/spillway/internal/control/protocol"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/rtc/udp"
)

// The vocabulary of the tree, so that users of a Node need only this package.
type (
	// Tier is a node's level in the tree.
	Tier = topology.Tier
	// Peer is an origin or a relay that may be dialled.
	Peer = topology.Peer
	// Standing is what gossip says of the node's own place in the fleet.
	Standing = topology.Standing
	// Sink takes what an edge receives.
	Sink = feed.Sink
	// EdgeLoad is what was last heard of one edge.
	EdgeLoad = loads.Edge
	// Stats is a snapshot of a node, for operators.
	Stats = tree.Stats
	// StreamStats describes one carried publication.
	StreamStats = feed.Stats
)

// The tiers, from the top.
const (
	Origin = topology.Origin
	Relay  = topology.Relay
	Edge   = topology.Edge
)

// Keys are the pre-shared keys of links. They have names so that the cluster secret can rotate.
type Keys struct {
	// Current names the key to dial with.
	Current func() (name []byte)
	// Lookup returns the key of that name, or an error if this node does not have it.
	Lookup func(name []byte) (key []byte, err error)
}

// Config describes one node of the tree.
type Config struct {
	Name  string
	Alias string // as in Peer
	Zone  string
	Tier  Tier
	// Election is left zero, except by simulations.
	Election election.Timing
	// Protocol decides which version the links write. Nil will do in a fleet of this release alone.
	Protocol *protocol.Agreement
	// Listen is the UDP address of the node's links. Nobody dials an edge, which may leave it unset.
	Listen netip.AddrPort
	// Socket, if set, takes the place of Listen: a port that was opened with OpenPort before the fleet was told of it.
	Socket *udp.Socket
	// Workers is the most goroutines that send to children at once. The default is one for each core.
	Workers int
	Keys    Keys
	// Parents lists the fleet's origins and relays, on every tier. It is polled a few times
	// a second. The node picks among them, and remembers those that drop off the list.
	Parents func() []Peer
	// Standing is polled just before Parents. Without it the node takes that list to be the whole fleet.
	Standing func() Standing
	// Stopped reports whether a node is known not to be running. It is polled for one that may be behind a cut, and must not block.
	Stopped func(name string) bool
	// Via gives, by a parent's name, an address to dial instead of its own.
	Via map[string]netip.AddrPort
	// Sink is required on an edge. It runs on the node's goroutine, and must not wait for Stats or Close.
	Sink Sink
	// Missed, if it is set, is told of the losses that no frame shows. It runs as the Sink does.
	Missed feed.Missed
	// Load is required on an edge, and polled for every heartbeat.
	Load func() signal.Load
	// Watched lists the streams that an edge's viewers need, and the sizes of its audiences. It is polled twice a second. Without it, a subscription never ends.
	Watched func() ([]media.StreamID, []affinity.Audience)
	// TermEnd, if it is set, returns when the term of another edge that may have failed ends. It is polled in every step, and must not block.
	TermEnd func() mono.Time
	// Census, if it is set, is told of the fleet's audiences ten times a second. It gets nil while the fleet has few streams, and must not block.
	Census func(*affinity.Census)
	// AlwaysSelective makes a simulated fleet of a few streams behave as one of many.
	AlwaysSelective bool
	// Records has patterns of the broadcasts that a node on the edges' tier takes, watched or not. See wire.Demand.
	Records []string
	// Seatless marks one that seats no viewers. Front doors never hear of its load.
	Seatless bool
	// BothRelays has an edge feed from its standby relay too, all the time.
	BothRelays bool
	// WallClock starts epochs and timelines. The default is time.Now.
	WallClock func() time.Time
	// Host is the machine; the zero Host is the real one.
	Host host.Host
	// Log defaults to slog.Default.
	Log *slog.Logger

	readsApart func(*Node) bool // only tests replace needsReader
}
