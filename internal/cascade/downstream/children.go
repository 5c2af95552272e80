// Package downstream is the side of an origin or a relay that faces its children.
//
// A parent keeps almost nothing for each child. It pushes new chunks, says in every beat what its logs hold, and answers
// requests. Repairing a loss, resuming at another parent and seeding a cold node are then all the same thing: the child asks
// for what it lacks. admission.go decides which children to take, and uplink.go how many the parent's own link can feed.
package downstream

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/directory"
	"spillway.example/spillway/internal/cascade/feed"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/loads"
	"spillway.example/spillway/internal/cascade/topology"
	"spillway.example/spillway/internal/cascade/wire"
)

const (
	// childSilence is how long a child may go unheard and still count as in touch. One report may be lost.
	childSilence = 250 * time.Millisecond
	// childTimeout is the silence after which a child is dropped. It will have dialled again by then.
	childTimeout = hop.LinkTimeout + hop.ReportTimeout
)

// Owner is what Children needs from the rest of its node.
type Owner interface {
	// TakeReport takes the contents of a child's report.
	TakeReport(now, sentAt mono.Time, from topology.Peer, report *wire.Report)
	// ChildLeft says that a child which was in touch has said goodbye, or is drained.
	ChildLeft()
	// FillBeat adds what is the same for every child, apart from the offers.
	FillBeat(now mono.Time, beat *wire.Beat)
}

// child is a parent's side of one link.
type child struct {
	link        hop.LinkID
	connectedAt mono.Time
	greeted     bool // its Hello has been accepted
	name        string
	zone        string
	tier        topology.Tier
	own         bool      // it is in this process
	unfedAt     mono.Time // until it is greeted: when it connected, or last said that it is unfed

	// What its latest report said.
	heardAt   mono.Time
	clock     mono.Time // its own
	rtt       time.Duration
	trunk     bool
	arbiter   bool
	score     int  // as in wire.Report.Streams
	active    bool // it asks to be fed
	uncounted bool // as in wire.Report
	drained   bool
	deaf      bool // it no longer hears this node
	scope     wire.Scope
	recorder  recorder
	wants     subscriptions
	directory int64 // the version that it has

	full       bool      // the uplink has no seat for it
	unseatedAt mono.Time // when it was last not fed
	flow       flow
	protection protection
	beatDue    bool
	briefed    bool // it has been sent a beat
	offersDue  bool // there has been news since it was last sent every offer
	pacer      hop.Pacer
	sparing    hop.Sparing
	repairs    uint64
	request    *wire.Request // its latest
	requestAt  mono.Time
}

// fed reports whether the child is sent new chunks.
func (c *child) fed() bool { return c.active && !c.full }

// inTouch reports whether the child and its parent hear each other.
func (c *child) inTouch(now mono.Time) bool {
	return c.greeted && !c.deaf && !c.drained && now.Sub(c.heardAt) < childSilence
}

// repeats reports whether a request is only a copy of the last, and notes it if not.
func (c *child) repeats(now mono.Time, request *wire.Request) bool {
	if now.Sub(c.requestAt) < hop.ReorderWait && request.Publication == c.request.Publication && slices.Equal(request.Ranges, c.request.Ranges) {
		return true
	}
	c.request, c.requestAt = request, now
	return false
}

// Children is all the children of one node.
type Children struct {
	self     topology.Peer
	owner    Owner
	port     *hop.Port
	feeds    *feed.Set
	edges    *loads.Table
	log      *slog.Logger
	warnings rate.Sometimes // paces the log, and nothing else

	all    []*child // in order of precedence, which is the order of sending
	byLink map[hop.LinkID]*child
	strays strayQueue
	uplink uplink
	work   work

	originZones  map[string]string // by name
	drafted      topology.Tier     // at an origin that lacks arbiters: the lowest tier that must arbitrate
	relayHeardAt mono.Time
	announced    int64     // the directory's version at the last call of Send
	roundAt      mono.Time // when the latest round began

	offers, someOffers []wire.Offer // reused
}

// New returns the children of a node that has none yet.
func New(self topology.Peer, owner Owner, port *hop.Port, feeds *feed.Set, edges *loads.Table, log *slog.Logger) *Children {
	return &Children{
		self: self, owner: owner, port: port, feeds: feeds, edges: edges, log: log,
		warnings: rate.Sometimes{First: 8, Interval: 10 * time.Second}, byLink: map[hop.LinkID]*child{},
	}
}

// Accept takes a link that a child has dialled.
func (d *Children) Accept(now mono.Time, link hop.LinkID) {
	c := &child{link: link, connectedAt: now, heardAt: now, unfedAt: now, flow: flow{leastRTT: hop.MaxRTT}}
	d.all, d.byLink[link] = append(d.all, c), c
}

// Close says goodbye to every child.
func (d *Children) Close() {
	for len(d.all) > 0 {
		d.dismiss(d.all[0], "")
	}
}

func (d *Children) dismiss(c *child, refusal string) {
	d.port.Write(c.link, &wire.Goodbye{Refusal: refusal})
	d.port.Close(c.link)
	d.unlist(c)
	delete(d.byLink, c.link)
}

func (d *Children) unlist(c *child) {
	d.all = slices.DeleteFunc(d.all, func(other *child) bool { return other == c })
}

// Receive takes a message, if its link leads to a child.
func (d *Children) Receive(now mono.Time, link hop.LinkID, message wire.Message) {
	c := d.byLink[link]
	if c == nil {
		return
	}
	switch message := message.(type) {
	case *wire.Hello:
		d.takeHello(now, c, message)
	case *wire.Report:
		d.takeReport(now, c, message)
	case *wire.Request:
		d.takeRequest(now, c, message)
	case *wire.Goodbye:
		if c.inTouch(now) {
			d.owner.ChildLeft()
		}
		d.dismiss(c, "")
	default:
		d.port.Counters.Malformed++
	}
}

func (d *Children) takeReport(now mono.Time, c *child, report *wire.Report) {
	if !c.greeted || report.Clock < c.clock {
		return
	}
	if report.Drained && c.inTouch(now) {
		d.owner.ChildLeft()
	}
	c.heardAt, c.clock, c.rtt = now, report.Clock, report.RTT
	if c.tier == topology.Relay {
		d.relayHeardAt = now
	}
	c.beatDue = c.beatDue || c.deaf && !report.Deaf && !c.briefed
	c.trunk, c.drained, c.deaf, c.score = report.Trunk, report.Drained, report.Deaf, report.Streams
	c.uncounted = report.Uncounted
	c.flow.sample(now, report, &d.port.Lateness)
	d.reviewProtection(c, report)
	d.takeDemand(now, c, report.Demand)
	c.beatDue = c.beatDue || report.Directory-c.directory >= directory.ChangesPerBeat
	c.arbiter, c.directory = report.Arbiter && report.Fed, report.Directory
	if report.Active != c.active {
		c.active, c.beatDue = report.Active, c.beatDue || report.Active
		d.seatLast(c)
	}
	sentAt := now.Add(-c.rtt / 2)
	for i := range report.Heard {
		d.feeds.Catalog.Hear(now, sentAt, &report.Heard[i])
	}
	from := topology.Peer{Name: c.name, Zone: c.zone, Tier: c.tier}
	d.owner.TakeReport(now, sentAt, from, report)
	if report.SaveFor > 0 {
		d.feeds.SaveRequests(sentAt.Add(report.SaveFor))
	}
	for _, request := range report.KeyframeRequests {
		d.port.Counters.KeyframeRequests++
		d.feeds.TakeKeyframeRequest(now, request)
	}
	d.edges.TakeReport(sentAt, from, report)
}

// takeRequest answers from the log. A request never goes further up: what is not here yet is being fetched anyway, and will be pushed.
// A parent with a backlog answers none, since the child would ask again before the answer had left.
func (d *Children) takeRequest(now mono.Time, c *child, request *wire.Request) {
	f := d.feeds.ByID(request.Publication)
	if f == nil || !c.greeted || c.full || d.work.backlogged >= overflowRounds || c.repeats(now, request) {
		return
	}
	cost, burst, credit := d.repairTerms(now, c)
	spentTo := &d.uplink.repairsSpentTo
	*spentTo = max(*spentTo, now.Add(-burst))
	var chunks [][]byte
	for _, r := range request.Ranges {
		for _, entry := range f.Between(r.From, r.To) {
			if *spentTo >= now.Add(credit) {
				break
			}
			*spentTo, chunks = spentTo.Add(cost), append(chunks, entry.Encoded)
		}
	}
	d.port.Counters.RepairsSent += uint64(len(chunks))
	c.repairs += uint64(len(chunks))
	d.sendChunks(c, chunks)
}

// WidestScope returns the most that any child wants of the streams that it does not name.
func (d *Children) WidestScope() (scope wire.Scope) {
	for _, c := range d.all {
		scope = max(scope, c.scope)
	}
	return scope
}

func (d *Children) count(passes func(*child) bool) (n int) {
	for _, c := range d.all {
		if passes(c) {
			n++
		}
	}
	return n
}

// InTouch returns how many children in other processes are in touch, and whether there is one in this process.
func (d *Children) InTouch(now mono.Time) (others int, hasOwn bool) {
	return d.count(func(c *child) bool { return c.inTouch(now) && !c.own }), d.count(func(c *child) bool { return c.own }) > 0
}

// AnyServes reports whether one of the fed children has at least this score, as in wire.Report.Streams.
func (d *Children) AnyServes(now mono.Time, score int) bool {
	return slices.ContainsFunc(d.all, func(c *child) bool { return c.fed() && c.inTouch(now) && c.score >= score })
}

// SetOrigins takes the fleet's origins, among its other nodes.
func (d *Children) SetOrigins(peers []topology.Peer) {
	d.originZones = map[string]string{}
	for _, peer := range peers {
		if peer.Tier == topology.Origin {
			d.originZones[peer.Name] = peer.Zone
		}
	}
}

// RoundTrips returns the shortest and the longest round trip to a child that is in touch, and may be the first to pass word
// between this origin and the named one, or any if that is unknown. If the zones of both have a child, word need not go through any other zone.
func (d *Children) RoundTrips(now mono.Time, origin string) (nearest, farthest time.Duration) {
	zones := []string{d.self.Zone}
	if zone, listed := d.originZones[origin]; listed {
		zones = append(zones, zone)
	} else if origin != d.self.Name {
		zones = slices.AppendSeq(zones, maps.Values(d.originZones))
	}
	anyZone := slices.ContainsFunc(zones, func(zone string) bool {
		return !slices.ContainsFunc(d.all, func(c *child) bool { return c.zone == zone && c.inTouch(now) })
	})
	nearest = hop.MaxRTT
	for _, c := range d.all {
		if c.inTouch(now) && (anyZone || slices.Contains(zones, c.zone)) {
			nearest, farthest = min(nearest, c.rtt), max(farthest, c.rtt)
		}
	}
	return nearest, farthest
}

// SilentZone reports whether another origin's zone is not this one's, and all the children there have fallen silent. It returns the round trip that they had.
func (d *Children) SilentZone(now mono.Time, origin string) (roundTrip time.Duration, silent bool) {
	zone, listed := d.originZones[origin]
	if !listed || zone == d.self.Zone {
		return 0, false
	}
	for _, c := range d.all {
		if c.zone != zone {
			continue
		}
		if now.Sub(c.heardAt) < hop.RoundInterval+hop.BeatInterval {
			return 0, false
		}
		roundTrip, silent = max(roundTrip, c.rtt), true
	}
	return roundTrip, silent
}

// HasLongTerms reports whether an edge in an origin's zone has lately had pacts with the long term.
func (d *Children) HasLongTerms(now mono.Time, origin string) bool {
	return d.edges.AnyLongTerms(now, d.originZones[origin])
}

// Stats describes the links.
func (d *Children) Stats(now mono.Time) (stats []hop.Stats) {
	for _, c := range d.all {
		state := hop.State(c.greeted, now.Sub(c.heardAt) < hop.ReportTimeout, c.fed() && !c.drained)
		stats = append(stats, hop.Stats{Name: c.name, State: state, RTT: c.rtt, Repairs: c.repairs})
	}
	return stats
}
