package overload

import (
	"math"
	"time"
)

const (
	// Loss is beyond chance if it is so many standard deviations above the usual.
	deviations = 2
	// A round is slow if slowShare of its slots meet a queue, on top of slowTimes as many as usual.
	slowShare, slowTimes = 0.25, 3
	// The scatter is a mean over so many slots. A lone train seldom waits for more than scatterTimes as long on its own link.
	scatterSlots, scatterTimes = 200, 3
)

// links is what the viewers' own links usually add to a round. Phones lose packets and delay them whatever the path does.
type links struct {
	loss   float64 // while there is no queue
	queued float64 // the share of slots that meet one

	// A queue that all share delays the trains of one slot alike, so what differs between them is their own.
	scatter time.Duration
	slots   int // that it was measured in
}

// measureScatter takes a timed slot. One with many trains is a burst, within which the path's own queue may grow.
func (l *links) measureScatter(s *slot) {
	if s.timed < 2 || s.timed > quickShare {
		return
	}
	var sum time.Duration
	least := s.quickest[0].wait
	for _, r := range s.quickest {
		sum, least = sum+r.wait, min(least, r.wait)
	}
	l.slots = min(l.slots+1, scatterSlots)
	l.scatter += ((sum-least*time.Duration(s.timed))/time.Duration(s.timed-1) - l.scatter) / time.Duration(l.slots)
}

// explainWait reports whether a slot's witness may have waited on its own link. The more trains it is the quickest of, the less it may.
// A queue that all share also lets no later train pass it.
func (l *links) explainWait(h *history, n int64) bool {
	w, own := h.slot(n).witness(), scatterTimes*l.scatter/time.Duration(min(h.slot(n).timed, quickShare))
	for later := n + 1; later <= min(n+slotsIn(own), h.present); later++ {
		if h.slot(later).timed > 0 && h.slot(later).witness().leftAt() < w.sentAt.Add(own) {
			return true
		}
	}
	return w.wait < leastQueue+own
}

// lossy reports whether more was lost than those links explain.
func (l *links) lossy(t tally) bool {
	return t.loss() >= l.loss+leastLoss+deviations*math.Sqrt(l.loss/max(t.received+t.lost, 1))
}

// beyondUsual takes a round, and reports whether it lost more than those links explain, and whether it waited more often.
func (l *links) beyondUsual(r reading, t tally) (lossy, slow bool) {
	lossy = l.lossy(t)
	if r.timed == 0 {
		return lossy, false
	}
	queued := float64(r.queued) / float64(r.timed)
	slow = t.timed >= leastTrains/3 && queued > slowShare+slowTimes*l.queued
	l.queued += (queued - l.queued) * weight(Interval.Seconds()/4)
	if r.queued == 0 {
		l.loss += (min(t.loss(), l.loss+leastLoss) - l.loss) * weight(Interval.Seconds())
	}
	return lossy, slow
}
