package status

import (
	"fmt"
	"io"
	"slices"
)

// writeCapacity says how many edges may die, and names the edges whose path has not been stated.
func (f Fleet) writeCapacity(w io.Writer) {
	fmt.Fprintf(w, "Edge deaths survived:\t%d, largest first\n", f.SurvivedDeaths)
	var unknown []string
	for _, node := range f.Nodes {
		if node.Seats > 0 && node.Capacity == (Capacity{}) {
			unknown = append(unknown, node.Name)
		}
	}
	if len(unknown) > 0 {
		fmt.Fprintf(w, "Capacity unknown:\t%s (give --max-mbit and --max-packets, which `spillway calibrate` measures)\n", shortList(unknown))
	}
}

// survivedDeaths returns how many of the largest edges could die at once, and leave room for all their viewers on the lowest layers.
// A zone that keeps its viewers to itself must survive by itself.
func survivedDeaths(nodes []Node) int {
	confined := map[string]bool{}
	for _, node := range nodes {
		confined[node.Zone] = confined[node.Zone] || node.ZoneOnly
	}
	groups := map[string][]Node{}
	for _, node := range nodes {
		if zone := node.Zone; node.State == Ready && node.Seats > 0 {
			if !confined[zone] {
				zone = ""
			}
			groups[zone] = append(groups[zone], node)
		}
	}
	var deaths []int
	for _, edges := range groups {
		deaths = append(deaths, survivedAmong(edges))
	}
	if len(deaths) == 0 {
		return 0
	}
	return slices.Min(deaths)
}

func survivedAmong(edges []Node) (deaths int) {
	var all Node
	for _, edge := range edges {
		all.Viewers, all.Room.LowestBitrate = all.Viewers+edge.Viewers, all.Room.LowestBitrate+edge.Room.LowestBitrate
		all.Room.LowestPackets += edge.Room.LowestPackets
	}
	sizes, left := make([]int, len(edges)), 0
	for i, edge := range edges {
		sizes[i] = edge.Viewers + edge.roomFor(all, true)
		left += sizes[i]
	}
	slices.Sort(sizes)
	for _, size := range slices.Backward(sizes[1:]) {
		if left -= size; left >= all.Viewers {
			deaths++
		}
	}
	return deaths
}
