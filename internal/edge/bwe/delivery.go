package bwe

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media/repair"
)

const (
	// leastOverdue lets a browser lose one report without a stir.
	leastOverdue = 200 * time.Millisecond
	// A roomy link has roomyShare times what its layers take, was seen so within roomySpan, and has less queue and loss than this.
	roomyShare, roomySpan, roomyQueue, roomyLoss = 3, 500 * time.Millisecond, 30 * time.Millisecond, 0.02
	// Under sparseRate one burst of loss can be a long silence, which the edge must notice at once.
	sparseRate = 500_000
	// unreadFor is how much later its feedback comes, at most, since most of its reports go unread.
	unreadFor = 350 * time.Millisecond
	// heavyShare is the loss at which nearly half of all requests for a repair fail.
	heavyShare = 0.25
)

// Missing reports whether feedback has passed seq without ever showing it
// received. It is false if a report that could have shown it was lost, and for
// numbers more than about 4,000 packets old.
func (l *Link) Missing(seq repair.Seq) bool { return l.ledger.missing(seq) }

// Unknown reports whether feedback has passed seq, but the report on it was lost.
func (l *Link) Unknown(seq repair.Seq) bool {
	return l.ledger.unconfirmed(seq) && seq < l.ledger.reported && !l.ledger.missing(seq)
}

// Received reports whether seq is a recent packet that feedback has shown received.
func (l *Link) Received(seq repair.Seq) bool {
	return l.ledger.remembers(seq) && !l.ledger.unconfirmed(seq)
}

// Unconfirmed reports whether seq is a recent packet that no feedback has shown received.
func (l *Link) Unconfirmed(seq repair.Seq) bool { return l.ledger.unconfirmed(seq) }

// Awaited reports whether seq is on its way, as far as feedback that still comes has told.
func (l *Link) Awaited(now mono.Time, seq repair.Seq) bool {
	return l.feedbackAt != 0 && seq >= l.ledger.reported && seq < l.ledger.sent && !l.Overdue(now)
}

// Overdue reports whether feedback on a train should have come by now, so that the viewer may be hearing nothing.
func (l *Link) Overdue(now mono.Time) bool {
	least := leastOverdue
	if now.Sub(l.roomyAt) < calmSpan {
		least += unreadFor
	}
	return l.feedbackAt != 0 && l.ledger.waited(now) > max(l.usualWait*4/3, least)+l.delays.queue
}

// Roomy reports whether the link has so much to spare that most of its reports need not be read.
func (l *Link) Roomy(now mono.Time) bool {
	return now.Sub(l.roomyAt) < roomySpan && l.delays.queue < roomyQueue && l.detector.loss < roomyLoss
}

// Lossy reports whether the link loses much, and not because its queue is full.
func (l *Link) Lossy() bool { return l.detector.loss > heavyShare && l.delays.queue < longQueue/2 }

// RoundTrip returns the path's round trip without a queue, or zero if it is not known.
func (l *Link) RoundTrip() time.Duration { return max(l.roundTrip, 0) }

// UnderWay returns for how long after a repair a request for it is a repeat that crossed it, or zero if that is not known.
// Receivers ask again before a far repair can have come, and on a snug link the copies would take all that is spare.
func (l *Link) UnderWay() time.Duration {
	if l.roundTrip <= 0 {
		return 0
	}
	return l.roundTrip*3/4 + l.pacer.queue()
}
