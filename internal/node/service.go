package node

import (
	"cmp"
	"slices"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade"
	"spillway.example/spillway/internal/control/frontdoor"
	"spillway.example/spillway/internal/control/placement"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

// hints returns the tree's sample of edges, and this node's own load if it is one.
func (n *Node) hints() []placement.Candidate {
	sample := n.loads().Edges()
	candidates := make([]placement.Candidate, 0, len(sample)+1)
	if n.edge != nil {
		candidates = append(candidates, placement.Candidate{Name: n.plan.Name, Own: true, Near: true, Load: new(n.edge.Load()), At: mono.Now()})
	}
	for i, edge := range sample {
		if edge.Name != n.plan.Name {
			candidates = append(candidates, placement.Candidate{Name: edge.Name, Near: edge.Zone == n.plan.Zone, Load: &sample[i].Load, At: edge.At})
		}
	}
	return candidates
}

// unaccounted reports whether an edge might be serving although the tree does not tell of it. While this node
// is fed none is, since all that could serve hang from the same origins. Nor is one that was gone before then.
func (n *Node) unaccounted(edge string) bool {
	tree := n.loads()
	if tree.Ready() && len(tree.Edges()) > 0 {
		return false
	}
	lostAt, lost := n.fleet.LostAt(edge)
	return !lost || lostAt > tree.FedAt()
}

// audioOnly returns those of some live streams whose senders have offered no video.
func (n *Node) audioOnly(streams []media.StreamID) (found []media.StreamID) {
	for _, id := range streams {
		if p := n.edge.Live(id); p != nil && p.SoundOnly() && !p.AwaitsPicture() {
			found = append(found, id)
		}
	}
	return found
}

// liveStreams lists the streams that an offer would be granted. Those with sound come first, as the likeliest main pictures, and sound alone last.
func (n *Node) liveStreams() ([]media.StreamID, error) {
	if !n.lowest().Ready() {
		return nil, signal.Refuse(signal.Unfed, "the edge reaches no origin")
	}
	var loud, mute, unseen []media.StreamID
	for _, stream := range slices.SortedFunc(slices.Values(n.lowest().Streams()), byStreamName) {
		switch publication := n.edge.Live(stream.ID); {
		case publication == nil || n.lowest().Beyond(stream.ID):
		case publication.SoundOnly():
			unseen = append(unseen, stream.ID)
		case publication.Audio().Rate() > 0:
			loud = append(loud, stream.ID)
		default:
			mute = append(mute, stream.ID)
		}
	}
	return slices.Concat(loud, mute, unseen), nil
}

func (n *Node) minBitrate(id media.StreamID) int {
	if publication := n.edge.Live(id); publication != nil {
		if layers := publication.Layers(); len(layers) > 0 {
			return layers[0].Rate()
		}
	}
	return 0
}

func byStreamName(a, b cascade.StreamStats) int { return cmp.Compare(a.ID.Stream, b.ID.Stream) }

func (n *Node) session(id string) (frontdoor.Session, bool) {
	if n.endpoint == nil {
		return nil, false
	}
	session := n.endpoint.Session(id)
	return session, session != nil
}

func (n *Node) service() frontdoor.SessionService {
	service := frontdoor.SessionService{Draining: n.drain.begun.Load, Session: n.session, Holders: n.holders, Credits: &n.joins.Credits}
	if n.edge != nil {
		service.Edge, service.Streams, service.MinBitrate = knowingEdge{n.edge, n}, n.listing, n.minBitrate
	}
	if n.origin != nil {
		service.Origin = n.origin
	}
	return service
}
