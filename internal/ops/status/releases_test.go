package status

import (
	"strings"
	"testing"
	"time"

	"spillway.example/spillway/internal/control/protocol"
)

func TestTheTableShowsTheMixOfReleases(t *testing.T) {
	node := func(name, version string, newest, inUse protocol.Version) Node {
		return Node{Name: name, Roles: []string{strings.TrimRight(name, "-12")}, Version: version, Protocol: protocol.Range{Oldest: 5, Newest: newest}, ProtocolInUse: inUse}
	}
	for want, nodes := range map[string][]Node{
		"Release: v0.9.0 (protocols 5-5) on 2 of 4 nodes: origin-1, edge-2 Release: v0.10.0 (protocols 5-6) on 2 of 4 nodes: edge-1, archive-1 Protocol in use: 5 ": {
			node("archive-1", "v0.10.0", 6, 5), node("edge-1", "v0.10.0", 6, 5), node("edge-2", "v0.9.0", 5, 0), node("origin-1", "v0.9.0", 5, 5),
		},
		"Release: v0.10.0 (protocols 5-6) on all nodes Protocol in use: 5, 6 ": {node("edge-1", "v0.10.0", 6, 6), node("edge-2", "v0.10.0", 6, 5), {Version: "v0.9.0", State: Stopped}},
	} {
		var table strings.Builder
		if err := Sum(time.Now(), "edge-1", nodes).WriteTable(&table); err != nil || !strings.Contains(strings.Join(strings.Fields(table.String()), " "), want) {
			t.Errorf("the table lacks %q: %v\n%s", want, err, &table)
		}
	}
}
