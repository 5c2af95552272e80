// Package health judges whether a node is of use to viewers and senders.
//
// A Monitor says whether a relay or an edge is fed, and which streams it lacks. A Split says whether an edge's
// fleet may be cut in two. An Attendance says whether an origin is cut off from its children.
//
// A node that lacks a stream cannot tell by itself whether all do, as when the sender or its origin has failed. Its viewers
// gain by failing over only if some do not. So nodes say which streams reach viewers through them (Served). An edge gives up
// only the viewers of a stream that it lacks, and only for an edge with a higher score, so the best edge always stays.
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
	// servedTie is how close in time two accounts of a served stream must be for their scores to decide between them.
	servedTie = 300 * time.Millisecond
)

// Served holds, for each stream, the best word that it reaches viewers somewhere. Parents pass it down.
type Served struct {
	catalog *catalog.Catalog
	best    catalog.Table[account]
}

// account says that a stream reaches viewers through some node.
type account struct {
	origin string
	at     mono.Time // when that node last had all of it
	score  int       // its score
	bare   bool      // as in wire.Served
}

// stands reports whether the account is recent. It travels the same ways as a load.
func (a *account) stands(now mono.Time) bool { return a.at != 0 && now.Sub(a.at) < loads.Life }

// NewServed returns an empty Served.
func NewServed(c *catalog.Catalog) *Served { return &Served{catalog: c} }

// Merge takes what another node said at sentAt.
func (s *Served) Merge(sentAt mono.Time, list []wire.Served) {
	for _, item := range list {
		s.merge(sentAt, item)
	}
}

// MergeAvailable takes a child's word to an origin of the streams that it could fetch. Nobody may be watching those anywhere else.
func (s *Served) MergeAvailable(sentAt mono.Time, report *wire.Report) {
	for i := range report.OnAir {
		if said := &report.OnAir[i]; said.Available {
			s.merge(sentAt, wire.Served{Stream: said.Stream, Origin: said.Epoch.Origin, Streams: report.Streams, Bare: true})
		}
	}
}

func (s *Served) merge(sentAt mono.Time, item wire.Served) {
	best, said := s.best.Of(s.catalog.Of(item.Stream)), account{item.Origin, sentAt.Add(-item.Age), item.Streams, item.Bare}
	lead := said.at.Sub(best.at)
	better := lead > servedTie || said.score == best.score && lead > 0 || said.score > best.score && lead > -servedTie
	if said.bare != best.bare { // word from a node that gets the chunks counts for more
		better = said.bare && lead > 2*servedTie || best.bare && lead >= -2*servedTie
	}
	if better {
		*best = said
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
	return wire.Served{Stream: r.Stream, Origin: a.origin, Age: now.Sub(a.at), Streams: a.score, Bare: a.bare}
}

// From reports whether a stream of the named origin is served.
func (s *Served) From(now mono.Time, origin string) bool {
	return slices.ContainsFunc(s.catalog.Records(), func(r *catalog.Record) bool { return s.best.Of(r).stands(now) && s.best.Of(r).origin == origin })
}

// Has reports whether a stream is served.
func (s *Served) Has(now mono.Time, stream media.StreamID) bool {
	r := s.catalog.Find(stream)
	return r != nil && s.best.Of(r).stands(now)
}

// Monitor judges whether a relay or an edge is fed: it reaches an origin, and lacks nothing that its viewers would get elsewhere.
type Monitor struct {
	firstFedAt mono.Time // this and the next are for Warming
	warm       bool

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
	score := m.Score(now)
	for _, f := range m.feeds.All() {
		if f.Bare() {
			continue
		}
		if others := m.scoreWithout(now, f.Record, score); m.parents.Compare(now, f) {
			stream := m.streams.Of(f.Record)
			stream.gotAt = max(stream.gotAt, min(f.CaughtUpAt(), f.VouchedAt()))
			// A node with nothing else to serve loses nothing by being unfed, and a cold one waits for what is coming.
			if others == 0 || !m.Ready(now) && !f.Starved() && now >= m.feeds.DueAt(f.Record) {
				fedAt = min(fedAt, f.CaughtUpAt())
			}
		}
	}
	m.fedAt = max(m.fedAt, min(fedAt, now.Add(-m.behindOthers(now))))
}

// ReviewStreams updates what Lacks reports. A stream that the node has only just heard of gets time to arrive.
func (m *Monitor) ReviewStreams(now mono.Time) {
	score := m.Score(now)
	for _, r := range m.feeds.Catalog.Records() {
		stream := m.streams.Of(r)
		stream.fedAt = max(cmp.Or(stream.fedAt, now), now.Add(-m.behindOn(now, r, score)))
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
	return (m.Joining || m.awaitsStreams(now)) && now.Sub(m.awaitFrom) < hop.DialTimeout || m.parents.FirstToAnswer(now, p) ||
		slices.ContainsFunc(m.parents.Origins(), awaited) && !m.matchesOthers(now)
}

// awaitsStreams reports whether a selective node has yet to learn what is live, or to catch up with a live stream that it wants.
func (m *Monitor) awaitsStreams(now mono.Time) bool {
	return m.parents.DirectoryIsPartial(now) || m.feeds.Selective() && slices.ContainsFunc(m.feeds.Wanted(), func(r *catalog.Record) bool {
		f := m.feeds.Of(r)
		return m.feeds.Directory.Airs(r.Stream) && (f == nil || now.Sub(f.CaughtUpAt()) > readyWithin)
	})
}

// Warming reports whether a new relay in a selective fleet may still lack its children's streams. It wants none
// until they have dialled it, and it then has to fetch each from its latest keyframe.
func (m *Monitor) Warming(now mono.Time) bool {
	if m.firstFedAt = cmp.Or(m.firstFedAt, m.fedAt); m.firstFedAt != 0 && !m.warm {
		fedFor := now.Sub(m.firstFedAt)
		m.warm = !m.feeds.Selective() || fedFor > feed.LongestGroup || fedFor > hop.DialTimeout && !m.awaitsStreams(now)
	}
	return !m.warm
}

// unanswered reports whether gossip has an origin alive, and the node has no word from it.
func unanswered(now mono.Time, origin *upstream.Parent) bool {
	return !origin.Absent && now.Sub(origin.ReachedAt) > originSilence
}

// gets reports whether a feed's chunks arrive, or would if its sender had any. The feed may be nil.
func (m *Monitor) gets(now mono.Time, f *feed.Feed) bool {
	return f.Live() && !f.Bare() && !f.Starved() && now.Sub(m.streams.Of(f.Record).gotAt) < readyWithin
}

// Available reports whether the node has fresh word of a feed from another process, and so could fetch it.
func (m *Monitor) Available(now mono.Time, f *feed.Feed) bool {
	return f.Live() && now.Sub(f.VouchedAt()) < lackedAfter && f.Origin() != m.self.Name
}

// Score says how well the node serves viewers, for comparing it with others. It is the number of streams that the node gets.
// In a selective fleet nodes want different streams, so it counts down from the fleet's limit for each one that the node misses.
func (m *Monitor) Score(now mono.Time) int {
	if !m.feeds.Selective() {
		return m.streamsGot(now)
	}
	score := catalog.MaxStreams
	for _, r := range m.feeds.Wanted() {
		if m.misses(now, r) {
			score--
		}
	}
	return score
}

func (m *Monitor) streamsGot(now mono.Time) (got int) {
	for _, f := range m.feeds.All() {
		if m.gets(now, f) {
			got++
		}
	}
	return got
}

// misses reports whether the node has long gone without a stream that it wants and another node has.
func (m *Monitor) misses(now mono.Time, r *catalog.Record) bool {
	return m.behindBest(now, r) >= readyWithin
}

// scoreWithout returns the node's score without one stream.
func (m *Monitor) scoreWithout(now mono.Time, r *catalog.Record, score int) int {
	if selective := m.feeds.Selective(); selective && !m.misses(now, r) || !selective && m.gets(now, m.feeds.Of(r)) {
		return score - 1
	}
	return score
}

// matchesOthers reports whether another node is known to serve viewers, and none to have a higher score.
func (m *Monitor) matchesOthers(now mono.Time) bool {
	most := 0
	for _, item := range m.served.List(now) {
		if r := m.feeds.Catalog.Find(item.Stream); m.feeds.Selective() && m.feeds.Wants(r) && !m.gets(now, m.feeds.Of(r)) {
			return false // its score would not show that yet
		}
		most = max(most, item.Streams)
	}
	return most > 0 && m.Score(now) >= most
}

// behindBest returns how much longer the node has gone without a stream that it wants than the best other node.
func (m *Monitor) behindBest(now mono.Time, r *catalog.Record) time.Duration {
	best := m.served.best.Of(r)
	if !best.stands(now) || !m.feeds.Wants(r) {
		return 0
	}
	gotAt := max(m.streams.Of(r).gotAt, m.feeds.DueAt(r))
	if f := m.feeds.Of(r); best.bare && f != nil {
		gotAt = max(gotAt, f.VouchedAt()) // the other node has only word of the stream, and may not get its chunks either
	}
	return max(best.at.Sub(gotAt), 0)
}

// behindOn is behindBest if that node has a higher score, and otherwise zero.
func (m *Monitor) behindOn(now mono.Time, r *catalog.Record, score int) time.Duration {
	if behind := m.behindBest(now, r); behind > 0 && m.served.best.Of(r).score > m.scoreWithout(now, r, score) {
		return behind
	}
	return 0
}

// behindOthers returns how far the node as a whole is behind. An edge is behind only if it has nothing else
// to serve. A relay answers only for what it is offered, since its children fetch the rest themselves.
func (m *Monitor) behindOthers(now mono.Time) (longest time.Duration) {
	score, got := m.Score(now), m.streamsGot(now)
	for _, r := range m.feeds.Wanted() {
		f, isEdge := m.feeds.Of(r), m.self.Tier == topology.Edge
		offered := f != nil && now.Sub(f.OfferedAt()) < hop.BeatInterval && now.Sub(f.VouchedAt()) < upstream.OriginTimeout
		if nothingElse := got == 0 || got == 1 && m.gets(now, f); isEdge && nothingElse || !isEdge && offered {
			longest = max(longest, m.behindOn(now, r, score))
		}
	}
	return longest
}

// ServedFor lists what to tell a parent, given the score that the node reports. That is the streams that the node
// gets and the parent does not, and those that the node lacks and others get. Some edge may hear of the latter only through this parent.
func (m *Monitor) ServedFor(now mono.Time, to *upstream.Parent, score int, ownOnly bool) (list []wire.Served) {
	for _, f := range m.feeds.All() {
		if ownOnly && f.Origin() != to.Name {
			continue
		}
		known := to.Tier == topology.Relay && to.Link.KeepsUpWith(f)
		remote := f.Origin() != m.self.Name // a stream from its own process says nothing of the origin's uplink
		if score > 0 && m.gets(now, f) && remote && !known {
			// It may have all of what a parent has that is itself far behind. That parent must not hear that others do better.
			gotAt := min(m.streams.Of(f.Record).gotAt, now.Add(-min(f.BehindOrigin(), media.Ticks(loads.Life)).Duration()))
			list = append(list, (&account{f.Origin(), gotAt, score, false}).wire(now, f.Record))
		}
	}
	for _, r := range m.feeds.Wanted() {
		if m.behindBest(now, r) > lackedAfter {
			list = append(list, m.served.best.Of(r).wire(now, r))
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
