package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"spillway.example/spillway/internal/cascade"
	"spillway.example/spillway/internal/edge"
	"spillway.example/spillway/internal/fleet"
	"spillway.example/spillway/internal/frontdoor"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/origin"
	"spillway.example/spillway/internal/placement"
	"spillway.example/spillway/internal/signal"
	"spillway.example/spillway/internal/transport"
)

// roles are the parts that carry media. Those that the node does not have are nil.
type roles struct {
	endpoint *transport.Endpoint // shared by origin and edge
	origin   *origin.Origin
	edge     *edge.Edge
	// trees are the node's places in the cascade, highest first: an edge beside
	// an origin or a relay is a child like any other.
	trees []*cascade.Node
}

const spareThreads = 2

func (r *roles) lowest() *cascade.Node { return r.trees[len(r.trees)-1] }

func (n *Node) startRoles() (err error) {
	p := n.plan
	if p.has(fleet.Origin) || p.has(fleet.Edge) {
		n.endpoint, err = transport.Listen(transport.Config{Addr: p.media, Announce: p.announce, Shards: p.Shards, Log: n.log})
		if err != nil {
			return fmt.Errorf("--media: %w", err)
		}
		// Busy shards never yield. With a thread each to spare for the feed and for
		// handshakes, the kernel shares the cores out, far sooner than Go would.
		runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), n.endpoint.Shards()+spareThreads))
	}
	// Sessions close before the trees that they publish to.
	defer n.onClose(func() {
		if n.endpoint != nil {
			n.endpoint.Close()
		}
	})
	for _, role := range p.roles {
		if err := n.startRole(role); err != nil {
			return err
		}
	}
	return nil
}

func (n *Node) startRole(role fleet.Role) error {
	p := n.plan
	config := cascade.Config{
		Name: p.Name, Zone: p.Zone, Tier: tiers[role], Parents: n.parents, Via: p.via, Log: n.log,
		Keys:      cascade.Keys{Current: n.ring.PSKName, Lookup: n.ring.PSK},
		WallClock: func() time.Time { return time.Now().Add(p.ClockOffset) },
	}
	if len(n.trees) == 0 {
		n.listeners.linkHolder.Close()
		config.Listen = p.link
	}
	if role == fleet.Edge {
		n.edge = edge.New(edge.Config{Endpoint: n.endpoint, Seats: p.Seats, Bitrate: p.MaxMbit * 1e6, Log: n.log})
		n.onClose(n.edge.Close)
		config.Sink, config.Load = n.edge, n.edge.Load
	}
	tree, err := cascade.Start(config)
	if err != nil {
		return fmt.Errorf("--link: %w", err)
	}
	n.trees = append(n.trees, tree)
	n.onClose(func() { tree.Close() })
	switch role {
	case fleet.Origin:
		n.origin = origin.New(origin.Config{Endpoint: n.endpoint, Cascade: tree, Log: n.log})
	case fleet.Edge:
		n.edge.Attach(tree)
	}
	return nil
}

var tiers = map[fleet.Role]cascade.Tier{fleet.Origin: cascade.Origin, fleet.Relay: cascade.Relay, fleet.Edge: cascade.Edge}

// parents includes those that gossip has lost, since the links know better who is alive.
func (n *Node) parents() (peers []cascade.Peer) {
	view := n.fleet.View()
	for _, role := range []fleet.Role{fleet.Origin, fleet.Relay} {
		for _, member := range view.WithRole(role) {
			peers = append(peers, cascade.Peer{Name: member.Name, Zone: member.Zone, Tier: tiers[role], Addr: member.Link})
		}
	}
	return peers
}

// hints returns the tree's sample of edges.
func (n *Node) hints() []placement.Candidate {
	sample := n.lowest().Edges()
	candidates := make([]placement.Candidate, len(sample))
	for i, edge := range sample {
		candidates[i] = placement.Candidate{Name: edge.Name, Near: edge.Zone == n.plan.Zone, Load: &sample[i].Load, At: edge.At}
	}
	return candidates
}

// liveStreams puts streams with sound first, as the likeliest main pictures.
func (n *Node) liveStreams() ([]media.StreamID, error) {
	if !n.lowest().Ready() {
		return nil, signal.Refuse(signal.Unfed, "the edge reaches no origin")
	}
	var loud, mute []media.StreamID
	for _, stream := range slices.SortedFunc(slices.Values(n.lowest().Streams()), byStreamName) {
		if publication := n.edge.Publication(stream.ID); publication != nil && publication.Audio().Rate() > 0 {
			loud = append(loud, stream.ID)
		} else {
			mute = append(mute, stream.ID)
		}
	}
	return append(loud, mute...), nil
}

func byStreamName(a, b cascade.StreamStats) int { return cmp.Compare(a.ID.Stream, b.ID.Stream) }

func (n *Node) desk() frontdoor.Desk {
	desk := frontdoor.Desk{Draining: n.drain.begun.Load, Session: func(id string) (frontdoor.Session, bool) {
		if n.endpoint == nil {
			return nil, false
		}
		session := n.endpoint.Session(id)
		return session, session != nil
	}}
	if n.edge != nil {
		desk.Edge, desk.Streams = n.edge, n.liveStreams
	}
	if n.origin != nil {
		desk.Origin = n.origin
	}
	return desk
}

// drainRoles empties the edge first, because its viewers need the feed until they have moved.
func (n *Node) drainRoles(ctx context.Context) (err error) {
	if n.edge != nil {
		err = n.edge.Drain(ctx)
	}
	if n.origin != nil {
		err = errors.Join(err, n.origin.Drain(ctx))
	}
	if !n.plan.has(fleet.Origin) && !n.plan.has(fleet.Relay) {
		return err
	}
	// Children that hear a goodbye resume at another parent, from their last packet.
	return errors.Join(err, n.trees[0].Close())
}
