package health

import (
	"maps"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/loads"
	"spillway.example/spillway/internal/cascade/upstream"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

const (
	// splitAfter is how long an origin has been silent when viewers are let go. By then the loads of the edges that
	// went with it have lapsed, and there has been time to find out whether its process has only stopped.
	splitAfter = loads.Life + 300*time.Millisecond
	// givenUpWithin is how long gossip may take to give up the edges that went with it. Among many edges that is the only sign.
	givenUpWithin = 30 * time.Second
	// splitFor is how long a silence may still be a split. The member list cannot end the doubt, since a node that is alone forgets nobody.
	splitFor = time.Hour
)

// ErrSplit is the refusal of an edge whose fleet may be cut in two.
var ErrSplit error = signal.Refuse(signal.Unavailable, "the edge has no word from a part of the fleet, which may have the stream")

// Unjoined returns the refusal of an edge that has yet to learn of its fleet.
func Unjoined(stream media.StreamID) error {
	return signal.Refuse(signal.Unavailable, "the edge has not found its fleet, which may have %s", stream.Stream)
}

// Split judges whether an edge's fleet may be cut in two.
//
// When an origin and some edges fall silent together, either they have died or the network has split. No node can tell which,
// but a viewer can, since it reaches both sides. So the edge then speaks only for the streams that it has, and lets viewers
// of the others look elsewhere. They have no video to lose, and keep their sessions until another edge takes them.
type Split struct {
	monitor *Monitor
	edges   *loads.Table
	origins map[*upstream.Parent]silence
}

// silence is what an edge knows about an origin that has been silent.
type silence struct {
	lostWith  []string  // the edges that fell silent when it did, and still are
	stoppedAt mono.Time // when it was last known not to be running

	// A split may come in two steps: the origin falls silent here, and the edges that still reach it follow much later.
	servedAt mono.Time    // when it was last known to serve viewers elsewhere
	aliveAt  mono.Time    // or to be alive in gossip
	vanished []loads.Edge // the edges that have lately fallen silent while that was so
	partedAt mono.Time    // when that last ceased to be so
}

// undecided reports whether edges may be about to count as lost with the origin. Their loads can outlast the word that it serves them.
func (s *silence) undecided(now mono.Time) bool {
	return len(s.vanished) > 0 || now.Sub(s.servedAt) < loads.Life
}

// noteHearsay takes a round in which the origin is silent. Once others no longer say that it is alive, the edges that went shortly before count as lost with it.
func (s *silence) noteHearsay(now mono.Time, alive bool, vanished []loads.Edge, givenUp []string) {
	if alive {
		s.aliveAt = now
	}
	if now.Sub(s.aliveAt) < loads.Life {
		s.vanished = append(s.vanished, vanished...)
	}
	s.vanished = slices.DeleteFunc(s.vanished, func(edge loads.Edge) bool { return now.Sub(edge.At) > givenUpWithin })
	if alive || now.Sub(s.aliveAt) > givenUpWithin {
		return
	}
	for _, edge := range s.vanished {
		s.lostWith = append(s.lostWith, edge.Name)
	}
	s.lostWith, s.vanished, s.partedAt = append(s.lostWith, givenUp...), nil, s.aliveAt
}

// NewSplit returns a Split that has seen no sign of one.
func NewSplit(monitor *Monitor, edges *loads.Table) *Split {
	return &Split{monitor: monitor, edges: edges, origins: map[*upstream.Parent]silence{}}
}

// Note takes a round's edges whose loads have stopped, and those that gossip has given up.
// They count as lost with each origin that fell silent at about the same time.
func (s *Split) Note(now mono.Time, vanished []loads.Edge, givenUp []string) {
	origins := s.monitor.parents.Origins()
	maps.DeleteFunc(s.origins, func(origin *upstream.Parent, _ silence) bool { return !slices.Contains(origins, origin) })
	for _, origin := range origins {
		state, silent := s.origins[origin], now.Sub(origin.ReachedAt)
		for _, edge := range vanished {
			if edge.At.Sub(origin.ReachedAt).Abs() < loads.Life {
				state.lostWith = append(state.lostWith, edge.Name)
			}
		}
		if silent > splitAfter && state.stoppedAt < origin.ReachedAt {
			if silent < givenUpWithin {
				state.lostWith = append(state.lostWith, givenUp...)
			}
			if s.monitor.served.From(now, origin.Name) {
				state.servedAt = now
			}
			state.noteHearsay(now, !origin.Absent || state.servedAt == now, vanished, givenUp)
		}
		if silent < originSilence || now.Sub(max(origin.ReachedAt, state.partedAt)) > splitFor || origin.Unlisted || origin.ReachedAt == 0 {
			state = silence{stoppedAt: state.stoppedAt}
		}
		slices.Sort(state.lostWith)
		state.lostWith = slices.DeleteFunc(slices.Compact(state.lostWith), func(edge string) bool {
			_, heard := s.edges.Find(edge)
			return heard
		})
		s.origins[origin] = state
	}
}

// PartedFrom returns an origin that the edge itself takes to be on the other side of a split, if there is one.
func (s *Split) PartedFrom(now mono.Time) string {
	for _, origin := range s.monitor.parents.Origins() {
		if len(s.origins[origin].lostWith) > 0 && now.Sub(origin.ReachedAt) > splitAfter || s.hearsOnlyItsEdge(now, origin) {
			return origin.Name
		}
	}
	return ""
}

// hearsOnlyItsEdge reports whether an origin is silent while the edge in its process is in service. The origin is then running
// behind a split, and that edge may be the only one with its streams, which it does not report as served.
func (s *Split) hearsOnlyItsEdge(now mono.Time, origin *upstream.Parent) bool {
	load, heard := s.edges.Find(origin.Name)
	return heard && !load.Closed && !origin.Unlisted && origin.Name != s.monitor.self.Name && !origin.NoEdge &&
		now.Sub(max(origin.ReachedAt, origin.KnownAt, s.monitor.awaitFrom)) > splitAfter
}

// Suspected reports whether the fleet may be cut in two. An edge that has missed the signs takes another edge's word for it.
func (s *Split) Suspected(now mono.Time) bool {
	return s.PartedFrom(now) != "" || s.edges.AnyParted(func(name string) bool {
		return !slices.ContainsFunc(s.monitor.parents.Origins(), func(origin *upstream.Parent) bool {
			return origin.Name == name && (now.Sub(origin.ReachedAt) <= splitAfter || s.origins[origin].stoppedAt > origin.ReachedAt)
		})
	})
}

// Parted lists the origins that may be serving viewers on the other side of a split, and with each one of the edges that may have those viewers.
func (s *Split) Parted() (names []string) {
	for _, origin := range s.monitor.parents.Origins() {
		if lostWith := s.origins[origin].lostWith; len(lostWith) > 0 {
			names = append(names, origin.Name, lostWith[0])
		}
	}
	return names
}

// RuleOut says that an origin or an edge is known not to be running.
func (s *Split) RuleOut(now mono.Time, name string) {
	for _, origin := range s.monitor.parents.Origins() {
		state := s.origins[origin]
		if state.lostWith = slices.DeleteFunc(state.lostWith, func(edge string) bool { return edge == name }); origin.Name == name {
			state = silence{stoppedAt: now}
		}
		s.origins[origin] = state
	}
}

// Side is what an edge has of a fleet that may be cut in two. It is nil while there is no sign of that.
type Side map[media.StreamID]bool

// Misses reports whether the stream is to be had only on the other side, if at all.
func (s Side) Misses(stream media.StreamID) bool { return s != nil && !s[stream] }

// Side returns the streams whose senders are on the edge's side of a split, or lately were.
func (s *Split) Side(now mono.Time) Side {
	if !s.Suspected(now) {
		return nil
	}
	m, side := s.monitor, Side{}
	for _, r := range m.feeds.Catalog.Records() {
		if f := m.feeds.Of(r); now.Sub(max(m.streams.Of(r).gotAt, r.ClaimedAt)) < splitAfter || f != nil && now.Sub(f.VouchedAt()) < splitAfter {
			side[r.Stream] = true
		}
	}
	if m.feeds.Selective() {
		for _, listing := range m.feeds.Directory.All() {
			side[listing.Stream] = side[listing.Stream] || !listing.Orphaned
		}
	}
	return side
}

// Doubt returns a *signal.Refusal if the stream may be live although the edge has nothing of it, and otherwise nil.
// For the zero StreamID, which no node knows, it says whether there may be any stream that the edge does not list.
func (s *Split) Doubt(now mono.Time, stream media.StreamID) error {
	m := s.monitor
	if f := m.feeds.Of(m.feeds.Catalog.Find(stream)); f.Live() && f.Starved() {
		return signal.Refuse(signal.Unavailable, "%s is being sent, but does not get through from origin %s", stream.Stream, f.Origin())
	}
	if m.feeds.Directory.Lists(stream) {
		return signal.Refuse(signal.Unavailable, "%s is live, but has not reached this edge yet", stream.Stream)
	}
	if m.parents.DirectoryIsPartial(now) {
		return signal.Refuse(signal.Unavailable, "the edge is still learning which streams are live")
	}
	if m.Joining {
		return Unjoined(stream)
	}
	for _, origin := range m.parents.Origins() {
		if state := s.origins[origin]; unanswered(now, origin) || state.undecided(now) {
			return signal.Refuse(signal.Unavailable, "the edge has no word from origin %s, which may have %s", origin.Name, stream.Stream)
		}
	}
	if s.Suspected(now) {
		return ErrSplit
	}
	return nil
}
