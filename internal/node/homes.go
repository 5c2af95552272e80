package node

import (
	"sync"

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
}

// current returns the census and the rings, or nothing if the fleet has few streams.
// The rings keep the edges that are absent or drained, so that a restart moves no audience.
func (h *homes) current() (*affinity.Census, []affinity.Ring) {
	census := h.node.census.Load()
	if census == nil {
		return nil, nil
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
	return census, h.rings
}

// sample returns some groups, in each zone, of the audience that a viewer belongs to.
func (h *homes) sample(request signal.WatchRequest) (groups []affinity.Group) {
	census, rings := h.current()
	for _, ring := range rings {
		groups = append(groups, ring.SomeGroups(census.Of(request.Broadcast, request.Streams))...)
	}
	return groups
}

// Groups implements backup.Homes, as Neighbours does.
func (h *homes) Groups(request signal.WatchRequest) (groups []affinity.Group) {
	census, rings := h.current()
	for _, ring := range rings {
		if group := ring.GroupFor(census.Of(request.Broadcast, request.Streams), h.node.plan.Name); group != nil {
			groups = append(groups, group)
		}
	}
	return groups
}

func (h *homes) Neighbours() (names []string) {
	_, rings := h.current()
	for _, ring := range rings {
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
