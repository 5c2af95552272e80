package transport

import (
	"time"

	"spillway.example/spillway/internal/base/mono"
	"spillway.example/spillway/internal/base/pressure"
)

// Urgency says whose tick goes first when a shard is behind.
type Urgency int

// The urgencies, greatest first.
const (
	Prompt  Urgency = iota // time that the session loses is lost for good
	Soon                   // it has a backlog, and a link that can make up for a wait
	Routine                // it just sends more when its turn comes
	urgencies
)

// urgencyStep is how much longer a tick may be kept waiting than one of the next greater urgency.
// One that is overdue is passed over no more, or its viewer would take the silence for the edge's death.
const urgencyStep = 100 * time.Millisecond

// timerHeap orders a shard's connected sessions by their next tick. A session does not know its place, since
// keeping that up to date would touch ten other sessions at every tick. So one that closes stays until it is due.
type timerHeap [urgencies]timers

type timer struct {
	due  mono.Time
	conn *Conn
}

func (a *timerHeap) len() int { return len(a[Prompt]) + len(a[Soon]) + len(a[Routine]) }

// next returns the time of the earliest tick.
func (a *timerHeap) next() mono.Time { return min(a[Prompt].next(), a[Soon].next(), a[Routine].next()) }

// likelyNext returns the session whose tick usually comes next, or nil.
func (a *timerHeap) likelyNext() *Conn {
	if len(a[Routine]) == 0 {
		return nil
	}
	return a[Routine][0].conn
}

// pop takes the tick to run, once next has come.
func (a *timerHeap) pop(now mono.Time) timer {
	var first *timers
	earliest := mono.Never
	for urgency := range a {
		deadline := a[urgency].next()
		if deadline > now {
			continue
		}
		if now.Sub(deadline) < pressure.OverdueLag {
			deadline = deadline.Add(time.Duration(urgency) * urgencyStep)
		}
		if deadline < earliest {
			first, earliest = &a[urgency], deadline
		}
	}
	return first.pop()
}

// push books the tick of a session that has none.
func (a *timerHeap) push(c *Conn, due mono.Time, urgency Urgency) { a[urgency].push(timer{due, c}) }

// timers is a binary heap. Through container/heap, its calls by interface took 0.7% of an edge.
type timers []timer

func (t timers) next() mono.Time {
	if len(t) == 0 {
		return mono.Never
	}
	return t[0].due
}

func (t *timers) push(added timer) {
	*t = append(*t, added)
	heap, at := *t, len(*t)-1
	for ; at > 0 && added.due < heap[(at-1)/2].due; at = (at - 1) / 2 {
		heap[at] = heap[(at-1)/2]
	}
	heap[at] = added
}

func (t *timers) pop() timer {
	heap, last, at := *t, len(*t)-1, 0
	first := heap[0]
	for child := 1; child < last; at, child = child, 2*child+1 {
		if child+1 < last && heap[child+1].due < heap[child].due {
			child++
		}
		if heap[child].due >= heap[last].due {
			break
		}
		heap[at] = heap[child]
	}
	heap[at] = heap[last]
	heap[last], *t = timer{}, heap[:last]
	return first
}
