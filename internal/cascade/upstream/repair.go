package upstream

import (
	"slices"
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/cascade/feed"
	"spillway.example/spillway/internal/cascade/hop"
	"spillway.example/spillway/internal/cascade/wire"
	"spillway.example/spillway/internal/media/repair"
)

const (
	// requestInterval is how often a child asks for up to hop.RequestBurst chunks, which makes 110 Mbit/s of full ones.
	requestInterval = 4 * time.Millisecond
	// Little else goes up a link, so one burst of loss can take every request for half a second. A request for an overdue
	// hole therefore goes in copies, one more for each copyInterval of its age. The parent answers only the first.
	copyInterval, maxCopies = 20 * time.Millisecond, 8
	// On a long link every request goes in farCopies, because losing it would put viewers over 1 s behind live.
	farCopies = 2
	// With very many streams, dozens of feeds share a request's allowance, and a relay's long steps leave fewer turns. A node then asks for crowdedFactor times as much.
	crowdedFactor = 4
	// catchUpSpeed lets a busy node fetch what it missed in half the time for which it missed it, however much it carries.
	catchUpSpeed = 2
)

// repairs is the state of a node's requests for chunks.
type repairs struct {
	dueAt mono.Time
	holes []repair.Seq // reused
	live  liveRate
}

// liveRate counts the chunks that parents have pushed in each of the last seconds in which any came. An outage does not lower it.
type liveRate struct {
	chunks [3]int // the latest first
	since  mono.Time
}

func (r *liveRate) count(now mono.Time) {
	if now.Sub(r.since) >= time.Second {
		r.chunks, r.since = [3]int{0, r.chunks[0], r.chunks[1]}, now
	}
	r.chunks[0]++
}

// factor returns by how much to multiply the pace of requests, so that it is at least catchUpSpeed times that rate.
func (r *liveRate) factor() int {
	const usualPace = int(hop.RequestBurst * time.Second / requestInterval)
	return 1 + catchUpSpeed*slices.Max(r.chunks[:])/usualPace
}

// RequestMissing asks for missing chunks at a steady pace, shared evenly between the feeds that lack some. It returns when to call it again.
func (u *Parents) RequestMissing(now mono.Time) (next mono.Time) {
	blocked := 0
	for _, f := range u.feeds.WithHoles() {
		if u.supplier(now, f) != nil {
			blocked++
		}
	}
	if blocked == 0 {
		return mono.Never
	}
	if now < u.repairs.dueAt {
		return u.repairs.dueAt
	}
	factor := u.repairs.live.factor()
	if u.feeds.Directory.Len() >= hop.VeryManyStreams {
		factor = max(factor, crowdedFactor)
	}
	if factor > 1 {
		blocked = min(blocked, factor) // most of them have asked for all that they lack
	}
	for _, f := range u.feeds.WithHoles() {
		if l := u.supplier(now, f); l != nil {
			if room := l.window.room(now, l.queue, factor); room > 0 {
				u.request(now, f, l, max(min(factor*l.pace.allowance(now, l.rtt), room)/blocked, 1))
			}
		}
	}
	u.repairs.dueAt = now.Add(requestInterval)
	return u.repairs.dueAt
}

// supplier returns the link that can fill the feed's first hole, if it has one.
func (u *Parents) supplier(now mono.Time, f *feed.Feed) *Link {
	if _, blocked := f.Blocked(); blocked {
		if l := u.firstSupplier(); l != nil && l.feeding(now) {
			if held := l.holding(f); held != nil && held.End > f.Next() {
				return l
			}
		}
		if l, held := u.furthest(now, f, (*Link).feeding); held != nil && held.End > f.Next() {
			return l
		}
	}
	return nil
}

func (u *Parents) request(now mono.Time, f *feed.Feed, l *Link, limit int) {
	retry := max(l.rtt+l.rtt/4, l.window.leastRTT+l.queue) + 2*hop.ReorderWait
	holes, insists := f.DueHoles(u.repairs.holes[:0], now, retry, limit, !l.pace.strained(now))
	if u.repairs.holes = holes; len(holes) == 0 {
		return
	}
	u.port.Counters.RepairsAsked += uint64(len(holes))
	l.repairs += uint64(len(holes))
	l.pace.asked += len(holes)
	l.window.ask(now, len(holes))
	request := &wire.Request{Publication: f.ID}
	for _, seq := range holes {
		if last := len(request.Ranges) - 1; last >= 0 && request.Ranges[last].To == seq {
			request.Ranges[last].To++
		} else {
			request.Ranges = append(request.Ranges, wire.Range{From: seq, To: seq + 1})
		}
	}
	copies := 1
	if l.rtt >= hop.FarRTT {
		copies = farCopies
	}
	if since, _ := f.Blocked(); insists && now.Sub(since) > retry {
		copies = min(1+int(now.Sub(since)/copyInterval), maxCopies)
	}
	for range copies {
		u.port.Write(l.id, request)
	}
}

const (
	// answerWait is how long an answer may take beyond the round trip, before it counts as lost.
	answerWait = 50 * time.Millisecond
	// Of minSample answers or more, minShare get through even a bad link, unless they overflow it.
	minSample, minShare = 100, 0.75
	// paceMemory is how long a slow pace outlasts the need to ask. It may have been the parent that was slow.
	paceMemory = time.Second
)

// repairPace slows a child's requests to what its link carries, since answers that overflow it take live chunks and
// beats with them. It starts at full speed, because a node that resumes at another parent has no time to find out.
type repairPace struct {
	slack    float64 // the part of hop.RequestBurst that is held back
	asked    int     // chunks since the last review
	due      int     // those from before it
	answered int
	reviewAt mono.Time
	fullAt   mono.Time // when the link last overflowed
}

// allowance returns how many chunks may be asked for at once.
func (p *repairPace) allowance(now mono.Time, rtt time.Duration) int {
	if now.Sub(p.reviewAt) > paceMemory {
		*p = repairPace{}
	}
	if now >= p.reviewAt {
		p.review(now)
		p.reviewAt = now.Add(rtt + answerWait)
	}
	return int(hop.RequestBurst - p.slack)
}

// strained reports whether the link has lately overflowed.
func (p *repairPace) strained(now mono.Time) bool { return now.Sub(p.fullAt) < paceMemory }

func (p *repairPace) review(now mono.Time) {
	burst := hop.RequestBurst - p.slack
	if share := float64(p.answered) / float64(p.due); p.due >= minSample && share < minShare {
		burst *= max(share*minShare, 0.125)
		p.fullAt, p.asked = now, 0 // the rest went at the old pace, so their loss would be no news
	} else {
		burst *= 1.25
	}
	p.slack = hop.RequestBurst - min(max(burst, 1), hop.RequestBurst)
	p.due, p.asked, p.answered = p.asked, 0, min(max(p.answered-p.due, 0), p.asked)
}

const (
	// minWindow chunks may be awaited on any link. They take 80 ms at 8 Mbit/s.
	minWindow = 64
	// queuedWindow is the most while there is a deep queue. Answers drain only at the rate that the live chunks leave.
	queuedWindow = minWindow / 4
	// queueMemory is how long a parent's answers are known to fill a queue. It outlasts the links that this has cost.
	queueMemory = 30 * time.Second
)

// repairWindow bounds the answers that are on their way from a parent. A deep queue loses none of them, so
// repairPace does not notice it, but it delays them and the beats until the link counts as dead.
type repairWindow struct {
	batches     []batch // oldest first
	awaited     int
	congestedAt mono.Time // when answers last filled a queue
	earned      float64   // chunks beyond minWindow since then
	carried     liveRate  // of this parent alone
	leastRTT    time.Duration
	measuredAt  mono.Time
}

// batch is the unanswered chunks of one request.
type batch struct {
	askedAt mono.Time
	chunks  int
}

// measure takes a round trip, and returns how much of it was spent in a queue. The least rises slowly, since a path may get longer.
func (w *repairWindow) measure(now mono.Time, sample time.Duration) (queue time.Duration) {
	if w.measuredAt == 0 {
		w.leastRTT = sample
	}
	w.leastRTT, w.measuredAt = min(sample, w.leastRTT+now.Sub(w.measuredAt)/100), now
	return sample - w.leastRTT
}

// room returns how many more chunks may be asked for. Until a queue has shown, that is a round trip's worth at full pace, times the factor.
// After one, the window grows only with what this link is known to carry: by about 10 ms of its live chunks.
func (w *repairWindow) room(now mono.Time, queue time.Duration, factor int) int {
	if queue > deepQueue {
		return queuedWindow - w.awaited
	}
	extra := int(hop.RequestBurst * w.leastRTT / requestInterval)
	if w.congestedAt != 0 && now.Sub(w.congestedAt) < queueMemory {
		return w.carried.factor()*minWindow + min(extra, int(w.earned)) - w.awaited
	}
	return factor*(minWindow+extra) - w.awaited
}

func (w *repairWindow) ask(now mono.Time, chunks int) {
	w.batches, w.awaited = append(w.batches, batch{now, chunks}), w.awaited+chunks
}

// answer counts a chunk that was asked for.
func (w *repairWindow) answer(queue time.Duration) {
	if w.awaited == 0 {
		return
	}
	if w.awaited--; queue < hop.StandingQueue {
		w.earned += 0.25
	}
	if w.batches[0].chunks--; w.batches[0].chunks == 0 {
		w.batches = w.batches[1:]
	}
}

// settle takes a beat that left after the parent had all requests made before askedBy. Answers that have not come before it are lost.
func (w *repairWindow) settle(now, askedBy mono.Time, congested bool) {
	if congested {
		w.congestedAt, w.earned = now, 0
	}
	for len(w.batches) > 0 && w.batches[0].askedAt < askedBy {
		w.batches, w.awaited = w.batches[1:], w.awaited-w.batches[0].chunks
	}
}
