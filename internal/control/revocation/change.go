package revocation

import (
	"context"
	"time"

	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
)

// The limits. A batch of the longest names and notes fits in one call between nodes.
const (
	MaxBatch     = 500
	MaxNoteBytes = 200
	MaxEntries   = 100_000 // with those that were restored
)

// Confirmed says where a confirmed change has no effect yet.
type Confirmed struct {
	Unreached []string            // these nodes catch up by themselves
	InFiles   map[string][]string // for each restored holder, the nodes whose --revoked-file still has it
}

// Terms say what a change does to each of its holders.
type Terms struct {
	Note    string
	Restore bool
	For     time.Duration // how long a revocation lasts; zero is for ever
}

// Change revokes some holders and tokens, or restores them.
// Without an error, the change is confirmed. Errors are *signal.Refusal.
func (s *Service) Change(ctx context.Context, who []token.Revocation, terms Terms) (Confirmed, error) {
	if len(who) == 0 || len(who) > MaxBatch || len(terms.Note) > MaxNoteBytes {
		return Confirmed{}, signal.Refuse(signal.BadRequest, "give 1 to %d holders, and a note of at most %d bytes", MaxBatch, MaxNoteBytes)
	}
	if terms.For != 0 && (terms.Restore || terms.For < shortestTerm) {
		return Confirmed{}, signal.Refuse(signal.BadRequest, "nothing was changed, because only a revocation can have a length, and that must be %v or more", shortestTerm)
	}
	voters := voterQuorum(s.config.NamedVoters())
	pages, current := s.read(ctx)
	durable := func(node string) bool { return pages[node].Durable }
	if !s.InUse() && s.caughtUp() || voters.all(pages, func(page) bool { return true }) && !voters.confirms(durable) {
		return Confirmed{}, signal.Refuse(signal.BadRequest, "nothing was changed, because the voters have nowhere to keep revocations: start every node with --state-dir, or use --revoked-file")
	}
	if !current || !s.confirmedBy(durable) {
		answers := voters.count(func(node string) bool { _, answered := pages[node]; return answered })
		return Confirmed{}, signal.Refuse(signal.Unavailable, "nothing was changed, because too few voters keep revocations and have caught up (%d of %d answer at all)%s%s", answers, len(voters), s.describeSilentExtras(pages), s.remedy(pages))
	}
	entries, err := s.prepare(who, terms)
	if err != nil {
		return Confirmed{}, err
	}
	s.distrustOtherDiskSets()
	sent := s.spread(context.WithoutCancel(ctx), entries)
	if !s.confirmedBy(func(node string) bool {
		_, namedOthers := sent.obeyed[node]
		return sent.onDisk[node] && namedOthers
	}) {
		return Confirmed{}, signal.Refuse(signal.Unavailable, "the change is in force at %d nodes but is not confirmed, because too few voters have written it to disk: make it again", len(sent.called)-len(sent.unreached()))
	}
	return Confirmed{sent.unreached(), sent.inFiles()}, nil
}

// describeSilentExtras returns a clause on those nodes that keep the list beside the voters, and have no page.
func (s *Service) describeSilentExtras(pages map[string]page) (clause string) {
	for _, set := range s.ownDiskSets() {
		for _, alias := range set.Extras {
			if member, _ := s.config.Members().Find(alias); !pages[member.Name].Durable {
				clause += ", and " + fleet.GivenName(alias) + " keeps them too, but is missing"
			}
		}
	}
	return clause
}

// prepare returns entries that replace all that the node knows of the same keys.
func (s *Service) prepare(who []token.Revocation, terms Terms) (entries []Entry, err error) {
	size := s.entries.Version().Records
	now := time.Now().UnixMilli()
	for _, one := range who {
		old, known := s.entries.Get(one.Key())
		switch {
		case known:
		case terms.Restore:
			return nil, signal.Refuse(signal.NotFound, "nothing was changed, because %s was not revoked through the admin API; if it is in a --revoked-file, remove it there", one.Text)
		case size >= MaxEntries:
			return nil, signal.Refuse(signal.TooLarge, "nothing was changed, because the list would have over %d entries", MaxEntries)
		default:
			size++
		}
		entry := Entry{Key: one.Key(), Holder: one.Text, Note: terms.Note, Restored: terms.Restore, Stamp: max(now, old.Stamp+1)}
		if terms.Restore {
			entry.Forget = old.Forget
		} else if terms.For != 0 {
			entry.Until = now + terms.For.Milliseconds()
			entry.Forget = entry.Until + forgetAfter.Milliseconds()
		}
		if known {
			entry = entryRules.Merge(old, entry)
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// Current returns the entries in force, which include every confirmed change.
func (s *Service) Current(ctx context.Context) ([]Entry, error) {
	if pages, current := s.read(ctx); !current && (s.InUse() || !s.caughtUp()) {
		return nil, signal.Refuse(signal.Unavailable, "too few voters answer to know who is revoked%s", s.remedy(pages))
	}
	return s.Revoked(), nil
}
