// Package liveness weighs the evidence that a viewer still hears its edge, and that the edge still reaches its audience.
package liveness

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// UnansweredSilence is when a viewer that used to acknowledge every packet and has stopped is sent nothing
	// more, which makes it move if it can still hear us. Its picture may have stopped at the
	// first loss, so this is part of the 2.5 s that a failover may take. Its seat is then free.
	UnansweredSilence = 1200 * time.Millisecond
	// UnansweredLimit is when its session ends.
	UnansweredLimit = 7 * time.Second
	// One that reports seldom has until so many of its reports are missing, since one burst of loss can take seconds of them.
	unansweredReports = 20
	// UnansweredDoubt is how long the edge waits if no viewer at all answers, since the fault is then its own.
	UnansweredDoubt = 500 * time.Millisecond
	// UnansweredAlone is how long the viewers wait at an edge that has too few to tell whose fault it is. That leaves the rest of 5 s for the move.
	UnansweredAlone = 2 * time.Second
	// regularFeedback is how many acknowledgements show that a viewer sends them as a rule.
	regularFeedback = 3
	// RegularWithin is how soon after its offer those come.
	RegularWithin = 3 * time.Second
	// UnheardFor is how much unacknowledged media shows that a viewer has probably left because it heard nothing.
	UnheardFor = 400 * time.Millisecond
)

// Acks is the record of a viewer's transport-cc reports.
type Acks struct {
	Count      int
	Latest     mono.Time
	Unanswered mono.Time // when the first numbered packet left that the viewer has not been heard after

	gap time.Duration // the usual time between them
}

// Note counts a report. If the sender skims them, the time since the last one that it read means nothing.
func (a *Acks) Note(now mono.Time, skimmed bool) {
	if a.Count > 0 && !skimmed { // a lull in the media moves the mean little
		a.gap += (min(now.Sub(a.Latest), 2*a.Patience()/unansweredReports) - a.gap) / 4
	}
	a.Count, a.Latest = a.Count+1, now
}

// Regular reports whether the viewer acknowledges media as a rule.
func (a Acks) Regular() bool { return a.Count >= regularFeedback }

// Patience returns how long the viewer is sent media that it does not acknowledge.
func (a Acks) Patience() time.Duration { return max(UnansweredSilence, unansweredReports*a.gap) }

// Peer is what is known of a viewer besides its reports.
type Peer struct {
	Came, Heard mono.Time
	Numbered    bool // it has offered to acknowledge media
	Reliable    bool // it is of a kind that does so
}

// IgnoredFor returns how long a viewer that acknowledges media has failed to. One that has only offered to
// may have gone just as it began. It has until UnansweredLimit, by when it would have checked its consent, unless it is of a kind that answers.
// If nobody else is heard either, it is the edge that was cut off just then, and the viewer must move with the rest.
func (a Acks) IgnoredFor(now mono.Time, peer Peer, reach *Reach) time.Duration {
	ignored, expected := now.Sub(a.Unanswered), a.Regular()
	if !expected && peer.Numbered {
		expected = ignored > UnansweredLimit || (a.Count > 0 || peer.Reliable) && ignored > UnansweredAlone ||
			a.Unanswered.Sub(peer.Came) < RegularWithin && reach.Doubted(now)
	}
	if !expected || peer.Heard >= a.Unanswered {
		return 0
	}
	return ignored
}

// Debt follows how long a viewer has owed its edge an answer.
type Debt struct {
	settledAt mono.Time // when it last owed none
	unreached bool
}

// Settle notes that the viewer owes nothing.
func (d *Debt) Settle(now mono.Time) { d.settledAt, d.unreached = now, false }

// Age returns for how long the viewer has owed an answer, counted from its latest sign of life at the earliest.
func (d *Debt) Age(now, aliveAt mono.Time) time.Duration { return now.Sub(max(d.settledAt, aliveAt)) }

// Charge counts the viewer against the edge's reach, once for each debt.
func (d *Debt) Charge(now mono.Time, reach *Reach) {
	if !d.unreached {
		d.unreached = true
		reach.Lose(now)
	}
}

// Unreached reports whether the present debt has been counted so.
func (d *Debt) Unreached() bool { return d.unreached }
