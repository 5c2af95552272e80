package overload

import (
	"cmp"
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
)

const (
	// Feedback is awaited until all but lateShare of it has usually come. Far viewers may be the only ones with good links.
	lateShare = 0.05
)

// tally is traffic, and what receivers said of it.
type tally struct {
	sent           Rate
	heard          float64 // packets that came in, which many paths count too
	received, lost float64 // weighted
	known, missing float64 // the packets that have been reported on, and the lost ones among them
	trains, timed  int     // sent, and timed by their receivers
}

func (t *tally) add(u tally) {
	*t = tally{t.sent.Plus(u.sent), t.heard + u.heard, t.received + u.received, t.lost + u.lost, t.known + u.known, t.missing + u.missing, t.trains + u.trains, t.timed + u.timed}
}

// loss returns the share of packets that the path may have dropped. Receivers that are usually clean speak for it, as long as they are.
// Once they lose packets too, the few that are left are merely the lucky ones, and all count alike.
func (t *tally) loss() float64 {
	clean, cleanLost := t.received+t.lost-lossyWeight*t.known, t.lost-lossyWeight*t.missing
	if t.known > 0 && (clean < lateShare*t.known || cleanLost >= leastLoss*clean) {
		return t.missing / t.known
	}
	return t.lost / max(t.received+t.lost, lossyWeight)
}

// over returns the rate at which the traffic was delivered, if that took some time.
func (t *tally) over(d time.Duration) Rate {
	return t.sent.Times(1 - t.loss()).Plus(Rate{Packets: t.heard}).Times(1 / d.Seconds())
}

// slot is the tally of all shards, and the quickest of its timed trains.
type slot struct {
	tally
	census   census   // of those who are not paced in a group
	quickest []report // in the order in which they passed all queues
}

// witness returns the train that stands for a timed slot.
func (s *slot) witness() report { return s.quickest[min(s.timed/quickShare, len(s.quickest)-1)] }

// passedAt returns when the last train of a timed slot had passed all queues.
// A keyframe's slot has more trains than are kept, and the rest are taken to have followed at the same pace.
func (s *slot) passedAt() mono.Time {
	first, gaps := s.quickest[0].leftAt(), len(s.quickest)-1
	return first.Add(s.quickest[gaps].leftAt().Sub(first) * time.Duration(s.timed-1) / time.Duration(max(gaps, 1)))
}

// history holds the latest slots.
type history struct {
	slots   [256]slot
	present int64
	delay   time.Duration   // of feedback, as a rule
	queued  time.Duration   // what the path's queue adds to that just now, if it is beyond the allowance
	waits   []time.Duration // that have been reported since that was measured
	// A receiver measures a wait against its least delay, so one that came after calmAt may take a standing queue for none.
	calmAt mono.Time

	surcharges surcharges
}

func (h *history) slot(n int64) *slot { return &h.slots[n%int64(len(h.slots))] }

// measureQueue finds the wait that the trains in some feedback share. There is none unless most viewers are in trouble.
func (h *history) measureQueue(feedback []*Feedback, troubled bool) {
	if !troubled {
		h.queued, h.waits = 0, h.waits[:0]
		return
	}
	for _, f := range feedback {
		for _, r := range f.reports {
			if r.wait >= 0 && r.since < h.calmAt {
				h.waits = append(h.waits, r.wait)
			}
		}
	}
	if len(h.waits) < quickShare {
		return
	}
	slices.Sort(h.waits)
	if h.queued, h.waits = min(h.waits[len(h.waits)/quickShare], deepestQueue), h.waits[:0]; h.queued < allowance {
		h.queued = 0
	}
}

// reported returns the time up to which the feedback on what was sent is complete.
func (h *history) reported(now mono.Time) mono.Time { return now.Add(-h.delay - h.queued) }

// record takes the shards' feedback.
func (h *history) record(now mono.Time, feedback []*Feedback) {
	oldest := slotAt(now) - int64(len(h.slots)) + 1
	for n := max(h.present+1, oldest); n <= slotAt(now); n++ {
		*h.slot(n) = slot{quickest: h.slot(n).quickest[:0]}
	}
	h.present = slotAt(now)
	for _, f := range feedback {
		if f.slot >= oldest {
			f.traffic.sent.Bits = h.surcharges.credit(f.slot, f.traffic.sent.Bits, f.surcharge)
			h.slot(f.slot).add(f.traffic)
		}
		for _, r := range f.reports {
			if slotAt(r.sentAt) >= oldest {
				h.enter(r, startOf(f.slot).Sub(r.sentAt)-h.queued)
			}
		}
	}
}

func (h *history) enter(r report, age time.Duration) {
	const step, kept = 10 * time.Microsecond, 32
	s := h.slot(slotAt(r.sentAt))
	if r.group == nil || !r.group.limited() {
		s.census.note(&r)
	}
	if s.add(r.tally()); r.wait < 0 {
		return
	}
	if h.delay -= step; age > h.delay { // the usual way to follow a quantile
		h.delay = min(h.delay+step*(1/lateShare), time.Second)
	}
	if r.since < h.calmAt {
		if at, _ := slices.BinarySearchFunc(s.quickest, r, func(a, b report) int { return cmp.Compare(a.leftAt(), b.leftAt()) }); at < kept {
			s.quickest = slices.Insert(s.quickest[:min(len(s.quickest), kept-1)], at, r)
		}
		s.timed++
	}
}

// sending returns the rate at which the edge is sending just now.
func (h *history) sending() Rate {
	lately := h.sum(h.present-window, h.present)
	return lately.over(time.Duration(window) * slotSpan)
}

// sum returns the tally of the slots from one up to another.
func (h *history) sum(from, to int64) (t tally) {
	for n := from; n < to; n++ {
		t.add(h.slot(n).tally)
	}
	return t
}
