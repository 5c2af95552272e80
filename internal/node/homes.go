package node

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/affinity"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

// homes finds audiences' home edges, for the node's front door and for its choice of backups.
type homes struct {
	node *Node

	mu    sync.Mutex
	view  *fleet.View
	rings []affinity.Ring // of that view
	loan  *loan           // nil until the node has needed one
}

// A node that has just started knows only a part of the fleet's streams for up to learnStreamsWithin, and would find other homes than the rest.
// If it must place a viewer meanwhile, it asks a relay or an origin for the census, as a node that is only a door does.
const learnStreamsWithin, borrowWithin = 3 * time.Second, 150 * time.Millisecond

// loan is another node's census.
type loan struct {
	settled chan struct{}
	census  *affinity.Census // nil if it has none, or has not answered
}

// census returns the one by which to place a viewer, or nil if the fleet has few streams.
func (h *homes) census() *affinity.Census {
	n := h.node
	own := n.census.Load()
	if mono.Now().Sub(n.startedAt) > learnStreamsWithin || len(n.trees) == 0 || own == nil && n.lowest().Ready() {
		return own
	}
	h.mu.Lock()
	if sources := slices.DeleteFunc(n.loadSources(), func(m fleet.Member) bool { return m.Name == n.plan.Name }); h.loan == nil && len(sources) > 0 {
		h.loan = &loan{settled: make(chan struct{})}
		go h.borrow(h.loan, sources[0].Name)
	}
	borrowed := h.loan
	h.mu.Unlock()
	if borrowed == nil {
		return own
	}
	<-borrowed.settled
	return cmp.Or(borrowed.census, n.census.Load())
}

func (h *homes) borrow(l *loan, source string) {
	defer close(l.settled)
	ctx, cancel := context.WithTimeout(context.Background(), borrowWithin)
	defer cancel()
	if loads, err := loadsCall.Call(ctx, h.node.calls, source, h.node.plan.Zone); err == nil && len(loads) > 0 {
		l.census = loads[0].Census
	}
}

// ringsFor returns the rings, or none without a census.
// The rings keep the edges that are absent or drained, so that a restart moves no audience.
func (h *homes) ringsFor(census *affinity.Census) []affinity.Ring {
	if census == nil {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if view := h.node.fleet.View(); view != h.view {
		var edges []affinity.Edge
		for _, m := range view.WithRole(fleet.Edge) {
			edges = append(edges, affinity.Edge{Name: m.Name, Zone: m.Zone, Machine: m.Link.Addr()})
		}
		h.view, h.rings = view, affinity.NewRings(edges)
	}
	return h.rings
}

// sample returns some groups, in each zone, of the audience that a viewer belongs to.
func (h *homes) sample(request signal.WatchRequest) (groups []affinity.Group) {
	census := h.census()
	for _, ring := range h.ringsFor(census) {
		groups = append(groups, ring.SomeGroups(census.Of(request.Broadcast, request.Streams))...)
	}
	return groups
}

// Groups implements backup.Homes, as Neighbours does.
func (h *homes) Groups(request signal.WatchRequest) (groups []affinity.Group) {
	census := h.census()
	for _, ring := range h.ringsFor(census) {
		if group := ring.GroupFor(census.Of(request.Broadcast, request.Streams), h.node.plan.Name); group != nil {
			groups = append(groups, group)
		}
	}
	return groups
}

func (h *homes) Neighbours() (names []string) {
	for _, ring := range h.ringsFor(h.node.census.Load()) {
		names = append(names, ring.Neighbours(h.node.plan.Name)...)
	}
	return names
}

// Carried returns the streams whose media reaches the node's lowest role.
func (n *Node) Carried() (streams []media.StreamID) {
	for _, stream := range n.lowest().Streams() {
		streams = append(streams, stream.ID)
	}
	return streams
}

// HasManyStreams reports whether the fleet is selective.
func (n *Node) HasManyStreams() bool { return n.census.Load() != nil }
