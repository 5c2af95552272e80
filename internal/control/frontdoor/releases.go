package frontdoor

import (
	"context"
	"slices"
	"sync/atomic"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/placement"
	"spillway.example/spillway/internal/control/protocol"
	"spillway.example/spillway/internal/control/signal"
)

// An edge of release 0.7.1 sends only a stream's first ladder, and only H.264 or VP8. It says that the offer lacks the codec
// where a newer edge would have one for it, so its word is not the fleet's.

var errOlderEdges = signal.Refuse(signal.Unavailable, "the edges that have room are yet to be upgraded, and cannot send the stream in a codec that the offer has")

func knowsEveryCodec(edge fleet.Member) bool { return edge.Protocol.Newest >= protocol.SeveralCodecs }

// placeViewer finds an edge for an offer.
func (d *Door) placeViewer(ctx context.Context, offer placement.Offer) (string, placement.Reply, error) {
	view := d.config.Members()
	near, all := view.InZone(fleet.Edge, d.config.Zone), view.WithRole(fleet.Edge)
	if d.config.ZoneOnly {
		all = near
	}
	return placeAmongReleases(ctx, d.edges, offer, near, all)
}

// placeAmongReleases searches again if an older edge has refused the offer's codecs. It then begins with a newer one, which is near if it can be.
func placeAmongReleases(ctx context.Context, pool *placement.Pool, offer placement.Offer, near, all []fleet.Member) (string, placement.Reply, error) {
	ask := offer.Ask
	inDoubt := func(node string, err error) bool {
		return lacksCodec(err) && slices.ContainsFunc(all, func(m fleet.Member) bool { return m.Name == node && !knowsEveryCodec(m) })
	}
	var doubted atomic.Bool
	offer.Ask = func(ctx context.Context, node string) (placement.Reply, error) {
		reply, err := ask(ctx, node)
		doubted.CompareAndSwap(false, inDoubt(node, err))
		return reply, err
	}
	edge, reply, err := pool.Place(ctx, offer)
	if !lacksCodec(err) || !doubted.Load() {
		return edge, reply, err
	}
	offer.Ask = func(ctx context.Context, node string) (placement.Reply, error) {
		reply, err := ask(ctx, node)
		if inDoubt(node, err) {
			err = errOlderEdges
		}
		return reply, err
	}
	for _, edges := range [][]fleet.Member{near, all} {
		if newer := slices.DeleteFunc(slices.Clone(edges), func(m fleet.Member) bool { return !knowsEveryCodec(m) }); len(newer) > 0 {
			offer.Prefer = fleet.Sample(newer, 1)[0].Name
			return pool.Place(ctx, offer)
		}
	}
	return edge, reply, err
}

func lacksCodec(err error) bool {
	return signal.IsRefusal(err) && signal.AsRefusal(err).Reason == signal.UnsupportedCodec
}
