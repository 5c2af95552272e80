// Package health judges whether a node is of use to viewers and senders.
//
// A Monitor says whether a relay or an edge is fed, and which streams it lacks. A Split says whether an edge's
// fleet may be cut in two. An Attendance says whether an origin is cut off from its children.
//
// A node that lacks a stream cannot tell by itself whether all do, as when the sender or its origin has failed. Its viewers
// gain by failing over only if some do not. So nodes say which streams reach viewers through them (Served). An edge gives up
// only the viewers of a stream that it lacks, and only for an edge that gets more streams, so the best edge always stays.
package health

import (
	"cmp"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/catalog"
	"spillway.example/spillway/internal/cascade/feed"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/loads"
	"spillway.example/spillway/internal/cascade/topology"
	"spillway.example/spillway/internal/cascade/upstream"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/media"
)

const (
	// readyWithin is how recently a node must have been fed to call itself ready, or have had all of a stream to count as getting it.
	readyWithin = time.Second
	// lackedAfter is how far behind a stream must be to count as lacked. An edge acts only later.
	lackedAfter = upstream.OriginTimeout / 2
	// originSilence is how long there may be no word from an origin before its streams are in doubt.
	originSilence = 250 * time.Millisecond
	// servedTie is how close in time two accounts of a served stream must be for the number of streams to decide between them.
	servedTie = 300 * time.Millisecond
)

// Served holds, for each stream, the best word that it reaches viewers somewhere. Parents pass it down.
type Served struct {
	catalog *catalog.Catalog
	best    catalog.Table[account]
}

// account says that a stream reaches viewers through some node.
type account struct {
	origin  string
	at      mono.Time // when that node last had all of it
	streams int       // how many streams that node gets
}

// stands reports whether the account is recent. It travels the same ways as a load.
func (a *account) stands(now mono.Time) bool { return a.at != 0 && now.Sub(a.at) < loads.Life }

// NewServed returns an empty Served.
func NewServed(c *catalog.Catalog) *Served { return &Served{catalog: c} }

// Merge takes what another node said at sentAt.
func (s *Served) Merge(sentAt mono.Time, list []wire.Served) {
	for _, item := range list {
		best, said := s.best.Of(s.catalog.Of(item.Stream)), account{item.Origin, sentAt.Add(-item.Age), item.Streams}
		if lead := said.at.Sub(best.at); lead > servedTie || said.streams == best.streams && lead > 0 || said.streams > best.streams && lead > -servedTie {
			*best = said
		}
	}
}

// List returns all that stands, for the node's children.
func (s *Served) List(now mono.Time) (list []wire.Served) {
	for _, r := range s.catalog.Records() {
		if a := s.best.Of(r); a.stands(now) {
			list = append(list, a.wire(now, r))
		}
	}
	return list
}

func (a *account) wire(now mono.Time, r *catalog.Record) wire.Served {
	return wire.Served{Stream: r.Stream, Origin: a.origin, Age: now.Sub(a.at), Streams: a.streams}
}

// From reports whether a stream of the named origin is served.
func (s *Served) From(now mono.Time, origin string) bool {
	return slices.ContainsFunc(s.catalog.Records(), func(r *catalog.Record) bool { return s.best.Of(r).stands(now) && s.best.Of(r).origin == origin })
}

// Monitor judges whether a relay or an edge is fed: it reaches an origin, and lacks nothing that its viewers would get elsewhere.
type Monitor struct {
	// Joining says that the node has yet to learn of its fleet, as in topology.Standing.
	Joining bool

	self    topology.Peer
	feeds   *feed.Set
	parents *upstream.Parents
	served  *Served
	streams catalog.Table[progress]

	fedAt     mono.Time
	awaitFrom mono.Time // since when it has given the origins time to answer, less its own pauses
}

// progress is how a node is doing with one stream.
type progress struct {
	gotAt mono.Time // when it last had all that the origin had sent
	fedAt mono.Time // when its viewers last had nothing to gain by failing over
}

// NewMonitor returns the monitor of a cold node.
func NewMonitor(self topology.Peer, feeds *feed.Set, parents *upstream.Parents, served *Served) *Monitor {
	return &Monitor{self: self, feeds: feeds, parents: parents, served: served}
}

// FedAt returns when the node was last fed, or zero if it has not been seeded.
func (m *Monitor) FedAt() mono.Time { return m.fedAt }

// Ready reports whether the node is fed.
func (m *Monitor) Ready(now mono.Time) bool { return now.Sub(m.fedAt) < readyWithin }

// Woke gives the origins their time to answer again after a pause. A pause that the links outlast
// only prolongs a wait that is under way, or a node that is often held up would wait for ever.
func (m *Monitor) Woke(now mono.Time, pause time.Duration) {
	if m.fedAt < m.awaitFrom && pause < hop.LinkTimeout {
		m.awaitFrom = m.awaitFrom.Add(pause)
	} else {
		m.awaitFrom = now
	}
}

// ReviewFeeds compares each feed with what is on offer, and updates FedAt.
func (m *Monitor) ReviewFeeds(now mono.Time) {
	m.parents.NoteReach(now)
	var fedAt mono.Time
	for _, p := range m.parents.Linked() {
		if p.Link.Relied(now) && !m.awaitsOrigins(now, p) {
			fedAt = max(fedAt, p.Link.FedAt())
		}
	}
	got := m.StreamsGot(now)
	for _, f := range m.feeds.All() {
		if others := m.othersGot(now, f.Record, got); m.parents.Compare(now, f) {
			stream := m.streams.Of(f.Record)
			stream.gotAt = max(stream.gotAt, min(f.CaughtUpAt(), f.VouchedAt()))
			// A node with nothing else to serve loses nothing by being unfed, and a cold one waits for what is coming.
			if others == 0 || !m.Ready(now) && !f.Starved() {
				fedAt = min(fedAt, f.CaughtUpAt())
			}
		}
	}
	m.fedAt = max(m.fedAt, min(fedAt, now.Add(-m.behindOthers(now))))
}

// ReviewStreams updates what Lacks reports. A stream that the node has only just heard of gets time to arrive.
func (m *Monitor) ReviewStreams(now mono.Time) {
	got := m.StreamsGot(now)
	for _, r := range m.feeds.Catalog.Records() {
		stream := m.streams.Of(r)
		stream.fedAt = max(cmp.Or(stream.fedAt, now), now.Add(-m.behindOn(now, r, got)))
	}
}

// Lacks returns the streams that viewers would get elsewhere and do not get here, and since when.
func (m *Monitor) Lacks(now mono.Time) map[media.StreamID]mono.Time {
	lacks := map[media.StreamID]mono.Time{}
	for _, r := range m.feeds.Catalog.Records() {
		if fedAt := m.streams.Of(r).fedAt; fedAt != 0 && now.Sub(fedAt) > lackedAfter {
			lacks[r.Stream] = fedAt
		}
	}
	return lacks
}

// awaitsOrigins reports whether a node that is cold, or has been out of touch, must give more origins time to answer
// before it counts as fed by p. Their streams would be missing or stale. It does not wait for ever, since they may be dead.
func (m *Monitor) awaitsOrigins(now mono.Time, p *upstream.Parent) bool {
	if now.Sub(m.fedAt) < feed.StaleAfter {
		return false
	}
	awaited := func(origin *upstream.Parent) bool {
		return unanswered(now, origin) && now.Sub(max(m.awaitFrom, origin.KnownAt)) < hop.DialTimeout
	}
	return m.Joining && now.Sub(m.awaitFrom) < hop.DialTimeout || m.parents.FirstToAnswer(now, p) ||
		slices.ContainsFunc(m.parents.Origins(), awaited) && !m.matchesOthers(now)
}

// unanswered reports whether gossip has an origin alive, and the node has no word from it.
func unanswered(now mono.Time, origin *upstream.Parent) bool {
	return !origin.Absent && now.Sub(origin.ReachedAt) > originSilence
}

// gets reports whether a feed's chunks arrive, or would if its sender had any. The feed may be nil.
func (m *Monitor) gets(now mono.Time, f *feed.Feed) bool {
	return f.Live() && !f.Starved() && now.Sub(m.streams.Of(f.Record).gotAt) < readyWithin
}

// StreamsGot returns how many streams the node gets.
func (m *Monitor) StreamsGot(now mono.Time) (got int) {
	for _, f := range m.feeds.All() {
		if m.gets(now, f) {
			got++
		}
	}
	return got
}

// othersGot returns how many of the streams that the node gets are not this one.
func (m *Monitor) othersGot(now mono.Time, r *catalog.Record, got int) int {
	if m.gets(now, m.feeds.Of(r)) {
		return got - 1
	}
	return got
}

// matchesOthers reports whether another node is known to serve viewers, and none to get more streams than this one.
func (m *Monitor) matchesOthers(now mono.Time) bool {
	most := 0
	for _, item := range m.served.List(now) {
		most = max(most, item.Streams)
	}
	return most > 0 && m.StreamsGot(now) >= most
}

// behindOn returns how much longer the node has gone without a stream than a node that gets more streams.
func (m *Monitor) behindOn(now mono.Time, r *catalog.Record, got int) time.Duration {
	best := m.served.best.Of(r)
	if !best.stands(now) || best.streams <= m.othersGot(now, r, got) {
		return 0
	}
	return max(best.at.Sub(m.streams.Of(r).gotAt), 0)
}

// behindOthers returns how far the node as a whole is behind. An edge is behind only if it has nothing else
// to serve. A relay answers only for what it is offered, since its children fetch the rest themselves.
func (m *Monitor) behindOthers(now mono.Time) (longest time.Duration) {
	got := m.StreamsGot(now)
	for _, r := range m.feeds.Catalog.Records() {
		f, isEdge := m.feeds.Of(r), m.self.Tier == topology.Edge
		offered := f != nil && now.Sub(f.OfferedAt()) < hop.BeatInterval && now.Sub(f.VouchedAt()) < upstream.OriginTimeout
		if isEdge && m.othersGot(now, r, got) == 0 || !isEdge && offered {
			longest = max(longest, m.behindOn(now, r, got))
		}
	}
	return longest
}

// ServedFor lists what to tell a parent, given how many streams reach viewers through this node. That is the streams that the node
// gets and the parent does not, and those that the node lacks and others get. Some edge may hear of the latter only through this parent.
func (m *Monitor) ServedFor(now mono.Time, to *upstream.Parent, streams int) (list []wire.Served) {
	for _, f := range m.feeds.All() {
		known := to.Tier == topology.Relay && to.Link.KeepsUpWith(f)
		current := f.BehindOrigin() < media.Ticks(readyWithin) // it may have all of what a parent has that is itself far behind
		remote := f.Origin() != m.self.Name                    // a stream from its own process says nothing of the origin's uplink
		if streams > 0 && m.gets(now, f) && current && remote && !known {
			list = append(list, (&account{f.Origin(), m.streams.Of(f.Record).gotAt, streams}).wire(now, f.Record))
		}
	}
	for _, r := range m.feeds.Catalog.Records() {
		if best := m.served.best.Of(r); best.stands(now) && best.at.Sub(m.streams.Of(r).gotAt) > lackedAfter {
			list = append(list, best.wire(now, r))
		}
	}
	return list
}

// KnowsWhatIsOnAir reports whether a stream that the node leaves out of its reports is off the air. A node that only lacks chunks does know.
func (m *Monitor) KnowsWhatIsOnAir(now mono.Time) bool {
	return m.Ready(now) || m.fedAt != 0 && slices.ContainsFunc(m.feeds.All(), func(f *feed.Feed) bool {
		return f.Starved() && now.Sub(f.OfferedAt()) < hop.LinkTimeout
	})
}
