package node

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/survey"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/edge"
	"spillway.example/spillway/internal/edge/backup"
	"spillway.example/spillway/internal/edge/source"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/origin"
	"spillway.example/spillway/internal/packager"
	"spillway.example/spillway/internal/rtc/transport"
)

// roles are the parts that carry media. Those that the node does not have are nil.
type roles struct {
	endpoint *transport.Endpoint // shared by origin and edge
	origin   *origin.Origin
	edge     *edge.Edge
	packager *packager.Packager
	backups  *backup.Service // on every node, as an arbiter at least
	survey   *survey.Survey
	// trees are the node's places in the cascade, highest first: an edge beside
	// an origin or a relay is a child like any other.
	trees []*cascade.Node
}

// spareThreads are for the feed and for handshakes. Busy shards never yield, and with threads
// to spare the kernel shares the cores out, far sooner than Go would.
const spareThreads = 2

// lowest returns the node's last place in the cascade, or nil if it is only a door.
func (r *roles) lowest() *cascade.Node {
	if len(r.trees) == 0 {
		return nil
	}
	return r.trees[len(r.trees)-1]
}

func (n *Node) startRoles() (err error) {
	p := n.plan
	n.survey = &survey.Survey{Peers: n.peers(), Zone: p.Zone, StartedAt: n.startedAt, Draining: n.drain.begun.Load, Tree: n.lowest}
	n.startBackups()
	if p.has(fleet.Origin) || p.has(fleet.Edge) {
		n.endpoint, err = transport.Listen(transport.Config{
			Addr: p.media, Announce: p.announce, Shards: p.Shards, Unsegmented: p.Unsegmented, Card: n.rings, TrueSizes: p.MaxPackets > 0 || p.MaxMbit == 0, PoolsSizes: p.MaxMbit > 0, Spool: !p.has(fleet.Edge),
			Host: n.machine.Host, Log: n.log, NewID: func() string { return token.NewSessionID(n.ring) },
		})
		if err != nil {
			return fmt.Errorf("--media: %w", err)
		}
	}
	if n.endpoint != nil || p.has(fleet.Relay) {
		runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), cmp.Or(p.Shards, n.machine.Host.Cores())+spareThreads))
	}
	// Sessions close before the trees that they publish to.
	defer n.onClose(func() {
		if n.endpoint != nil {
			n.endpoint.Close()
		}
	})
	if p.has(fleet.Packager) {
		if err := n.newPackager(); err != nil {
			return err
		}
	}
	for _, role := range p.roles {
		if role == fleet.Door || role == fleet.Packager && p.has(fleet.Edge) {
			continue
		}
		if err := n.startRole(role); err != nil {
			return err
		}
	}
	if n.packager != nil {
		n.packager.Start(n.lowest())
	}
	return nil
}

func (n *Node) startRole(role fleet.Role) error {
	p := n.plan
	config := cascade.Config{
		Name: p.Name, Alias: n.self.Alias(), Zone: p.Zone, Tier: tiers[role], Parents: n.parents, Standing: n.standing, Stopped: n.fleet.Stopped,
		Via: p.via, Host: n.machine.Host, Election: n.machine.Election, AlwaysSelective: n.machine.AlwaysSelective, Protocol: n.protocol, Log: n.log,
		Workers: p.Shards, BothRelays: p.BothRelays,
		Keys:      cascade.Keys{Current: n.ring.PSKName, Lookup: n.ring.PSK},
		WallClock: func() time.Time { return time.Now().Add(p.ClockOffset) },
	}
	if len(n.trees) == 0 {
		config.Socket, config.Census = n.listeners.links, n.survey.Census.Store
	}
	if role == fleet.Edge {
		n.edge = edge.New(n.withBackups(edge.Config{Endpoint: n.endpoint, Seats: n.seatsFor(n.endpoint.Shards()), Bitrate: p.MaxMbit * 1e6, Packets: p.MaxPackets, NoDoor: p.NoDoor, SeatBitrate: p.seatBitrate(), LowersWhenFull: p.lowersWhenFull(), Joins: n.joins, Register: &n.register, RotatedWithin: n.keyRetiredWithin, Log: n.log}))
		n.onClose(n.edge.Close)
		config.Sink, config.Load, config.Watched, config.TermEnd = n.edge, n.loadForTree, n.edge.Watched, n.edge.TermEnd
	}
	if n.packager != nil && config.Tier == cascade.Edge {
		n.feedPackager(&config)
	}
	tree, err := cascade.Start(config)
	if err != nil {
		return fmt.Errorf("--link: %w", err)
	}
	n.trees = append(n.trees, tree)
	n.onClose(func() { tree.Close() })
	switch role {
	case fleet.Origin:
		n.origin = origin.New(origin.Config{Endpoint: n.endpoint, Cascade: tree, Host: config.Host, Permits: n.voting.Permits, Log: n.log})
	case fleet.Edge:
		n.edge.Attach(tree)
		n.endpoint.SetChore(tree.Pump)
	}
	return nil
}

var _ source.Sided = (*cascade.Node)(nil)

var tiers = map[fleet.Role]cascade.Tier{fleet.Origin: cascade.Origin, fleet.Relay: cascade.Relay, fleet.Edge: cascade.Edge, fleet.Packager: cascade.Edge}

func (n *Node) standing() cascade.Standing {
	// A bare origin tells no viewer anything, and may be the first of a fleet that is started one ready node at a time.
	joined := !n.plan.has(fleet.Edge) && n.fleet.Called() || n.fleet.Joined() || n.fleet.Alone()
	attended := slices.ContainsFunc(n.fleet.View().Alive, func(m fleet.Member) bool {
		return m.Name != n.plan.Name && !m.Drained && (m.Has(fleet.Relay) || m.Has(fleet.Edge) || m.Has(fleet.Packager))
	})
	return cascade.Standing{
		Joining: !joined, Partial: n.fleet.HasStrangers(), Attended: attended, Unrivalled: n.unrivalled.Load(), LostEdges: n.lostEdges(),
		Drained: n.fleet.Drained(), Foreign: n.fleet.Foreign() || n.fleet.Misfit(), Edges: len(n.fleet.View().WithRole(fleet.Edge)),
	}
}

// lostEdges names the edges in service that gossip has given up since the tree last asked, or shortly before.
func (n *Node) lostEdges() (names []string) {
	const lately = 2 * time.Second
	for _, member := range n.fleet.View().Absent {
		if at, _ := n.fleet.LostAt(member.Name); member.Has(fleet.Edge) && !member.Drained && mono.Now().Sub(at) < lately {
			names = append(names, member.Name)
		}
	}
	return names
}

// parents includes those that gossip has lost or has down as drained, since the links know better who is alive.
func (n *Node) parents() (peers []cascade.Peer) {
	view := n.fleet.View()
	for _, role := range []fleet.Role{fleet.Origin, fleet.Relay} {
		for _, member := range view.WithRole(role) {
			peers = append(peers, cascade.Peer{
				Name: member.GivenName(), Alias: member.Alias(), Zone: member.Zone, Tier: tiers[role], Addr: member.Link,
				Absent: member.Drained || view.IsAbsent(member.Name), NoEdge: !member.Has(fleet.Edge),
			})
		}
	}
	return peers
}

// Carried returns the streams whose media reaches the node's lowest role.
func (n *Node) Carried() (streams []media.StreamID) {
	for _, stream := range n.lowest().Streams() {
		streams = append(streams, stream.ID)
	}
	return streams
}

// OnlyDoor reports whether the node has no role that carries media.
func (n *Node) OnlyDoor() bool { return len(n.trees) == 0 }

// HasManyStreams reports whether the fleet is selective.
func (n *Node) HasManyStreams() bool { return n.survey.Census.Load() != nil }
