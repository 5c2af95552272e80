package owner

import (
	"context"
	"errors"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/edge/lease"
)

// ErrMigrated says that a backup may have taken a session over without a change that its owner had made.
var ErrMigrated = errors.New("the session has gone to a backup edge")

// Receipt tells when a change of a session has become safe: no backup can then take the session over without it.
// The empty Receipt is that of a session which no backup could take over.
type Receipt []awaitedGrant

// awaitedGrant is a lease for whose grant a request waits.
type awaitedGrant struct {
	pact    *pact
	granted chan struct{}
}

// Wait returns once the change is safe. A backup that has failed holds it up until the owner has won their pact.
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
		if b := l.bonds[r]; b != nil && (b.session != owned || l.withheld || !l.packets.Leasing(r)) {
			l.withdraw(r, &receipt)
		}
	}
	l.ask(conn, session, &receipt)
	c.upkeepAt = 0
	return receipt
}
