package edge

import (
	"cmp"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup"
	"spillway.example/spillway/internal/rtc/offer"
	"spillway.example/spillway/internal/rtc/transport"
)

// This file keeps a session's backups of use while it lasts: through changes of sender, ICE restarts and restarts of edges.

const (
	// interimCheckInterval is the time between ICE checks to a viewer whose feedback goes to another address. Its answers show that it is there.
	interimCheckInterval = 200 * time.Millisecond
	// backupWait is how long a drain waits for an edge that has just restarted to stand by again.
	backupWait = 3 * time.Second
)

// RelistBackups adds a session's backups to the reply to an ICE restart. It waits for a round trip to them.
func (e *Edge) RelistBackups(session, fragment string) string {
	v := e.roster.find(session)
	if v == nil || e.backups == nil {
		return fragment
	}
	return new(offer.Viewer).WithBackups(fragment, v.migration.cover.Reintroduce(v.session.Local().Credentials, v.session.Peer()))
}

// tellPublications tells the viewer's backup which publications it follows. A backup that went on in an earlier one
// would order frames by their time alone, and could repeat what a sender with less lag has shown. So the viewer waits until it knows.
func (v *viewer) tellPublications() {
	for i := range v.streams {
		s := &v.streams[i]
		switch followed := s.frames.Followed(); {
		case followed == s.backedUp:
		case s.backedUp == 0:
			s.backedUp = followed
			v.migration.cover.Changed()
		default:
			s.backedUp = followed
			v.migration.cover.Outdated()
		}
	}
}

// serveInterim looks after a session that this edge has only while another restarts, and gives it back as soon as it can.
func (v *viewer) serveInterim(now mono.Time, conn *transport.Conn) {
	m := &v.migration
	if now.Sub(m.checkedAt) < interimCheckInterval {
		return
	}
	interim, over := m.cover.Interim()
	if m.checkedAt = now; interim {
		conn.Check()
	}
	if over && v.progress.asked == 0 {
		v.planHandOver(now, backup.LowestLayers)
	}
}

// awaitsBackup reports whether a drain should wait before it ends a stock client's session. In a rolling restart,
// the edge that was restarted last may be ready a moment before it stands by again.
func (v *viewer) awaitsBackup(now mono.Time) bool {
	m := &v.migration
	m.drainedAt = cmp.Or(m.drainedAt, now)
	return !v.client.overlaps && now.Sub(m.drainedAt) < backupWait && m.cover.ExpectsBackup()
}
