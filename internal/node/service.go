package node

import (
	"cmp"
	"slices"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/frontdoor"
	"spillway.example/spillway/internal/control/placement"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/media"
)

// hints returns the tree's sample of edges, and this node's own load if it is one.
func (n *Node) hints() []placement.Candidate {
	sample := n.survey.Loads().Edges()
	candidates := make([]placement.Candidate, 0, len(sample)+1)
	if n.edge != nil {
		load := n.edge.Load()
		load.Left = n.edge.Left()
		candidates = append(candidates, placement.Candidate{Name: n.plan.Name, Own: true, Near: true, Load: &load, At: mono.Now()})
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
	tree := n.survey.Loads()
	if tree.Ready() && len(tree.Edges()) > 0 {
		return false
	}
	lostAt, lost := n.fleet.LostAt(edge)
	return !lost || lostAt > tree.FedAt()
}

// liveStreams lists the streams that are on air or between two senders, and those of them whose senders have offered no video.
// Streams with audio and video come first, as the likeliest main pictures, and audio alone last. If broadcasts are named, it lists only theirs.
func (n *Node) liveStreams(broadcasts ...string) (streams, audioOnly []media.StreamID, err error) {
	if !n.lowest().Ready() {
		return nil, nil, signal.Refuse(signal.Unfed, "the edge reaches no origin")
	}
	broadcasts = slices.Sorted(slices.Values(broadcasts))
	var withAudio, withoutAudio, withoutVideo []media.StreamID
	add := func(id media.StreamID, hasAudio, hasVideo, offersVideo bool) {
		switch _, named := slices.BinarySearch(broadcasts, id.Broadcast); {
		case len(broadcasts) > 0 && !named, n.lowest().Beyond(id):
		case !hasVideo:
			if withoutVideo = append(withoutVideo, id); !offersVideo {
				audioOnly = append(audioOnly, id)
			}
		case hasAudio:
			withAudio = append(withAudio, id)
		default:
			withoutAudio = append(withoutAudio, id)
		}
	}
	carried := map[media.StreamID]bool{}
	for _, stream := range n.lowest().Streams() {
		if p := n.edge.Live(stream.ID); p != nil {
			carried[stream.ID] = true
			add(stream.ID, p.Audio().Rate() > 0, !p.SoundOnly(), p.AwaitsPicture())
		}
	}
	for _, listing := range n.lowest().Directory() {
		if !carried[listing.Stream] {
			add(listing.Stream, listing.HasAudio, !listing.NoVideo, !listing.AudioOnly)
		}
	}
	for _, group := range [][]media.StreamID{withAudio, withoutAudio, withoutVideo} {
		slices.SortFunc(group, func(a, b media.StreamID) int { return cmp.Compare(a.Stream, b.Stream) })
		streams = append(streams, group...)
	}
	return streams, audioOnly, nil
}

func (n *Node) minBitrate(id media.StreamID) int {
	if publication := n.edge.Live(id); publication != nil {
		if layers := publication.Layers(); len(layers) > 0 {
			return layers[0].Rate()
		}
	}
	return 0
}

func (n *Node) session(id string) (frontdoor.Session, bool) {
	if n.endpoint == nil {
		return nil, false
	}
	session := n.endpoint.Session(id)
	return session, session != nil
}

func (n *Node) service() frontdoor.SessionService {
	service := frontdoor.SessionService{Name: n.plan.Name, Draining: n.drain.begun.Load, Session: n.session, Holders: n.holders, Credits: &n.joins.Credits}
	if n.edge != nil {
		service.Edge, service.Streams, service.MinBitrate = knowingEdge{n.edge, n}, n.listing, n.minBitrate
	}
	if n.origin != nil {
		service.Origin = n.origin
	}
	return service
}
