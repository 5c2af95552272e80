package tree

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/media"
	"spillway.example/spillway/internal/media/repair"
)

// Requests lapse, or one for a layer that has stopped would draw keyframes from the others for ever.
const (
	// viewerRequestLife outlasts two windows of the origin's gate, so that one lost request is survived.
	viewerRequestLife = 5 * time.Second
	// passedRequestLife is for requests that are renewed while they stand: it outlasts a few lost reports.
	passedRequestLife = 500 * time.Millisecond
)

// keyframeRequests merges all requests for a publication's keyframes into one flag per layer.
type keyframeRequests [media.MaxLayers]struct {
	keyEnd repair.Seq // one past the layer's latest keyframe
	from   repair.Seq // a keyframe is wanted that ends after this
	until  mono.Time
}

func (r *keyframeRequests) keyframe(layer media.TrackID, end repair.Seq) { r[layer].keyEnd = end }

func (r *keyframeRequests) stands(now mono.Time, layer media.TrackID) bool {
	return r[layer].keyEnd <= r[layer].from && now < r[layer].until
}

// mergeKeyframeRequest merges one request, unless a keyframe that answers it is already on its way down.
func (n *Node) mergeKeyframeRequest(now mono.Time, f *feed, layer media.TrackID, from repair.Seq, life time.Duration) {
	r := &f.keyframeRequests[layer]
	if r.keyEnd > from {
		return
	}
	if !f.keyframeRequests.stands(now, layer) {
		r.until, n.reportDue = now, true
	}
	r.from, r.until = max(r.from, from), max(r.until, now.Add(life))
}

// RequestKeyframe asks for a new keyframe of a layer, on behalf of an edge's viewers.
func (n *Node) RequestKeyframe(now mono.Time, stream media.StreamID, layer media.TrackID) {
	n.counters.KeyframeRequests++
	if r := n.memory.byStream[stream]; r != nil && r.feed != nil && layer < media.MaxLayers {
		n.mergeKeyframeRequest(now, r.feed, layer, r.feed.next, viewerRequestLife)
	}
}

// standingKeyframeRequests lists the requests to pass to a parent.
func (n *Node) standingKeyframeRequests(now mono.Time, l *parentLink) []wire.KeyframeRequest {
	var list []wire.KeyframeRequest
	for _, f := range n.feeds {
		for layer := range media.TrackID(media.MaxLayers) {
			if f.keyframeRequests.stands(now, layer) && l.offers[f.id] != nil {
				list = append(list, wire.KeyframeRequest{Publication: f.id, Layer: layer, From: f.keyframeRequests[layer].from})
			}
		}
	}
	return list
}

// sharesEncoder reports whether another connection may have the sender's encoder. The connections of one encoder must all have
// priorities, since those are known even in a split. A sender without one counts only once another has been heard of.
func (p *Publication) sharesEncoder(now mono.Time) bool {
	return !p.rank.OwnEncoder && (p.rank.StandsBy || now < p.companyUntil)
}

// noteCompany takes what a child says of the stream's other senders. One with a priority may stay connected behind a split
// for any time. One without is closed as soon as it has been replaced.
func (p *Publication) noteCompany(now mono.Time, said *wire.OnAir, rivalBids bool) {
	anotherOnAir := said.Delivering && said.Sender != p.source.sender
	if said.Standby != 0 && said.Standby != p.source.sender || anotherOnAir && said.Priority != 0 {
		p.companyUntil = mono.Never
	} else if anotherOnAir || rivalBids {
		p.companyUntil = max(p.companyUntil, now.Add(viewerRequestLife))
	}
}
