package downstream

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/feed"
	"spillway.example/spillway/internal/cascade/wire"
)

const (
	// pastAfter is how long a stream's last frames get to reach a recorder, before that is told how far the stream got.
	pastAfter = 2 * feed.StaleAfter
	// pastPerRound is how many of the catalog's records have their turn at a time.
	pastPerRound = 8
	// pastEvery is the shortest time in which they all do.
	pastEvery = time.Second
)

// recorder is the standing subscription of a child that records, or feeds a node that does. Its zero value is that of any other child.
type recorder struct {
	patterns feed.Patterns
	turn     int       // the index of the next record to look at
	turnedAt mono.Time // when the first one last had its turn
}

// nameMatching subscribes a child to the streams that match its patterns, and have changed since a time.
// It then keeps them when the fleet becomes selective, and need not hear of them first.
func (d *Children) nameMatching(now mono.Time, c *child, since mono.Time) {
	if c.recorder.patterns.Empty() || c.scope == wire.AllChunks {
		return
	}
	for _, f := range d.feeds.All() {
		if f.ChangedAt() >= since && c.recorder.patterns.Match(f.Record.Stream) {
			c.wants.renew(now, f.Record)
			d.feeds.Want(now, f.Record)
		}
	}
}

// pastFor returns a round's share of the publications that are off the air, for a child that records. No offer tells of those.
// An order may have asked for any of them, so the patterns do not matter.
func (d *Children) pastFor(now mono.Time, child *recorder) (past []wire.Heard) {
	records := d.feeds.Catalog.Records()
	if child.patterns.Empty() {
		return nil
	} else if child.turn >= len(records) && now.Sub(child.turnedAt) >= pastEvery {
		child.turn, child.turnedAt = 0, now
	}
	for end := min(child.turn+pastPerRound, len(records)); child.turn < end && len(past) < pastPerRound; child.turn++ {
		r := records[child.turn]
		if past = r.AppendEarlier(past, now); r.Position > 0 && now.Sub(r.PositionAt) > pastAfter && !d.feeds.Of(r).Live() {
			past = append(past, r.Heard(now))
		}
	}
	return past
}
