package backup

import (
	"net/netip"
	"regexp"
	"strings"
	"time"

	"spillway.example/spillway/internal/rtc/offer"
	"spillway.example/spillway/internal/rtc/transport"
)

// pionUfrag matches the ICE user name fragments that Pion makes. Ours have the same length, but no lower case.
var pionUfrag = regexp.MustCompile(`^[A-Za-z]{16}$`)

// CandidateTime returns how long an owner must leave a client's first checks unanswered, so that it checks its backups too.
// Pion adds an answer's candidates concurrently, and checks no more of them once a pair has succeeded. It nominates that pair only
// in its next round, 200 ms after it added the last. See journal/bugs/pion-connects-before-it-checks-a-backup.md.
func CandidateTime(client transport.Credentials) time.Duration {
	if isPion(client) {
		return 50 * time.Millisecond
	}
	return 0
}

// findViewer has a standby check a Pion client that has connected without its check arriving, at the address from which
// it called its owner. Other clients that check no backup may not follow one.
func (s *Service) findViewer(w *ward, viewer netip.AddrPort) {
	if w.paths == nil && isPion(w.description.Remote.Credentials) {
		w.standby.Recall(likelyPaths(viewer, s.edge.Candidates()), false)
	}
}

func isPion(client transport.Credentials) bool {
	return pionUfrag.MatchString(client.Ufrag) && client.Ufrag != strings.ToUpper(client.Ufrag)
}

// knownToFollow reports whether a client is Pion, libdatachannel or a browser. If such a one has not checked a backup, its checks were lost.
func knownToFollow(d *Description, offered *offer.Viewer) bool {
	return isPion(d.Remote.Credentials) || offered.Libdatachannel || offered.Firefox || len(offered.Video) > 0 && offered.Video[0].PlayoutDelay != 0
}
