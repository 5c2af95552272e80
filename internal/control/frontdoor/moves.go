package frontdoor

import (
	"cmp"
	"slices"

	"spillway.example/spillway/internal/control/placement"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/edge/outlier"
	"spillway.example/spillway/internal/media"
)

// This file is about viewers who still have a session as they ask for the next: because their edge has told them to, or because their video has stalled.

var errNoBetterEdge = signal.Refuse(signal.NoBetterEdge, "no other edge is likely to serve this viewer better, so it should keep its session")

// zoneOf returns that of an edge, or the door's own if the edge is not known.
func (d *Door) zoneOf(edge string) string {
	if member, ok := d.config.Members().Find(edge); ok {
		return member.Zone
	}
	return d.config.Zone
}

// stillPlays reports whether the viewer's last session goes on until the next takes over.
func stillPlays(request signal.WatchRequest) bool {
	return request.Moved && slices.ContainsFunc(request.Streams, func(s signal.Subscription) bool { return s.Seen.Age == media.StillPlaying })
}

// homeOf returns a viewer's home zone, which is that of the door that first seated it.
// One that was sent home and has at once had to ask again may not reach that zone, and is from then on at home where it was.
func (d *Door) homeOf(ticket token.Ticket, request signal.WatchRequest) string {
	if ticket.FailedAtHome() && request.Replaces == "" {
		return ticket.Abroad
	}
	return cmp.Or(ticket.Home, d.config.Zone)
}

// welcoming returns placement.Offer.Towards for a viewer: the edges of its home zone that ask for such viewers, if it has time to choose.
// Where audiences are packed onto few edges, only those will do.
func (d *Door) welcoming(request signal.WatchRequest, homes []placement.Candidate) (edges []placement.Candidate) {
	if !stillPlays(request) || len(homes) > 0 && request.Home == d.config.Zone {
		return nil
	}
	edges = slices.DeleteFunc(d.config.Hints(), func(c placement.Candidate) bool {
		return c.Load == nil || c.Load.Health.Welcomes == 0 || d.zoneOf(c.Name) != request.Home
	})
	return edges
}

// mayLeave reports whether to find another edge for a viewer who says that its video has stalled.
func (d *Door) mayLeave(edge string) bool {
	var edges []outlier.Edge
	for _, hint := range d.config.Hints() {
		if hint.Load != nil {
			edges = append(edges, outlier.Edge{Name: hint.Name, Zone: d.zoneOf(hint.Name), Load: *hint.Load})
		}
	}
	i := slices.IndexFunc(edges, func(e outlier.Edge) bool { return e.Name == edge })
	return i >= 0 && outlier.MayLeave(edges[i], edges)
}
