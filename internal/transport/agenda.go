package transport

import (
	"container/heap"
	"time"

	"spillway.example/spillway/internal/mono"
)

// routineSlack is how much longer than a prompt tick a routine one may be kept waiting.
const routineSlack = 100 * time.Millisecond

// agenda orders a shard's connected sessions by their next tick. When the shard
// is behind, prompt ticks go first: a routine one just sends more when its turn
// comes, while a late tick of a paced or a new viewer is time lost for good.
type agenda struct{ prompt, routine entries }

// booking is a session's place in an agenda.
type booking struct {
	list  *entries // nil if it has none
	index int
}

func (a *agenda) len() int { return len(a.prompt) + len(a.routine) }

// next returns the time of the earliest tick.
func (a *agenda) next() mono.Time { return min(a.prompt.next(), a.routine.next()) }

// pick returns the session to serve, once next has come.
func (a *agenda) pick(now mono.Time) *Conn {
	if due := a.prompt.next(); due <= now && due.Add(-routineSlack) <= a.routine.next() {
		return a.prompt[0].conn
	}
	return a.routine[0].conn
}

func (a *agenda) set(c *Conn, due mono.Time, routine bool) {
	list := &a.prompt
	if routine {
		list = &a.routine
	}
	if c.booking.list != list {
		a.remove(c)
		// Appending and fixing, unlike heap.Push, allocates nothing.
		*list = append(*list, entry{conn: c})
		c.booking = booking{list, len(*list) - 1}
	}
	(*list)[c.booking.index].due = due
	heap.Fix(list, c.booking.index)
}

func (a *agenda) remove(c *Conn) {
	if c.booking.list != nil {
		heap.Remove(c.booking.list, c.booking.index)
		c.booking = booking{}
	}
}

type entry struct {
	due  mono.Time
	conn *Conn
}

// entries is a heap.Interface.
type entries []entry

func (e entries) next() mono.Time {
	if len(e) == 0 {
		return mono.Never
	}
	return e[0].due
}

func (e entries) Len() int           { return len(e) }
func (e entries) Less(i, j int) bool { return e[i].due < e[j].due }

func (e entries) Swap(i, j int) {
	e[i], e[j] = e[j], e[i]
	e[i].conn.booking.index, e[j].conn.booking.index = i, j
}

func (e *entries) Push(x any) { *e = append(*e, x.(entry)) }

func (e *entries) Pop() any {
	last := len(*e) - 1
	(*e)[last] = entry{}
	*e = (*e)[:last]
	return nil
}
