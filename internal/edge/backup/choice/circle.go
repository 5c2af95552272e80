package choice

import (
	"cmp"
	"slices"

	"spillway.example/spillway/internal/control/affinity"
	"spillway.example/spillway/internal/edge/backup/peer"
)

// followers returns the other edges, in the order in which they follow this one on a circle that is the same at every edge.
//
// Each zone's edges stand at even steps round it, and zones of one size take turns. So edges that take their backups from
// their next followers fill the fleet evenly, and so does the loss of a zone. See journal/spread-of-backups.md.
func followers(self peer.Member, members []peer.Member) []peer.Member {
	type seat struct {
		peer.Member
		position uint64 // by its name
		angle    float64
	}
	seats := []seat{{Member: self, position: affinity.Position(self.Name)}}
	for _, m := range members {
		if m.Edge {
			seats = append(seats, seat{Member: m, position: affinity.Position(m.Name)})
		}
	}
	slices.SortFunc(seats, func(a, b seat) int { return cmp.Or(cmp.Compare(a.position, b.position), cmp.Compare(a.Name, b.Name)) })

	sizes := map[string]int{}
	for _, s := range seats {
		sizes[s.Zone]++
	}
	turns, zonesOfSize := map[string]int{}, map[int]int{}
	for _, s := range seats {
		if _, known := turns[s.Zone]; !known {
			turns[s.Zone] = zonesOfSize[sizes[s.Zone]]
			zonesOfSize[sizes[s.Zone]]++
		}
	}
	seated := map[string]int{}
	for i, s := range seats {
		size := sizes[s.Zone]
		seats[i].angle = (float64(seated[s.Zone]) + (float64(turns[s.Zone])+0.5)/float64(zonesOfSize[size])) / float64(size)
		seated[s.Zone]++
	}
	slices.SortStableFunc(seats, func(a, b seat) int { return cmp.Compare(a.angle, b.angle) })

	own := slices.IndexFunc(seats, func(s seat) bool { return s.Name == self.Name })
	others := make([]peer.Member, 0, len(seats)-1)
	for _, s := range slices.Concat(seats[own+1:], seats[:own]) {
		others = append(others, s.Member)
	}
	return others
}
