// Package balance decides when an edge asks viewers who are playing well to move: back to their own zone, or to an edge of this zone
// that lacks its share. Each such viewer overlaps its session with a new one, and a door chooses the edge.
// The receiving edges set the pace. See journal/going-home.md.
package balance

import (
	"math"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/outlier"
)

const (
	// span is the time that signal.Health.Welcomes is for.
	span = 5 * time.Second
	// CalmFor is how long an edge must have been in service without a flaw before viewers are moved to it without need.
	// It is also how long a viewer stays before it is asked to move.
	CalmFor = 4 * span
	// An edge lacks its share once it is short of it by a part in lacksPart, and by more than chance, which is the square root.
	// It is then filled to within a part in filledPart.
	lacksPart, lacksDeviations, filledPart = 4, 1.5, 20
)

// Mover paces one edge's moves.
type Mover struct {
	steppedAt mono.Time
	restUntil mono.Time
	evening   bool               // some edge of the zone has lacked its share, and has yet to be filled
	earned    map[string]float64 // the fraction of a move, by the viewers' home zone
}

// Rest puts all moves off for a while. During a failover the doors and the edges have more pressing joins to make.
func (m *Mover) Rest(now mono.Time) { m.restUntil = max(m.restUntil, now.Add(span)) }

// Step takes the number of viewers who could move, by their home zone, and returns how many of each should now.
// Those whose home is the edge's own zone move to even the load out, unless the fleet packs audiences onto few edges.
func (m *Mover) Step(now mono.Time, self outlier.Edge, movable map[string]int, edges []outlier.Edge, others signal.Totals, packs bool) (moves map[string]int) {
	// A viewer who is sent away may ask the door of an edge that is cut off. That can seat it only there, and without backups.
	if self.Health.CutOff || slices.ContainsFunc(edges, func(e outlier.Edge) bool { return e.Zone == self.Zone && e.Health.CutOff }) {
		m.restUntil = now.Add(CalmFor)
	}
	elapsed := min(now.Sub(m.steppedAt), span).Seconds() / span.Seconds()
	earned := map[string]float64{}
	moves = map[string]int{}
	for home, count := range movable {
		var perSpan float64
		if home != self.Zone {
			perSpan = homeward(home, others)
		} else if !packs {
			perSpan = m.surplus(self, edges)
		}
		if perSpan > 0 && now >= m.restUntil {
			whole, rest := math.Modf(m.earned[home] + perSpan*elapsed)
			moves[home], earned[home] = min(int(whole), count), rest
		}
	}
	m.steppedAt, m.earned = now, earned
	return moves
}

// homeward returns one edge's part of what a zone welcomes. Any edge of another zone may have some of its viewers.
func homeward(home string, others signal.Totals) float64 {
	atHome := others.In(home)
	return float64(atHome.Welcomes) / float64(1+others.All().Occupied-atHome.Occupied)
}

// surplus returns the edge's part of what those of its zone welcome that are below their shares.
func (m *Mover) surplus(self outlier.Edge, edges []outlier.Edge) float64 {
	zone := append(inService(self, edges), self)
	fill := occupancy(zone, 0)
	var wanted, excess float64
	for _, e := range zone {
		share := fill * float64(e.Health.Size)
		switch lack := share - float64(e.Viewers); {
		case lack < 0:
			excess -= lack
		case e.Health.Settled && e.Health.Welcomes > 0 && lack >= max(share/filledPart, 1):
			wanted, m.evening = wanted+min(lack, float64(e.Health.Welcomes)), m.evening || lack > margin(share)
		}
	}
	own := float64(self.Viewers) - fill*float64(self.Health.Size)
	if m.evening = m.evening && wanted > 0; !m.evening || own <= 0 {
		return 0
	}
	return wanted * own / excess
}

// margin is how far an edge may be from its share before anybody moves for that.
func margin(share float64) float64 { return max(share/lacksPart, lacksDeviations*math.Sqrt(share)) }

// inService returns the other edges of the zone that take viewers.
func inService(self outlier.Edge, edges []outlier.Edge) (zone []outlier.Edge) {
	for _, e := range edges {
		if e.Zone == self.Zone && e.Name != self.Name && !e.Closed && !e.Doubted && e.Health.Size > 0 {
			zone = append(zone, e)
		}
	}
	return zone
}

// occupancy returns the share of all their seats that some edges' viewers take, with so many more.
func occupancy(edges []outlier.Edge, viewers int) float64 {
	seats := 0
	for _, e := range edges {
		viewers, seats = viewers+e.Viewers, seats+e.Health.Size
	}
	return float64(viewers) / float64(max(seats, 1))
}
