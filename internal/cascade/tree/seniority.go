package tree

import (
	"cmp"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/control/signal"
)

// A stream's senders are in a total order. The origin that takes a sender's first offer gives it a number, which the
// sender repeats in all later offers. Every origin therefore agrees on which of two is the newer, and none compares times.
//
// Each publication also carries the stream's cutoff: senders without a priority whose numbers are below it have been
// replaced. All nodes keep it with the stream's highest epoch, so it outlasts the successor, and any one origin.

// newerThan reports whether s comes after the other in the order of senders.
func (s source) newerThan(other source) bool {
	return cmp.Or(cmp.Compare(s.number, other.number), cmp.Compare(s.sender, other.sender)) > 0
}

// numberFor returns a sender's number: when it began, in Unix milliseconds. That is counted on from the
// last sender on air wherever this origin's clock would put the two in the wrong order.
func (r *record) numberFor(s source, past signal.Past, wall time.Time) int64 {
	last := r.air.source
	byClock := max(wall.Add(-past.Age).UnixMilli(), r.cutoff+1)
	byLast := last.number + s.senderAt.Sub(last.senderAt).Milliseconds()
	switch {
	case last.sender == s.sender:
		return last.number
	case past.Number != 0:
		return past.Number
	case last.sender == 0:
		return byClock
	case s.senderAt < last.senderAt:
		return max(byLast-1, 1)
	default:
		return max(byLast+1, byClock)
	}
}

// wasReplaced reports whether a successor has been on air since the sender was, even one that has gone by now.
func (p *Publication) wasReplaced() bool {
	return !p.rank.StandsBy && !p.aired && p.heedsCutoff && p.source.number < p.record.cutoff
}

// reviseCutoff is called while the publication is on air. Once viewers have had it for ReplacedAfter, it has replaced those that it outranks.
func (p *Publication) reviseCutoff(now mono.Time) {
	r := p.record
	proven := r.air.epoch == p.epoch && r.air.delivering(now) && r.taken.frameAt.Sub(r.taken.startedAt) > p.node.Election.ReplacedAfter
	if proven && r.epoch == p.epoch {
		r.cutoff = max(r.cutoff, p.cutoff)
	}
}

// beginCutoff sets the cutoff with which a new epoch starts, and the one that it has once it is proven.
func (p *Publication) beginCutoff() {
	r := p.record
	if !p.rank.StandsBy { // one whose session has outlasted its successor's is the stream's sender again
		r.cutoff = min(r.cutoff, p.source.number)
	}
	switch {
	case p.rank.Priority > 0:
		p.cutoff = max(p.source.number, r.cutoff+1)
	case p.rank.Priority == 0:
		p.cutoff = p.source.number
	}
}
