package overload

import (
	"cmp"
	"slices"
	"sync"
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
	groups    []groupTraffic
	surcharge float64 // in the traffic's bits
}

// groupTraffic is the part of a slot's traffic that went to one group.
type groupTraffic struct {
	group *subgroup
	bits  float64
}

// report is a receiver's word on one train.
type report struct {
	sentAt, since  mono.Time     // of this train, and of the receiver's first
	wait           time.Duration // of its head, in all queues; negative if that says nothing of the edge's path
	received, lost float32       // weighted
	weight         float32
	beginsRun      bool      // of losses
	group          *subgroup // of the receiver, or nil
}

func (r report) leftAt() mono.Time { return r.sentAt.Add(r.wait) }

func (r report) tally() tally {
	w := cmp.Or(r.weight, 1)
	return tally{received: float64(r.received), lost: float64(r.lost), known: float64((r.received + r.lost) / w), missing: float64(r.lost / w)}
}

// Receiver is one viewer's record of feedback.
type Receiver struct {
	Member *Member // nil if it is never to be in a group

	since, until        mono.Time // its first train; the end of this lossEpoch
	received, lost      float32   // in that
	weight              float32
	lostSome, lostWhole bool // of its last train
}

// Advance takes the shard's running totals of what it has sent, of the packets that it has heard, and of the bits that small packets were charged on top.
// If a slot is over, it returns the feedback on that and begins the next.
func (f *Feedback) Advance(now mono.Time, sent Rate, heard, surcharge float64) (finished *Feedback) {
	if slotAt(now) <= f.slot {
		return nil
	}
	finished = spentFeedback.Get().(*Feedback)
	reports, groups := finished.reports[:0], finished.groups[:0]
	*finished = Feedback{f.slot, tally{sent: sent.minus(f.traffic.sent), heard: heard - f.traffic.heard, trains: f.traffic.trains}, f.reports, f.groups, surcharge - f.surcharge}
	*f = Feedback{slotAt(now), tally{sent: sent, heard: heard}, reports, groups, surcharge}
	return finished
}

// spentFeedback saves a busy edge over a megabyte of garbage a second for each core.
var spentFeedback = sync.Pool{New: func() any { return new(Feedback) }}

// Discard takes finished feedback that the controller has read, and that nobody uses again.
func Discard(feedback []*Feedback) {
	for _, f := range feedback {
		spentFeedback.Put(f)
	}
}

// Sent notes a train on which a report is due. None is on heartbeats, which may be all that a late edge sends.
func (f *Feedback) Sent() { f.traffic.trains++ }

// Charge counts a train against the viewer's group, if it has one. The bytes are those on the wire.
func (f *Feedback) Charge(now mono.Time, m *Member, bytes int) {
	g := m.group.Load()
	if g == nil {
		return
	}
	if m.Paced() {
		m.used += int32(bytes)
		g.lane.book(now, bytes)
	}
	i := slices.IndexFunc(f.groups, func(part groupTraffic) bool { return part.group == g })
	if i < 0 {
		i, f.groups = len(f.groups), append(f.groups, groupTraffic{group: g})
	}
	f.groups[i].bits += float64(8 * bytes)
}

// Report takes a receiver's word on packets that left together. The wait is how long they were queued, or negative if that is unknown.
// It reports whether they were in trouble.
func (f *Feedback) Report(r *Receiver, sentAt mono.Time, received, lost int, wait time.Duration) (troubled bool) {
	// On a stream of few packets, one burst of loss on a viewer's own link lasts for many trains. It is one piece of evidence all the same.
	beginsRun := lost > 0 && !r.lostWhole && (received > 0 || !r.lostSome)
	if sentAt >= r.until {
		lossy := r.lost > leastLoss*r.received
		if *r = (Receiver{Member: r.Member, since: cmp.Or(r.since, sentAt), until: sentAt.Add(lossEpoch), weight: 1}); lossy {
			r.weight = lossyWeight
		}
	}
	var group *subgroup
	if m := r.Member; m != nil {
		if group = m.group.Load(); wait >= 0 || lost > 0 {
			m.note(sentAt, wait >= fullQueue || lost > 0)
		}
		if beginsRun {
			m.runsAt = [2]mono.Time{sentAt, m.runsAt[0]}
		}
		m.noteSuffering(startOf(f.slot), sentAt, received, lost, wait)
	}
	f.reports = append(f.reports, report{sentAt, r.since, wait, r.weight * float32(received), r.weight * float32(lost), r.weight, beginsRun, group})
	r.received, r.lost, r.lostSome, r.lostWhole = r.received+float32(received), r.lost+float32(lost), lost > 0, received == 0
	return wait >= leastQueue || lost > 0 && r.lost > leastLoss*r.received
}
