package fleet

import (
	"maps"
	"math/rand/v2"
	"slices"
)

// zonedDoors holds the doors of one kind. A fleet may have a zone for each machine, so a request can afford no more than to count them.
type zonedDoors struct {
	zones []string   // sorted
	doors [][]Member // of each
}

func listByZone(byZone map[string][]Member) zonedDoors {
	z := zonedDoors{zones: slices.Sorted(maps.Keys(byZone))}
	for _, zone := range z.zones {
		z.doors = append(z.doors, byZone[zone])
	}
	return z
}

func (z zonedDoors) in(zone string) []Member {
	if i, found := slices.BinarySearch(z.zones, zone); found {
		return z.doors[i]
	}
	return nil
}

// sampleBeyond draws n doors of other zones. A zone has a lot for each of its doors, but no more than n, so a large one does not crowd out the rest.
func (z zonedDoors) sampleBeyond(zone string, n int) []Member {
	own, found := slices.BinarySearch(z.zones, zone)
	lots := func(i int) int {
		if found && i == own {
			return 0
		}
		return min(len(z.doors[i]), n)
	}
	all := 0
	for i := range z.doors {
		all += lots(i)
	}
	drawn := draw(make([]int, 0, n), all, n)
	slices.Sort(drawn)
	sample := make([]Member, 0, len(drawn))
	for i, end := 0, 0; len(drawn) > 0; i++ {
		if end += lots(i); drawn[0] < end {
			won, _ := slices.BinarySearch(drawn, end)
			sample, drawn = appendSample(sample, z.doors[i], won), drawn[won:]
		}
	}
	return shuffled(sample)
}

// SampleDoors picks at random among the live members that have a front door
// of the kind: up to n in the given zone, and up to n elsewhere.
func (v *View) SampleDoors(kind DoorKind, zone string, n int) (near, far []Member) {
	far = v.doors[kind].sampleBeyond(zone, n)
	if len(v.InZone(Edge, zone)) > 0 {
		kind.Crowd = false // the viewers of a zone with few doors need all of them to stay there
	}
	return Sample(v.doors[kind].in(zone), n), far
}

// Sample returns n of the members at random, or all if there are no more. Its
// cost does not depend on how many there are.
func Sample(members []Member, n int) []Member {
	return shuffled(appendSample(make([]Member, 0, min(n, len(members))), members, n))
}

func appendSample(sample, members []Member, n int) []Member {
	var room [16]int
	for _, i := range draw(room[:0], len(members), n) {
		sample = append(sample, members[i])
	}
	return sample
}

// draw fills an empty slice with n different numbers below a limit, or with all if there are no more. It is Floyd's algorithm.
func draw(drawn []int, limit, n int) []int {
	for top := max(limit-n, 0); top < limit; top++ {
		i := rand.N(top + 1)
		if slices.Contains(drawn, i) {
			i = top
		}
		drawn = append(drawn, i)
	}
	return drawn
}

func shuffled(members []Member) []Member {
	rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	return members
}
