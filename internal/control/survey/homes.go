package survey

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
)

// homes is what a Survey keeps to find audiences' home edges, for the node's front door and for its choice of backups.
type homes struct {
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
func (s *Survey) census() *affinity.Census {
	h := &s.homes
	own := s.Census.Load()
	if mono.Now().Sub(s.StartedAt) > learnStreamsWithin || s.Tree() == nil || own == nil && s.Tree().Ready() {
		return own
	}
	h.mu.Lock()
	if sources := slices.DeleteFunc(s.loadSources(), func(m fleet.Member) bool { return m.Name == s.Peers.Name }); h.loan == nil && len(sources) > 0 {
		h.loan = &loan{settled: make(chan struct{})}
		go s.borrow(h.loan, sources[0].Name)
	}
	borrowed := h.loan
	h.mu.Unlock()
	if borrowed == nil {
		return own
	}
	<-borrowed.settled
	return cmp.Or(borrowed.census, s.Census.Load())
}

func (s *Survey) borrow(l *loan, source string) {
	defer close(l.settled)
	ctx, cancel := context.WithTimeout(context.Background(), borrowWithin)
	defer cancel()
	if loads, err := loadsCall.Call(ctx, s.Peers.Calls, source, s.Zone); err == nil && len(loads) > 0 {
		l.census = loads[0].Census
	}
}

// ringsFor returns the rings, or none without a census.
// The rings keep the edges that are absent or drained, so that a restart moves no audience.
func (s *Survey) ringsFor(census *affinity.Census) []affinity.Ring {
	if census == nil {
		return nil
	}
	h := &s.homes
	h.mu.Lock()
	defer h.mu.Unlock()
	if view := s.Peers.Members(); view != h.view {
		var edges []affinity.Edge
		for _, m := range view.WithRole(fleet.Edge) {
			edges = append(edges, affinity.Edge{Name: m.Name, Zone: m.Zone, Machine: m.Link.Addr()})
		}
		h.view, h.rings = view, affinity.NewRings(edges)
	}
	return h.rings
}

// SomeHomes returns some groups, in each zone, of the audience that a viewer belongs to.
func (s *Survey) SomeHomes(request signal.WatchRequest) (groups []affinity.Group) {
	census := s.census()
	for _, ring := range s.ringsFor(census) {
		groups = append(groups, ring.SomeGroups(census.Of(request.Broadcast, request.Streams))...)
	}
	return groups
}

// Groups implements backup.Homes.
func (s *Survey) Groups(request signal.WatchRequest) (groups []affinity.Group) {
	census := s.census()
	for _, ring := range s.ringsFor(census) {
		if group := ring.GroupFor(census.Of(request.Broadcast, request.Streams), s.Peers.Name); group != nil {
			groups = append(groups, group)
		}
	}
	return groups
}

// Neighbours names the edges with which this one may share an audience.
func (s *Survey) Neighbours() (names []string) {
	for _, ring := range s.ringsFor(s.Census.Load()) {
		names = append(names, ring.Neighbours(s.Peers.Name)...)
	}
	return names
}
