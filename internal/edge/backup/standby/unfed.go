package standby

import (
	"slices"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/lease"
)

// If a stream has fallen silent together with the owner's zone, that zone may only be cut off, with the stream's one sender.
// A takeover would give the viewer nothing, and take its reports from the owner for good. So the backup goes on standing by until
// it has the stream again. An owner that has won its appeal meanwhile puts the session into a new pact, which ends the wait.

// unfed is the sessions of one contest that are won, and have no sender on this side yet.
type unfed struct {
	won      lease.Inheritance
	replicas []*replica
	fedAt    mono.Time // when a sender was first heard too late to forestall an appeal
	answered bool      // the owner's machine has taken a connection since
}

// leavesToAppeal reports whether a session that has just been won had better wait for a sender.
func (b *Backup) leavesToAppeal(r *replica, stoppedAt mono.Time) bool {
	if !r.latest.Witnessed || r.paths == nil || r.owner.closedAt != 0 {
		return false
	}
	silence := stoppedAt.Sub(b.edge.SenderHeardAt(r.description))
	return silence > 0 && silence < budget.SilentWithOwner+r.owner.margin+2*r.owner.allowance
}

// awaitSender keeps such a session. It waits together with those of the same pact and stream.
func (b *Backup) awaitSender(r *replica, won lease.Inheritance) {
	i := slices.IndexFunc(b.unfed, func(u *unfed) bool {
		d := u.replicas[0].description
		return u.won == won && d.Broadcast == r.description.Broadcast && slices.Equal(d.Streams, r.description.Streams)
	})
	if i < 0 {
		i, b.unfed = len(b.unfed), append(b.unfed, &unfed{won: won})
	}
	b.unfed[i].replicas = append(b.unfed[i].replicas, r)
}

// takeOverFed returns the takeovers of the waiting sessions that have a sender by now, and that their owner does not seem to serve.
func (b *Backup) takeOverFed(now mono.Time) (takeovers []*Takeover) {
	b.unfed = slices.DeleteFunc(b.unfed, func(u *unfed) (over bool) {
		u.replicas = slices.DeleteFunc(u.replicas, func(r *replica) bool { return b.replica(r.id) != r || r.hold.Pact() != u.won.Pact })
		if len(u.replicas) == 0 || !b.waitEnds(now, u) {
			return len(u.replicas) == 0
		}
		for _, r := range u.replicas {
			if r.hold.Inherit(u.won.Pact) {
				t := b.takeover(r, u.won.StoppedAt, false)
				t.migration.Postponed, takeovers = now.Sub(u.won.StoppedAt), append(takeovers, t)
			}
		}
		return true
	})
	return takeovers
}

// waitEnds reports whether it is time for that. A sender that is heard late may be the old one, behind a cut that has healed.
func (b *Backup) waitEnds(now mono.Time, u *unfed) bool {
	r, appealAt := u.replicas[0], u.won.StoppedAt.Add(budget.AppealAfter)
	switch {
	case u.answered:
		return now >= max(u.fedAt, appealAt).Add(budget.ReclaimWithin)
	case u.fedAt != 0:
		return now.Sub(u.fedAt) >= budget.MaxRoundTrip+r.owner.allowance
	case b.edge.SenderHeardAt(r.description) < u.won.StoppedAt:
		return false
	case now.Add(budget.NominationTime) <= appealAt:
		return true
	}
	u.fedAt = now
	b.config.Connect(r.owner.node, func() { u.answered = true })
	return false
}
