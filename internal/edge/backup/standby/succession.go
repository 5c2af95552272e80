package standby

import (
	"maps"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/backup/budget"
	"spillway.example/spillway/internal/edge/backup/loop"
	"spillway.example/spillway/internal/edge/backup/message"
	"spillway.example/spillway/internal/edge/backup/peer"
	"spillway.example/spillway/internal/edge/lease"
)

// When an owner fails, both backups of a session win their pacts with it. The one that then wins the session's succession
// takes it over. See journal/second-backup.md.

// contest is a backup's claim of one succession, after it has won the pact.
type contest struct {
	won        lease.Inheritance
	wonAt      loop.RunTime
	margin     time.Duration // of that pact's term
	patience   time.Duration // for which the succession is left to the other backup
	otherLater time.Duration // what a longer term of that one's adds to that
	succession message.Packed[message.Succession]
	replicas   []*replica

	id    lease.Pact // these two are read from the succession when its claim is due
	panel *peer.Panel
}

// inherit takes over those sessions of a won pact that are in no other, and begins the contests for the rest.
func (b *Backup) inherit(o *ownerState, won lease.Inheritance) {
	if won == (lease.Inheritance{}) {
		return
	}
	bySuccession, incomplete := map[string]*contest{}, o.lacksSessions(won.Pact)
	for _, r := range append(slices.Collect(maps.Values(o.replicas)), o.lapsed...) {
		if r.hold.Pact() != won.Pact {
			continue
		}
		key := string(r.latest.Succession.Bytes())
		c := bySuccession[key]
		if c == nil {
			c = &contest{won: won, wonAt: b.loop.Clock.Now(), margin: o.margin, succession: r.latest.Succession}
			if r.latest.Rank != lease.First {
				if c.patience = budget.SecondPatience; o.zone != "" {
					b.yieldToFirst(c, o.zone, r.latest.Lineup)
				}
			} else if incomplete {
				c.patience = 2 * budget.SecondPatience
			}
			if s := new(message.Succession); c.patience > 0 && c.succession.Unpack(s) == nil {
				c.otherLater = max(s.Margin-c.margin, 0)
			}
			bySuccession[key], b.contests = c, append(b.contests, c)
		}
		r.left, c.replicas = o.left, append(c.replicas, r)
	}
	b.loop.Kick()
}

// yieldToFirst has a backup in another zone outwait a first one in the owner's, if that one's machine still runs it.
// The first may be slow to claim because it must lower layers, and its viewers are better off in their own zone.
func (b *Backup) yieldToFirst(c *contest, zone string, l *message.Lineup) {
	for i := 0; l != nil && i < len(l.Places); i++ {
		if node := l.Places[i].Node; i != l.Owner && b.peers.ForeignZone(node) == zone {
			b.config.Connect(node, func() { c.patience = budget.StallPatience })
		}
	}
}

// lacksSessions reports whether the owner failed while it was bringing sessions from an earlier pact into this one.
// Their other backup has them all, and can take none of them over if this edge wins the succession.
func (o *ownerState) lacksSessions(pact lease.Pact) bool {
	for _, r := range o.replicas {
		if held := r.hold.Pact(); held.Owner == pact.Owner && held.Serial < pact.Serial && r.latest.Rank == lease.First {
			return true
		}
	}
	return false
}

// Contest claims the successions that are due. It returns the takeovers of those that are won, and when it next has something to do.
func (b *Backup) Contest(now mono.Time) (takeovers []*Takeover, next mono.Time) {
	next = mono.Never
	b.contests = slices.DeleteFunc(b.contests, func(c *contest) (over bool) {
		winner, due := b.pressContest(now, c)
		if next = min(next, due); winner != b.config.Process {
			return winner != 0
		}
		for _, r := range c.replicas {
			switch {
			case !b.mayInherit(r):
			case b.leavesToAppeal(r, c.won.StoppedAt):
				b.awaitSender(r, c.won)
			case r.hold.Inherit(c.won.Pact):
				t := b.takeover(r, c.won.StoppedAt, false)
				t.margin, t.migration.UnopposedAt, takeovers = c.margin, r.owner.unopposedAt(c.won.Pact), append(takeovers, t)
			}
		}
		return true
	})
	if takeovers = append(takeovers, b.takeOverFed(now)...); len(b.unfed) > 0 {
		next = min(next, now.NextBeat(budget.SenderPoll))
	}
	return takeovers, next
}

// pressContest claims a succession if that is due. It returns the winner if that is known, and when to call it again.
func (b *Backup) pressContest(now mono.Time, c *contest) (winner lease.Process, next mono.Time) {
	switch due := b.loop.Clock.After(c.wonAt, c.patience+c.otherLater); {
	case len(c.succession.Bytes()) == 0:
		return b.config.Process, mono.Never
	case c.patience > 0 && now < due && c.panel == nil:
		return 0, due
	case now >= b.loop.Clock.After(c.wonAt, budget.AbandonAfter):
		return peer.Abstention, mono.Never
	case c.panel == nil:
		var succession message.Succession
		unclaimed := slices.ContainsFunc(c.replicas, func(r *replica) bool { return r.hold.Pact() == c.won.Pact && !r.lapsed })
		if !unclaimed || c.succession.Unpack(&succession) != nil || len(succession.Panel) > lease.MaxPanel {
			return peer.Abstention, mono.Never
		}
		c.id, c.panel = succession.Pact, b.peers.NewPanel(succession.Panel)
	}
	c.panel.Claim(c.id)
	return c.panel.Winner(c.id), mono.Never
}
