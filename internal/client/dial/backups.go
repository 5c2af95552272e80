package dial

import (
	"path"
	"slices"
	"strings"

	"spillway.example/spillway/internal/rtc/transport"
)

// A session's URL names its first edge and then its backups, with "+" between them. The first edge's candidates
// have foundations up to foundationsPerEdge, the first backup's up to twice that, and so on.
const foundationsPerEdge = 100

// addBackup notes a backup's candidate, which was read from the given attribute.
func (a *Answer) addBackup(candidate transport.Candidate, attribute string) {
	foundation, _, _ := strings.Cut(attribute, " ")
	a.Backups = append(a.Backups, candidate)
	a.backupRanks = append(a.backupRanks, int((number[uint32](foundation)-1)/foundationsPerEdge))
}

// EdgeAt returns the name of the edge that has one of the answer's candidates.
func (g *Grant) EdgeAt(candidate transport.Candidate) string {
	edges := strings.Split(path.Base(path.Dir(g.Location)), "+")
	if i := slices.Index(g.Answer.Backups, candidate); i >= 0 && g.Node != "" && g.Answer.backupRanks[i] < len(edges) {
		return edges[g.Answer.backupRanks[i]]
	}
	return g.Node
}
