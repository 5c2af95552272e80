package outlier

import (
	"cmp"
	"math"
	"slices"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

// Edge is an edge as the tree has last told of it.
type Edge = signal.Edge

// Peers returns the edges in service that one is compared with: the others of its zone, or of the fleet if it is alone there.
func Peers(self Edge, edges []Edge) []Edge { return appendPeers(nil, self, edges) }

func appendPeers(peers []Edge, self Edge, edges []Edge) []Edge {
	serves := func(e *Edge) bool { return e.Name != self.Name && !e.Closed }
	alone := !slices.ContainsFunc(edges, func(e Edge) bool { return e.Zone == self.Zone && serves(&e) })
	for i := range edges {
		if e := &edges[i]; serves(e) && (alone || e.Zone == self.Zone) {
			peers = append(peers, *e)
		}
	}
	return peers
}

// witnesses returns the peers that can say how the others have fared since some moment, or none if too few can yet. In a large fleet
// most loads are about a second old, and by those every edge would seem to be the only one that a new fault has struck.
func witnesses(peers []Edge, since mono.Time) []Edge {
	if len(peers) == 0 {
		return nil
	}
	latest := slices.Clone(peers)
	slices.SortStableFunc(latest, func(a, b Edge) int { return cmp.Compare(b.At, a.At) })
	needed := latest[min((len(peers)+1)/2, enoughWitnesses)-1].At
	if needed < since {
		return nil
	}
	return slices.DeleteFunc(latest, func(e Edge) bool { return e.At < max(since, needed.Add(-loadsTakeUpTo)) })
}

// atWorst returns the peers as they may be by now: one that ailed, and has not reported since some moment, may have been found degraded.
func atWorst(peers []Edge, since mono.Time) []Edge {
	peers = slices.Clone(peers)
	for i := range peers {
		if e := &peers[i]; e.At < since && ails(e) {
			e.Health.Standing = signal.Degraded
		}
	}
	return peers
}

// share is so many viewers who fare badly, of so many.
type share struct{ bad, of int }

func (s share) ratio() float64 { return float64(s.bad) / float64(max(s.of, 1)) }

func troubledAt(edges ...Edge) (s share) {
	for _, e := range edges {
		s.bad, s.of = s.bad+e.Health.Troubled, s.of+e.Health.Watching
	}
	return s
}

// worseThan reports whether an edge's share is clearly above its peers'. Viewers with poor links of their own, and those of
// a provider that has a fault, are dealt to the edges at random, so the difference must be more than such a deal would make.
func (s share) worseThan(peers share) bool {
	if s.bad == 0 || s.ratio() < worseRatio*peers.ratio() {
		return false
	}
	return peers.bad == 0 || s.chanceBeside(peers) < byChance
}

// chanceBeside returns how likely a random deal is to come out just so. That is the hypergeometric distribution.
func (s share) chanceBeside(peers share) float64 {
	return math.Exp(logChoose(s.of, s.bad) + logChoose(peers.of, peers.bad) - logChoose(s.of+peers.of, s.bad+peers.bad))
}

func logChoose(n, k int) float64 {
	logFactorial := func(n int) float64 {
		log, _ := math.Lgamma(float64(n + 1))
		return log
	}
	return logFactorial(n) - logFactorial(k) - logFactorial(n-k)
}

// hasTurn reports whether an edge is among the fifth of its peers, or the one, that may be left. Degraded edges come first,
// and then the suspect ones, so that every node finds the same. The rest are in the order of their viewers' trouble.
func hasTurn(self Edge, peers []Edge) bool {
	urgency := func(e Edge) float64 {
		switch e.Health.Standing {
		case signal.Degraded:
			return 3
		case signal.Suspect:
			return 2
		}
		return troubledAt(e).ratio()
	}
	ahead := 0
	for _, e := range peers {
		if urgency(e) > 0 && cmp.Or(cmp.Compare(urgency(e), urgency(self)), cmp.Compare(self.Name, e.Name)) > 0 {
			ahead++
		}
	}
	return ahead < max((len(peers)+1)/leftOneIn, 1)
}

// canSpareOne reports whether one more edge may be emptied. One on trial has yet to take its share back, so it counts too.
// In a zone that is short of machines, each edge would otherwise make the next suffer with its viewers, until most were empty.
func canSpareOne(peers []Edge) bool {
	emptied := 0
	for _, e := range peers {
		if e.Health.Standing != signal.Well && e.Health.Standing != signal.Suspect {
			emptied++
		}
	}
	return emptied < max((len(peers)+1)/leftOneIn, leastEmptied)
}

// MayLeave reports whether a door should move a viewer who says that its video has stalled at an edge. That also helps
// the viewers whom only one edge fails to reach, and those of an edge that has too few for a verdict.
func MayLeave(self Edge, edges []Edge) bool {
	if self.Health.Standing == signal.Degraded || self.Closed {
		return true
	}
	peers, own := Peers(self, edges), troubledAt(self)
	return !surveyOf(peers).Widespread() && own.worseThan(troubledAt(peers...)) && hasTurn(self, peers)
}
