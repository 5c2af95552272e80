package backup

import (
	"net/netip"
	"regexp"
	"strings"

	"spillway.example/spillway/internal/rtc/offer"
)

// pionUfrag matches the ICE user name fragments that Pion makes. Ours have the same length, but no lower case.
var pionUfrag = regexp.MustCompile(`^[A-Za-z]{16}$`)

// findViewer has a standby check a Pion client that has connected without checking it, at the address from which it called its owner.
// Pion adds an answer's candidates in any order, and on a local network it can select one before it has the rest. Other clients
// that check no backup may not follow one. See journal/bugs/pion-connects-before-it-checks-a-backup.md.
func (s *Service) findViewer(w *ward, viewer netip.AddrPort) {
	if w.paths == nil && w.description.isPion() {
		w.standby.Recall(likelyPaths(viewer, s.edge.Candidates()), false)
	}
}

func (d *Description) isPion() bool {
	return pionUfrag.MatchString(d.Remote.Ufrag) && d.Remote.Ufrag != strings.ToUpper(d.Remote.Ufrag)
}

// knownToFollow reports whether a client is Pion, libdatachannel or a browser. If such a one has not checked a backup, its checks were lost.
func knownToFollow(d *Description, offered *offer.Viewer) bool {
	return d.isPion() || offered.Libdatachannel || offered.Firefox || len(offered.Video) > 0 && offered.Video[0].PlayoutDelay != 0
}
