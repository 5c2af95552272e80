package cover

import (
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/edge/backup"
	"spillway.example/spillway/internal/rtc/offer"
	"spillway.example/spillway/internal/rtc/transport"
)

// WantsBackups reports whether the session has yet to be introduced to any, and can use them.
func (c *Cover) WantsBackups() bool { return c.viewing != nil }

// Postpone has Introduce leave the backups for later.
func (c *Cover) Postpone() { c.backups.Postpone() }

// Introduce gives a session that has just been granted its backup edges, and adds them to the grant. It waits for a round trip to them,
// on the goroutine that made the grant. The partner is the session whose seat this one shares, if any.
func (c *Cover) Introduce(session *transport.Session, grant *signal.Grant, partner string) {
	viewing := c.viewing
	d := backup.Description{Session: grant.Session, Local: session.Local().Credentials, Remote: viewing.Offer.Remote, OnTerms: viewing.Request.Terms.Limit()}
	for _, wanted := range viewing.Request.Streams {
		d.Broadcast, d.Streams = viewing.Request.Broadcast, append(d.Streams, wanted.Stream)
	}
	d.NoVideo, d.NoAudio = max(len(d.Streams)-len(viewing.Offer.Video), 0), max(len(d.Streams)-len(viewing.Offer.Audio), 0)
	c.viewing, viewing.Offer.Remote = nil, transport.Remote{}
	if d.Stagger = grant.Stagger; !c.overlaps {
		d.Stagger = backup.NeverAsks
	}
	names, candidates := c.backups.Introduce(d, viewing, partner)
	grant.Backups, grant.Answer = names, viewing.Offer.WithBackups(grant.Answer, candidates)
	leaveTimeFor(session, candidates)
	if len(names) > 0 && !c.overlaps && !d.Remote.Passive {
		c.holdHandshake(session)
	}
}

// Reintroduce adds the session's backups to the reply to an ICE restart. Any goroutine may call it.
func (c *Cover) Reintroduce(session *transport.Session, fragment string) string {
	candidates := c.backups.Reintroduce(session.Local().Credentials, session.Peer(), session.RestartedFrom())
	leaveTimeFor(session, candidates)
	return new(offer.Viewer).WithBackups(fragment, candidates)
}

// leaveTimeFor keeps the client from selecting this edge before it has checked the backups that it is about to be told of.
func leaveTimeFor(session *transport.Session, backups [][]transport.Candidate) {
	if wait := backup.CandidateTime(session.Peer()); wait > 0 && len(backups) > 0 {
		session.DelayAnswers(wait)
	}
}
