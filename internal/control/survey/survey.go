// Package survey tells a node of the edges' loads, and of audiences' home edges.
//
// Both travel with the media. A node that is only a front door gets no media, so it asks one relay or origin for them.
package survey

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade"
	"spillway.example/spillway/internal/control/affinity"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/rpc"
	"spillway.example/spillway/internal/control/signal"
)

// loadsCall asks a node of the tree for the edges that a door in the given zone should know of.
const loadsCall rpc.Method[string, []agedLoad] = "loads"

const (
	// askLoadsEvery is how often the tree brings new loads.
	askLoadsEvery = 100 * time.Millisecond
	// askLoadsWithin is how much longer than a round trip a call may take. To another zone, that is farthestZone until it is known.
	askLoadsWithin, farthestZone = 500 * time.Millisecond, 600 * time.Millisecond
	// RemoteLoadLife is how long a door uses an answer once the next is due, which outlasts two calls that fail.
	RemoteLoadLife = 1500 * time.Millisecond
	// An answer has so many of the emptiest edges of the door's zone, and of the other zones.
	nearLoads, farLoads = 48, 16
)

// agedLoad is an edge's load, with an age in place of a time that another machine could not read.
type agedLoad struct {
	Name, Zone string
	Load       signal.Load
	Age        time.Duration
	// Census comes with the first load of an answer, if the fleet has many streams.
	Census *affinity.Census `codec:",omitempty"`
}

// Source tells a front door of the edges' loads.
type Source interface {
	// Edges returns the edges lately heard of, emptiest first.
	Edges() []cascade.EdgeLoad
	// Ready reports whether the source reaches an origin, and FedAt when it last did.
	Ready() bool
	FedAt() mono.Time
}

// Survey is what one node knows. Set its exported fields, and then call Answer if it has a Tree, or else Follow.
type Survey struct {
	Peers     peers.Peers
	Zone      string
	StartedAt mono.Time
	Draining  func() bool
	// Tree returns the node's lowest place in the tree, or nil if it has none.
	Tree func() *cascade.Node
	// Census is nil while the fleet has few streams. A node's tree keeps it.
	Census atomic.Pointer[affinity.Census]

	remote remoteLoads
	homes  homes
}

// Loads returns where the node hears of the edges.
func (s *Survey) Loads() Source {
	if tree := s.Tree(); tree != nil {
		return tree
	}
	return &s.remote
}

// remoteLoads is the Source of a node that has no place in the tree.
type remoteLoads struct {
	edges     atomic.Pointer[[]cascade.EdgeLoad]
	heardAt   atomic.Int64
	goodUntil atomic.Int64
}

func (r *remoteLoads) FedAt() mono.Time { return mono.Time(r.heardAt.Load()) }

func (r *remoteLoads) Ready() bool { return mono.Now() < mono.Time(r.goodUntil.Load()) }

func (r *remoteLoads) Edges() []cascade.EdgeLoad {
	if !r.Ready() {
		return nil
	}
	return *r.edges.Load()
}

func (r *remoteLoads) store(askedAt mono.Time, loads []agedLoad) {
	edges := make([]cascade.EdgeLoad, len(loads))
	for i, load := range loads {
		edges[i] = cascade.EdgeLoad{Name: load.Name, Zone: load.Zone, Load: load.Load, At: askedAt.Add(-load.Age)}
	}
	r.edges.Store(&edges)
	r.heardAt.Store(int64(askedAt))
	r.goodUntil.Store(int64(askedAt.Add(2*mono.Now().Sub(askedAt) + RemoteLoadLife)))
}

// Answer has a node of the tree tell doors of the edges' loads.
func (s *Survey) Answer() { loadsCall.Handle(s.Peers.Calls, s.loadsFor) }

func (s *Survey) loadsFor(_ context.Context, zone string) (loads []agedLoad, err error) {
	if !s.Tree().Ready() || s.Draining() {
		return nil, signal.Refuse(signal.Unfed, "the node is not in service")
	}
	room := map[bool]int{true: nearLoads, false: farLoads}
	for _, edge := range s.Tree().Edges() {
		if near := edge.Zone == zone; room[near] > 0 {
			room[near]--
			loads = append(loads, agedLoad{Name: edge.Name, Zone: edge.Zone, Load: edge.Load, Age: mono.Now().Sub(edge.At)})
		}
	}
	if len(loads) > 0 {
		loads[0].Census = s.Census.Load()
	}
	return loads, nil
}

// Follow asks one node for as long as it answers, and then goes on to the next.
func (s *Survey) Follow(ctx context.Context) {
	var sources []fleet.Member
	var roundTrip time.Duration // of the first, if it has answered
	for ticks := time.Tick(askLoadsEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if len(sources) == 0 {
			sources = s.loadSources()
		}
		for ; len(sources) > 0; sources, roundTrip = sources[1:], 0 {
			if roundTrip == 0 && sources[0].Zone != s.Zone {
				roundTrip = farthestZone
			}
			if askedAt := mono.Now(); s.askLoads(ctx, sources[0].Name, roundTrip) {
				roundTrip = min(mono.Now().Sub(askedAt), farthestZone)
				break
			}
		}
	}
}

// askLoads reports whether the node told of any edge. One that is in service but knows of none may be cut off from them.
func (s *Survey) askLoads(ctx context.Context, source string, roundTrip time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, roundTrip+askLoadsWithin)
	defer cancel()
	askedAt := mono.Now()
	loads, err := loadsCall.Call(ctx, s.Peers.Calls, source, s.Zone)
	if err == nil && (len(loads) > 0 || len(s.remote.Edges()) == 0) {
		s.remote.store(askedAt, loads)
	}
	if len(loads) > 0 {
		s.Census.Store(loads[0].Census)
	}
	return len(loads) > 0
}

// loadSources returns a few nodes to try in turn: the zone's relays first, and origins last.
func (s *Survey) loadSources() (sources []fleet.Member) {
	const few = 2
	view := s.Peers.Members()
	for _, members := range [][]fleet.Member{view.InZone(fleet.Relay, s.Zone), view.WithRole(fleet.Relay), view.WithRole(fleet.Origin)} {
		for _, member := range fleet.Sample(members, few) {
			if !slices.ContainsFunc(sources, func(other fleet.Member) bool { return other.Name == member.Name }) {
				sources = append(sources, member)
			}
		}
	}
	return sources
}
