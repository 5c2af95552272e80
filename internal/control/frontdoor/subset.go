package frontdoor

import (
	"hash/crc32"
	"slices"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/placement"
)

// subset is a door's placement.Subset, worked out for one member list.
type subset struct {
	view    *fleet.View
	outside map[string]bool
}

// outsideSubset returns the names of the edges that are not in this door's subset. The caller must not change them.
func (d *Door) outsideSubset(view *fleet.View) map[string]bool {
	if known := d.subset.Load(); known != nil && known.view == view {
		return known.outside
	}
	doors := view.Doors(d.config.Zone)
	own := placement.Subset{Door: slices.IndexFunc(doors, func(m fleet.Member) bool { return m.Name == d.config.Name }), Doors: max(len(doors), 1)}
	if own.Door < 0 { // clients are not sent here, but some may come
		own.Door = int(crc32.ChecksumIEEE([]byte(d.config.Name)) % uint32(own.Doors))
	}
	outside, seen := map[string]bool{}, map[string]int{}
	for _, edge := range view.WithRole(fleet.Edge) {
		if !own.Has(seen[edge.Zone], len(view.InZone(fleet.Edge, edge.Zone))) {
			outside[edge.Name] = true
		}
		seen[edge.Zone]++
	}
	d.subset.Store(&subset{view, outside})
	return outside
}
