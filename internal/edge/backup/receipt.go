package backup

import (
	"context"
	"errors"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/lease"
)

// ErrMigrated says that a backup may have taken a session over without a change that its owner had made.
var ErrMigrated = errors.New("the session has gone to a backup edge")

// ErrElsewhere says that another edge has a session, as far as its backup knows.
var ErrElsewhere = errors.New("another edge has the session")

// Receipt tells when a change of a session has become safe: no backup can then take the session over without it.
// The empty Receipt is that of a session which no backup could take over.
type Receipt []awaitedGrant

// awaitedGrant is a lease for whose grant a request waits.
type awaitedGrant struct {
	pact    *pact
	granted chan struct{}
}

// Wait returns once the change is safe. A backup that has failed holds it up until the owner has won their pact, after ownerPatience.
// Any goroutine but a shard may call it.
func (r Receipt) Wait(ctx context.Context) error {
	for _, awaited := range r {
		select {
		case <-awaited.granted:
		case <-awaited.pact.closed:
			if mono.Time(awaited.pact.until.Load()) != mono.Never {
				return ErrMigrated
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Record sends the session's state to every backup that could take it over. After Dismiss or Withhold, it withdraws the session from them.
func (c *Cover) Record(conn Conn, session Session) (receipt Receipt) {
	l := c.leases
	if l == nil {
		return nil
	}
	owned := l.follow()
	for r := range lease.Rank(lease.MaxBackups) {
		if b := l.bonds[r]; b != nil && (b.session != owned || l.withheld || !l.budget.Leasing(r)) {
			l.withdraw(r, &receipt)
		}
	}
	l.ask(conn, session, &receipt)
	c.upkeepAt = 0
	return receipt
}

// AwaitMigration returns once a session is neither on its way from this edge to another, nor waiting for its seat here.
// Meanwhile no edge would find it, although it lives. It returns ErrElsewhere if this edge could yet take the session over.
func (s *Service) AwaitMigration(ctx context.Context, session string) error {
	const lookInterval = 10 * time.Millisecond
	for {
		if migrates, err := s.locate(session); !migrates {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(lookInterval):
		}
	}
}

func (s *Service) locate(session string) (migrates bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.runTasks()
	for _, p := range s.peers {
		if slices.ContainsFunc(p.transfers, func(t transfer) bool { return t.Lease.Hold.Session == session }) {
			return true, nil
		}
	}
	switch w := s.wards[session]; {
	case s.arriving[session] != nil:
		return true, nil
	case w == nil:
	case slices.ContainsFunc(s.contests, func(c *contest) bool { return c.won.Pact == w.hold.Pact() }):
		return true, nil
	case s.promises[w.id] != nil, w.owner.side.State() == lease.Open && w.owner.side.Pact() == w.hold.Pact():
		return false, ErrElsewhere
	}
	return false, nil
}
