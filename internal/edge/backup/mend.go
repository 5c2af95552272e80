package backup

import (
	"net/netip"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/rtc/transport"
	"spillway.example/spillway/internal/rtc/udp"
)

// A session keeps its places for life, since its client can be told of no others. A failure only leaves a place without a standby,
// and this file brings that back.

// A place is recalled at most once in each pause. The pause doubles until the viewer answers there.
const firstRecallPause, longestRecallPause = time.Second, 20 * time.Second

// recalls paces the recalls of one place.
type recalls struct {
	pause time.Duration // zero if none has been made since the viewer last answered
	dueAt mono.Time
}

// mend keeps in touch with a session's other edges, and asks those that do not stand by to do so, one at a time.
func (s *Service) mend(now mono.Time, owned *session) {
	l := owned.lineup.Load()
	for _, i := range l.others() {
		p, tries := l.peers[i], &owned.recalls[i]
		if tries.pause == 0 && now < tries.dueAt { // its first call has been postponed
			s.choice.sweepAt = min(s.choice.sweepAt, tries.dueAt)
		}
		if p.need(); l.Places[i].Process == p.process || owned.introducing > 0 || now < tries.dueAt || !p.mayBackUp(now) {
			continue
		}
		paths := l.Places[i].Paths
		if viewer := owned.viewer.Load(); viewer != nil && (!leadTo(paths, *viewer) || tries.pause > 0) && l.mayFollowTo(i) {
			paths = append(likelyPaths(*viewer, p.candidates), paths...)
		}
		if paths != nil {
			p.introduce(&introduction{Introduction: Introduction{owned.description, paths, i == l.Selected && i > l.Owner}, session: owned, place: i})
		}
	}
}

// begin notes that a standby has begun to look for the viewer.
func (r *recalls) begin(now mono.Time) {
	r.dueAt, r.pause = now.Add(r.pause), min(max(2*r.pause, firstRecallPause), longestRecallPause)
}

// awaitsRecall reports whether the edge at a place is looking for the viewer, or will be asked to once it is back.
func (l *lineup) awaitsRecall(i int) bool {
	place, view := &l.Places[i], l.peers[i].view.Load()
	return (place.Recalled || !view.usable || view.process != place.Process) && l.mayFollowTo(i)
}

// mayFollowTo reports false for a client that seems to use only its answer's first candidate. It might answer another edge, and yet not play from it.
func (l *lineup) mayFollowTo(place int) bool {
	return l.Follows || !l.Places[place].Ignored || l.checksBackups()
}

// checksBackups reports whether any edge but the one that answered it has heard the client.
func (l *lineup) checksBackups() bool {
	return slices.ContainsFunc(l.Places[1:], func(p Place) bool { return p.Paths != nil })
}

// likelyPaths returns the paths from an edge to the address at which another reaches the viewer. They fail if its NAT gives each peer another port.
func likelyPaths(viewer netip.AddrPort, from []transport.Candidate) []udp.Ends {
	paths := []udp.Ends{{Peer: viewer}} // for a socket that is bound to one address
	for _, c := range from {
		if !c.TCP {
			paths = append(paths, udp.Ends{Peer: viewer, Local: c.Addr.Addr()})
		}
	}
	return paths
}

func leadTo(paths []udp.Ends, viewer netip.AddrPort) bool {
	return slices.ContainsFunc(paths, func(path udp.Ends) bool { return path.Peer == viewer })
}

// followViewer has a standby look for its viewer, if a lease shows that at a new address. A client does not check its backups again when that changes.
// A new owner's port is no such sign, since some NATs give each peer another.
func (s *Service) followViewer(w *ward, viewer netip.AddrPort, sameOwner bool) {
	moved := viewer.Addr() != w.viewer.Addr() || sameOwner && viewer != w.viewer
	if moved && viewer.IsValid() && w.viewer.IsValid() && w.paths != nil && !leadTo(w.paths, viewer) {
		w.standby.ViewerMoved(likelyPaths(viewer, s.edge.Candidates()))
	}
}

// noteViewer takes the address at which this edge reaches the viewer.
func (owned *session) noteViewer(at netip.AddrPort) {
	if known := owned.viewer.Load(); at.IsValid() && (known == nil || *known != at) {
		owned.viewer.Store(new(at))
	}
}
