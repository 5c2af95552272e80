package frontdoor

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/placement"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/rtc/offer"
)

// membersSampled is how many nodes of the member list are considered beside the
// tree's hints, from this zone and again from all. A small fleet is seen whole.
const membersSampled = 8

func (d *Door) newPool(role fleet.Role, hints func() []placement.Candidate, unaccounted func(string) bool, fedAt func() mono.Time) *placement.Pool {
	return placement.NewPool(placement.Config{
		Role:       string(role),
		Candidates: func() []placement.Candidate { return d.candidates(role, hints()) },
		Count: func() int {
			if role == fleet.Edge && d.config.ZoneOnly {
				return len(d.config.Members().InZone(role, d.config.Zone))
			}
			return len(d.config.Members().WithRole(role))
		},
		Probe: func(ctx context.Context, node string) (signal.Load, error) {
			return loadCall.Call(ctx, d.config.Calls, node, role)
		},
		Credited:    role == fleet.Edge,
		Unaccounted: unaccounted, FedAt: fedAt, Log: d.config.Log,
	})
}

// candidates adds a sample of the members to the tree's hints, and leaves out the edges at which this door seats nobody.
func (d *Door) candidates(role fleet.Role, candidates []placement.Candidate) []placement.Candidate {
	view := d.config.Members()
	for _, members := range [][]fleet.Member{view.InZone(role, d.config.Zone), view.WithRole(role)} {
		for _, member := range fleet.Sample(members, membersSampled) {
			if !slices.ContainsFunc(candidates, func(c placement.Candidate) bool { return c.Name == member.Name }) {
				candidates = append(candidates, placement.Candidate{Name: member.Name, Near: member.Zone == d.config.Zone})
			}
		}
	}
	if role == fleet.Edge {
		outside := d.outsideSubset(view)
		for i := range candidates {
			candidates[i].Outside = outside[candidates[i].Name]
		}
	}
	if role == fleet.Edge && d.config.ZoneOnly {
		return slices.DeleteFunc(candidates, func(c placement.Candidate) bool { return !c.Near })
	}
	return candidates
}

// homes returns placement.Offer.Homes for a viewer.
func (d *Door) homes(request signal.WatchRequest) (homes []placement.Candidate) {
	for _, group := range d.config.Homes(request) {
		for _, edge := range group {
			if near := edge.Zone == d.config.Zone; near || !d.config.ZoneOnly {
				homes = append(homes, placement.Candidate{Name: edge.Name, Near: near, Rank: group.Rank(edge.Name)})
			}
		}
	}
	return homes
}

// subject names what a viewer asks for, so that a refusal which is about its streams or their rate is repeated only to those who ask for the same.
func subject(request signal.WatchRequest) string {
	video, audio := offer.CountLines(&request)
	names := []string{strconv.FormatBool(request.Partial), strconv.Itoa(video), strconv.Itoa(audio), request.Broadcast}
	for _, wanted := range request.Streams {
		names = append(names, wanted.Stream, strconv.FormatBool(wanted.Muted))
	}
	return strings.Join(names, "/")
}

// sendOn returns the refusal for a viewer that has fled some edges. A door that seats only in its own zone does not say full
// to one from another zone while there may be room elsewhere, since that would keep it from all doors. It names that zone's edges if it can.
func (d *Door) sendOn(refusal error, fled []string) error {
	if !d.config.ZoneOnly || signal.AsRefusal(refusal).Reason != signal.Full {
		return refusal
	}
	view := d.config.Members()
	var zones, home, other []string
	for _, name := range fled {
		if left, ok := view.Find(name); ok && left.Zone != d.config.Zone && !slices.Contains(zones, left.Zone) {
			zones = append(zones, left.Zone)
			for _, edge := range fleet.Sample(view.InZone(fleet.Edge, left.Zone), membersSampled+len(fled)) {
				if d.config.Unaccounted(edge.Name) && !slices.Contains(fled, edge.Name) {
					home = append(home, edge.Name)
				}
			}
		}
	}
	for _, hint := range d.config.Hints() {
		edge, known := view.Find(hint.Name)
		switch {
		case !known || hint.Near || !hint.Load.HasRoom(true) || slices.Contains(fled, hint.Name) || slices.Contains(home, hint.Name):
		case slices.Contains(zones, edge.Zone):
			home = append(home, hint.Name)
		default:
			other = append(other, hint.Name)
		}
	}
	if len(home) == 0 {
		home = other
	}
	if len(zones) == 0 || len(home) == 0 {
		return refusal
	}
	return &placement.OutOfReach{Refusal: signal.Refuse(signal.Unavailable, "this door seats viewers only in its own zone, which is full"), Nodes: home}
}

// abroadAfter is how many nodes a client must have fled before their zone is doubted too. Two may have failed by chance.
const abroadAfter = 3

// fleeing returns the offer of a client that has just fled some nodes, the newest last.
func (d *Door) fleeing(fled []string, role fleet.Role, offer placement.Offer) placement.Offer {
	if len(fled) == 0 {
		return offer
	}
	fled = fled[max(len(fled)-signal.MaxAvoided-1, 0):]
	newest := fled[len(fled)-1]
	member, _ := d.config.Members().Find(newest)
	offer.Doubts, offer.Abroad = fled[:len(fled)-1], len(fled) >= abroadAfter && member.Zone == d.config.Zone
	if role == fleet.Edge {
		offer.Avoid = d.allowed(newest)
	} else {
		offer.Avoid = d.known(newest, role) // no ticket vouches for a sender's word
	}
	return offer
}

// known returns the name if it is that of a member with the role. A first
// choice that does not exist is passed over like one that is down.
func (d *Door) known(name string, role fleet.Role) string {
	if member, ok := d.config.Members().Find(name); ok && member.Has(role) {
		return name
	}
	return ""
}

// allowed returns an edge's name, unless it is in a zone where this door seats nobody.
func (d *Door) allowed(edge string) string {
	if d.config.ZoneOnly {
		if member, ok := d.config.Members().Find(edge); ok && member.Zone != d.config.Zone {
			return ""
		}
	}
	return edge
}
