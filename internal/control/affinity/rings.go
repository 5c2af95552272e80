package affinity

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
)

const (
	// GroupSize is how many edges share an audience: one for each session, and its two backups.
	GroupSize = 3
	// groupSpan is how many edges in a row a group is chosen from. The others are its substitutes.
	groupSpan = 2 * GroupSize
)

// Edge is a member of the fleet that seats viewers.
type Edge struct {
	Name, Zone string
	Machine    netip.Addr
}

// Rank says how well an edge suits an audience. Substitutes have the ranks between Home and Elsewhere.
type Rank int

// The best rank and the worst.
const (
	Home      Rank = groupSpan - GroupSize + 1
	Elsewhere Rank = 0
)

// Group is edges that are close together on their ring: first the homes, on different machines if possible, and then their substitutes.
type Group []Edge

// Rank returns that of the named edge.
func (g Group) Rank(name string) Rank {
	if i := slices.IndexFunc(g, func(e Edge) bool { return e.Name == name }); i >= 0 {
		return min(Rank(groupSpan-i), Home)
	}
	return Elsewhere
}

// Position places a name on a ring. A hash keeps nodes with neighbouring names apart, since those tend to share a rack and to be restarted together.
func Position(name string) uint64 {
	sum := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(sum[:])
}

// Ring is one zone's edges in a circle. Groups consist of neighbours, so an edge shares sessions with only a few others, however many streams it has.
type Ring struct {
	edges     []Edge
	positions []uint64 // of the edges, ascending
}

// NewRings returns a ring for each zone, in the order of the zones' names.
func NewRings(edges []Edge) (rings []Ring) {
	positions := make(map[string]uint64, len(edges))
	for _, e := range edges {
		positions[e.Name] = Position(e.Name)
	}
	for _, e := range slices.SortedFunc(slices.Values(edges), func(a, b Edge) int {
		return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(positions[a.Name], positions[b.Name]))
	}) {
		if len(rings) == 0 || rings[len(rings)-1].Zone() != e.Zone {
			rings = append(rings, Ring{})
		}
		r := &rings[len(rings)-1]
		r.edges, r.positions = append(r.edges, e), append(r.positions, positions[e.Name])
	}
	return rings
}

// Zone returns the ring's.
func (r Ring) Zone() string { return r.edges[0].Zone }

// Groups returns an audience's groups, or nil if it uses the whole zone. As it grows, it keeps those that it had.
// Rendezvous hashing chooses where each group begins, so all edges get about as many.
func (r Ring) Groups(a Audience) (groups []Group) {
	if a.Size.Fills(len(r.edges)) {
		return nil
	}
	// The low bits of each score hold its edge's index.
	key, scores := Position(a.Stream.Broadcast+"/"+a.Stream.Stream), make([]uint64, len(r.edges))
	for i, position := range r.positions {
		scores[i] = rand.NewPCG(key, position).Uint64()&^math.MaxUint32 | uint64(i)
	}
	if !a.Size.Large() {
		return []Group{r.groupAt(int(slices.Max(scores) & math.MaxUint32))}
	}
	slices.Sort(scores)
	taken := make([]bool, len(r.edges)) // a group that began there would overlap another
	for _, score := range slices.Backward(scores) {
		first := int(score & math.MaxUint32)
		if taken[first] {
			continue
		}
		if groups = append(groups, r.groupAt(first)); len(groups) == a.Size.groups() {
			return groups
		}
		for i := first - GroupSize + 1; i < first+GroupSize; i++ {
			taken[(i+len(taken))%len(taken)] = true
		}
	}
	return nil
}

// SomeGroups returns a few of the Groups at random, which are enough to place one viewer.
func (r Ring) SomeGroups(a Audience) []Group {
	const few = 3
	groups := r.Groups(a)
	rand.Shuffle(len(groups), func(i, j int) { groups[i], groups[j] = groups[j], groups[i] })
	return groups[:min(len(groups), few)]
}

func (r Ring) groupAt(first int) Group {
	group := make(Group, 0, groupSpan)
	repeats := make([]int, 0, groupSpan) // for each of its edges, how many earlier ones are on the same machine
	for i := range min(groupSpan, len(r.edges)) {
		edge, count := r.edges[(first+i)%len(r.edges)], 0
		for _, other := range group {
			if other.Machine == edge.Machine {
				count++
			}
		}
		place, _ := slices.BinarySearch(repeats, count+1)
		group, repeats = slices.Insert(group, place, edge), slices.Insert(repeats, place, count)
	}
	return group
}

// GroupFor returns the group in which the named edge ranks highest, or else the audience's first. It is nil if the audience uses the whole zone.
func (r Ring) GroupFor(a Audience, name string) (best Group) {
	for _, group := range r.Groups(a) {
		if best == nil || group.Rank(name) > best.Rank(name) {
			best = group
		}
	}
	return best
}

// Neighbours returns the edges that can be in a group with the named one. There are none if it is not on this ring.
func (r Ring) Neighbours(name string) (names []string) {
	own := slices.IndexFunc(r.edges, func(e Edge) bool { return e.Name == name })
	for i, e := range r.edges {
		if apart := max(i-own, own-i); own >= 0 && apart > 0 && min(apart, len(r.edges)-apart) < groupSpan {
			names = append(names, e.Name)
		}
	}
	return names
}
