package edge

import (
	"cmp"
	"sync/atomic"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/backup"
	"spillway.example/spillway/internal/edge/lease"
	"spillway.example/spillway/internal/ops/audience"
	"spillway.example/spillway/internal/rtc/offer"
	"spillway.example/spillway/internal/rtc/transport"
)

// This file is an edge's side as the owner of sessions that have backup edges. standby.go has its side as a backup.

const (
	// A backup that has reached no origin for feedLostAfter is handed no session. When all edges lose their feed
	// together, each has heard that of its backups before it would hand over at starvedAfter.
	feedLostAfter = starvedAfter / 2
	// placedWithin is how long a migrated session may take to learn where its streams go on.
	placedWithin = 3 * time.Second
	// leaseWait is how often a session whose lease has run out looks for a new one.
	leaseWait = 20 * time.Millisecond
	// After longestLeaseWait and the round trips to the arbiters, a viewer is told to ask again. A browser's next check may be 2.5 s away, and a failover may take 5 s.
	longestLeaseWait = time.Second
	// One that an interim edge may be serving is still heard here, and a refusal could end its session. It waits for the arbiters' verdict
	// until shortly before the edge gives the pact up.
	longestVerdictWait = 20 * time.Second
)

// migration is a viewer's state for moving to a backup edge.
type migration struct {
	cover          backup.Cover
	changes        atomic.Pointer[signal.ChangeDates]
	viewing        *backup.Viewing // from the viewer's admission until its backups are introduced
	renewed        *signal.Holder  // nil until its token is renewed
	renewal        uint32          // the serial number of that renewal
	capacity       float64         // of its link, as an edge that handed it over had measured that
	unmeasured     float64         // or as that edge had taken it to be
	inherited      bool            // it has come from another edge
	connectedAt    mono.Time       // its first tick
	ownedAt        mono.Time       // when the edge last had the right to send, or else its first tick
	reachedAt      mono.Time       // when the viewer last owed no acknowledgement
	unreached      bool            // that has been counted against the edge's reach
	checkedAt      mono.Time       // the latest look at what need not be done in every tick
	drainedAt      mono.Time       // when a drain first found no backup for it
	plan           handOverPlan
	motive         backup.Motive // of the hand-over that is due
	bypassed       atomic.Bool   // its handshake has been counted as one that the edge failed
	follows        bool          // see followPartner
	lacking        bool          // the edge lacks one of its several streams
	continuing     bool          // it was handed to this edge, and some stream has yet to find its last frame
	awaitsKeys     bool          // it has come from another edge, and some stream has yet to begin
	holdsHandshake bool          // see finishHandshake
	exercises      uint8         // how often every SSRC has been given a packet by relieveSSRCs
	goesOn         bool          // the session has ended at this edge, but a backup may have it
}

// prepareMigration notes what the viewer's backups will need to know, if the edge has any. A client that moves by itself
// and does not ask for names may not follow a nomination, as the Go client of 0.6.0 does not. It gets none.
func (v *viewer) prepareMigration(request signal.WatchRequest, offered *offer.Viewer) {
	v.migration.cover.Init(v.edge.backups)
	if v.edge.backups != nil && (offered.WantsNames || !offered.Overlaps) {
		d := &backup.Viewing{Request: request, Offer: *offered}
		d.Request.Offer, d.Request.Replaces, d.Offer.Remote.Turns = "", "", nil
		v.migration.viewing, v.migration.awaitsKeys = d, request.Moved
	}
}

// ListBackups gives a session that Watch has just granted its backup edges, and adds them to the grant. It waits for a round trip to them.
func (e *Edge) ListBackups(grant *signal.Grant) {
	if e.backups == nil {
		return
	}
	v := e.roster.find(grant.Session)
	if v == nil || v.migration.viewing == nil {
		return
	}
	// Backups add a fifth to a join. While viewers who are failing over wait for the processor, those who can ask again get theirs later.
	if v.client.overlaps && v.demand.moved && e.joinsWait(mono.Now()) {
		v.migration.cover.Postpone()
	}
	viewing := v.migration.viewing
	d := backup.Description{Session: grant.Session, Local: v.session.Local().Credentials, Remote: viewing.Offer.Remote}
	for _, id := range v.entry.streams {
		d.Broadcast, d.Streams = id.Broadcast, append(d.Streams, id.Stream)
	}
	d.NoVideo, d.NoAudio = max(len(d.Streams)-len(viewing.Offer.Video), 0), max(len(d.Streams)-len(viewing.Offer.Audio), 0)
	v.migration.viewing, viewing.Offer.Remote = nil, transport.Remote{}
	if d.Stagger = grant.Stagger; !v.client.overlaps {
		d.Stagger = time.Hour
	}
	names, candidates := v.migration.cover.Introduce(d, viewing, v.describeOverlap().Partner)
	grant.Backups, grant.Answer = names, viewing.Offer.WithBackups(grant.Answer, candidates)
	v.leaveTimeFor(candidates)
	if len(names) > 0 && !v.client.overlaps && !d.Remote.Passive {
		v.migration.holdsHandshake = true
		v.session.HoldHandshake()
	}
}

// leaveTimeFor keeps the client from selecting this edge before it has checked the backups that it is about to be told of.
func (v *viewer) leaveTimeFor(backups [][]transport.Candidate) {
	if wait := backup.CandidateTime(v.session.Peer()); wait > 0 && len(backups) > 0 {
		v.session.DelayAnswers(wait)
	}
}

// State implements backup.Session.
func (v *viewer) State(withSecrets bool) backup.State {
	if v.seating.claimUntil == 0 {
		v.edge.register.Number(v.visit.Visit)
	}
	conn := v.receiver.conn
	state := backup.State{Reports: conn.Counts().Reports, Numbered: v.account.Numbered(), Capacity: v.link.Capacity(), Choice: v.choice, Renewed: v.migration.renewed, Renewal: v.migration.renewal}
	state.Planned, state.History, state.Overlap = v.migration.plan.since != 0, v.visit.history(), v.describeOverlap()
	state.Changes = v.migration.changes.Load().Ages(mono.Now())
	if !v.sendsBlind() {
		state.Unmeasured = v.link.Unmeasured(mono.Now())
	}
	if withSecrets {
		if secrets, err := conn.Secrets(); err == nil { // without them, the backup says why it cannot take over
			state.Secrets = &secrets
		}
	}
	for i := range v.streams {
		s := &v.streams[i]
		stream := backup.Stream{Layer: s.wanted, Muted: s.muted, Video: s.video.Numbers(), Carried: max(s.rank, 0) + 1, VideoRests: s.videoRests}
		if v.sendsBlind() {
			stream.Carried = s.carried
		}
		if s.sound != nil {
			stream.Place, stream.Audio, stream.AudioRests = s.frames.Place(&s.sound.frames), s.sound.track.Numbers(), s.sound.rests
		} else {
			stream.Place = s.frames.Place(nil)
		}
		if v.migration.plan.seamless && s.video.Idle() && !v.startInDoubt(s) {
			stream.Timestamps = append(s.video.Timestamps(repairableFrames), s.inherited...)
		} else {
			stream.Place.Last = nil
		}
		if v.migration.plan.missed && s.served != 0 { // skips would add up on a line that carries nothing
			stream.Video.Next += missedSkip
		}
		state.Streams = append(state.Streams, stream)
	}
	return state
}

// keepSession reports whether the session is this edge's to serve in this tick. It ends a session that has gone to a backup.
func (v *viewer) keepSession(now mono.Time, conn *transport.Conn) bool {
	if v.edge.backups == nil {
		return true
	}
	cover := &v.migration.cover
	v.migration.ownedAt = cmp.Or(v.migration.ownedAt, now)
	if v.migration.continuing {
		v.continueStreams(now)
	}
	if v.migration.awaitsKeys {
		v.parkStreams(now)
	}
	if v.migration.inherited {
		v.wakeTracks(now)
	}
	v.tellPublications()
	switch right := cover.Step(now, conn, v); {
	case v.migration.holdsHandshake && !v.finishHandshake(now, conn, right):
		return false
	case right == backup.Wait:
		if v.waitsInVain(now, conn) {
			v.visit.endsAs(audience.EdgeFailed)
			conn.Revoke()
		}
		return false
	case right == backup.Quit, v.handOverDue(now, conn) && cover.HandOver(now, conn, v, v.migration.motive, v.lags(now)):
		if v.migration.motive.Unsure { // a backup reaches the viewer, so its own link was not at fault
			v.edge.newcomers.lose(now)
		}
		v.liveness.lost = true // so that its end is not counted against the edge's reach
		v.visit.endsAs(audience.Migrated)
		conn.Abandon()
		return false
	case now.Sub(v.demand.came) < placedWithin && v.hadBetterAskAgain():
		conn.Close()
		return false
	}
	v.migration.ownedAt = now
	if now.Sub(v.migration.checkedAt) >= interimCheckInterval {
		v.migration.checkedAt, v.migration.lacking = now, len(v.streams) > 1 && v.lacksSome(now, starvedAfter)
		if v.mayBeStranded(now) || v.needsChecks() && now.Sub(max(conn.CheckAnswered(), v.migration.connectedAt)) > checkAfter {
			conn.Check()
		}
		v.serveInterim(now, conn)
		cover.NoteSeated(v.seating.seated.Load())
		cover.NotePath(conn.Path())
		v.guardKeyframes()
		v.relieveSSRCs(now)
	}
	v.boundStreams(now)
	return true
}

// hadBetterAskAgain reports whether one of our own clients would get a stream sooner in a new session, whose offer says what it has had.
func (v *viewer) hadBetterAskAgain() bool {
	for i := range v.streams {
		if s := &v.streams[i]; v.client.overlaps && !s.listening && s.frames.MissedKeyframe() {
			return true
		}
	}
	return false
}

// waitsInVain reports whether a viewer has not migrated, long after this edge lost both its backup and most of its arbiters.
// If the edge has had a feed all that time, those are probably gone for good, and only a new session can help.
func (v *viewer) waitsInVain(now mono.Time, conn *transport.Conn) bool {
	m := &v.migration
	if !v.fedWithin(now, starvedAfter) || conn.Late() > lease.Term { // what a paused process hears on waking is old
		m.ownedAt = now
	}
	waited := conn.Heard().Sub(m.ownedAt)
	return waited > longestVerdictWait || waited > longestLeaseWait+m.cover.VerdictTime() && !m.cover.MayGoBelow()
}

// failsViewer reports whether the edge has lost its feed, or does not reach this viewer, and a backup might.
// A viewer that gets nothing may still be heard, so only its acknowledgements count.
func (v *viewer) failsViewer(now mono.Time) bool {
	m, reach := &v.migration, &v.edge.reach
	// A migrated session begins without a word from its viewer, who may never have heard this edge.
	neverHeard := m.inherited && v.receiver.conn.Heard() <= m.connectedAt
	if !neverHeard && !v.owesAnswer(now) {
		m.reachedAt, m.unreached = now, false
	}
	unreachedFor := now.Sub(max(m.reachedAt, m.connectedAt, v.liveness.acknowledged))
	if unreachedFor > unansweredDoubt && !m.unreached && (!neverHeard || unreachedFor > unansweredSilence) {
		m.unreached = true
		reach.lose(now)
	}
	// The edge may have lost its way to only some viewers. Our own clients then move by themselves.
	stranded := !v.client.overlaps && unreachedFor > unansweredAlone
	// A stock client whose own link has come back answers a check long before it reports.
	cutOff := unreachedFor > unansweredSilence && (neverHeard || stranded || reach.unconfirmedFor(now, unansweredDoubt)) &&
		(v.client.overlaps || now.Sub(v.receiver.conn.CheckAnswered()) > unansweredSilence)
	return (!v.fedWithin(now, starvedAfter) || cutOff) && !m.cover.Waking(now)
}

// owesAnswer reports whether the viewer is late in acknowledging media. A stock client that does not do so as a rule, or not yet, owes answers to checks.
func (v *viewer) owesAnswer(now mono.Time) bool {
	l := &v.liveness
	owesFeedback := v.link.Overdue(now) && !v.owesOnlyAudio(now)
	if l.feedbacks >= regularFeedback {
		return owesFeedback
	}
	conn := v.receiver.conn
	return !v.client.overlaps && (l.feedbacks > 0 && owesFeedback || l.checks.first != 0 && !l.checks.ignored || v.needsChecks() && conn.Checking())
}

// mayBeStranded reports whether a stock client has acknowledged nothing for so long that only its answers to checks keep it at this edge.
func (v *viewer) mayBeStranded(now mono.Time) bool {
	m := &v.migration
	return !v.client.overlaps && m.unreached && now.Sub(max(m.reachedAt, v.liveness.acknowledged)) > unansweredSilence && m.cover.HasPlaces()
}

// needsChecks reports whether only its answers to checks can show that a stock client hears the edge. It may be heard although it does not.
func (v *viewer) needsChecks() bool {
	return !v.client.overlaps && v.liveness.feedbacks == 0 && v.migration.cover.HasPlaces() && (v.migration.inherited || v.receiver.conn.AnswersChecks())
}

// endMigration tells the viewer's backups and the Register that its session is over, unless it goes on at a backup.
// Call it while the viewer still has its streams.
func (v *viewer) endMigration(now mono.Time) {
	m, conn, settle := &v.migration, v.receiver.conn, v.endVisit(now)
	switch m.goesOn = conn != nil && !conn.Owned(); {
	case !m.goesOn:
		m.cover.Dismiss()
		settle(false)
	case conn.GivenUp():
		settle(v.visit.end.Load() == nil)
	default:
		m.cover.DismissInDoubt(settle)
	}
	m.cover.Close()
}
