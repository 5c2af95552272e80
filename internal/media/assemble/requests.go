package assemble

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/media/repair"
)

const (
	// reorderWait lets a packet that was merely overtaken arrive unasked.
	reorderWait = 5 * time.Millisecond
	// overtakingMemory is how long that wait stays longer after a packet has needed it.
	overtakingMemory = 10 * time.Second
	// pollEvery is how often Poll wants calling while there are holes.
	pollEvery = 5 * time.Millisecond
	// firstRoundTrip stands in until a repair has been timed.
	firstRoundTrip = 50 * time.Millisecond
	// retryMargin is added to the round trip, since a server may repair only on its next tick.
	retryMargin = 15 * time.Millisecond
	// maxRequests keeps one NACK within a datagram however the holes are spread.
	maxRequests = 200
	// maxTailRequests ends the asking for a packet that may never have been sent.
	maxTailRequests = 3
)

// requests decides when to ask for packets again.
type requests struct {
	roundTrip time.Duration // smoothed, from a first request to its repair
	timed     repair.Seq    // the hole whose repair is being timed
	timedAt   mono.Time     // zero if none is
	highest   repair.Seq    // the highest hole asked for so far
	holes     []repair.Seq  // scratch

	overtaking overtaking

	last     repair.Seq    // the hole that was timed before
	lastTook time.Duration // from its first request
	lastLate time.Duration // from its being noticed
	queued   time.Duration // the same, if that request is known to have been answered

	tailSince    mono.Time // when the newest packet came, if it left a frame unfinished; else zero
	tailRequests int
	tail         repair.Seq // the number last asked for as a tail
}

// overtaking follows how late packets come that were only overtaken, as on an uplink of several paths.
type overtaking struct {
	late time.Duration // the most of late
	at   mono.Time
}

func (o *overtaking) note(now mono.Time, late time.Duration) {
	if late >= o.late || now.Sub(o.at) >= overtakingMemory {
		o.late, o.at = late, now
	} else if 2*late > o.late {
		o.at = now
	}
}

// wait returns how long a hole should be left to fill by itself.
func (o *overtaking) wait(now mono.Time) time.Duration {
	if now.Sub(o.at) >= overtakingMemory {
		return reorderWait
	}
	return reorderWait + o.late*3/2
}

// Poll gives up overdue holes, which may deliver frames, and appends the numbers to NACK now,
// in order. Call it after a batch of packets, and again at the time that it returns.
func (a *Assembler) Poll(now mono.Time, missing []uint16) (_ []uint16, next mono.Time) {
	if a.window == nil {
		return missing, mono.Never
	}
	a.release(now)
	r, next := &a.requests, a.Settle(now)
	_, blocked := a.window.Blocked()
	if blocked {
		next = min(next, now.Add(pollEvery))
	}
	if a.config.Repairs == NoRepairs {
		return missing, next
	}
	if blocked {
		schedule := repair.Schedule{Reorder: reorderWait, Retry: r.retry(), Limit: maxRequests}
		var spare bool
		if a.config.Foreign {
			schedule.Reorder = min(r.overtaking.wait(now), max(a.config.Patience/4, reorderWait))
			spare = a.ration(now, &schedule)
		}
		r.holes = a.window.Due(r.holes[:0], now, schedule)
		a.budget.spend(now, r.holes, spare)
		for _, hole := range r.holes {
			if (hole > a.lowest || !a.config.AwaitStart) && !a.trial.holds(hole) {
				missing = append(missing, uint16(hole))
				r.asked(now, hole, a.window.Next())
			}
		}
	}
	missing = a.sample(now, missing)
	if now >= r.tailDue(a.config.Tail) && !a.mayLackTail() {
		r.tailSince = 0
	}
	if now >= r.tailDue(a.config.Tail) {
		// This is no hole: were it given up before it existed, a slow sender would lose its frame.
		missing = append(missing, uint16(a.window.End()))
		r.tailRequests, r.tail = r.tailRequests+1, a.window.End()
	}
	return missing, min(next, r.tailDue(a.config.Tail))
}

func (r *requests) retry() time.Duration { return r.roundTrip + retryMargin }

func (r *requests) tailDue(wait time.Duration) mono.Time {
	if wait == 0 || r.tailSince == 0 || r.tailRequests == maxTailRequests {
		return mono.Never
	}
	return r.tailSince.Add(wait + time.Duration(r.tailRequests)*r.retry())
}

// advanced notes a packet above all before it.
func (r *requests) advanced(now mono.Time, unfinished bool) {
	r.tailSince, r.tailRequests = 0, 0
	if unfinished {
		r.tailSince = now
	}
}

// asked times a hole from its first request, if no other hole at or above next is being timed.
func (r *requests) asked(now mono.Time, hole, next repair.Seq) {
	if hole <= r.highest {
		return
	}
	r.highest = hole
	if r.timedAt == 0 || r.timed < next {
		r.timed, r.timedAt = hole, now
	}
}

// repeated notes a packet that has come once more. If a repair comes twice, the first request
// for it was not lost: it took so long because of a queue, which more requests would only lengthen.
// If there was only one request, one of the copies is the original.
func (r *requests) repeated(now mono.Time, seq repair.Seq) {
	if seq != r.last {
		return
	}
	if r.queued = r.lastTook; r.lastTook < r.retry() {
		r.overtaking.note(now, r.lastLate)
	}
}

func (r *requests) filled(now mono.Time, hole repair.Seq, late time.Duration, rtx bool) {
	if r.timedAt == 0 || hole != r.timed {
		return
	}
	r.last, r.lastTook, r.lastLate = hole, now.Sub(r.timedAt), late
	r.queued = min(r.queued, r.lastTook)
	sample := min(max(now.Sub(r.timedAt), r.roundTrip/2), 2*r.retry())
	r.roundTrip += (sample - r.roundTrip) / 16
	// A lost request or repair makes a sample too long by whole retries, so heavy loss would space the requests
	// ever further apart. A short sample therefore counts at once, unless its packet may only have been overtaken.
	if rtx {
		r.roundTrip = min(r.roundTrip, sample)
	}
	r.timedAt = 0
}
