package balance

import (
	"maps"
	"slices"
	"sync"

	"spillway.example/spillway/internal/edge/outlier"
)

// Drain shares a draining edge's viewers out. A session's backups were chosen when it began, so they may all be old edges
// that are full enough, or in another zone. It is safe for concurrent use.
type Drain struct {
	mu      sync.Mutex
	room    map[string]float64 // how many more each edge of the zone can take before it has its share
	lacking map[string]bool    // those that would be clearly below it, and welcome viewers
	welcome bool               // some edge of the zone does
}

// NewDrain takes the loads as the drain begins. If the fleet packs audiences onto few edges, an empty edge lacks nothing.
func NewDrain(self outlier.Edge, edges []outlier.Edge, packs bool) *Drain {
	d, zone := &Drain{room: map[string]float64{}, lacking: map[string]bool{}}, inService(self, edges)
	fill := occupancy(zone, self.Viewers)
	for _, e := range zone {
		share := fill * float64(e.Health.Size)
		if d.room[e.Name] = share - float64(e.Viewers); !packs && e.Health.Welcomes > 0 && d.room[e.Name] > margin(share) {
			d.lacking[e.Name] = true
		}
		d.welcome = d.welcome || e.Health.Welcomes > 0
	}
	return d
}

// OpensAnew reports whether a viewer who can open a new session should, in place of going to the first of its backups.
func (d *Drain) OpensAnew(backups []string) bool {
	if len(backups) == 0 {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	room, near := d.room[backups[0]]
	if !near {
		return d.welcome
	}
	others := maps.Clone(d.lacking)
	if maps.DeleteFunc(others, func(name string, _ bool) bool { return slices.Contains(backups, name) }); room < 1 && len(others) > 0 {
		return true
	}
	d.room[backups[0]]--
	return false
}
