package bwe

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
)

// Jitter makes the rate too low, and a pace that is too slow would hold back the very packets that could show it.
// So the pace is searchGain times a rate that is only a lower bound, and firmGain times one that was measured.
const searchGain, firmGain = 1.6, 1.1

// If the lower bound is the true rate, searching builds a queue for a round trip, until feedback shows it.
// So on a long path the gain is less, and builds searchQueue at most. See journal/mobile-links.md.
const searchQueue = 50 * time.Millisecond

// Transit returns how long some bytes would take to arrive if they were the next to leave, beyond the path's own delay.
func (l *Link) Transit(bytes int) time.Duration {
	return l.pacer.queue() + timeFor(bytes, l.pacer.rate)
}

// TakeLongestTransit returns the longest that a train has taken since the last call, beyond the path's own delay.
// It goes by the pacer's estimate as well as by feedback, since some reports go unread.
func (l *Link) TakeLongestTransit() (longest time.Duration) {
	longest, l.longestTransit = l.longestTransit, 0
	return longest
}

// Allowance returns the bytes that may leave now. A train may exceed it by one packet.
func (l *Link) Allowance(now mono.Time) int {
	l.advance(now)
	return l.pacer.allowance()
}

// RepairAllowance returns the bytes that may be resent now. Repairs go before
// new media, by borrowing its allowance. Unpaced, they would keep a full queue
// full, and be lost and asked for again without end.
func (l *Link) RepairAllowance(now mono.Time) int {
	l.advance(now)
	burst := int(l.pacer.burst)
	borrowed := min(burst, max(int(bytesIn(deepestTrain, l.pacer.rate))-packetSize, packetSize)) // a thin link's burst already fills its queue
	if full := l.pacer.fullAt; full > 0 {
		borrowed = min(borrowed, max(int(bytesIn(full*2/3, l.pacer.rate))-burst, packetSize))
	}
	return max(0, min(l.pacer.room()+borrowed, burst))
}

// Interval returns how soon to send again: after tick, or sooner if the last
// train used up the allowance.
func (l *Link) Interval(tick time.Duration) time.Duration { return l.pacer.interval(tick) }

// Narrow reports whether the link, as far as is known, takes too little at once to make up for a late tick.
func (l *Link) Narrow() bool { return l.pacer.burst < lateBurst }

func (l *Link) advance(now mono.Time) {
	if l.pacer.at = max(l.pacer.at, now); now >= l.retuneAt {
		l.retune(now)
	}
}

// retune sets the pace.
func (l *Link) retune(now mono.Time) {
	rate, known := l.rate(now)
	jitter, firm := l.delays.radioJitter(), l.capacity.firm(now)
	switch {
	case !known && l.ledger.sent > 0 && l.feedbackAt == 0 && l.sentBytes >= max(openingBytes, int(bytesIn(openingTime, rate))):
		rate = waitingRate
	case jitter > 0 && !firm:
		rate *= min(searchGain, 1+float64(searchQueue)/float64(max(l.roundTrip, 1)))
	case jitter > 0, !firm && l.feedbackAt != 0 && l.pacer.returnAt != 0 && now.Sub(l.pacer.busySince) > windowSpan:
		rate *= firmGain
	}
	_, pace := l.limit.at(now)
	l.pacer.at = max(l.pacer.at, now)
	l.pacer.set(min(rate, pace, maxRate), jitter, float64(l.mediaRate+l.redundantRate), l.detector.loss)
	l.retuneAt = now.Add(feedbackTimeout)
	for _, change := range [...]mono.Time{l.patientTill, l.limit.until} {
		if change > now {
			l.retuneAt = min(l.retuneAt, change)
		}
	}
}

// followQueue tells the pacer how far the bottleneck has really got.
func (l *Link) followQueue(now mono.Time) {
	arrival := l.delays.arrival
	if open := &l.ledger.open; open.received > 0 {
		arrival = open.latest
	}
	left := mono.Time(arrival - l.delays.baseline.Value())
	if trip := now.Sub(left); l.roundTrip == 0 || trip < l.roundTrip {
		l.roundTrip = trip
	} else {
		l.roundTrip += (trip - l.roundTrip) / 64
	}
	idleAt := l.ledger.idleAt(left, l.pacer.rate)
	if _, pace := l.limit.at(now); pace < l.capacity.rate {
		idleAt = max(idleAt, l.pacer.idleAt) // a policer has no queue to show
	}
	l.pacer.correct(idleAt)
}
