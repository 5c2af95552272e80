package overload

import (
	"cmp"
	"time"
)

const (
	// Receivers take a queue for their own delay within seconds. It stands for as long as it loses heavyLoss.
	heavyLoss = 0.15
	// A queue is full once it has stood for lasting at a limit, or overflowed for twice that.
	lasting = 2 * Interval
	// A queue that loses nothing is full once it has grown for deepRounds.
	deepRounds = 8
)

// standingQueue is a queue that does not empty. While it stands, what the path delivers is all that it has.
type standingQueue struct {
	from    int64         // its first slot, or zero if there is none
	longest time.Duration // of its waits
	growing int           // rounds in a row
}

// follow takes the first and last timed slots of another round, and returns the rate at which the queue is served.
// It takes less to call it full if the edge is sending at the pace of a limit.
func (q *standingQueue) follow(h *history, first, last int64, atPace bool) (rate Rate, full bool) {
	wait := h.slot(last).witness().wait
	if q.growing++; wait < q.longest+slack {
		q.growing = 0
	}
	q.from, q.longest = min(cmp.Or(q.from, first), first), max(q.longest, wait)
	for q.from < last-4*window || h.slot(q.from).timed == 0 {
		q.from++
	}
	t, span, took := h.sum(q.from, last), startOf(last).Sub(startOf(q.from)), h.slot(last).witness().leftAt().Sub(h.slot(q.from).witness().leftAt())
	latest := h.sum(last-round/2, last+1)
	stands := wait >= q.longest*2/3 // that of late readers drains at once, and so does one that a burst of other traffic made
	overflows := stands && t.loss() >= leastLoss
	if full = overflows && span >= 2*lasting || q.growing >= deepRounds; atPace && span >= lasting {
		full = overflows || stands && took > span+slack || span >= 2*lasting && took > span-leastQueue || latest.loss() > heavyLoss
	}
	return t.over(max(took, span)), full
}

// policer finds a path that drops without queueing. Unlike noise, it takes a greater share of what is sent faster.
type policer struct {
	fast, slow tally // this group's rounds above the last one's mean, and the others
	fastFor    time.Duration
	mean       float64 // bits a round
	suspect    bool    // the last group looked policed
}

func (p *policer) add(round tally) {
	if round.sent.Bits <= 1.1*p.mean {
		p.slow.add(round)
		return
	}
	p.fast.add(round)
	p.fastFor += Interval
}

// endGroup returns the rate that passes, if two groups in a row looked policed.
func (p *policer) endGroup() (rate Rate, policed bool) {
	suspect := (1-p.fast.loss())*near < 1-p.slow.loss()
	rate, policed = p.fast.over(p.fastFor), suspect && p.suspect
	*p = policer{mean: (p.fast.sent.Bits + p.slow.sent.Bits) / float64(group/Interval), suspect: suspect}
	return rate, policed
}
