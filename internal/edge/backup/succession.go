package backup

import (
	"maps"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/lease"
)

// When an owner fails, both backups of a session win their pacts with it. The one that then wins the session's succession
// takes it over. See journal/second-backup.md.

// secondPatience is how long after winning its pact the second backup leaves the succession to the first.
// The two can notice the owner's silence a renewal's interval apart.
const secondPatience = lease.RenewInterval + 100*time.Millisecond

// successionWith returns the succession of the sessions that have this pact as their first, and another as their second. Shards call it.
func (t *pact) successionWith(second *pact) Packed[Succession] {
	known, ok := t.successions.Load(second.id)
	if !ok {
		succession := &Succession{lease.Succession(t.id, second.id), t.arbiters}
		packed, err := pack(succession)
		if err != nil {
			packed.value = succession // the call that carries it then fails with that error
		}
		known, _ = t.successions.LoadOrStore(second.id, packed)
	}
	return known.(Packed[Succession])
}

// contest is a backup's claim of one succession, after it has won the pact.
type contest struct {
	won        lease.Inheritance
	wonAt      runTime
	patience   time.Duration // for which the succession is left to the other backup
	succession Packed[Succession]
	wards      []*ward

	id    lease.Pact // these two are read from the succession when its claim is due
	panel *panel
}

// inherit takes over those sessions of a won pact that are in no other, and begins the contests for the rest.
func (s *Service) inherit(o *owner, won lease.Inheritance) {
	if won == (lease.Inheritance{}) {
		return
	}
	bySuccession, incomplete := map[string]*contest{}, s.lacksSessions(won.Pact)
	for _, w := range append(slices.Collect(maps.Values(s.wards)), o.lapsed...) {
		if w.hold.Pact() != won.Pact {
			continue
		}
		key := string(w.latest.Succession.data)
		c := bySuccession[key]
		if c == nil {
			c = &contest{won: won, wonAt: s.clock.now(), succession: w.latest.Succession}
			if w.latest.Rank != lease.First {
				c.patience = secondPatience
			} else if incomplete {
				c.patience = 2 * secondPatience
			}
			bySuccession[key], s.contests = c, append(s.contests, c)
		}
		c.wards = append(c.wards, w)
	}
	s.kick()
}

// lacksSessions reports whether the owner failed while it was bringing sessions from an earlier pact into this one.
// Their other backup has them all, and can take none of them over if this edge wins the succession.
func (s *Service) lacksSessions(pact lease.Pact) bool {
	for _, w := range s.wards {
		if held := w.hold.Pact(); held.Owner == pact.Owner && held.Serial < pact.Serial && w.latest.Rank == lease.First {
			return true
		}
	}
	return false
}

// tendContests presses the contests, and takes over the sessions of those that are won. It returns when it next has something to do.
func (s *Service) tendContests(now mono.Time) mono.Time {
	next := mono.Never
	var migrations []*Migration
	s.contests = slices.DeleteFunc(s.contests, func(c *contest) (over bool) {
		winner, due := s.pressContest(now, c)
		if next = min(next, due); winner != s.self {
			return winner != 0
		}
		for _, w := range c.wards {
			if s.mayInherit(w) && w.hold.Inherit(c.won.Pact) {
				migrations = append(migrations, s.migration(w, c.won.StoppedAt, false))
			}
		}
		return true
	})
	if len(migrations) > 0 {
		s.config.Log.Warn("another edge has fallen silent; taking its sessions over", "sessions", len(migrations))
		go s.takeOver(migrations)
	}
	return next
}

// pressContest claims a succession if that is due. It returns the winner if that is known, and when to call it again.
func (s *Service) pressContest(now mono.Time, c *contest) (winner lease.Process, next mono.Time) {
	switch due := s.clock.after(c.wonAt, c.patience); {
	case len(c.succession.data) == 0:
		return s.self, mono.Never
	case c.patience > 0 && now < due:
		return 0, due
	case now >= s.clock.after(c.wonAt, abandonAfter):
		return abstention, mono.Never
	case c.panel == nil:
		var succession Succession
		unclaimed := slices.ContainsFunc(c.wards, func(w *ward) bool { return w.hold.Pact() == c.won.Pact && !w.lapsed })
		if !unclaimed || c.succession.unpack(&succession) != nil || len(succession.Panel) > lease.MaxPanel {
			return abstention, mono.Never
		}
		c.id, c.panel = succession.Pact, s.newPanel(succession.Panel)
	}
	c.panel.claim(c.id)
	return c.panel.votes.Winner(&c.panel.voters, c.id), mono.Never
}
