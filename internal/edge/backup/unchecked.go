package backup

import (
	"net/netip"
	"regexp"
	"strings"
)

// pionUfrag matches the ICE user name fragments that Pion makes. Ours have the same length, but no lower case.
var pionUfrag = regexp.MustCompile(`^[A-Za-z]{16}$`)

// findViewer has a standby check a Pion client that has connected without checking it, at the address from which it called its owner.
// Pion adds an answer's candidates in any order, and on a local network it can select one before it has the rest. Other clients
// that check no backup may not follow one. See journal/bugs/pion-connects-before-it-checks-a-backup.md.
func (s *Service) findViewer(w *ward, viewer netip.AddrPort) {
	if ufrag := w.description.Remote.Ufrag; w.paths != nil || !pionUfrag.MatchString(ufrag) || ufrag == strings.ToUpper(ufrag) {
		return
	}
	w.standby.Recall(likelyPaths(viewer, s.edge.Candidates()), false)
}
