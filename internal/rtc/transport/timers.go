package transport

import (
	"container/heap"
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
	due := (*first)[0]
	heap.Pop(first)
	return due
}

// push books the tick of a session that has none.
func (a *timerHeap) push(c *Conn, due mono.Time, urgency Urgency) {
	// Appending and fixing, unlike heap.Push, allocates nothing.
	a[urgency] = append(a[urgency], timer{due, c})
	heap.Fix(&a[urgency], len(a[urgency])-1)
}

// timers is a heap.Interface.
type timers []timer

func (t timers) next() mono.Time {
	if len(t) == 0 {
		return mono.Never
	}
	return t[0].due
}

func (t timers) Len() int           { return len(t) }
func (t timers) Less(i, j int) bool { return t[i].due < t[j].due }
func (t timers) Swap(i, j int)      { t[i], t[j] = t[j], t[i] }
func (t *timers) Push(x any)        { *t = append(*t, x.(timer)) }

func (t *timers) Pop() any {
	last := len(*t) - 1
	(*t)[last] = timer{}
	*t = (*t)[:last]
	return nil
}
