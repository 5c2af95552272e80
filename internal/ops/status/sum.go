package status

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"spillway.example/spillway/internal/control/signal"
)

// Sum makes the fleet view of its nodes' reports.
func Sum(now time.Time, self string, nodes []Node) Fleet {
	slices.SortFunc(nodes, func(a, b Node) int {
		return cmp.Or(cmp.Compare(a.tier(), b.tier()), cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
	})
	fleet := Fleet{Time: now, Self: self, Nodes: nodes, Senders: []Sender{}, SurvivedDeaths: survivedDeaths(nodes)}
	fleet.Releases, fleet.ProtocolsInUse = releasesOf(nodes), protocolsInUse(nodes)
	fleet.Feeds = takeFeeds(nodes)
	placeSenders(nodes, fleet.Feeds)
	fleet.ZoneLosses = zoneLosses(nodes)
	warnOfSharedOrigins(nodes)
	fleet.Totals.Refusals = map[signal.Reason]uint64{}
	for _, node := range nodes {
		if node.State != Ready {
			node.Seats, node.Withheld = 0, 0
		}
		fleet.Totals.add(node.Audience)
		fleet.Senders = append(fleet.Senders, node.Senders...)
	}
	slices.SortStableFunc(fleet.Senders, func(a, b Sender) int {
		return cmp.Or(cmp.Compare(a.Broadcast, b.Broadcast), cmp.Compare(a.Stream, b.Stream))
	})
	warnOfRevocations(nodes)
	return fleet
}

// warnOfSharedOrigins marks an origin that has a stream's sender on air and all of its standbys, although another origin is ready.
func warnOfSharedOrigins(nodes []Node) {
	type stream struct{ broadcast, name string }
	origins, onAirAt, standbysAt := 0, map[stream]int{}, map[stream][]int{}
	for i, node := range nodes {
		if node.State == Ready && slices.Contains(node.Roles, "origin") {
			origins++
		}
		for _, sender := range node.Senders {
			if id := (stream{sender.Broadcast, sender.Stream}); sender.State == signal.OnAir {
				onAirAt[id] = i
			} else if sender.State == signal.StandingBy {
				standbysAt[id] = append(standbysAt[id], i)
			}
		}
	}
	shared := map[int][]string{}
	for id, i := range onAirAt {
		if origins > 1 && slices.Equal(slices.Compact(standbysAt[id]), []int{i}) {
			shared[i] = append(shared[i], id.broadcast+"/"+id.name)
		}
	}
	for i, streams := range shared {
		slices.Sort(streams)
		nodes[i].Warnings = append(nodes[i].Warnings,
			fmt.Sprintf("it has both the sender and the standby of %s, so its fault would stop both: restart the standby with `apart`", shortList(streams)))
	}
}

// warnOfRevocations marks the nodes whose list is not the fleet's. That is the newest, but one that
// is shorter than those of half the nodes does not count: a file that is empty or cut short is new too.
func warnOfRevocations(nodes []Node) {
	var sizes []int
	for _, node := range nodes {
		if node.State.Reports() {
			sizes = append(sizes, node.Revocations.Entries)
		}
	}
	slices.Sort(sizes)
	var newest Node
	for _, node := range nodes {
		if list := node.Revocations; node.State.Reports() && list.Entries >= sizes[len(sizes)/2] && list.Modified.After(newest.Revocations.Modified) {
			newest = node
		}
	}
	for i, node := range nodes {
		if node.State.Reports() && node.Revocations.Digest != newest.Revocations.Digest {
			nodes[i].Warnings = append(nodes[i].Warnings, fmt.Sprintf("its revocations differ from those of %s (%d here, %d there): give every node the same --revoked-file, and see that it reaches the voters",
				newest.Name, node.Revocations.Entries, newest.Revocations.Entries))
		}
	}
}

// tier is the place of the node's highest role, origins first. Roles that only a later release knows come last.
func (n Node) tier() int {
	roles := []string{"origin", "relay", "edge", "packager", "door"}
	if i := slices.IndexFunc(roles, func(role string) bool { return slices.Contains(n.Roles, role) }); i >= 0 {
		return i
	}
	return len(roles)
}

func (a *Audience) add(b Audience) {
	a.Viewers += max(b.Viewers-b.Leaving, 0)
	a.Leaving += b.Leaving
	a.Seats += b.Seats
	a.Withheld += b.Withheld
	a.Covered += b.Covered
	a.CoveredInInterim += b.CoveredInInterim
	a.CoveredAbroad += b.CoveredAbroad
	a.Frozen += b.Frozen
	a.TooThin += b.TooThin
	a.ViewerRepairs += b.ViewerRepairs
	a.FirstFrame = Percentiles{P50: max(a.FirstFrame.P50, b.FirstFrame.P50), P99: max(a.FirstFrame.P99, b.FirstFrame.P99)}
	for layer, watching := range b.Layers {
		a.Layers[layer] += watching
		a.BelowBest[layer] += b.BelowBest[layer]
	}
	for reason, count := range b.Refusals {
		a.Refusals[reason] += count
	}
}

// Empty reports whether nobody depends on the node any more.
func (n Node) Empty() bool {
	return n.Viewers == 0 && n.Children == 0 && len(n.Senders) == 0 && n.Spooled == 0 && n.Relayed == 0
}
