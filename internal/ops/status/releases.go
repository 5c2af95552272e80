package status

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"spillway.example/spillway/internal/control/protocol"
)

// Release is the nodes that run one build of the program.
type Release struct {
	Version  string         `json:"version"`
	Protocol protocol.Range `json:"protocol"`
	Nodes    []string       `json:"nodes"`
}

// releasesOf groups the nodes by their builds, in the order of their protocols and then of their names.
func releasesOf(nodes []Node) (releases []Release) {
	for _, node := range nodes {
		if node.State == Stopped {
			continue
		}
		i := slices.IndexFunc(releases, func(r Release) bool { return r.Version == node.Version && r.Protocol == node.Protocol })
		if i < 0 {
			i, releases = len(releases), append(releases, Release{Version: node.Version, Protocol: node.Protocol})
		}
		releases[i].Nodes = append(releases[i].Nodes, node.Name)
	}
	slices.SortFunc(releases, func(a, b Release) int {
		return cmp.Or(cmp.Compare(a.Protocol.Newest, b.Protocol.Newest), cmp.Compare(a.Version, b.Version))
	})
	return releases
}

// protocolsInUse returns the versions that the nodes write, in order. An unreachable node states none.
func protocolsInUse(nodes []Node) (versions []protocol.Version) {
	for _, node := range nodes {
		if node.ProtocolInUse != 0 {
			versions = append(versions, node.ProtocolInUse)
		}
	}
	slices.Sort(versions)
	return slices.Compact(versions)
}

// writeReleases names the nodes of each release only if there are several.
func (f Fleet) writeReleases(w io.Writer) {
	for _, release := range f.Releases {
		nodes := "all nodes"
		if len(f.Releases) > 1 {
			nodes = fmt.Sprintf("%d of %d nodes: %s", len(release.Nodes), len(f.Nodes), shortList(release.Nodes))
		}
		fmt.Fprintf(w, "Release:\t%s (protocols %v) on %s\n", release.Version, release.Protocol, nodes)
	}
	var inUse []string
	for _, version := range f.ProtocolsInUse {
		inUse = append(inUse, fmt.Sprint(version))
	}
	fmt.Fprintf(w, "Protocol in use:\t%s\n", list(inUse))
}
