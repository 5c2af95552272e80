package edge

import (
	"cmp"
	"math/rand/v2"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup"
	"spillway.example/spillway/internal/rtc/transport"
)

// This file keeps a session's backups of use while it lasts: through changes of sender and restarts of edges.

const (
	// interimCheckInterval is the time between ICE checks to a viewer whose feedback goes to another address. Its answers show that it is there.
	interimCheckInterval = 200 * time.Millisecond
	// renewWithin is the time after a migration over which the offers of our own clients are spread, so that they do not come as a rush.
	renewWithin = 4 * time.Second
	// renewAgainAfter is how long an edge may take to restart.
	renewAgainAfter = 15 * time.Second
	// parkAfter is longer than a migrated viewer waits for a keyframe if the sender can be asked at once.
	parkAfter = 500 * time.Millisecond
	// backupWait is how long a drain waits for an edge that has just restarted to stand by again.
	backupWait = 3 * time.Second
)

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

// parkStreams tells the backups of a viewer from another edge which streams have long been waiting for their first keyframe.
// Each then sends that keyframe only once the backups know of it, which takes a round trip.
func (v *viewer) parkStreams(now mono.Time) {
	m := &v.migration
	m.awaitsKeys = false
	for i := range v.streams {
		s := &v.streams[i]
		if s.listening || s.frames.Begun() {
			continue
		}
		if m.awaitsKeys = true; s.frames.Unpark(now) {
			m.cover.Outdated()
		} else if now.Sub(v.demand.came) > parkAfter && s.frames.Park(now) {
			m.cover.Changed()
		}
	}
}

// guardKeyframes has a stream with rare keyframes send each only after a renewal, unless that would delay it noticeably.
func (v *viewer) guardKeyframes() {
	m := &v.migration
	for i := range v.streams {
		if frames := &v.streams[i].frames; frames.NeedsGuard() && m.cover.Near() {
			frames.Guard()
			m.cover.Changed()
		}
	}
}

// boundStreams tells the streams when the session's lease ends and whether the edge seems cut off. It asks for the next lease at once if a keyframe waits for it.
func (v *viewer) boundStreams(now mono.Time) {
	cover := &v.migration.cover
	end, cutOff := cover.LeaseEnd(), v.migration.unreached && v.edge.reach.doubted(now)
	for i := range v.streams {
		frames := &v.streams[i].frames
		frames.SetCutOff(cutOff)
		if frames.SetLeaseEnd(end); frames.AwaitsRenewal() {
			cover.RenewNow()
		}
	}
}

// serveInterim looks after a session that this edge has only while another restarts, and gives it back as soon as it can.
// Our own clients need not wait for that edge. Once they have a picture, they are asked to overlap this session with a new one,
// if there is room for that. So are those whose session could not be taken over again.
func (v *viewer) serveInterim(now mono.Time, conn *transport.Conn) {
	m := &v.migration
	interim, over := m.cover.Interim()
	if interim {
		conn.Check()
	}
	asksAgain := v.canAskAgain(now)
	switch main := v.main(); {
	case v.progress.asked != 0 && main.frames.Publication() != nil && !main.soundOnly(): // its first picture is on its way
	case over && (!asksAgain || now.Sub(v.demand.came) >= renewWithin):
		v.planHandOver(now, backup.LowestLayers)
	case asksAgain && (interim || m.cover.Worn()) && renewalDue(now.Sub(v.demand.came), interim):
		if v.edge.control.elsewhere.Load() > 0 || v.edge.roomFor(true, v.demand.price()) == nil {
			v.departSoon(now)
		}
	}
}

// canAskAgain reports whether the client would open a new session by itself, and be admitted.
func (v *viewer) canAskAgain(now mono.Time) bool { return v.client.overlaps && !v.mayBeLockedOut(now) }

// mayBeLockedOut reports whether one of our clients may have a token of a secret that has gone. A new offer would then be refused,
// so its session is kept as a stock client's is. The backups are told, since they may restart and not know of that secret.
func (v *viewer) mayBeLockedOut(now mono.Time) bool {
	cover, rotatedWithin := &v.migration.cover, v.edge.rotatedWithin
	if !v.client.overlaps || !v.client.hasToken {
		return false
	}
	if cover.Stock() {
		return true
	}
	rotated := rotatedWithin != nil && rotatedWithin(now.Sub(v.demand.came))
	if rotated {
		cover.MarkStock()
	}
	return rotated
}

// renewalDue draws whether to renew a session at this look, so long after its migration. One in the interim is renewed at once.
// If there was no room then, the room that comes is most likely that of the edge that it awaits, and a hand-over to that needs no keyframe.
func renewalDue(age time.Duration, interim bool) bool {
	if age >= renewAgainAfter {
		return rand.N(renewWithin) < interimCheckInterval
	}
	return interim && age < renewWithin && rand.N(renewWithin-age) < 2*interimCheckInterval
}

// awaitsBackup reports whether a drain should wait before it ends a stock client's session. In a rolling restart,
// the edge that was restarted last may be ready a moment before it stands by again.
func (v *viewer) awaitsBackup(now mono.Time) bool {
	m := &v.migration
	m.drainedAt = cmp.Or(m.drainedAt, now)
	return !v.canAskAgain(now) && now.Sub(m.drainedAt) < backupWait && m.cover.ExpectsBackup()
}

// sendsBlind reports whether nothing tells the edge what the viewer's link carries, since its feedback goes to another address.
func (v *viewer) sendsBlind() bool {
	interim, _ := v.migration.cover.Interim()
	return interim && v.link.Capacity() == 0 && !v.receiver.conn.Settled()
}
