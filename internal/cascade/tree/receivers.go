package tree

import (
	"cmp"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/downstream"
	"spillway.example/spillway/internal/cascade/election"
	"spillway.example/spillway/internal/cascade/feed"
	"spillway.example/spillway/internal/cascade/health"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/loads"
	"spillway.example/spillway/internal/cascade/topology"
	"spillway.example/spillway/internal/cascade/upstream"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/control/affinity"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

// receiver is what relays and edges share: they feed from parents.
type receiver struct {
	core
	parents  *upstream.Parents
	monitor  *health.Monitor
	arbiter  *election.Arbiter
	loadsUp  loads.Sample  // for this round's reports
	totalsUp signal.Totals // likewise
	common   *commonReport // nil until the first report of a tick needs it
	role     role
	needs    wire.Scope // as the role last said
	reviews  hop.Pacer
}

// commonReport is what the reports that leave together share.
type commonReport struct {
	score int
	heard []wire.Heard
}

// role is what differs between a relay and an edge, as seen from their parents.
type role interface {
	// leadsToViewers reports whether the node's score holds for some viewers below it.
	leadsToViewers(now mono.Time, score int) bool
	// renewWants names the streams that are needed below the node, and returns what is needed of the others.
	renewWants(now mono.Time) wire.Scope
	// ownAudiences lists the audiences at the node, or below it.
	ownAudiences() []affinity.Audience
}

func newReceiver(config Config, role role, sink feed.Sink) *receiver {
	r := &receiver{core: newCore(config, sink), role: role}
	r.parents = upstream.New(r.self, r, r.port, r.feeds, config.Random, config.Log)
	r.parents.StreamsPerTrunk = cmp.Or(config.StreamsPerTrunk, r.parents.StreamsPerTrunk)
	r.parents.BothRelays = config.BothRelays
	r.monitor = health.NewMonitor(r.self, r.feeds, r.parents, r.served)
	r.arbiter = election.NewArbiter(r.feeds, config.Election)
	return r
}

// tickParents does what is due on the side of the parents, apart from asking for chunks.
func (r *receiver) tickParents(now mono.Time, beat, round bool) {
	if r.reviews.Due(now, beat, r.parents.TakeNews()) {
		r.reviews.Sent(now, len(r.feeds.All()))
		r.needs = r.role.renewWants(now)
		r.setDemand(now, r.feeds.Selective())
		r.monitor.ReviewFeeds(now)
		r.monitor.ReviewStreams(now)
		r.parents.Choose(now)
		r.feeds.Retire(now)
	}
	if round {
		r.audiences.nextRound(now)
	}
	r.arbiter.BeginReports(round)
	r.common = nil
	r.parents.SendReports(now, round)
}

func (r *receiver) setDemand(now mono.Time, selective bool) {
	scope := r.needs
	if r.parents.Arbitrates() {
		scope = max(scope, wire.AllOffers)
	}
	r.feeds.SetDemand(now, selective, scope)
}

// followsAll reports whether the node has a feed of every live stream that it can hear of.
func (r *receiver) followsAll(now mono.Time) bool {
	return r.feeds.Scope() >= wire.AllOffers && !r.parents.OffersArePartial(now)
}

// tickClock is tick, and tells the monitor of a pause.
func (r *receiver) tickClock(now mono.Time) (beat, round bool) {
	pause, beat, round := r.tick(now)
	if pause > 0 {
		r.monitor.Woke(now, pause)
	}
	return beat, round
}

func (r *receiver) SetStanding(standing topology.Standing) {
	r.standing, r.monitor.Joining = standing, standing.Joining
}

func (r *receiver) SetPeers(now mono.Time, peers []topology.Peer) { r.parents.SetPeers(now, peers) }
func (r *receiver) FedAt() mono.Time                              { return r.monitor.FedAt() }
func (r *receiver) Ready(now mono.Time) bool                      { return r.monitor.Ready(now) }
func (r *receiver) Switched(now mono.Time)                        { r.monitor.ReviewFeeds(now) }
func (r *receiver) ServesViewers(now mono.Time, origin string) bool {
	return r.served.From(now, origin)
}
func (r *receiver) Connected(now mono.Time, link hop.LinkID) { r.parents.Connected(now, link) }
func (r *receiver) Close(now mono.Time)                      { r.parents.Close(now) }

func (r *receiver) Stats(now mono.Time) Stats {
	return Stats{Parents: r.parents.Stats(now), Streams: r.Streams(), Counters: r.port.Counters}
}

func (r *receiver) TakeBeat(now, sentAt mono.Time, from topology.Peer, beat *wire.Beat) {
	r.setDemand(now, r.selectivity.note(now, beat.Selective, selectiveEcho))
	for i := range beat.Offers {
		if began := r.feeds.TakeOffer(now, sentAt, &beat.Offers[i]); began != nil {
			r.arbiter.Decided(began.Record)
		}
	}
	for i := range beat.Past {
		r.feeds.TakePast(now, sentAt, &beat.Past[i])
	}
	for _, audience := range beat.Audiences {
		if r.audiences.takeTotal(now, audience); audience.Size.Fills(r.standing.Edges) {
			r.feeds.Want(now, r.feeds.Catalog.Of(audience.Stream))
		}
	}
	for _, stream := range beat.Asks {
		r.arbiter.TakeAsk(now, from, stream)
	}
	for _, claim := range beat.Claims {
		r.arbiter.TakeClaim(now, claim)
	}
	// A failed edge's viewers can use the next keyframe only if a beat shows that it came after the term. So that beat waits at no relay.
	if since := now.Sub(r.feeds.SavedUntil()); len(beat.Offers) > 0 && -hop.BeatInterval <= since && since < hop.RoundInterval {
		r.feeds.Catalog.NewsForChildren = true
	}
	r.served.Merge(sentAt, beat.Served)
	r.edges.TakeBeat(sentAt, beat)
}

func (r *receiver) FillReport(now mono.Time, to *upstream.Parent, report *wire.Report) {
	if r.common == nil {
		r.common = &commonReport{score: r.monitor.Score(now), heard: r.feeds.Catalog.Heard(now, report.Brief)}
	}
	if r.Ready(now) && r.role.leadsToViewers(now, r.common.score) {
		report.Streams = r.common.score
	}
	if !report.Brief {
		report.Loads, report.Served = r.loadsUp.At(now), r.monitor.ServedFor(now, to, report.Streams, report.OwnOnly)
		report.Totals = r.totalsUp
	}
	report.Uncounted = report.Active && r.edges.Large() && r.parents.RanksBelow(to)
	if report.Drained = r.standing.Drained; report.Drained {
		return // what reaches a drained node reaches no viewer
	}
	if r.feeds.Selective() && report.Active && !r.parents.Helps(to) && r.audiences.mayTell(now, to.Peer) { // or they would be counted twice
		report.Audiences = r.role.ownAudiences()
	}
	if report.Heard = r.common.heard; to.Tier == topology.Origin {
		r.arbiter.FillReport(now, to.Peer, report, func(f *feed.Feed) bool { return report.Streams > 0 && r.monitor.Available(now, f) })
		report.Fed = r.monitor.KnowsWhatIsOnAir(now) && r.followsAll(now)
	}
}

// Relay passes chunks from its parents to its children, and never looks inside them.
type Relay struct {
	*receiver
	children *downstream.Children
}

func newRelay(config Config) *Relay {
	r := new(Relay)
	r.receiver = newReceiver(config, r, nil)
	r.children = downstream.New(r.self, r, r.port, r.feeds, r.edges, config.Log)
	return r
}

func (r *Relay) leadsToViewers(now mono.Time, score int) bool {
	return r.children.AnyServes(now, score)
}

// Warming reports whether the relay is new, and could not yet take over another's children without a gap.
func (r *Relay) Warming(now mono.Time) bool { return r.monitor.Warming(now) }

func (r *Relay) ownAudiences() []affinity.Audience { return r.audiences.below }

// renewWants has no streams to name, since each child's report does that.
func (r *Relay) renewWants(mono.Time) wire.Scope { return r.children.WidestScope() }

// Tick implements Node.
func (r *Relay) Tick(now mono.Time) (next mono.Time) {
	beat, round := r.tickClock(now)
	if round {
		r.edges.NextRound(now)
		r.feeds.Directory.Tidy(now, r.children.Acknowledged())
		r.loadsUp, r.totalsUp = r.edges.ForParents(now)
		r.children.ReviewUplink(now, r.Ready(now))
	}
	r.tickParents(now, beat, round)
	r.children.Send(now, beat, round)
	return min(r.clock.beatAt, r.parents.RequestMissing(now))
}

// Connected implements Node.
func (r *Relay) Connected(now mono.Time, link hop.LinkID) {
	if !r.parents.Connected(now, link) {
		r.children.Accept(now, link)
	}
}

// Receive implements Node.
func (r *Relay) Receive(now mono.Time, link hop.LinkID, data []byte) {
	if message, ok := r.parse(data); ok && !r.parents.Receive(now, link, message) {
		r.children.Receive(now, link, message)
	}
}

// ReceiveOwned is Receive for bytes that are the relay's to keep, so that a chunk is not copied again.
func (r *Relay) ReceiveOwned(now mono.Time, link hop.LinkID, data []byte) {
	if chunk, err := wire.ParseChunk(data); err != nil || !r.parents.Receive(now, link, chunk) {
		r.Receive(now, link, data)
	}
}

// Close implements Node.
func (r *Relay) Close(now mono.Time) {
	r.parents.Close(now)
	r.children.Close()
}

// Stats implements Node.
func (r *Relay) Stats(now mono.Time) Stats {
	stats := r.receiver.Stats(now)
	stats.Children = r.children.Stats(now)
	return stats
}

// TakeReport implements downstream.Owner.
func (r *Relay) TakeReport(now, sentAt mono.Time, from topology.Peer, report *wire.Report) {
	r.audiences.takeReport(now, from, report)
	r.served.Merge(sentAt, report.Served)
}

// NoteWork implements Parent.
func (r *Relay) NoteWork(sample downstream.WorkSample) {
	r.children.NoteWork(sample)
}

// ChildLeft implements downstream.Owner.
func (r *Relay) ChildLeft() {}

// FillBeat implements downstream.Owner.
func (r *Relay) FillBeat(now mono.Time, beat *wire.Beat) {
	beat.FedAge, beat.Claims, beat.Served = now.Sub(r.FedAt()), r.arbiter.Claims(now), r.served.List(now)
	beat.Partial, beat.Unlisted = !r.followsAll(now), r.parents.DirectoryIsPartial(now)
	beat.Audiences, beat.Saves = r.audiences.large, r.parents.OriginsSave(now)
	r.parents.DescribeReach(now, beat)
}

// Edge is a leaf of the tree. It turns chunks back into frames for its Sink.
type Edge struct {
	*receiver
	*health.Split
	load          signal.Load
	records       []string
	seatless      bool
	subscriptions subscriptions
}

func newEdge(config Config) *Edge {
	e := &Edge{records: config.Records, seatless: config.Seatless, subscriptions: subscriptions{renewedAt: map[media.StreamID]mono.Time{}}}
	e.receiver = newReceiver(config, e, config.Sink)
	e.decoder.Borrowed = new(wire.Chunk)
	e.Split = health.NewSplit(e.monitor, e.edges)
	return e
}

func (e *Edge) leadsToViewers(mono.Time, int) bool { return !e.load.Closed }

// SetLoad gives the edge its own occupancy, for its next report.
func (e *Edge) SetLoad(load signal.Load) { e.load = load }

// RequestKeyframe asks for a new keyframe of a layer, on behalf of the edge's viewers.
func (e *Edge) RequestKeyframe(askedAt mono.Time, stream media.StreamID, layer media.TrackID) {
	e.port.Counters.KeyframeRequests++
	e.feeds.RequestKeyframe(askedAt, stream, layer)
}

// AwaitTerm has the origins save their keyframe requests for the viewers of another edge, whose term ends at the given time.
func (e *Edge) AwaitTerm(end mono.Time) {
	e.feeds.SaveRequests(end.Add(hop.BeatInterval)) // all that the edge knows of a new frame's time is that it follows the origin's last beat
}

// Lacks returns the streams that viewers would get elsewhere and do not get here, and since when.
func (e *Edge) Lacks(now mono.Time) map[media.StreamID]mono.Time { return e.monitor.Lacks(now) }

// Tick implements Node.
func (e *Edge) Tick(now mono.Time) (next mono.Time) {
	beat, round := e.tickClock(now)
	if round && !e.seatless {
		e.loadsUp = loads.Sample{Loads: []wire.Load{{Name: e.self.Name, Zone: e.self.Zone, Load: e.load, Parted: e.PartedFrom(now)}}, AgedAt: now}
		e.edges.Merge(now, e.loadsUp.Loads, false)
	}
	if round {
		e.Note(now, e.edges.NextRound(now), e.standing.LostEdges)
		e.feeds.Split, e.feeds.OriginsSave = e.Suspected(now) || e.standing.Partial, e.parents.OriginsSave(now)
		e.feeds.Directory.Tidy(now, e.feeds.Directory.Version())
	}
	e.tickParents(now, beat, round)
	return min(e.clock.beatAt, e.parents.RequestMissing(now))
}

// Receive implements Node.
func (e *Edge) Receive(now mono.Time, link hop.LinkID, data []byte) {
	if message, ok := e.parse(data); ok {
		e.parents.Receive(now, link, message)
	}
}
