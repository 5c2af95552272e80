package overload

import (
	"cmp"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// Traffic and feedback are summed by the slot in which the packets left.
	slotSpan = 10 * time.Millisecond
	// A receiver that lost packets in the last lossEpoch may do so on its own link, so its word on loss has only lossyWeight.
	lossEpoch, lossyWeight = time.Second, 0.03
)

func slotAt(t mono.Time) int64 { return int64(t) / int64(slotSpan) }

func startOf(slot int64) mono.Time { return mono.Time(slot * int64(slotSpan)) }

func slotsIn(d time.Duration) int64 { return int64(d / slotSpan) }

// Feedback is what one shard sent in one slot, and the reports that it read then.
type Feedback struct {
	slot      int64
	traffic   tally // the shard's running total when the slot began; once it is over, the slot's own
	reports   []report
	surcharge float64 // in the traffic's bits
}

// report is a receiver's word on one train.
type report struct {
	sentAt, since  mono.Time     // of this train, and of the receiver's first
	wait           time.Duration // of its head, in all queues; negative if that says nothing of the edge's path
	received, lost float32       // weighted
}

func (r report) leftAt() mono.Time { return r.sentAt.Add(r.wait) }

// Receiver is one viewer's record of feedback.
type Receiver struct {
	since, until   mono.Time // its first train; the end of this lossEpoch
	received, lost float32   // in that
	weight         float32
}

// Advance takes the shard's running totals of what it has sent, of the packets that it has heard, and of the bits that small packets were charged on top.
// If a slot is over, it returns the feedback on that and begins the next.
func (f *Feedback) Advance(now mono.Time, sent Rate, heard, surcharge float64) (finished *Feedback) {
	if slotAt(now) <= f.slot {
		return nil
	}
	finished = &Feedback{f.slot, tally{sent: sent.minus(f.traffic.sent), heard: heard - f.traffic.heard, trains: f.traffic.trains}, f.reports, surcharge - f.surcharge}
	*f = Feedback{slotAt(now), tally{sent: sent, heard: heard}, make([]report, 0, len(f.reports)), surcharge}
	return finished
}

// Sent notes a train on which a report is due. None is on heartbeats, which may be all that a late edge sends.
func (f *Feedback) Sent() { f.traffic.trains++ }

// Report takes a receiver's word on packets that left together. The wait is how long they were queued, or negative if that is unknown.
// It reports whether they were in trouble.
func (f *Feedback) Report(r *Receiver, sentAt mono.Time, received, lost int, wait time.Duration) (troubled bool) {
	if sentAt >= r.until {
		lossy := r.lost > leastLoss*r.received
		if *r = (Receiver{since: cmp.Or(r.since, sentAt), until: sentAt.Add(lossEpoch), weight: 1}); lossy {
			r.weight = lossyWeight
		}
	}
	f.reports = append(f.reports, report{sentAt, r.since, wait, r.weight * float32(received), r.weight * float32(lost)})
	r.received, r.lost = r.received+float32(received), r.lost+float32(lost)
	return wait >= leastQueue || lost > 0 && r.lost > leastLoss*r.received
}
