package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/health"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/frontdoor"
	"spillway.example/spillway/internal/control/peers"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/ops/status"
	"spillway.example/spillway/internal/rtc/bulletin"
)

const (
	// dialledWithin is how soon a fleet's relays and edges dial an origin that has restarted: a link's timeout
	// and a handshake. A front door waits for longer, so an offer may be held until then.
	dialledWithin   = 2 * time.Second
	heldRequestPoll = 100 * time.Millisecond
)

// knowingEdge is an edge that calls a stream not live only if its node would know of it.
type knowingEdge struct {
	*edge.Edge
	node *Node
}

func (e knowingEdge) Watch(request signal.WatchRequest) (signal.Grant, error) {
	id := func(stream string) media.StreamID {
		return media.StreamID{Broadcast: request.Broadcast, Stream: stream}
	}
	missing := func(wanted signal.Subscription) bool { return e.Publication(id(wanted.Stream)) == nil }
	e.node.awaitFleet(func() bool { return slices.ContainsFunc(request.Streams, missing) })
	// Even if it is full, which would keep the viewer from every door; and though it may still have a last picture.
	here := func(wanted signal.Subscription) bool { return !e.node.lowest().Beyond(id(wanted.Stream)) }
	if !slices.ContainsFunc(request.Streams, here) && e.node.state() == status.Ready {
		return signal.Grant{}, health.ErrSplit
	}
	// An edge that is about to refuse a crowd must not fetch all that the crowd asks for.
	if !slices.ContainsFunc(request.Streams, missing) || request.Replaces != "" || e.MayHaveRoom(request.Moved) {
		streams := make([]media.StreamID, len(request.Streams))
		for i, wanted := range request.Streams {
			streams[i] = id(wanted.Stream)
		}
		e.node.lowest().Fetch(streams, func(stream media.StreamID) bool { return e.Live(stream) != nil })
		awaitFirstFrame(e, streams)
		if err := e.checkFetched(streams); err != nil && !request.Partial {
			return signal.Grant{}, err
		}
	}
	grant, err := e.Edge.Watch(request)
	if err == nil {
		e.ListBackups(&grant)
	}
	if err != nil && signal.AsRefusal(err).Reason == signal.NotLive {
		for _, wanted := range request.Streams {
			if doubted := e.node.doubt(id(wanted.Stream)); doubted != nil {
				return grant, doubted
			}
		}
	}
	grant.NotLive = slices.DeleteFunc(grant.NotLive, func(stream string) bool { return e.node.doubt(id(stream)) != nil })
	return grant, err
}

// checkFetched refuses a viewer if some of its streams have come, and one that other nodes have has not.
func (e knowingEdge) checkFetched(streams []media.StreamID) error {
	missing := slices.DeleteFunc(slices.Clone(streams), func(id media.StreamID) bool { return e.Publication(id) != nil })
	if len(missing) == len(streams) {
		return nil
	}
	for _, id := range missing {
		if e.node.state() == status.Ready && e.node.lowest().ServedElsewhere(id) {
			refusal := signal.Refuse(signal.Unavailable, "%s is live, but does not reach this edge", id.Stream)
			refusal.Partial = true
			return refusal
		}
	}
	return nil
}

// listing lists the live streams, and says whether the edge would know of all.
func (n *Node) listing(broadcasts []string) (frontdoor.Listing, error) {
	n.awaitFleet(func() bool { return len(n.lowest().Streams()) == 0 })
	return n.listNow(broadcasts)
}

// bulletins is the edge's edge.Lister.
func (n *Node) bulletins(broadcasts []string) func(media.StreamID) bulletin.List {
	listing, err := n.listNow(broadcasts)
	if err != nil {
		return nil
	}
	return listing.Bulletin
}

func (n *Node) listNow(broadcasts []string) (frontdoor.Listing, error) {
	partial := n.lowest().MayMissStreams() // before the list, which may be newer
	streams, audioOnly, err := n.liveStreams(broadcasts...)
	if err != nil {
		return frontdoor.Listing{}, err
	}
	return frontdoor.Listing{Streams: streams, AudioOnly: audioOnly, Partial: partial || n.doubt(media.StreamID{}) != nil, Draining: n.drain.begun.Load()}, nil
}

// awaitFleet holds a request for something that is missing, while it is too soon for an origin that knows of no fleet to take itself for the whole of it.
func (n *Node) awaitFleet(missing func() bool) {
	for n.origin != nil && mono.Now().Sub(n.startedAt) < dialledWithin && n.fleet.Alone() && !n.dialled() && missing() {
		time.Sleep(heldRequestPoll)
	}
}

// unjoined reports whether there may be a fleet of which gossip does not tell.
func (n *Node) unjoined() bool {
	if !n.fleet.AccountsForMajority() {
		return true
	}
	if n.fleet.Alone() {
		return len(n.trees) == 0 || n.dialled()
	}
	return !n.fleet.Joined()
}

// mayLackMembers reports whether nodes may be running that are not in the member list, even as absent.
func (n *Node) mayLackMembers() bool {
	_, hidden := n.fleet.HiddenOrigin()
	return hidden || n.unjoined()
}

// strangers implements peers.Peers.Strangers. A node that has no voter to name for its doubt names itself.
func (n *Node) strangers(ctx context.Context) peers.Strangers {
	strangers := n.revocations.Strangers(ctx)
	if name, hidden := n.fleet.HiddenOrigin(); hidden {
		strangers.Enrolled = append(strangers.Enrolled, fleet.Member{Name: name, Roles: []fleet.Role{fleet.Origin}})
	}
	if !n.unjoined() {
		return strangers
	}
	for _, voter := range n.fleet.VotersOrStandIns() {
		if !voter.Alive {
			strangers.Witnesses = append(strangers.Witnesses, cmp.Or(voter.Name, voter.Address))
		}
	}
	if len(strangers.Witnesses) == 0 {
		strangers.Witnesses = []string{n.plan.Name}
	}
	return strangers
}

// dialled reports whether a node in another process has linked to this one.
func (n *Node) dialled() bool {
	own := len(n.trees) - 1
	children := n.trees[0].Stats().Children
	return len(children) > own || slices.ContainsFunc(children, func(c hop.Stats) bool { return c.Name != "" && c.Name != n.plan.Name })
}

// doubt returns a *signal.Refusal if the stream may be live though the edge has nothing of it, and otherwise nil.
// Offers, lists, posts and webhooks all rest on it. The zero StreamID stands for any stream that the edge does not list.
func (n *Node) doubt(id media.StreamID) error {
	if n.unjoined() {
		return health.Unjoined(id)
	}
	if name, hidden := n.fleet.HiddenOrigin(); hidden {
		return signal.Refuse(signal.Unavailable, "the edge has never had word from origin %s, which may have %s", name, id.Stream)
	}
	if view := n.fleet.View(); view != n.listed.Load() {
		n.lowest().ListParents()
		n.listed.Store(view)
	}
	return n.lowest().Doubt(id)
}
