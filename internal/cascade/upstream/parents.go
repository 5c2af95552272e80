// Package upstream is the side of a relay or an edge that faces its parents.
//
// Parents remembers whom the node may dial, and holds a Link to a few of them (link.go). It chooses which of
// those feed the node (choice.go, standby.go), and asks them for missing chunks at a pace that the links can carry (repair.go).
package upstream

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/hold"
	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/directory"
	"spillway.example/spillway/internal/cascade/feed"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/topology"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/media"
)

const (
	// forgetAfter is how long a parent is remembered that is neither listed nor heard.
	forgetAfter = 10 * time.Minute
	// redialWait is the wait after a link is lost. It need not grow: a dial that
	// gets no answer takes hop.DialTimeout, and sends a few small packets meanwhile.
	redialWait = 200 * time.Millisecond
	// refusedWait is the wait after a parent has turned the node away.
	refusedWait = 5 * time.Second
	// expectedFor is how long an origin is still looked for after gossip and every link have lost it.
	expectedFor = 15 * time.Second
)

// Owner is what Parents needs from the rest of its node.
type Owner interface {
	// Ready reports whether the node is fed.
	Ready(now mono.Time) bool
	// TakeBeat takes the contents of a fresh beat.
	TakeBeat(now, sentAt mono.Time, from topology.Peer, beat *wire.Beat)
	// FillReport adds to a report all that is not about the link itself.
	FillReport(now mono.Time, to *Parent, report *wire.Report)
	// Switched says that another relay now feeds the node.
	Switched(now mono.Time)
	// ServesViewers reports whether a stream from the named origin is known to reach viewers anywhere.
	ServesViewers(now mono.Time, origin string) bool
}

// Parent is a node that this one may feed from. Other packages only read it.
type Parent struct {
	topology.Peer
	Link      *Link     // nil if there is none
	KnownAt   mono.Time // since when it has been listed, and not as absent
	ReachedAt mono.Time // for an origin: the last word from it, directly or through a relay
	Unlisted  bool      // gossip no longer lists it, even as absent

	rank     uint64    // lower is preferred
	listedAt mono.Time // by gossip
	heardAt  mono.Time
	failed   bool      // a link has been lost since it was last heard
	near     bool      // its last link was not far
	dialAt   mono.Time // it may not be dialled sooner
	fitSince mono.Time // since when it has been fit to feed the node, or zero
	holdOff  hold.Off  // from returning to it
	window   repairWindow
	refusal  string // the last one logged
}

// Parents is all the parents of one node.
type Parents struct {
	// StreamsPerTrunk is topology.StreamsPerTrunk. Only tests lower it.
	StreamsPerTrunk int
	// BothRelays has an edge feed from its standby relay all the time, so that a slow or dead relay delays nothing.
	// It is off because it doubles the relays' output. Turn it on where their links have that room. See journal/slow-relays.md.
	BothRelays bool

	self   topology.Peer
	owner  Owner
	port   *hop.Port
	feeds  *feed.Set
	random *rand.Rand
	log    *slog.Logger

	all        []*Parent // in order of rank
	origins    []*Parent // those that are origins
	linked     []*Parent // those with a link
	byLink     map[hop.LinkID]*Parent
	trunkSince mono.Time // zero on branches and edges
	zoneTrunks int
	arbiter    bool // it would be a trunk however few the streams
	choice     choice
	help       help
	repairs    repairs
}

// New returns the parents of a node that knows of none yet.
func New(self topology.Peer, owner Owner, port *hop.Port, feeds *feed.Set, random *rand.Rand, log *slog.Logger) *Parents {
	return &Parents{StreamsPerTrunk: topology.StreamsPerTrunk, self: self, owner: owner, port: port, feeds: feeds, random: random, log: log, byLink: map[hop.LinkID]*Parent{}}
}

// Origins returns the known origins. The caller must not change the slice.
func (u *Parents) Origins() []*Parent { return u.origins }

// Linked returns the parents that have a link. The caller must not change the slice.
func (u *Parents) Linked() []*Parent { return u.linked }

// SetPeers takes the fleet's origins and relays. Those that are no longer listed stay known for a while, so that media never depends on gossip.
func (u *Parents) SetPeers(now mono.Time, peers []topology.Peer) {
	for _, peer := range peers {
		if topology.MayFeed(peer, u.self) {
			u.remember(now, peer)
		}
	}
	u.all = slices.DeleteFunc(u.all, func(p *Parent) bool {
		p.Unlisted = p.listedAt != now
		p.Absent = p.Absent || p.Unlisted
		moved := p.Unlisted && slices.ContainsFunc(peers, func(peer topology.Peer) bool { return peer.Name == p.Name && peer.Tier == p.Tier })
		if moved && p.Link != nil && !p.Link.alive(now) {
			u.hangUp(now, p)
		}
		return p.Link == nil && (moved || now.Sub(max(p.listedAt, p.heardAt)) > forgetAfter)
	})
	var trunks map[string]bool
	if u.self.Tier == topology.Relay {
		u.zoneTrunks = topology.TrunksPerZone(u.zoneTrunks, float64(u.feeds.Directory.Len())/float64(u.StreamsPerTrunk))
		trunks, u.arbiter = topology.Trunks(u.self, peers, u.zoneTrunks), topology.Trunks(u.self, peers, topology.Redundancy)[u.self.ID()]
		hold.While(&u.trunkSince, trunks[u.self.ID()], now)
	}
	for _, p := range u.all {
		p.rank = topology.Rank(u.self, p.Peer, trunks)
	}
	slices.SortFunc(u.all, func(a, b *Parent) int { return cmp.Compare(a.rank, b.rank) })
	u.origins = slices.DeleteFunc(slices.Clone(u.all), (*Parent).isRelay)
}

func (p *Parent) isRelay() bool { return p.Tier == topology.Relay }

// remember takes a parent's description. If its address has changed, a link that works is left as it is.
func (u *Parents) remember(now mono.Time, peer topology.Peer) {
	i := slices.IndexFunc(u.all, func(p *Parent) bool { return p.ID() == peer.ID() && p.Tier == peer.Tier })
	if i < 0 {
		i, u.all, u.choice.due = len(u.all), append(u.all, &Parent{KnownAt: now}), true
	}
	p := u.all[i]
	if p.Addr != peer.Addr {
		if p.Link != nil && !p.Link.alive(now) {
			u.hangUp(now, p)
		}
		p.dialAt, p.window, u.choice.due = now, repairWindow{}, true
	}
	if p.Absent && !peer.Absent {
		p.KnownAt, p.dialAt = now, now
	}
	p.Peer, p.listedAt = peer, now
}

// Connected says that a link's handshake is done. It reports whether the link leads to a parent.
func (u *Parents) Connected(now mono.Time, id hop.LinkID) bool {
	p := u.byLink[id]
	if p != nil {
		p.Link.connectedAt = now
		u.report(now, p, false)
	}
	return p != nil
}

// Receive takes a message, and reports whether its link leads to a parent.
func (u *Parents) Receive(now mono.Time, id hop.LinkID, message wire.Message) bool {
	p := u.byLink[id]
	if p == nil {
		return false
	}
	switch message := message.(type) {
	case *wire.Chunk:
		u.takeChunk(now, p.Link, message)
	case *wire.Symbol:
		if u.takeSymbol(now, p.Link, message) != nil {
			u.port.Counters.Malformed++
		}
	case *wire.Beat:
		u.feeds.Directory.Apply(&p.Link.directory, message.Changes)
		if sentAt, fresh := p.Link.takeBeat(now, message); fresh {
			p.heardAt, p.failed, u.choice.due = now, false, true
			u.owner.TakeBeat(now, sentAt, p.Peer, message)
		}
	case *wire.Goodbye:
		u.takeGoodbye(now, p, message.Refusal)
	default:
		u.port.Counters.Malformed++
	}
	return true
}

// takeChunk counts a chunk that has come on a link, and stores it.
func (u *Parents) takeChunk(now mono.Time, l *Link, chunk *wire.Chunk) {
	l.chunkAt = now
	if l.received++; u.storeChunk(now, l, chunk) {
		l.pace.answered++
		l.window.answer(l.queue)
	} else {
		u.repairs.live.count(now)
		l.window.carried.count(now)
	}
}

// storeChunk passes a chunk to its feed, and reports whether the parent had offered it before. One that comes on a silent link
// is dropped, since it may have waited in the socket through a long pause. If it is still of use, it will be asked for again.
func (u *Parents) storeChunk(now mono.Time, l *Link, chunk *wire.Chunk) (offered bool) {
	f := u.feeds.ByID(chunk.Publication)
	if !f.Live() || f.Bare() || now.Sub(l.aliveAt) > hop.LinkTimeout {
		return false
	}
	if held := l.offers[f.ID]; held != nil {
		offered = chunk.Seq < held.End
		held.End = max(held.End, chunk.Seq+1)
	}
	if u.feeds.TakeChunk(now, f, chunk) {
		u.port.Counters.ChunksReceived++
	}
	return offered
}

func (u *Parents) takeGoodbye(now mono.Time, p *Parent, refusal string) {
	u.lose(now, p)
	if u.choice.due = true; refusal == "" {
		return
	}
	if p.dialAt = now.Add(u.jitter(refusedWait)); p.refusal != refusal {
		p.refusal = refusal
		u.log.Warn("a parent refused this node", "parent", p.Name, "reason", refusal)
	}
}

// SendReports reports to every parent once a round, and at once to those that must hear something.
func (u *Parents) SendReports(now mono.Time, round bool) {
	keyframeNews, demandNews := u.feeds.TakeKeyframeNews(), u.feeds.TakeDemandNews()
	for _, p := range u.linked {
		l := p.Link
		news := l.answeredAt != 0 && (l.active != l.saidActive || demandNews || l.directory.Version()-l.saidDirectory >= directory.ChangesPerBeat || l.active && keyframeNews || !p.isRelay() && u.feeds.Catalog.NewsForOrigins)
		if l.connectedAt != 0 && l.reports.Due(now, round, news) {
			u.report(now, p, !round && l.reportedAt != 0 && u.feeds.Selective() && len(u.feeds.All()) >= hop.ManyStreams)
		}
	}
	if u.feeds.Catalog.NewsForOrigins = false; round {
		u.feeds.Catalog.NextRound()
	}
}

// report sends a parent a report, or a Hello if it has yet to answer one.
func (u *Parents) report(now mono.Time, p *Parent, brief bool) {
	l, self := p.Link, u.self
	if l.answeredAt == 0 {
		demand := u.feeds.Demand()
		demand.Resumes = u.resumes(now, p)
		u.port.Write(l.id, &wire.Hello{
			Name: self.Name, Zone: self.Zone, Tier: uint8(self.Tier), Clock: now, Unfed: !u.owner.Ready(now),
			Twin: p.Name == self.Name && p.ID() != self.ID(), Parent: p.Name, ParentTier: uint8(p.Tier), Demand: demand,
		})
		return
	}
	report := wire.Report{Brief: brief, Clock: now, RTT: l.rtt, Active: l.active, Deaf: !l.alive(now), Trunk: u.trunkSince != 0, Arbiter: u.arbiter, Received: l.received, Lost: l.lost}
	report.OwnOnly = !brief && !p.isRelay() && u.feeds.Selective() && l.sparing.NextRound(l.id, len(u.feeds.Wanted()))
	u.owner.FillReport(now, p, &report)
	switch {
	case brief:
		report.Demand = u.feeds.DemandSince(l.reportedAt)
	case report.OwnOnly:
		report.Demand, l.reportedAt = u.feeds.DemandAt(now, p.Name), now
	default:
		report.Demand, l.reportedAt = u.feeds.Demand(), now
	}
	report.Resumes = u.resumes(now, p)
	report.Selective, report.Directory, report.Late = u.feeds.Selective(), l.directory.Version(), u.port.Lateness.InRoundTrip()
	report.Dropping, report.SaveFor = u.port.Lateness.Blinds(now), max(u.feeds.SavedUntil().Sub(now), 0)
	l.saidActive, l.saidDirectory = report.Active, report.Directory
	l.reports.Sent(now, max(len(u.feeds.All()), len(report.Wants)))
	for _, f := range u.feeds.All() {
		for layer := media.TrackID(0); layer < media.VideoTracks && l.active && !f.Bare(); layer++ {
			if request, stands := f.KeyframeRequest(now, layer); stands && l.holding(f) != nil {
				report.KeyframeRequests = append(report.KeyframeRequests, request)
			}
		}
	}
	u.port.Write(l.id, &report)
}

// resumes tells a relay where this node's children have got to in the publications that it may have to fetch. A new one is told of the node's own too.
func (u *Parents) resumes(now mono.Time, p *Parent) []wire.Resume {
	if !p.isRelay() {
		return nil
	}
	list := u.feeds.Resumes()
	if now.Sub(p.Link.connectedAt) > feed.StaleAfter {
		return list
	}
	for _, f := range u.feeds.All() {
		if f.Live() && !f.Bare() && p.Link.holding(f) == nil {
			list = append(list, wire.Resume{Publication: f.ID, Next: f.Next()})
		}
	}
	return list
}

// Close says goodbye to every parent.
func (u *Parents) Close(now mono.Time) {
	for _, p := range u.all {
		u.hangUp(now, p)
	}
}

// Stats describes the links.
func (u *Parents) Stats(now mono.Time) (stats []hop.Stats) {
	for _, p := range u.linked {
		l := p.Link
		stats = append(stats, hop.Stats{Name: p.Name, State: hop.State(l.answeredAt != 0, l.alive(now), l.active && !l.full), RTT: l.rtt, Repairs: l.repairs})
	}
	return stats
}

// dial opens a link to p unless it has one or must wait, and reports whether it has one now.
func (u *Parents) dial(now mono.Time, p *Parent) bool {
	if p.Link == nil && now >= p.dialAt {
		p.Link = &Link{id: u.port.Dial(p.Peer), openedAt: now, window: &p.window, offers: map[wire.PublicationID]*offer{}, reached: map[string]mono.Time{}}
		u.linked, u.byLink[p.Link.id] = append(u.linked, p), p
	}
	return p.Link != nil
}

// hangUp closes p's link, if it has one.
func (u *Parents) hangUp(now mono.Time, p *Parent) {
	if p.Link == nil {
		return
	}
	if p.Link.connectedAt != 0 {
		u.port.Write(p.Link.id, &wire.Goodbye{})
	}
	u.port.Close(p.Link.id)
	u.feeds.Directory.Close(now, &p.Link.directory)
	delete(u.byLink, p.Link.id)
	u.linked = slices.DeleteFunc(u.linked, func(other *Parent) bool { return other == p })
	p.Link, p.fitSince, p.dialAt = nil, 0, now
}

// lose closes a link that has failed, and delays the next dial.
func (u *Parents) lose(now mono.Time, p *Parent) {
	u.hangUp(now, p)
	p.dialAt, p.failed = now.Add(u.jitter(redialWait)), true
}

// jitter returns between half of d and all of it, so that a fleet does not act in step.
func (u *Parents) jitter(d time.Duration) time.Duration {
	return d/2 + time.Duration(u.random.Int64N(int64(d/2)))
}
