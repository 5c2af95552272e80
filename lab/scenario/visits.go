package scenario

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// shortestStay is long enough for a viewer's first frame to be judged.
const shortestStay = 4 * time.Second

// Streams of random numbers, so that a change to one part of a scenario leaves the draws of the others alone.
const (
	visitDraws = iota + 1
	faultDraws
	targetDraws
	matchDraws
	choiceDraws
)

// Visit is one viewer's time in the audience.
type Visit struct {
	ID            int
	Group         *Group
	Match         *Match // if its group watches matches
	Edge          string // its first choice, if any
	Arrive, Leave time.Duration
	Vanish        bool // it leaves without a word, whatever its group does
	Stock         bool // it is among the scenario's share of clients that never ask again
}

// Visits returns one shard's part of the audience, in order of arrival. Every
// shard draws the same audience from the seed and takes every shards-th viewer.
func (s *Scenario) Visits(shard, shards int) []Visit {
	random := rand.New(rand.NewPCG(s.Seed, visitDraws))
	seats := s.fillGroups()
	random.Shuffle(len(seats), func(i, j int) { seats[i], seats[j] = seats[j], seats[i] })

	var visits []Visit
	waves := apportion(len(seats), s.Arrivals, func(w Wave) float64 { return float64(w.Share) })
	for w, wave := range s.Arrivals {
		for _, visit := range seats[:waves[w]] {
			wave := s.waveOf(visit.Group, wave)
			visit.Arrive = wave.From + time.Duration(random.Float64()*float64(wave.To-wave.From))
			visit.Vanish = wave.Vanish
			visits = s.appendStays(visits, visit, cmp.Or(wave.Leave, s.Duration), random)
		}
		seats = seats[waves[w]:]
	}
	visits = s.withMatches(visits)
	slices.SortStableFunc(visits, func(a, b Visit) int { return cmp.Compare(a.Arrive, b.Arrive) })

	var mine []Visit
	for id := shard; id < len(visits); id += shards {
		visits[id].ID = id
		mine = append(mine, visits[id])
	}
	return mine
}

// fillGroups returns a visit, as yet without times, for each place in the audience.
func (s *Scenario) fillGroups() []Visit {
	var seats []Visit
	sizes := apportion(s.Viewers, s.Groups, func(g Group) float64 { return float64(g.Share) })
	for g := range s.Groups {
		group := &s.Groups[g]
		edges := s.Fleet.Names(Edge)
		for i := range sizes[g] + group.Count {
			edge := group.Edge
			if edge == eachEdge {
				edge = edges[i%len(edges)]
			}
			seats = append(seats, Visit{Group: group, Edge: edge, Stock: s.isStock(group, i)})
		}
	}
	return seats
}

// isStock reports whether a group's viewer of the given number is a stock client. No backup covers a session on TCP, so those never are.
func (s *Scenario) isStock(g *Group, number int) bool {
	return g.Conduct == Conduct{} && !g.TCP && evenly(number+1, math.Phi) < float64(s.Stock)
}

// appendStays appends the visit, and under churn those of the viewers who take its place in turn until the end.
func (s *Scenario) appendStays(visits []Visit, visit Visit, end time.Duration, random *rand.Rand) []Visit {
	if random.Float64() < float64(s.Churn.Share) {
		for {
			visit.Leave = visit.Arrive + shortestStay + time.Duration(random.ExpFloat64()*float64(s.Churn.Stay-shortestStay))
			if visit.Leave > end-shortestStay {
				break
			}
			visits = append(visits, visit)
			visit.Arrive = visit.Leave
		}
	}
	visit.Leave = end
	return append(visits, visit)
}

// apportion divides a total by shares that add up to one, rounding so that nothing is left over.
func apportion[T any](total int, parts []T, share func(T) float64) []int {
	sizes := make([]int, len(parts))
	sum, given := 0.0, 0
	for i, part := range parts {
		sum += share(part)
		sizes[i] = min(total, int(math.Round(sum*float64(total)))) - given
		given += sizes[i]
	}
	return sizes
}
