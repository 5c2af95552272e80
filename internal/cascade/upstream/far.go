package upstream

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/feed"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/parity"
	"spillway.example/spillway/internal/cascade/topology"
	"spillway.example/spillway/internal/cascade/wire"
)

// A dial takes four round trips. If the other zones are far away, an edge whose own relays fail together cannot afford
// that. So it keeps a link to one relay of another zone, its reserve. journal/far-zones.md has the measurements.

// chooseReserve returns the relay that an edge should keep as its reserve, or nil if it needs none.
func (u *Parents) chooseReserve() *Parent {
	if u.self.Tier != topology.Edge {
		return nil
	}
	for _, p := range u.all {
		if p.isRelay() && p.Zone != u.self.Zone && !p.failed && !p.Absent {
			if l := p.Link; l != nil && l.answeredAt != 0 {
				p.near = l.rtt < hop.FarRTT
			}
			if p.near {
				return nil
			}
			return p
		}
	}
	return nil
}

// hedgeAfter is the silence, of a near relay or of an origin behind it, from which the reserve feeds the edge too. It is three beats.
const hedgeAfter = 175 * time.Millisecond

// hedge asks the reserve for chunks as soon as the primary is in doubt. The request takes a long round trip, so the edge
// cannot wait until it is sure. A false alarm costs a second feed for about that round trip.
func (u *Parents) hedge(now mono.Time, reserve *Parent) {
	primary := u.choice.primary
	if reserve == nil || !reserve.Link.usable(now) || primary == nil || primary.Link.rtt >= hop.FarRTT {
		return
	}
	hears := func(p, origin *Parent) bool { return p.Link.aliveAt.Sub(p.reaches(origin)) < hedgeAfter }
	lostOrigin := slices.ContainsFunc(u.origins, func(origin *Parent) bool {
		return !hears(primary, origin) && hears(reserve, origin) &&
			slices.ContainsFunc(u.feeds.All(), func(f *feed.Feed) bool { return f.Live() && f.Origin() == origin.Name })
	})
	if lostOrigin || now.Sub(primary.Link.aliveAt) >= hedgeAfter {
		reserve.Link.releaseAt = now.Add(reserve.Link.rtt + overlap)
	}
}

// inReserve reports whether a far parent's offers are to be ignored, because a nearer relay does as well. That one
// waits for repairs on its own long link, and so always trails them. The node would wait as long if it fed from afar.
func (u *Parents) inReserve(now mono.Time, l *Link) bool {
	if l.rtt < hop.FarRTT || l.active || !u.supplied(now) {
		return false
	}
	primary := u.choice.primary.Link
	return primary.rtt < hop.FarRTT && (primary.complete || !l.complete)
}

// farRepairTime returns how long the node waits for a repair from a far parent that feeds it, or zero if none does.
func (u *Parents) farRepairTime() (longest time.Duration) {
	for _, p := range u.linked {
		if p.Link.active && p.Link.rtt >= hop.FarRTT {
			longest = max(longest, p.Link.rtt)
		}
	}
	return longest
}

// takeSymbol stores the chunk in a symbol, if it holds one, and any lost chunks that can now be rebuilt.
func (u *Parents) takeSymbol(now mono.Time, l *Link, symbol *wire.Symbol) error {
	if symbol.Chunks == 0 {
		chunk, err := wire.ParseChunk(symbol.Data)
		if err != nil {
			return err
		}
		u.takeChunk(now, l, chunk)
	}
	if l.parity == nil {
		l.parity = new(parity.Decoder)
	}
	rebuilt, err := l.parity.Take(symbol)
	for _, data := range rebuilt {
		chunk, err := wire.ParseChunk(data)
		if err != nil {
			return err
		}
		u.storeChunk(now, l, chunk)
	}
	return err
}
